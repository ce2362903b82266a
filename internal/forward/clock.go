package forward

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/resp"
)

// nodesApartMax is how far apart the times may be that two nodes give, since each goes by its own clock if that is nearly right.
const nodesApartMax = 250 * time.Millisecond

// A clock carries the cluster's time forward by the monotonic clock, so that this machine's wall clock does not matter.
type clock struct {
	last     atomic.Pointer[reading]
	known    atomic.Bool // Some node has told a time that it was sure of.
	disputed atomic.Bool // The latest said that its clocks disagree.
}

// A reading says that the cluster's time was this at that moment.
type reading struct{ was, at time.Time }

func (c *clock) now() time.Time { return c.at(time.Now()) }

func (c *clock) at(moment time.Time) time.Time {
	if r := c.last.Load(); r != nil {
		return r.was.Add(moment.Sub(r.at))
	}
	return moment.Round(0)
}

// ask fetches a node's greeting, and learns the time in it.
func (c *clock) ask(ctx context.Context, cluster *dispatch.Client) (resp.Greeting, error) {
	asked := time.Now()
	greeting, err := cluster.Greeting(ctx)
	if err == nil {
		c.hear(greeting, asked, time.Now())
	}
	return greeting, err
}

func (c *clock) hear(g resp.Greeting, asked, answered time.Time) {
	sure := !g.Guessed && !g.Disputed
	if sure || c.last.Load() == nil {
		c.learn(time.UnixMilli(g.UnixMilli), asked, answered)
	}
	c.disputed.Store(g.Disputed)
	c.known.CompareAndSwap(false, sure)
}

func (c *clock) isDisputed() bool { return c.disputed.Load() && !c.known.Load() }

// learn takes a time that a node read between a question and its answer. It moves the clock only if
// the two cannot be reconciled, so a slow answer never sets it back.
func (c *clock) learn(told, asked, answered time.Time) {
	was, latest := c.at(answered), told.Add(answered.Sub(asked))
	switch {
	case told.Sub(was) > nodesApartMax:
		was = told
	case was.Sub(latest) > nodesApartMax:
		was = latest
	}
	c.last.Store(&reading{was, answered})
}
