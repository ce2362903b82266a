package command

import (
	"iter"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// Requests yields the requests of a Joined batch, each as a Joined batch of its own that has no token.
func (b *Batch) Requests() iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		var part *Batch
		var place int32
		var due int64 // So many more commands belong to the part.
		for row, args := range b.Commands(new([][]byte)) {
			if part == nil {
				part = &Batch{Slot: b.Slot, Transaction: true, Joined: true, Policy: b.Policy, ScriptTime: b.ScriptTime, Audience: b.Audience, scripts: b.scripts}
				part.seed, part.firstCommand, part.Blocking.TellsLife = b.seed, place, b.Blocking.TellsLife
			}
			place++
			part.Add(row, args)
			if due--; row.Name == Together {
				due, _ = wire.ParseInt(args[1])
			}
			if due <= 0 {
				if !yield(part) {
					return
				}
				part, due = nil, 0
			}
		}
		if part != nil {
			yield(part)
		}
	}
}

// RememberJoined makes the retry record of a Joined batch whose Requests have run one by one. removed says whether any of them removed data.
func (x *Runner) RememberJoined(d *kv.Draft, b *Batch, clocks Clocks, r *Reply, removed bool) {
	x.call.Batch, x.call.original.large = b, nil
	x.remember(d, clocks.Agreed, b.fingerprint(), r, func() bool { return removed })
}
