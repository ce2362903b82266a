package loop_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/node/loop"
)

// latecomer is a client whose one request is read only after the process has been paused.
type latecomer struct {
	nobody
	request atomic.Pointer[group.Request]
	paused  atomic.Int64
}

func (c *latecomer) Take() []*group.Request {
	if req := c.request.Swap(nil); req != nil {
		c.paused.Add(int64(time.Minute))
		return []*group.Request{req}
	}
	return nil
}

func (c *latecomer) clock() engine.Time {
	now := loop.RealClock()
	now.Monotonic += time.Duration(c.paused.Load())
	return now
}

func TestAPauseBeforeAHoldIsReadDoesNotShortenIt(t *testing.T) {
	clients := new(latecomer)
	c := newClusterOf(t, 1, func(config *loop.Config) { config.Clients, config.Clock = clients, clients.clock })
	c.await(1, "serves", func(s group.Status) bool { return s.Serving })
	hold := commandtest.Batch("set", key(1), key(1), "px", 50_000)
	answered := make(group.Signal, 1)
	clients.request.Store(&group.Request{Group: 1, Batch: hold, Caller: answered})
	<-answered
	if c.do(1, commandtest.Batch("get", key(1))).First().Kind != reply.Bulk {
		t.Error("the hold has ended")
	}
}

// straggler has something done, and the process paused, just after a turn has read the clock.
type straggler struct {
	latecomer
	wanted, due atomic.Pointer[func()]
}

func (s *straggler) Take() []*group.Request {
	s.due.Store(s.wanted.Swap(nil))
	return nil
}

func (s *straggler) clock() engine.Time {
	now := s.latecomer.clock()
	if do := s.due.Swap(nil); do != nil {
		s.paused.Add(int64(time.Minute))
		(*do)()
	}
	return now
}

func TestAPauseBeforeAHoldIsPostedDoesNotShortenIt(t *testing.T) {
	clients := new(straggler)
	c := newClusterOf(t, 1, func(config *loop.Config) { config.Clients, config.Clock = clients, clients.clock })
	c.await(1, "serves", func(s group.Status) bool { return s.Serving })
	hold := commandtest.Batch("set", key(1), key(1), "px", 50_000)
	answered := make(group.Signal, 1)
	clients.wanted.Store(new(func() { c.nodes[1].Submit(&group.Request{Group: 1, Batch: hold, Caller: answered}) }))
	<-answered
	if c.do(1, commandtest.Batch("get", key(1))).First().Kind != reply.Bulk {
		t.Error("the hold has ended")
	}
}

// crowd hands over bursts of requests, and counts the turns that pass before the loop asks for more.
type crowd struct {
	nobody
	bursts chan []*group.Request
	turns  int
	lasted chan int
	taken  bool
}

func (c *crowd) beginsTurn() time.Duration {
	c.turns++
	return 0
}

func (c *crowd) Take() (burst []*group.Request) {
	if c.taken {
		c.lasted <- c.turns
	}
	select {
	case burst = <-c.bursts:
	default:
	}
	c.turns, c.taken = 0, burst != nil
	return burst
}

func TestABurstRunsInOrderOverSeveralTurns(t *testing.T) {
	clients := &crowd{bursts: make(chan []*group.Request), lasted: make(chan int, 1)}
	c := newClusterOf(t, 1, func(config *loop.Config) { config.Clients, config.Greeted = clients, clients.beginsTurn })
	c.await(1, "serves", func(s group.Status) bool { return s.Serving })
	var turns int
	var count int64
	for _, size := range []int{10, 10_000} { // The first shows what a request takes.
		burst, answered := make([]*group.Request, size), make(group.Signal, size)
		for i := range burst {
			burst[i] = &group.Request{Group: 1, Batch: commandtest.Batch("incr", key(1)), Caller: answered}
		}
		clients.bursts <- burst
		turns = <-clients.lasted
		for range burst {
			<-answered
		}
		for _, req := range burst {
			if count++; req.Outcome == group.Done && req.Reply.First().Int != count {
				t.Fatalf("request %d was answered with %v", count, req.Reply.First())
			}
		}
	}
	if turns < 2 {
		t.Error("the burst ran in one turn")
	}
}
