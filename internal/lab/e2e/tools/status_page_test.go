package tools

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// One page, never reloaded, follows a node's death and return, and then the death of its own node.
func TestStatusPageInABrowser(t *testing.T) {
	t.Parallel()
	e2e.RequireTool(t, "chromium")
	c := e2e.StartCluster(t, lab.Config{Groups: 12, Prepare: e2e.WithFaults})
	watched{c, t}.makeRoom(c.Nodes...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.NoSandbox)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(options, chromedp.WSURLReadTimeout(time.Minute))...) // Its first start is slow.
	defer cancel()
	ctx, cancel = chromedp.NewContext(ctx)
	defer cancel()
	if err := chromedp.Do(ctx, chromedp.Navigate("http://"+c.Nodes[0].HTTP+"/")); err != nil {
		t.Fatal(err)
	}
	await := func(selector, pattern string) (text string) {
		t.Helper()
		for !regexp.MustCompile(pattern).MatchString(text) {
			time.Sleep(100 * time.Millisecond)
			latest, err := chromedp.Run(ctx, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).innerText", selector)))
			if err != nil {
				t.Fatalf("%v while waiting for %q in:\n%s", err, pattern, text)
			}
			text = latest
		}
		return text
	}

	victim := c.Nodes[2]
	await("#problems", "All is well")
	await("#groups", victim.Name)
	victim.Kill()
	await("#problems", "Node "+victim.Name+" is down. Every group still serves.")
	await("#nodes", victim.Name+`\s+down`)
	if groups := await("#groups", "."); strings.Contains(groups, victim.Name) {
		t.Errorf("a dead node still leads:\n%s", groups)
	}
	if err := victim.Start(); err != nil {
		t.Fatal(err)
	}
	await("#problems", "All is well")
	c.Nodes[0].Kill()
	await("body", "This node does not answer")
}

func TestMetricsCountRequests(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2})
	store, err := client.Dial(t.Context(), c.ClientOptions())
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	for range 7 {
		if _, err := store.Incr(t.Context(), "sales"); err != nil {
			t.Fatal(err)
		}
	}
	err = c.Nodes[0].Await(t.Context(), func(ctx context.Context) error {
		metrics, err := c.Nodes[0].Fetch(ctx, "/metrics")
		for _, want := range []string{
			`tappet_request_duration_seconds_count{kind="write"} 7`, `tappet_request_duration_seconds_bucket{kind="write",le="2.5"} 7`,
			`tappet_cluster_groups{state="whole"} 3`, `tappet_replica_leading{group="2"} 1`, `tappet_ready 1`,
		} {
			if err == nil && !strings.Contains(string(metrics), want+"\n") {
				err = fmt.Errorf("no %s", want)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
