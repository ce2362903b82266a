package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/check/internal/replay"
	"github.com/harrowgate/tappet/check/internal/search"
	"github.com/harrowgate/tappet/history"
)

// A windowSolver settles one window after another, and keeps its scratch space between them.
type windowSolver struct {
	*follower
	lastAttempt bool

	window
	records     *records // of window.ops
	local       map[string]*windowKey
	scratch     []windowKey
	order       []orderStep
	reader      records // for memos
	memoScratch []byte
}

// A windowKey is a key of the window at hand.
type windowKey struct {
	*liveKey
	number uint32

	// Going backwards through the order:
	pinned     bool  // a later operation shows or replaces its value
	pinCall    int64 // the latest call of one
	pinReturn  int64 // the earliest return of one
	writeCall  int64 // the earliest call of a later answered write
	unseenCall int64 // of one that has returned since the key was last seen

	committed [][]byte   // records that show or change it, in order
	held      replay.Key // after them
	touched   bool       // by a committed step
}

// An orderStep is an index in window.ops, or -1 and a key that expires.
type orderStep struct {
	op  int
	key string
}

// Why a window is given up.
const (
	whyNoOrder = "no order goes on from what was committed, and no core is among what was kept; check a file"
	whyTooHard = "the search found neither an order nor a contradiction in the time that a stream allows; check a file"
)

// settle commits a part of the window, or returns the proof that it has no order, or why it could do neither.
func (s *windowSolver) settle(ctx context.Context, w *window) (_ *refutation, why *Unfinished) {
	defer func() {
		if bug := recover(); bug != nil {
			why = &Unfinished{Reason: fmt.Sprint("internal error: ", bug)}
		}
	}()
	s.load(w)
	if s.isPlain() && s.replay(ctx, search.Answer{Order: s.asRead}) == nil {
		return nil, nil
	}
	if deadline, timed := ctx.Deadline(); timed && s.lastAttempt {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2) // leave time for the other keys
		defer cancel()
	}
	limits := search.Limits{Effort: firstEffort, MemoryBytes: s.MemoryBytesMax / 16}
	for why = new(Unfinished); ; limits.Effort *= effortGrowth {
		answer := s.problem().Solve(ctx, limits)
		if answer.Outcome == search.Ordered {
			if err := s.replay(ctx, answer); err != nil && ctx.Err() != nil {
				return nil, &Unfinished{Reason: whyTooHard}
			} else if err != nil {
				panic(err)
			}
			return nil, nil
		} else if !s.lastAttempt {
			return nil, why
		}
		r := s.newRefutation()
		switch {
		case answer.Outcome == search.Mixed:
			why.Reason = whyMixed
		case s.refute(ctx, r, answer, limits) == nil:
			return r, nil
		case answer.Outcome == search.Impossible && s.cut != nil:
			why.Reason = whyCut
		case answer.Outcome == search.Impossible:
			why.Reason = whyNoOrder
		case limits.Effort >= effortMax || answer.Outcome == search.OutOfMemory || ctx.Err() != nil:
			why.Reason = whyTooHard
		default:
			continue
		}
		why.Stuck = r.diagnose(answer.Clue)
		return nil, why
	}
}

func (s *windowSolver) load(w *window) {
	w.was = make([]liveKey, len(w.keys))
	s.window, s.reader.names = *w, s.names
	if s.records == nil {
		s.records = &records{}
	}
	s.records.data, s.records.starts, s.records.names = s.records.data[:0], s.records.starts[:0], s.names
	for _, o := range w.ops {
		s.records.add(o.record(nil))
	}
	if len(s.local) > 8 {
		s.local = map[string]*windowKey{} // to clear a large one would be slow for ever after
	}
	clear(s.local)
	s.scratch = slices.Grow(s.scratch[:0], len(w.keys))[:len(w.keys)]
	for i, key := range w.keys {
		k := &s.scratch[i]
		w.was[i] = s.live[key]
		*k = windowKey{liveKey: &s.live[key], number: key, committed: k.committed[:0]}
		s.local[s.names[key]] = k
	}
}

// isPlain reports whether the order of the lines is worth trying before a search. Most windows are one
// or two operations on one key.
func (s *windowSolver) isPlain() bool {
	const opsMax = 4
	return len(s.ops) <= opsMax &&
		!slices.ContainsFunc(s.ops, func(o *pendingOp) bool { return !s.isDue(o) }) &&
		!slices.ContainsFunc(s.scratch, func(k windowKey) bool { return k.unknown })
}

func (s *windowSolver) asRead(yield func(int, string) bool) {
	for i := 0; i < len(s.ops) && yield(i, ""); i++ {
	}
}

func (s *windowSolver) problem() *search.Problem {
	config := s.searchConfig()
	config.Start = func(name string) search.Start {
		k := s.local[name]
		start := search.Start{Value: k.value(), Any: k.unknown, Since: &k.since}
		if k.lease != nil {
			start.Lease, start.Ripe = k.lease, max(k.lease.End, k.since)
			if k.lease.Apart {
				start.Lease = k // which no other key shares
			}
		}
		return start
	}
	problem := search.New(config, len(s.ops)+len(s.keys), len(s.ops)+len(s.keys))
	for i, o := range s.ops {
		if o.standing != spent {
			problem.Add(i, s.records.Op(i), s.isDue(o))
		}
	}
	return problem
}

// replay verifies an order, and commits its beginning. If the order is wrong, it changes nothing.
func (s *windowSolver) replay(ctx context.Context, answer search.Answer) error {
	s.order = s.order[:0]
	for i, key := range answer.Order {
		if i >= 0 && s.ops[i].standing == spent {
			return errors.New("the search took a write twice")
		}
		s.order = append(s.order, orderStep{i, key})
	}
	r := replay.New(s.records, func(name string) replay.Key {
		k := s.local[name]
		if k == nil { // it was once on a lease with a key of the window, and has left it
			return replay.Key{}
		}
		if k.unknown {
			return replay.Key{Value: answer.Chosen[name], Since: &k.since}
		}
		return replay.Key{Value: k.value(), Lease: k.lease, Since: &k.since}
	}, s.clock())
	take := func(steps []orderStep) error {
		for _, step := range steps {
			if err := cmp.Or(ctx.Err(), r.Step(step.op, step.key)); err != nil {
				return err
			}
		}
		return nil
	}

	sure := s.sureSteps()
	err := take(s.order[:sure])
	now := r.Now()
	for i, k := range s.scratch {
		s.scratch[i].held = r.Key(s.names[k.number])
	}
	if err = errors.Join(err, take(s.order[sure:]), r.Finish(s.dueBy())); err != nil {
		return fmt.Errorf("the replayer rejected the order that the search found: %w", err)
	}

	s.noteDelay(r.LongestDelay(), s.records)
	for _, o := range s.ops {
		if o.standing == ordered {
			o.standing = unchecked
		}
	}
	for _, step := range s.order[sure:] {
		if step.op >= 0 {
			s.ops[step.op].standing = ordered
		}
	}
	if sure > 0 {
		s.commit(s.order[:sure], now)
	}
	return nil
}

// dueBy returns the latest recorded return of an operation that is due.
func (f *follower) dueBy() int64 {
	if f.unread == history.End {
		return f.unread
	}
	return earlier(f.unread, f.ClockError+1)
}

// newRefutation is of the window and all that its keys remember.
func (s *windowSolver) newRefutation() *refutation {
	all := &records{data: slices.Clone(s.records.data), starts: slices.Clone(s.records.starts), names: s.names}
	// Each key remembers its own part of an operation, and those are still one operation.
	whole, numbers := map[int]*history.Op{}, map[int][]uint32{}
	for _, k := range s.scratch {
		for record := range k.records() {
			part := s.reader.decode(record).Clone()
			if op := whole[part.Line]; op == nil {
				whole[part.Line] = &part
			} else {
				op.Keys, op.Values = append(op.Keys, part.Keys...), append(op.Values, part.Values...)
				op.Saw, op.Steps = append(op.Saw, part.Saw...), append(op.Steps, part.Steps...)
			}
			numbers[part.Line] = append(numbers[part.Line], s.reader.keys...)
		}
	}
	for _, line := range slices.Sorted(maps.Keys(whole)) {
		all.add(encoder{verbatim: true}.appendRecord(nil, whole[line], 0, numbers[line]))
	}
	r := s.checker.newRefutation(all)
	r.missing = map[string]int64{}
	if s.unread != history.End {
		r.unread = new(s.unread)
	}
	for name, k := range s.local {
		if k.missing {
			r.missing[name] = k.missingUntil
		}
		r.expiring[name] = r.expiring[name] || k.missedExpiry
	}
	return r
}

// pins reports whether an operation shows what its i-th key held, or makes that irrelevant.
func pins(op *history.Op, i int) bool {
	step := op.Step(i)
	exact := step.If == history.IfAbsent || step.If == history.IfEquals
	replaces := step.Kind == history.Set || step.Kind == history.Del
	return step.Shown || op.Outcome == history.OK && (exact || replaces)
}
