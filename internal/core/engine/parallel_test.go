package engine

import (
	"sync"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/pace"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A threaded world gives each task a goroutine, so that the race detector sees whatever they share.
type threaded struct {
	World
	mu    sync.Mutex
	tasks int
}

func (w *threaded) Lock()   { w.mu.Lock() }
func (w *threaded) Unlock() { w.mu.Unlock() }

func (w *threaded) Parallel(n int, task func(int)) {
	var running sync.WaitGroup
	for i := range n {
		running.Go(func() { task(i) })
	}
	running.Wait()
	w.tasks += n
}

// A sender is one connection to the first node of a cell, which runs its groups side by side.
type sender struct {
	*cell
	world    *threaded
	engine   *Engine
	pipeline group.Pipeline
	answered []*group.Request
}

func newSender() *sender {
	c := newCell(20)
	s := &sender{cell: c, engine: c.members[0].engine, pipeline: group.Pipeline{Streams: new(group.Streams)}}
	s.world = &threaded{World: s.engine.World}
	s.engine.World, s.engine.ParallelRequestsMin = s.world, 2
	return s
}

func (s *sender) Answered(req *group.Request) { s.answered = append(s.answered, req) }

func (s *sender) request(slot uint16, name string, args ...any) *group.Request {
	req := &group.Request{Group: s.plan.GroupOf(slot), Batch: commandtest.Batch(name, args...), Caller: s}
	req.Slot = slot
	s.pipeline.Add(req)
	return req
}

func (s *sender) leads(slot uint16) bool {
	return s.engine.Group(s.plan.GroupOf(slot)).Replica().Leads()
}

func (s *sender) turns(n int) {
	for range n {
		s.turn(0, nil)
	}
}

func TestGroupsThatRunSideBySideKeepEachSlotInOrder(t *testing.T) {
	const turns, step = 50, 256
	s, sent := newSender(), 0
	for range turns {
		var requests []*group.Request
		for i := 0; i < 3*placement.Slots; i += step {
			requests = append(requests, s.request(uint16(i%placement.Slots), "incr", "k"))
		}
		s.engine.Submit(requests...)
		sent += len(requests)
		s.turns(1)
	}
	s.turns(100)

	if len(s.answered) != sent || s.world.tasks < 2*turns {
		t.Fatalf("%d requests of %d were answered, by %d tasks", len(s.answered), sent, s.world.tasks)
	}
	counts := map[uint16]int64{}
	for _, req := range s.answered {
		counts[req.Slot]++
		if s.leads(req.Slot) != (req.Outcome == group.Done) || req.Outcome == group.Done && req.Reply.First().Int != counts[req.Slot] {
			t.Fatalf("increment %d of slot %d has outcome %v and reply %v", counts[req.Slot], req.Slot, req.Outcome, req.Reply.First())
		}
	}
}

func TestATaskLeavesCostlyRequestsToThePacer(t *testing.T) {
	const members, reads = 1000, 500
	s, slot := newSender(), uint16(0)
	for !s.leads(slot) {
		slot++
	}
	for i := range members {
		s.engine.Submit(s.request(slot, "sadd", "k", i))
	}
	s.turns(200)

	var requests []*group.Request
	for range reads {
		requests = append(requests, s.request(slot, "smembers", "k"))
	}
	s.answered = nil
	s.engine.Submit(requests...)
	if fit := int(pace.TurnTime/requests[0].Took) + 1; s.world.tasks != 1 || requests[fit].Took != 0 {
		t.Errorf("more than the %d that fill a turn have run, in %d tasks", fit, s.world.tasks)
	}
	s.turns(200)
	for i, req := range requests {
		if s.answered[i] != req || req.Reply.First().Int != members {
			t.Fatalf("read %d is out of order, or has the reply %v", i, req.Reply.First())
		}
	}
}
