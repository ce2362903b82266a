// Package sim runs a whole cluster on one thread, from one seed.
//
// The engine, replicas, state machine, log, disk code, controller and merging of
// gossip are the shipped ones. Only what the process would give them is made up: a
// file system that loses what was not synced, a network that keeps no promise, and
// clocks that disagree. Time is a queue of events, so a seed replays exactly.
//
// model.go, faults.go and backups.go say what may go wrong, and nemesis.go and
// plots.go when. invariants.go, guards.go, members.go, service.go and settle.go say
// what must hold anyway, and clocks.go has both for wall clocks. The tests add
// scripted scenarios, and package planted puts in bugs to show that they would be noticed.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	µs  = time.Microsecond
	ms  = time.Millisecond
	sec = time.Second
)

// settings are what stays the same throughout one run.
type settings struct {
	nodes, groups int
	leases        float64 // the share of nodes that read by lease
	logBytes      int64
	hop, sync     time.Duration // a typical frame's journey, and a typical fsync
	transfer      time.Duration // what a snapshot typically takes besides
	buffer        time.Duration // the longest that a frame waits behind its sender's snapshots
	scripted      bool          // a script hands out the maps, in place of the controller and gossip
	drift         float64       // how far a monotonic clock's rate may be from 1
	seed          uint64        // for a scenario; 0 leaves it to the flag -first

	sideBySide bool // Nodes treat every turn that has a client's request as a full one.
}

type simulation struct {
	settings
	dice
	now    time.Duration
	events events
	trace  io.Writer // nil unless someone is reading

	machines []*machine     // indexed by node, less one
	plan     *placement.Map // the newest map
	ended    bool
	leaks    leaks
	site     *site    // It is nil unless the run has a pair of them.
	atEnd    []func() // These end the coroutines.

	network
	audit
	clients
	operator
	nemesis
}

// A Result describes a run that kept every promise.
type Result struct {
	// Fingerprint hashes every frame and answer, with its time.
	Fingerprint uint64
	Elapsed     time.Duration // of simulated time
	History     []history.Op
	// Marks counts the notable things that happened, by name.
	Marks map[string]int
}

// Run plays one seed, and tells its story to trace unless that is nil. The
// error says which promise was broken.
func Run(seed uint64, trace io.Writer) (Result, error) {
	return runWith(seed, trace, func(*simulation) {})
}

// runWith starts something more beside the load.
func runWith(seed uint64, trace io.Writer, start func(*simulation)) (Result, error) {
	d := newDice(seed)
	s := newSimulation(d, settings{
		nodes:    oneOf(d, 1, 3, 3, 3, 4, 5, 5, 5, 5, 5, 5, 5, 5, 6, 7, 10),
		groups:   oneOf(d, 2, 2, 2, 2, 3, 3, 3, 5),
		leases:   oneOf(d, 0, 0, 0, 0, 0, 1, 1, 0.7),
		logBytes: oneOf[int64](d, 1<<10, 4<<10, 64<<10),
		hop:      oneOf(d, 100*µs, ms, 15*ms),
		sync:     oneOf(d, 300*µs, 3*ms, 30*ms),
		transfer: oneOf(d, 0, 0, 0, 0, 0, 150*ms, 150*ms, 600*ms),
		buffer:   oneOf(d, 25*ms, 100*ms), // as much as package peer lets snapshots queue
		drift:    oneOf(d, 0.001, 0.001, 0.25),
	}, trace)
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.lostReplies, s.lateRequests = oneOf(d, 0, 0.05), oneOf(d, 0, 0.02)
		s.startLoad()
		start(s)
		s.watchSignals()
		s.startOperator()
		s.startJudge()
		s.torment()
		s.auditShops()
		s.auditHealed()
		s.auditJourneys()
		s.auditFeeds()
		if len(s.machines) > 1 && s.chance(0.15) {
			s.ruin()
		}
		s.auditHistory()
	})
	return Result{s.fingerprint, s.now, s.history, s.marks}, err
}

func newSimulation(d dice, c settings, trace io.Writer) *simulation {
	s := &simulation{settings: c, dice: d, trace: trace, audit: newAudit(c.groups), clients: newClients()}
	s.note("%+v", c)
	return s
}

// A violation is a broken promise. It ends the run at once.
type violation string

func (s *simulation) violated(format string, args ...any) {
	panic(violation(fmt.Sprintf(format, args...)))
}

// play turns a violation, or a panic of the code under test, into an error.
func (s *simulation) play(story func()) (err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %s", s.now, p)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", s.now, p, debug.Stack())
		}
	}()
	defer s.endCoroutines()
	story()
	s.endCoroutines()
	s.auditLeaks()
	return nil
}

func (s *simulation) endCoroutines() {
	s.ended = true
	for _, end := range s.atEnd {
		end()
	}
	s.atEnd = nil
}

func (s *simulation) note(format string, args ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// after has something happen later. Things due at one instant happen in the order asked.
func (s *simulation) after(d time.Duration, do func()) { s.events.push(s.now+d, do) }

// every repeats something for the rest of the run.
func (s *simulation) every(d time.Duration, do func()) {
	s.after(d, func() {
		do()
		s.every(d, do)
	})
}

// wait lets time pass.
func (s *simulation) wait(d time.Duration) {
	for end := s.now + d; ; {
		e, ok := s.events.popBy(end)
		if !ok {
			s.now = end
			return
		}
		s.now = e.at
		e.do()
	}
}

// within lets time pass until the condition holds, and reports whether it did.
func (s *simulation) within(limit, step time.Duration, holds func() bool) bool {
	for end := s.now + limit; !holds(); s.wait(step) {
		if s.now >= end {
			return false
		}
	}
	return true
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

func (e event) before(f event) bool { return e.at < f.at || e.at == f.at && e.serial < f.serial }

// events is a binary heap. container/heap would allocate twice for each event.
type events struct {
	heap   []event
	serial uint64
}

func (q *events) push(at time.Duration, do func()) {
	q.serial++
	h := append(q.heap, event{at, q.serial, do})
	for i := len(h) - 1; i > 0 && h[i].before(h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	q.heap = h
}

func (q *events) popBy(end time.Duration) (first event, ok bool) {
	h := q.heap
	if len(h) == 0 || h[0].at > end {
		return first, false
	}
	first, h[0], h = h[0], h[len(h)-1], h[:len(h)-1]
	for i, child := 0, 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].before(h[child]) {
			child++
		}
		if !h[child].before(h[i]) {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	q.heap = h
	return first, true
}

// dice are a run's only source of chance.
type dice struct{ rand *rand.Rand }

func newDice(seed uint64) dice { return dice{rand.New(rand.NewPCG(seed, 0x7a99e7))} }

func (d dice) chance(p float64) bool { return d.rand.Float64() < p }

func (d dice) upTo(limit time.Duration) time.Duration {
	return time.Duration(d.rand.Int64N(int64(limit) + 1))
}

// about returns half to one and a half times the duration.
func (d dice) about(typical time.Duration) time.Duration { return typical/2 + d.upTo(typical) }

func (d dice) shuffled(machines []*machine) []*machine {
	d.rand.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	return machines
}

func oneOf[T any](d dice, choices ...T) T { return choices[d.rand.IntN(len(choices))] }
