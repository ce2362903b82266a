package tools

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func TestStatusShowsASmallLoad(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 3)
	store := e2e.DialStore(t, c.Cluster, client.Options{})
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for pause.Until(ctx, pause.Beat(25*time.Millisecond)) { // 40 a second, at most
			_, _ = store.Incr(ctx, "n") // a failure shows as too low a load
		}
	})
	loadBetween := func(least, most int) func(*admin.Status) bool {
		return func(s *admin.Status) bool {
			total := 0
			for _, n := range s.Nodes {
				if !n.Load.Known {
					return false
				}
				total += n.Load.Rounded()
			}
			return least <= total && total <= most
		}
	}
	e2e.AwaitStatus(t, c.Nodes[0], loadBetween(20, 42))
	e2e.Eventually(t, func() error {
		page, err := c.Nodes[0].Fetch(t.Context(), "/")
		if !regexp.MustCompile(`>[234]\d</b> operations a second`).Match(page) {
			return fmt.Errorf("the page does not show the load (%v):\n%s", err, page)
		}
		return nil
	})
	stop()
	e2e.AwaitStatus(t, c.Nodes[0], loadBetween(0, 0))
}

// One cell of two loses its majority. Its two survivors hold all of its data.
func TestAStoppedCellIsShownAsItIs(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 10)
	e2e.AwaitPreferredLeaders(t, c.Cluster) // Beside stopped groups, status cannot wait out a hand-over in the other cell.
	s := e2e.AwaitStatus(t, c.Nodes[0], e2e.SettledOn(10))
	cellOf := map[string]int{}
	for _, n := range s.Nodes {
		cellOf[n.Name] = n.Cell
	}
	killed := 0
	for _, n := range c.Nodes {
		if cellOf[n.Name] != cellOf[c.Nodes[0].Name] && killed < 3 {
			n.Kill()
			killed++
		}
	}
	for _, n := range c.Nodes {
		if !n.Running() {
			continue
		}
		e2e.Eventually(t, func() error {
			info, err := e2e.AskNode(t, n.Addr, "CLUSTER", "INFO")
			if !strings.Contains(info.Text, "cluster_slots_ok:8192\r\ncluster_slots_pfail:8192\r\n") {
				return fmt.Errorf("%s says %q (%v)", n.Name, info.Text, err)
			}
			return nil
		})
	}
	out, err := c.Tappet(t.Context(), "status", c.Nodes[0].Addr)
	rows := regexp.MustCompile(`\d-\d+ .* 2/5 +stopped `).FindAll(out, -1)
	if err == nil || len(rows) != 3 || strings.Count(string(out), "stopped groups: keep its directory") != 2 {
		t.Errorf("status (%v):\n%s", err, out)
	}

	for _, n := range c.Nodes[1:] {
		n.Kill()
	}
	e2e.Eventually(t, func() error {
		info, err := e2e.AskNode(t, c.Nodes[0].Addr, "CLUSTER", "INFO")
		if !strings.Contains(info.Text, "cluster_state:fail") || !strings.Contains(info.Text, "cluster_slots_ok:0\r\n") {
			return fmt.Errorf("the last node says %q (%v)", info.Text, err)
		}
		return nil
	})
	c.shows(c.Nodes[:1], "/", true, ">unknown</b> operations a second")
}
