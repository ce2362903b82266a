package loop_test

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/node/loop"
)

// blocking holds up the loop that answers it.
type blocking chan struct{}

func (b blocking) Answered(*group.Request) { <-b }

func TestAStuckLoopDoesNotSayThatItCommits(t *testing.T) {
	c := newCluster(t)
	c.await(1, "led its groups", func(s group.Status) bool { return s.Margin.Commits == (c.m.Groups[s.Group].Leader == 1) })
	stuck := make(blocking)
	defer close(stuck)
	c.nodes[1].Submit(&group.Request{Group: 1, Batch: commandtest.Batch("get", key(1)), Caller: stuck})
	c.await(1, "took its word back", func(s group.Status) bool { return !s.Margin.Commits })
}

func TestTheGaugeMeasuresARealDisk(t *testing.T) {
	if space := loop.RealGauge(t.TempDir()); space.Full() || space.FreeBytes <= 0 || space.FreeBytes > space.SizeBytes {
		t.Errorf("got %+v", space)
	}
}
