package command

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// One batch may borrow keys for others of its home too, which then run right after it, on the same copies and in the same entry.
// To a lender they are all one transaction. Package group decides who does so. See L23 to L25 of spec/lending.md.

const (
	sharedKeysMax = 64 // A batch that names more borrows by itself.
	// cargoBytesMax bounds what the others add to a Lend, and what they add to a Return before the last of them begins.
	cargoBytesMax = 1 << 20
)

// FindWaitersWith gives a lender the means to tell whether a client is blocked on a key.
func (x *Runner) FindWaitersWith(hasWaiters func(key []byte) bool) { x.call.hasWaiters = hasWaiters }

// A cargo is what a Borrowing asks for on behalf of others.
type cargo struct {
	keys     map[string]*wantedKey // They are in its parts too, but the batch itself cannot reach them.
	reserved int64
	asked    int // So much counts towards cargoBytesMax.

	// These are about the batch's latest run.
	open        bool  // It has left its copies in the overlay, for the others.
	lendersTold int64 // This is the latest TIME that the copies' slots will keep.
	returned    int   // So much counts towards cargoBytesMax.
}

// MayShare reports whether a batch that is about to ask for its keys could do so with others.
// A ticket would not show what those have written, and a condition is better tested by the lender, which then lends nothing.
func (b *Borrowing) MayShare(batch *Batch) bool {
	return batch.Writes() && !batch.MayBlock() && !batch.Joined && !batch.Watches() && !b.watches &&
		b.test == always && b.asked == 0 && b.rounds == 0 && len(b.keys) <= sharedKeysMax
}

// Lenders yields the groups that the latest plan asks.
func (b *Borrowing) Lenders(yield func(placement.GroupID) bool) {
	for _, p := range b.parts {
		if !yield(p.group) {
			return
		}
	}
}

func (b *Borrowing) partIn(group placement.GroupID) *part {
	if i := slices.IndexFunc(b.parts, func(p *part) bool { return p.group == group }); i >= 0 {
		return b.parts[i]
	}
	return nil
}

// shared returns a key that the batch names or carries, or nil.
func (b *Borrowing) shared(name []byte) *wantedKey {
	if k := b.byName[string(name)]; k != nil || b.cargo == nil {
		return k
	}
	return b.cargo.keys[string(name)]
}

// canCarry requires that both plans agree on where a key is. The batch's own keys are not asked for in any other way than it needs.
func (b *Borrowing) canCarry(k *wantedKey) bool {
	p, own := b.partIn(k.part.group), b.byName[string(k.name)]
	group, moved := b.moved[k.slot]
	if had := b.shared(k.name); had != nil && had.part != p {
		return false
	}
	return p != nil && (!moved || group == p.group) && (own == nil || own.whole || !k.whole)
}

// Carry adds another batch's keys to those that this one is about to Ask for, if it can. Both must MayShare. The next Plan drops them.
func (b *Borrowing) Carry(other *Borrowing) bool {
	if b.cargo != nil && b.cargo.asked > cargoBytesMax || slices.ContainsFunc(other.keys, func(k *wantedKey) bool { return k.part != nil && !b.canCarry(k) }) {
		return false
	}
	if b.cargo == nil {
		b.cargo = &cargo{keys: map[string]*wantedKey{}}
	}
	b.cargo.reserved += other.reserved
	for _, k := range other.keys {
		if k.part == nil {
			continue
		}
		carried := b.shared(k.name)
		if carried == nil {
			carried = &wantedKey{name: slices.Clone(k.name), slot: k.slot, part: b.partIn(k.part.group)} // The other may end first.
			b.cargo.keys[string(k.name)], carried.part.keys = carried, append(carried.part.keys, carried)
			b.cargo.asked += lentItemBytes + len(k.name)
		}
		carried.whole = carried.whole || k.whole
	}
	return true
}

// Overloaded reports whether the lenders' answers may be worse than the batch would have had by itself.
func (b *Borrowing) Overloaded() bool {
	return b.cargo != nil && (b.Refused() || slices.ContainsFunc(b.parts, func(p *part) bool { return p.full }))
}

// sharesCopies reports whether others may use the copies that have just been made. A feed would show them all as one step,
// and a lender would wake its blocked clients only after the last of them.
func (b *Borrowing) sharesCopies() bool {
	return b.cargo != nil && !slices.ContainsFunc(b.parts, func(p *part) bool {
		return p.full || slices.ContainsFunc(p.keys, func(k *wantedKey) bool { return k.feeds > 0 || k.awaited })
	})
}

// Shares reports whether those that the batch carries may run, now that its own draft has been admitted.
func (b *Borrowing) Shares() bool { return b.cargo != nil && b.cargo.open }

// Laden reports whether the Returns of a batch that Shares have no room for another rider.
func (b *Borrowing) Laden() bool { return b.cargo.returned > cargoBytesMax }

// Ride makes the batch Complete, with the copies of one that carries it. It must run at once, and needs a new Plan for any other run.
func (b *Borrowing) Ride(front *Borrowing, logTime time.Duration) {
	b.front, b.unanswered, b.completeAt = front, 0, logTime
	b.clearReturns()
	for _, p := range b.parts {
		p.askedAt = front.partIn(p.group).askedAt
		for _, k := range p.keys {
			k.expiry = front.shared(k.name).expiry
		}
	}
}

// noteTold is for the TIME of a batch that has run. The lenders will keep it, but the next rider cannot wait to hear that from them.
func (b *Borrowing) noteTold(micros int64) {
	if cargo := cmp.Or(b.front, b).cargo; cargo != nil {
		cargo.lendersTold = max(cargo.lendersTold, micros)
	}
}

// Rides reports whether the batch has another's copies.
func (b *Borrowing) Rides() bool { return b.front != nil }

// Alight is for a batch that Rides, and whose draft is about to be admitted. It passes its effects to the batch that has the loans.
func (b *Borrowing) Alight() {
	front := b.front
	for _, p := range b.parts {
		carrier := front.partIn(p.group)
		carrier.effects = append(carrier.effects, p.effects...)
		for _, k := range p.keys {
			front.shared(k.name).expiry = k.expiry
		}
	}
	front.cargo.returned += b.returnWeight
	b.front = nil
}

// Amend replaces the batch's outcome with one that has its riders' effects too. The draft must join the entry that has them all.
func (b *Borrowing) Amend(o *Outcome, d *kv.Draft) {
	for _, l := range o.Returns {
		if p := b.partIn(l.To); p.round == l.Attempt.Round {
			l.Body = p.effects
		}
	}
	d.Cross(o.Item())
	b.cargo = nil
}
