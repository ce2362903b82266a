package loop_test

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
)

func TestTwoOrdersAtOnceFoundAGroupOnOneState(t *testing.T) {
	c := newCluster(t)
	c.write(0, groups)
	for _, stop := range c.stops[2:] {
		stop()
	}
	_, survivors, err := c.nodes[1].Survivors(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	source := survivors[1].Replica
	source.Term, source.End.Index = source.Term+100, source.End.Index+100 // The others' last frames may still be on their way.
	order := consensus.Refound(1, c.m.Groups[1], []consensus.Survivor{source}, 0)

	var states atomic.Int64
	refound := func() error {
		return c.nodes[1].Refound(t.Context(), order, func(*kv.State) error {
			states.Add(1)
			time.Sleep(100 * time.Millisecond) // This lets the other overlap. One that comes later must do nothing either.
			return nil
		})
	}
	var both errgroup.Group
	both.Go(refound)
	both.Go(refound)
	if err := both.Wait(); err != nil {
		t.Fatal(err)
	}
	if err := refound(); err != nil || states.Load() != 1 {
		t.Errorf("%d states were made, and a repeat ended with %v", states.Load(), err)
	}
}
