package check

import (
	"math"
	"slices"

	"github.com/harrowgate/tappet/history"
)

const (
	// doubtfulStepsMax is how long an order may grow behind a doubt before the doubt is overruled.
	doubtfulStepsMax = 8192
	// tailSteps of a long order stay pending, as the evidence for a fault that comes next.
	tailSteps = 128
)

// sureSteps returns how many steps of the order no later line is likely to contradict. Being wrong
// here can make a stream inconclusive, but nothing worse.
//
// A write is sure if it overlaps no later write, or if its key was seen after both had
// returned. An unanswered write, an expiry and a starting value are sure once the key is seen.
func (s *windowSolver) sureSteps() int {
	if !s.long {
		return 0
	}
	for i := range s.scratch {
		k := &s.scratch[i]
		k.pinned, k.pinCall, k.pinReturn = false, math.MinInt64, math.MaxInt64
		k.writeCall, k.unseenCall = math.MaxInt64, math.MaxInt64
	}
	// Whatever overlaps an operation that is not due may have to make way for it.
	cut := s.unread
	for _, o := range s.ops {
		if o.answered && !s.isDue(o) {
			cut = min(cut, o.from)
		}
	}
	sure := len(s.order)
	if sure > 2*tailSteps {
		sure -= tailSteps
	}
	rivals := int64(math.MaxInt64) // whatever overlaps one may have to make way for it too
	for at := len(s.order) - 1; at >= 0; at-- {
		step := s.order[at]
		overruled := s.crowded || len(s.order)-at > doubtfulStepsMax
		if step.op < 0 {
			if !s.local[step.key].pinned && !overruled {
				sure = min(sure, at)
			}
			continue
		}
		o, op := s.ops[step.op], s.records.Op(step.op)
		old := o.to < cut
		if !o.answered {
			old = later(o.from, s.hindsight) < cut
		}
		rival := s.rivalCall(op, o)
		rivals = min(rivals, rival)
		if doubted := s.weigh(op, o, old) || rival != math.MaxInt64 || o.answered && o.to >= rivals; !old || doubted && !overruled {
			sure = min(sure, at)
		}
	}
	return sure
}

// rivalCall returns the earliest call of a later write that may yet prove to have come before this one,
// or the end of time.
func (s *windowSolver) rivalCall(op *history.Op, o *pendingOp) int64 {
	call := int64(math.MaxInt64)
	for i, name := range op.Keys {
		if k := s.local[name]; op.Writes() && op.Step(i).Kind != history.Get && k.unseenCall <= min(o.to, k.pinReturn) {
			call = min(call, k.unseenCall)
		}
	}
	return call
}

// weigh notes what an operation shows of the steps before it, and reports whether it is in doubt itself.
func (s *windowSolver) weigh(op *history.Op, o *pendingOp, old bool) (doubted bool) {
	for i := len(op.Keys) - 1; i >= 0; i-- {
		k := s.local[op.Keys[i]]
		writes := op.Writes() && op.Step(i).Kind != history.Get
		switch {
		case writes && !o.answered:
			doubted = doubted || !k.pinned
		case writes:
			doubted = doubted || o.to >= k.writeCall && o.to >= k.pinCall
		}
		if old && pins(op, i) {
			k.pinned = true
		}
		doubted = doubted || k.unknown && !k.pinned
	}
	for i, name := range op.Keys {
		k := s.local[name]
		if old && pins(op, i) {
			k.pinCall, k.pinReturn = max(k.pinCall, o.from), min(k.pinReturn, o.to)
		}
		if o.answered && op.Writes() && op.Step(i).Kind != history.Get {
			if k.writeCall = min(k.writeCall, o.from); o.to >= k.pinCall {
				k.unseenCall = min(k.unseenCall, o.from)
			}
		}
	}
	return doubted
}

// commit makes the window's keys hold what they do after some steps, the last of which was at now.
func (s *windowSolver) commit(steps []orderStep, now int64) {
	for _, step := range steps {
		if step.op < 0 {
			continue
		}
		o, op := s.ops[step.op], s.records.Op(step.op)
		o.standing = gone
		if !o.answered {
			o.standing = spent
		}
		for i, name := range op.Keys {
			k := s.local[name]
			if k.touched = true; pins(op, i) {
				k.seen = max(k.seen, o.from)
			}
			// A refusal of several keys may have been for another key's sake, so no part of it stands alone.
			if o.answered && (op.Writes() || op.Step(i).Shown && (op.Outcome == history.OK || len(op.Keys) == 1)) {
				k.committed = append(k.committed, o.record(nil))
			}
		}
	}
	for i := range s.scratch {
		k := &s.scratch[i]
		k.since = max(k.since, now)
		if k.touched || !k.unknown {
			s.memoBytes.Add(s.rewriteMemo(k, k.held.Value))
			k.lease, k.unknown = k.held.Lease, false
		}
	}
}

// rewriteMemo keeps of a key what a core could need: its last answered write, the writes that
// overlap that, and the last sight of it if that shows anything more. It returns the growth in bytes.
func (s *windowSolver) rewriteMemo(k *windowKey, v history.Value) (grown int64) {
	if len(k.committed) == 0 && v == k.value() {
		return 0
	}
	name := s.names[k.number]
	all := append(slices.Collect(k.records()), k.committed...)
	lastWrite, lastSight := -1, -1
	for i := len(all) - 1; i >= 0 && lastWrite < 0; i-- {
		op := s.reader.decode(all[i])
		if !writesKey(op, name) {
			lastSight = max(lastSight, i)
			continue
		}
		lastWrite = i
		if op.Kind == history.Set && v == history.Some(op.Values[slices.Index(op.Keys, name)]) {
			lastSight = -1
		}
	}
	var from int64 = math.MaxInt64
	for _, i := range []int{lastWrite, lastSight} {
		if i >= 0 {
			from = min(from, earlier(s.reader.decode(all[i]).Call, s.ClockError))
		}
	}

	memo := encoder{verbatim: true}.appendValue(s.memoScratch[:0], v)
	for i, record := range all {
		op := s.reader.decode(record)
		switch to := later(op.Return, s.ClockError); {
		case i > 0 && &record[0] == &all[i-1][0]: // it names the key twice
		case i == lastSight || writesKey(op, name) && to >= from:
			memo = appendToMemo(memo, op, name, k.number)
		case writesKey(op, name):
			k.miss(to, op.TTL > 0)
		}
	}
	if s.memoScratch = memo; string(memo) == k.memo {
		return 0
	}
	grown, k.memo = int64(len(memo)-len(k.memo)), string(memo)
	return grown
}

func writesKey(op *history.Op, name string) bool {
	for i, key := range op.Keys {
		if key == name && op.Step(i).Kind != history.Get {
			return op.Writes()
		}
	}
	return false
}
