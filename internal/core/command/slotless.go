package command

import "time"

// This file runs a batch at its address, where there is no store. That answers it, or finds the slot for scripts that declare no keys.

// RunStateless answers a batch that looks at no data. It needs no leader.
// A script that has drawn a number ends as NeedsSlot even if it has used no key. The seed cannot go with it, so no draw may count here.
func (x *Runner) RunStateless(b *Batch, now time.Time, r *Reply) {
	slot := b.Slot
	if x.runWithoutStore(b, now, r); b.seed != 0 {
		r.refuse(NeedsSlot)
	}
	if r.Err == NeedsSlot && b.Writes() && (b.seed != 0 || x.call.told) {
		b.Slot = slot
		x.findSlot(b)
	}
}

func (x *Runner) runWithoutStore(b *Batch, now time.Time, r *Reply) {
	x.call = Call{Batch: b, clock: clock{wall: now.UnixMilli(), micros: now.UnixMicro(), disputed: x.call.disputed}}
	x.run(r)
}

// fixedTimes are the TIMEs for a write whose slot is being found, and so decide its draws too. The slot must depend on nothing
// but the request, since a copy that a client has resent is known only in the slot of the original.
// One is after the present and one before it, since a script may use no key until some time, or none after a deadline.
var fixedTimes = []time.Time{time.Unix(2e9, 0), time.Unix(1e9, 0)}

// findSlot gives a write that names no key the Slot of the first key that it uses at a fixed time, if it uses any.
// The slot's group has the last word on the time and the draws, and borrows whatever other keys those lead to.
func (x *Runner) findSlot(b *Batch) {
	for _, now := range fixedTimes {
		trial := *b
		if trial.seed = 0; b.Policy != nil {
			unheard := *b.Policy // The group will report what is refused.
			unheard.Witness, trial.Policy = nil, &unheard
		}
		var r Reply
		if x.runWithoutStore(&trial, now, &r); r.Err == NeedsSlot {
			b.Slot = trial.Slot
			return
		}
	}
}
