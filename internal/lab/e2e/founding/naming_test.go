package founding

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func wipeAll(t *testing.T, c *lab.Cluster) {
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Wipe())
	}
	for _, n := range c.Nodes {
		e2e.NoError(t, n.Start())
	}
}

func lastLine(out []byte) string {
	lines := strings.Split(strings.TrimSpace(string(out)), "\n")
	return lines[len(lines)-1]
}

// Nobody calls the wiped nodes, so they see just what new machines see at their first init (B3).
func TestASecondClusterServesNoClientOfTheFirst(t *testing.T) {
	t.Parallel()
	for _, wiped := range []int{1, 3} {
		c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 1, Prepare: func(n *lab.Node) { e2e.SetFlag(n, "--join", "") }})
		e2e.AskLeader(t, c, "SET", "seat", "sold")
		running := e2e.DialStore(t, c, client.Options{Timeout: 2 * time.Second})
		c.Each((*lab.Node).Kill)
		for _, n := range c.Nodes[:wiped] {
			e2e.NoError(t, errors.Join(n.Wipe(), n.Start()))
		}
		addrs := c.Addrs()[:wiped]
		_, err := c.Tappet(t.Context(), append([]string{"init", "--groups", "1"}, addrs...)...)
		e2e.NoError(t, err)

		if seat, _, err := running.Get(t.Context(), "seat"); err == nil {
			t.Errorf("the sold seat holds %q", seat)
		}
		for _, addr := range addrs {
			e2e.FailWith(t, e2e.Attempt(t.Context(), resp.Dialer(c.Login), addr, "GET", "seat"), "belongs to another cluster")
			e2e.FailWith(t, e2e.Attempt(t.Context(), resp.Dialer{}, addr, "GET", "seat"), "only clients that name it")
		}
		for addr, why := range map[string]string{c.URL(addrs[0]): "belongs to another cluster", addrs[0]: "only clients that name it"} {
			_, err = client.Dial(t.Context(), client.Options{Addrs: []string{addr}})
			e2e.FailWith(t, err, why)
			e2e.Refuses(t, c, why, "backup", addr, t.TempDir()) // or a nightly job would save the empty cluster
			e2e.Refuses(t, c, why, "node", "vouch", addr)
			e2e.Refuses(t, c, why, "node", "remove", addr, "n1")
		}
		e2e.Refuses(t, c, "belongs to another cluster", "status", c.URL(addrs[0]))
	}
}

func TestTheURLFromInitLetsEveryClientIn(t *testing.T) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2, Secure: secure})
		wipeAll(t, c)
		out, err := c.Tappet(t.Context(), append([]string{"init", "--groups", "2"}, c.Addrs()...)...)
		e2e.NoError(t, err)
		url := lastLine(out)

		options := client.Options{Addrs: []string{url}}
		stockOptions, err := redis.ParseClusterURL(url)
		e2e.NoError(t, err)
		if secure {
			e2e.NoError(t, options.Login(c.Credentials.LoginDir("app")))
			stockOptions.TLSConfig.RootCAs = options.TLS.RootCAs
			stockOptions.Password += "." + options.Password
		}
		ours, err := client.Dial(t.Context(), options)
		e2e.NoError(t, err)
		defer ours.Close()
		e2e.NoError(t, ours.Set(t.Context(), "seat", "sold", 0))
		stock := redis.NewClusterClient(stockOptions)
		defer stock.Close()
		if seat, err := stock.Get(t.Context(), "seat").Result(); seat != "sold" {
			t.Errorf("go-redis read %q, %v", seat, err)
		}
		for _, args := range [][]string{{"status", url}, {"status", c.Nodes[0].Addr}, {"backup", url, t.TempDir()}, {"node", "vouch", url}, {"init", url}} {
			_, err := c.Tappet(t.Context(), args...)
			e2e.NoError(t, err)
		}
	}
}

// A deployment's job runs init each time, and hands the last line to the programs.
func TestInitWithAnIDFileNeverGivesOutASecondURL(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2})
	file := filepath.Join(t.TempDir(), "id")
	init := append([]string{"init", "--groups", "2", "--id-file", file}, c.Addrs()...)
	if out, err := c.Tappet(t.Context(), init...); err != nil || lastLine(out) != c.URL(c.Nodes[0].Addr) {
		t.Fatalf("for a cluster that was founded without the file, init printed %q, %v", out, err)
	}
	wipeAll(t, c)
	e2e.Refuses(t, c, "Nothing was founded", init...)
	e2e.NoError(t, os.Remove(file))
	e2e.Refuses(t, c, "nothing was changed", append(init, "--id-file", filepath.Join(file, "in no directory"))...)

	first, err := c.Tappet(t.Context(), init...)
	e2e.NoError(t, err)
	if again, err := c.Tappet(t.Context(), init...); err != nil || lastLine(again) != lastLine(first) {
		t.Fatalf("init first printed %q, and then %q, %v", first, again, err)
	}

	wipeAll(t, c)
	out, err := c.Tappet(t.Context(), init...)
	if e2e.FailWith(t, err, "Nothing was founded"); len(out) > 0 {
		t.Errorf("on wiped nodes, init printed %q", out)
	}
	e2e.NoError(t, os.Truncate(file, 0))
	e2e.Refuses(t, c, "nothing was founded", init...)
	e2e.Refuses(t, c, "belongs to no cluster", "status", c.Nodes[0].Addr)
}
