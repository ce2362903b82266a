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
		x.FindSlot(b, "", now)
	}
}

func (x *Runner) runWithoutStore(b *Batch, now time.Time, r *Reply) {
	x.call = Call{Batch: b, clock: clock{wall: now.UnixMilli(), micros: now.UnixMicro(), disputed: x.call.disputed}}
	x.run(r)
}

// fixedTime is the TIME for a write whose slot is being found, and so decides its draws too. The slot must depend on nothing
// but the request and its code, since a copy that a client has resent is known only in the slot of the original.
var fixedTime = time.Unix(2e9, 0)

// FindSlot gives a batch that names no key the Slot of the first key that it uses, if its functions are those of the catalog.
// The slot's group has the last word on the code, the time and the draws, and borrows whatever other keys those lead to.
func (x *Runner) FindSlot(b *Batch, catalog string, now time.Time) {
	trial := *b
	if trial.seed, trial.assumedCatalog = 0, Released(catalog); b.Policy != nil {
		unheard := *b.Policy // The group will report what is refused.
		unheard.Witness, trial.Policy = nil, &unheard
	}
	if b.Writes() {
		now = fixedTime
	}
	x.runWithoutStore(&trial, now, new(Reply))
	b.Slot = trial.Slot
}
