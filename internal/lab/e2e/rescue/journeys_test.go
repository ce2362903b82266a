package rescue

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/resp"
)

// B971. A whole cell dies in the midst of journeys. Some have their loans in its salvaged backup, and others their outcomes.
func TestJourneysThatWereUnderWayInASalvagedCellStayWhole(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 10, Groups: groups, Prepare: e2e.WithFaults})
	kept, lost := cellOf(t, c, true)
	var tags [2]string
	for _, key := range e2e.KeysOfGroups(groups) {
		if slices.Contains(kept, e2e.LeaderOf(t, c, key)) {
			tags[0] = key
		} else {
			tags[1] = key
		}
	}
	for _, n := range c.Nodes { // A journey then spends most of its time between the cells.
		e2e.NoError(t, n.Suffer(fault.Conditions{Delay: 20 * time.Millisecond}))
	}
	keyOf := func(journey, leg int) string { return fmt.Sprintf("{%s}%d", tags[(journey+leg)%2], journey) }
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var buyers sync.WaitGroup
	var acknowledged [64]atomic.Int64
	for j := range acknowledged {
		buyers.Go(func() {
			for n, at := int64(1), 0; ctx.Err() == nil; n++ {
				value := fmt.Sprint(n)
				if e2e.Attempt(ctx, resp.Dialer(c.Login), c.Nodes[at].Addr, "MSET", keyOf(j, 0), value, keyOf(j, 1), value) == nil {
					acknowledged[j].Store(n)
				} else {
					at = (at + 1) % len(c.Nodes)
				}
				time.Sleep(time.Duration(j) * time.Millisecond) // so that they are not all at one step
			}
		})
	}
	e2e.Eventually(t, func() error {
		for j := range acknowledged {
			if acknowledged[j].Load() < 20 {
				return fmt.Errorf("buyer %d has hardly begun", j)
			}
		}
		return nil
	})
	for _, n := range lost {
		n.Pause()
	}
	stop()
	buyers.Wait()
	destroy(t, kept[0], lost...)

	args, saved, url := []string{"salvage", "--accept-loss"}, filepath.Join(t.TempDir(), "saved"), c.URL(kept[0].Addr)
	for _, n := range lost {
		args = append(args, n.Dir)
	}
	run(t, c, append(args, saved)...)
	e2e.Eventually(t, func() error { // Gossip may still say that some groups commit.
		if _, err := c.Tappet(t.Context(), "recover", url, "--backup", saved); !strings.Contains(err.Error(), "again with --accept-loss") {
			return err
		}
		return nil
	})
	run(t, c, "recover", url, "--backup", saved, "--accept-loss")
	for j := range acknowledged {
		var legs [2]int64
		for leg := range legs {
			legs[leg], _ = strconv.ParseInt(e2e.AskLeader(t, c, "GET", keyOf(j, leg)).Text, 10, 64)
		}
		if legs[0] != legs[1] || legs[0] < acknowledged[j].Load() {
			t.Errorf("buyer %d was told of journey %d, and has parts of %v", j, acknowledged[j].Load(), legs)
		}
	}
}
