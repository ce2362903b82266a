package search

import (
	"context"
	"iter"
	"slices"

	"github.com/harrowgate/tappet/history"
)

// Limits bound a search.
type Limits struct {
	// Effort is how much backtracking may pass without getting further, in steps of some 100 ns.
	Effort int
	// MemoryBytes is what the states remembered while backtracking may take, and likewise the ways to make a list.
	MemoryBytes int64
}

// Outcome is how a search ended.
type Outcome uint8

const (
	OutOfEffort Outcome = iota // or the context ended
	OutOfMemory
	Mixed // a key is both incremented and appended to
	Ordered
	Impossible
)

// An Answer has an Order if the outcome is Ordered, and otherwise a Clue.
type Answer struct {
	Outcome Outcome
	// Order yields an operation's id, or -1 and a key that expires at that point.
	Order iter.Seq2[int, string]
	// Chosen has what the keys that could start with any value start with in that order.
	Chosen map[string]history.Value
	Clue   Clue
}

// A Clue says where to look for the reason that no order was found. It proves nothing.
type Clue struct {
	Times []int64
	Keys  []string

	// Prices, by id, are set if any order would take unanswered writes that cost more than all of
	// them together. Spent has the times at which the cheapest took one.
	Prices map[int]int
	Spent  []int64
}

// Solve looks for an order. A Problem can be solved only once.
func (p *Problem) Solve(ctx context.Context, limits Limits) Answer {
	if slices.ContainsFunc(p.keys, func(k key) bool { return k.counted && k.extended }) {
		return Answer{Outcome: Mixed}
	}
	p.writeStarts()
	if !p.resolveAppends(ctx, limits.MemoryBytes) {
		if ctx.Err() != nil {
			return Answer{Outcome: OutOfEffort}
		}
		return Answer{Outcome: OutOfMemory}
	}
	p.survey()
	p.narrow()
	if p.contradiction != nil {
		return Answer{Outcome: Impossible, Clue: *p.contradiction}
	}
	everyStart := p.listStarts()
	s := &searcher{state: newState(p), limits: limits, walk: newWalk(p), inner: newWalk(p)}
	outcome := s.decide(ctx)
	if outcome == Impossible && !everyStart {
		outcome = OutOfEffort
	}
	if outcome == Ordered {
		return Answer{Outcome: Ordered, Order: s.order, Chosen: s.chosen()}
	}
	return Answer{Outcome: outcome, Clue: s.clue}
}

// decide goes depth first, and if that gets nowhere tries a sweep.
func (s *searcher) decide(ctx context.Context) Outcome {
	start := s.position
	if s.config.Prices != nil {
		return s.haggle(ctx, 1)
	}
	if s.hasty = len(s.optional) > 0 && !s.config.Refuting; s.hasty && s.run(ctx) == Ordered {
		return Ordered
	}
	s.hasty = false
	s.rewind(start)
	if outcome := s.run(ctx); outcome != OutOfEffort || s.config.Refuting || ctx.Err() != nil {
		return outcome
	}
	if len(s.optional) > 0 && len(s.keys) > 1 && s.runFrugally(ctx, start) {
		return Ordered
	}
	s.rewind(start)
	return s.haggle(ctx, 1+s.limits.Effort/effortPerRound)
}

func (s *searcher) order(yield func(int, string) bool) {
	for _, m := range s.moveLog {
		if m.kind == apply && s.ops[m.id].id != none && !yield(int(s.ops[m.id].id), "") || m.kind == expire && !yield(-1, s.keys[m.id].name) {
			return
		}
	}
}

type searcher struct {
	*state
	limits Limits
	// A hasty run takes an optional write only when suggest does. It gets back to a wrong turn
	// without trying thousands of them at each fork, but cannot prove that there is no order.
	hasty bool
	// See frugal.go for these.
	frugal  bool
	stuckAt []int32 // the goal at which each run ended

	path    []fork
	visited map[hash]int32 // the latest entry for each state
	entries []entry
	uses    []use
	used    int32 // the latest use on the path, or none

	furthest int32 // goal
	work     int   // since getting there
	undone   int64 // forks given up, whose states are still remembered
	clue     Clue

	walk, inner    walk
	queue, trouble []int32 // scratch
}

// A walk marks the operations and keys that it has been to.
type walk struct {
	number    uint64
	ops, keys []uint64
}

func newWalk(p *Problem) walk {
	return walk{ops: make([]uint64, len(p.ops)), keys: make([]uint64, len(p.keys))}
}

func (w *walk) begin()                   { w.number++ }
func (w *walk) firstAtOp(id int32) bool  { return w.mark(&w.ops[id]) }
func (w *walk) firstAtKey(id int32) bool { return w.mark(&w.keys[id]) }

func (w *walk) mark(last *uint64) (first bool) {
	first, *last = *last != w.number, w.number
	return first
}

// A fork is a state on the path from which a write had to be chosen.
type fork struct {
	position
	used      int32
	suggested move
	expanded  bool
	rest      []move
}

// An entry records that a state was reached with certain optional writes used up.
type entry struct{ used, previous int32 }

// A use is a link in a list of optional writes that were used up.
type use struct {
	op, previous int32
	spent        int32 // how many were unseen, up to this one
	onPath       bool
}

const bytesPerState = 100

func (s *searcher) run(ctx context.Context) Outcome {
	s.path, s.entries, s.uses, s.visited = nil, nil, nil, map[hash]int32{}
	s.used, s.furthest, s.work, s.undone = none, none, 0, 0
	for !s.finished() {
		if s.goal > s.furthest {
			s.furthest, s.work = s.goal, 0
		}
		if s.work > s.limits.Effort || ctx.Err() != nil {
			return OutOfEffort
		}
		if s.undone*bytesPerState > s.limits.MemoryBytes {
			return OutOfMemory
		}
		if s.enter() {
			if m := s.suggest(); m.kind != noMove {
				s.path[len(s.path)-1].suggested = m
				s.take(m)
				continue
			}
			s.noteClue()
		}
		if !s.backtrack() {
			return Impossible
		}
	}
	return Ordered
}

// enter adds the present state to the path, unless it has been reached before with no more optional
// writes used up than now.
func (s *searcher) enter() bool {
	h := s.hash.toggle(-2, s.goal)
	latest, seen := s.visited[h]
	if !seen {
		latest = none
	}
	for e := latest; e != none; e = s.entries[e].previous {
		u := s.entries[e].used
		for ; u != none && !s.uses[u].onPath && s.done[s.uses[u].op]; u = s.uses[u].previous {
			s.work++
		}
		if u == none || s.uses[u].onPath {
			return false
		}
		s.work++
	}
	s.visited[h] = int32(len(s.entries))
	s.path = append(s.path, fork{position: s.position, used: s.used})
	s.entries = append(s.entries, entry{used: s.used, previous: latest})
	return true
}

func (s *searcher) take(m move) {
	if m.kind == apply && !s.ops[m.id].required {
		u := use{op: m.id, previous: s.used, spent: s.spent(), onPath: true}
		if s.unseen(m.id) {
			u.spent++
		}
		s.uses = append(s.uses, u)
		s.used = int32(len(s.uses) - 1)
	}
	s.play(m)
}

// backtrack takes the next move that is left on the path, and reports whether there was one.
func (s *searcher) backtrack() bool {
	for ; len(s.path) > 0; s.path = s.path[:len(s.path)-1] {
		f := &s.path[len(s.path)-1]
		s.work += 1 + int(s.moves-f.moves)
		s.rewind(f.position)
		for ; s.used != f.used; s.used = s.uses[s.used].previous {
			s.uses[s.used].onPath = false
		}
		if !f.expanded {
			f.rest, f.expanded = s.alternatives(f.suggested), true
		}
		if len(f.rest) > 0 {
			s.take(f.rest[0])
			f.rest = f.rest[1:]
			return true
		}
		s.undone++
	}
	return false
}

// noteClue remembers the first dead end at the furthest point reached.
func (s *searcher) noteClue() {
	if len(s.clue.Times) > 0 && s.horizon() <= s.clue.Times[0] {
		return
	}
	s.clue = Clue{Times: []int64{s.horizon()}}
	s.inner.begin()
	for _, k := range s.trouble {
		if s.inner.firstAtKey(k) {
			s.clue.Keys = append(s.clue.Keys, s.keys[k].name)
		}
	}
}
