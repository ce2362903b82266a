package rescue

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// B971. A whole cell dies with its disks, in the midst of journeys. The archive lacks only its last moments.
func TestALostCellIsFilledFromTheArchive(t *testing.T) { loseACell(t, true, false) }

// B3039. No manifest is written after the loss.
func TestTornWritesAreListedThoughGroup0IsLost(t *testing.T) { loseACell(t, false, false) }

// B3039. The survivors die at the same moment, as in a power cut, so they have not even stored their halves.
func TestTornWritesAreListedThoughTheSurvivorsHaveRestarted(t *testing.T) { loseACell(t, false, true) }

func loseACell(t *testing.T, keepsGroup0, restarts bool) {
	t.Parallel()
	c, place := e2e.StartCluster(t, lab.Config{Nodes: 10, Groups: groups}), t.TempDir()
	kept, lost := cellOf(t, c, keepsGroup0)
	url, store := c.URL(kept[0].Addr), e2e.DialStore(t, c, client.Options{})
	var tags [2]string
	for _, key := range e2e.KeysOfGroups(groups) {
		if slices.Contains(kept, e2e.LeaderOf(t, c, key)) {
			tags[0] = key
		} else {
			tags[1] = key
		}
	}
	intact := e2e.PlantKeys(t, c)
	run(t, c, "config", url, "archive", place)
	e2e.Eventually(t, func() error {
		_, err := c.Tappet(t.Context(), "archive", "status", place)
		return err
	})

	type journey struct {
		legs []string
		done time.Time
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var buyers sync.WaitGroup
	var journeys [32][]journey
	for b := range journeys {
		buyers.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				j := journey{legs: []string{fmt.Sprintf("{%s}%d.%d", tags[b%2], b, n), fmt.Sprintf("{%s}%d.%d", tags[1-b%2], b, n)}}
				if store.Do(ctx, client.Command{Kind: client.Set, Keys: j.legs, Values: []string{"sold", "sold"}}).Err == nil {
					j.done = time.Now()
				}
				journeys[b] = append(journeys[b], j)
				time.Sleep(time.Duration(10+b) * time.Millisecond)
			}
		})
	}
	time.Sleep(4500 * time.Millisecond)
	died := time.Now()
	for _, n := range lost {
		n.Pause()
	}
	if stop(); restarts {
		for _, n := range kept {
			n.Kill()
		}
		for _, n := range kept {
			e2e.NoError(t, n.Start())
		}
	}
	buyers.Wait()
	destroy(t, kept[0], lost...)

	e2e.Eventually(t, func() error { // Gossip may still say that some groups commit.
		plan, err := c.Tappet(t.Context(), "recover", url, "--archive", place)
		if !strings.Contains(err.Error(), "again with --accept-loss") {
			return err
		}
		for _, doubt := range []string{"the archive lacks the logs", "A node has not said"} { // A survivor may have yet to lead, or to store its logs.
			if strings.Contains(string(plan), doubt) {
				return fmt.Errorf("%.3000s", plan)
			}
		}
		return nil
	})
	plan := run(t, c, "recover", url, "--archive", place, "--accept-loss")
	intact()
	whole, torn := 0, 0
	for _, j := range slices.Concat(journeys[:]...) {
		var legs []client.Value
		e2e.Eventually(t, func() (err error) {
			legs, err = store.GetAll(t.Context(), j.legs...)
			return err
		})
		isTorn := legs[0].Found != legs[1].Found
		if listed := slices.ContainsFunc(j.legs, func(leg string) bool { return strings.Contains(plan, fmt.Sprintf("%q set to", leg)) }); listed != isTorn {
			t.Errorf("journey %v has %v, but that it is listed is %v", j.legs, legs, listed)
		}
		if isTorn {
			torn++
		} else if legs[0].Found {
			whole++
		}
		if (isTorn || !legs[0].Found) && !j.done.IsZero() && died.Sub(j.done) > 2*time.Second {
			t.Errorf("journey %v was acknowledged %v before the loss, and has %v", j.legs, died.Sub(j.done), legs)
		}
	}
	if t.Logf("%d journeys are whole, and %d torn", whole, torn); whole == 0 || t.Failed() {
		t.Errorf("%.3000s", plan)
	}
}

// B970. The survivors are stopped, which to the others is the same as a cut.
func TestNodesThatWereGivenUpLearnOfItFromTheArchive(t *testing.T) {
	t.Parallel()
	c, place := e2e.StartCluster(t, lab.Config{Nodes: 5, Groups: 2}), t.TempDir()
	kept, lost := c.Nodes[0], slices.Clone(c.Nodes[2:])
	awaitArchived := func() {
		now := time.Now()
		e2e.AwaitStatus(t, kept, func(s *admin.Status) bool { return s.Archive != nil && s.Archive.Through.After(now) })
	}
	run(t, c, "config", c.URL(kept.Addr), "archive", place)
	awaitArchived()
	destroy(t, kept, lost...)
	newcomer, err := c.Add(t.Context())
	e2e.NoError(t, err)
	awaitPlan(t, c, c.URL(kept.Addr), newcomer.Addr+", joins")
	run(t, c, "recover", c.URL(kept.Addr), "--accept-loss")
	awaitArchived()
	c.Each((*lab.Node).Kill)
	for _, n := range lost {
		e2e.Refuses(t, c, "shows that "+n.Name+" was given up", n.Argv[1:]...)
	}
}
