package engine

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/pace"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// A threaded world gives each task a goroutine, so that the race detector sees whatever they share.
type threaded struct {
	World
	mu        sync.Mutex
	tasks     int
	oneThread bool

	watched []*group.Request
	took    time.Duration // This is what they have taken in tasks.
}

func (w *threaded) watchedTook() (sum time.Duration) {
	for _, req := range w.watched {
		sum += req.Took
	}
	return sum
}

func (w *threaded) Lock()   { w.mu.Lock() }
func (w *threaded) Unlock() { w.mu.Unlock() }

func (w *threaded) Parallel(n int, task func(int)) {
	var running sync.WaitGroup
	before := w.watchedTook()
	for i := range n {
		running.Go(func() { task(i) })
		if w.oneThread {
			running.Wait()
		}
	}
	running.Wait()
	w.tasks += n
	w.took += w.watchedTook() - before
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
	for _, m := range c.members {
		m.engine.Probed(cellTurn)
	}
	s := &sender{cell: c, engine: c.members[0].engine, pipeline: group.Pipeline{Streams: new(group.Streams)}}
	s.world = &threaded{World: s.engine.World}
	s.engine.World, s.engine.ParallelWorkMin = s.world, 1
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

func TestWhatSeveralGroupsCommitIsAppliedSideBySide(t *testing.T) {
	for workMin, shared := range map[time.Duration]bool{1: true, time.Millisecond: false} {
		s, sent := newSender(), 0
		for _, r := range s.plan.Slots.Ranges() {
			if s.leads(r.First) {
				s.engine.Submit(s.request(r.First, "incr", "k")) // One request by itself is no task.
				sent++
			}
		}
		s.engine.ParallelWorkMin = workMin
		if s.turns(10); len(s.answered) != sent || s.world.tasks >= sent != shared {
			t.Errorf("if tasks must take %v, %d requests of %d were answered, with %d tasks", workMin, len(s.answered), sent, s.world.tasks)
		}
	}
}

// B531. Now and then a frame's header tells the sizes of groups, which other tasks may be changing.
func TestATaskThatFillsAFrameLeavesOtherGroupsAlone(t *testing.T) {
	s := newSender()
	s.engine.MemoryBytesMax = 1 << 30
	filled, told := 0, func(p *peer) bool { return p.tellAt > 0 }
	for range 20 { // The links' windows take some turns to open.
		var requests []*group.Request
		for _, r := range s.plan.Slots.Ranges() {
			requests = append(requests, s.request(r.First, "set", "k", strings.Repeat("x", 4<<10)))
		}
		for _, p := range s.engine.neighbours {
			p.tellAt = 0
		}
		before := s.sentBytes
		if s.engine.Submit(requests...); slices.ContainsFunc(s.engine.neighbours, told) {
			t.Fatal("a task told the sizes")
		}
		filled += s.sentBytes - before
		s.turns(20)
	}
	if s.turns(400); !slices.ContainsFunc(s.engine.neighbours, told) {
		t.Error("no later frame told the sizes")
	}
	if filled == 0 {
		t.Error("no task filled a frame")
	}
}

// sets gives the key a set of so many members, in one slot of each group that the node leads.
func (s *sender) sets(members int) (slots []uint16) {
	args := []any{"k"}
	for i := range members {
		args = append(args, i)
	}
	for _, r := range s.plan.Slots.Ranges() {
		if s.leads(r.First) {
			slots = append(slots, r.First)
			s.engine.Submit(s.request(r.First, "sadd", args...))
			s.turns(1000) // The pacer rests after so slow a request.
		}
	}
	s.answered = nil
	return slots
}

func TestAllTasksTogetherStopOnceTheTurnIsFull(t *testing.T) {
	for members, each := range map[int]int{200: 200, 10_000: 2} {
		s := newSender()
		slots := s.sets(members)
		s.world.oneThread = true
		var requests []*group.Request
		for _, slot := range slots {
			for range each {
				requests = append(requests, s.request(slot, "sort_ro", "k"))
			}
		}
		s.engine.Submit(requests...)
		var took time.Duration
		for _, req := range requests {
			took += req.Took
		}
		if s.world.tasks != len(slots) || took < pace.TurnTime || took > pace.TurnTime+requests[0].Took+untoldTimeMax {
			t.Errorf("%d tasks ran requests of %v each for %v in one turn", s.world.tasks, requests[0].Took, took)
		}

		s.turns(4000)
		if len(s.answered) != len(requests) {
			t.Fatalf("%d requests of %d were answered", len(s.answered), len(requests))
		}
		last := map[uint16]int{}
		for _, req := range s.answered {
			place := slices.Index(requests, req)
			if place < last[req.Slot] || req.Reply.First().Int != int64(members) {
				t.Fatalf("request %d is out of order, or has the reply %v", place, req.Reply.First())
			}
			last[req.Slot] = place
		}
	}
}

// A timedScript does nothing, and says that it took so long.
type timedScript time.Duration

func (timedScript) SHA() string                { return "timed" }
func (timedScript) Compile() error             { return nil }
func (timedScript) Compiled() bool             { return true }
func (timedScript) Source() string             { return "" }
func (s timedScript) UsualTime() time.Duration { return time.Duration(s) }

func (s timedScript) Run(e *command.Eval, _ time.Duration) (time.Duration, error) {
	return time.Duration(s), e.Return(reply.Item{Kind: reply.Int})
}

// scripts returns so many calls for each group that the node leads, each from a connection of its own.
func (s *sender) scripts(t *testing.T, each int, script timedScript) (requests []*group.Request) {
	for range each {
		for _, r := range s.plan.Slots.Ranges() {
			if s.leads(r.First) {
				req := &group.Request{Group: s.plan.GroupOf(r.First), Batch: commandtest.Batch("evalsha", script.SHA(), 1, "k"), Caller: s}
				req.Slot, req.Session = r.First, uint64(1+len(requests))
				if err := req.Attach(script); err != nil {
					t.Fatal(err)
				}
				requests = append(requests, req)
			}
		}
	}
	return requests
}

func TestScriptsRunSideBySideIfTheyAreWorthItAndNotSlow(t *testing.T) {
	for took, shared := range map[time.Duration]bool{time.Microsecond: false, 50 * time.Microsecond: true, 10 * time.Millisecond: false} {
		s := newSender()
		s.engine.ParallelWorkMin = 200 * time.Microsecond
		requests := s.scripts(t, 2, timedScript(took))
		s.world.watched = requests
		s.engine.Submit(requests...)
		if s.turns(1000); len(s.answered) != len(requests) || s.world.took > 0 != shared {
			t.Errorf("%d scripts of %v were answered, and tasks ran %v of them", len(s.answered), took, s.world.took)
		}
	}
}

func TestABacklogRunsSideBySide(t *testing.T) {
	const took = 50 * time.Microsecond
	s := newSender()
	requests := s.scripts(t, 500, timedScript(took))
	s.world.watched = requests
	s.engine.Submit(requests...)
	s.turns(1000)
	all := time.Duration(len(requests)) * took
	if len(s.answered) != len(requests) || s.world.took < all*9/10 {
		t.Errorf("%d scripts of %d were answered, and tasks ran %v of %v", len(s.answered), len(requests), s.world.took, all)
	}
	if intake := s.engine.Intake(); time.Duration(intake)*took > pace.TurnTime/2 || intake < 20 {
		t.Errorf("a turn takes in %d of them", intake)
	}
}
