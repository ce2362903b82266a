package kv

import (
	"bytes"
	"encoding/binary"
	"iter"
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// A Draft is the leader's view: the state, its overlay and the draft's own changes, at the leader's time.
// Any number of commands may run against one. It ends with Admit or Discard, before anything else is done to the overlay.
type Draft struct {
	clock
	over   *Overlay
	points []point // There is one for each Savepoint, and the first is the draft's start.

	effects    []byte
	record     []byte // The effects that make a retry record, which are logged first.
	needsStamp bool   // The draft has met an expiry that is not committed.
	logsVouch  bool
	adds       bool
	consumes   bool

	editList
	reporting bool

	holdsFields   bool
	fieldsHeldAt  time.Duration // See Tx.HoldingFields.
	withoutGrowth bool
	savepoints    int
	borrowed      []Origin // There is one for each effect that TakeBorrowed would return.
	tookRemoval   bool     // One of those that it has returned removes something.
}

// Draft begins the overlay's one draft, at a time that would do for Stamp.
func (o *Overlay) Draft(now time.Duration) *Draft {
	o.recent.forget()
	d := &o.draft
	effects, record, edits, points := wire.Reusable(d.effects), d.record[:0], d.edits[:0], d.points[:0]
	*d = Draft{}
	d.now, d.over, d.effects, d.record, d.edits, d.points = now, o, effects, record, edits, points
	d.savepoint()
	return d
}

// Admit adds the draft's effects to the open entry. An expiry that it met is an effect too: were
// that time never committed, the next leader's could start earlier, and the key would be back.
func (d *Draft) Admit() {
	if d.Changes() || d.needsStamp {
		d.over.Stamp(d.now)
		if d.logsVouch && d.Changes() {
			d.over.entry = Effect{Kind: Vouch}.append(d.over.entry)
		}
		d.over.entry = append(append(d.over.entry, d.record...), d.effects...)
	}
}

// Discard leaves the overlay as if the draft had never been.
func (d *Draft) Discard() { d.rollback(0) }

// A Savepoint is a point in a draft to which it can go back. Each command takes several, so it is only a number.
type Savepoint int

type point struct {
	effects, record int    // The lengths of the draft's lists.
	changes         [4]int // The number of the last change in each of the overlay's layers.
	edits, taken    int
	borrowed        int
	adds            bool
}

// savepoint returns the last one again if nothing has changed since, so there are no more of them than of writes.
func (d *Draft) savepoint() Savepoint {
	d.fixed = len(d.edits)
	d.savepoints++
	if last := len(d.points) - 1; last >= 0 && d.isAt(&d.points[last]) {
		return Savepoint(last)
	}
	d.points = append(d.points, point{})
	o, p := d.over, &d.points[len(d.points)-1]
	p.effects, p.record, p.edits, p.taken, p.borrowed, p.adds = len(d.effects), len(d.record), len(d.edits), d.taken, len(d.borrowed), d.adds
	p.changes[0], p.changes[1], p.changes[2], p.changes[3] = o.keys.last(), o.elements.last(), o.slots.last(), o.retries.last() // They are in the order of layers.
	return Savepoint(len(d.points) - 1)
}

func (d *Draft) isAt(p *point) bool {
	o := d.over
	return p.effects == len(d.effects) && p.record == len(d.record) && p.edits == len(d.edits) && p.taken == d.taken && p.borrowed == len(d.borrowed) && p.adds == d.adds &&
		p.changes[0] == o.keys.last() && p.changes[1] == o.elements.last() && p.changes[2] == o.slots.last() && p.changes[3] == o.retries.last()
}

// rollback leaves needsStamp as it is, since even the error of a failed script may rest on an expiry.
func (d *Draft) rollback(back Savepoint) {
	to := &d.points[back]
	d.effects, d.record, d.adds = d.effects[:to.effects], d.record[:to.record], to.adds
	d.editList = editList{d.edits[:to.edits], to.taken, to.edits}
	d.borrowed = d.borrowed[:to.borrowed]
	d.over.recent.forget()
	for i, l := range d.over.layers() {
		for l.last() > to.changes[i] {
			undone := l.undo()
			if l == &d.over.elements {
				undone.delta.count(&undone, -1)
				undone.delta.index(undone.key, undone.delta.latest(undone.key))
			}
		}
	}
}

// A Change names a key that a draft has changed, or with All every key of a slot.
type Change struct {
	Slot uint16
	Key  []byte
	All  bool

	Element []byte // If only one of the key's elements has changed, this is its name. Of a range, it is the first.
	Removes bool   // That element has gone.
}

// Changed yields what the draft has changed so far, even if it has changed it back. A key may come more than once.
func (d *Draft) Changed() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for e := range Effects(d.effects) {
			changes := kinds[e.Kind].changes
			if changes != noKeys && !yield(Change{e.Slot, e.Key, changes == allKeys, e.Name, e.Kind == RemoveElement || e.Kind == RemoveRange}) {
				return
			}
			if changes == twoKeys && !yield(Change{Slot: e.Slot, Key: e.Value}) {
				return
			}
		}
	}
}

// Changes reports whether the draft changes anything but the time.
func (d *Draft) Changes() bool { return len(d.effects) > 0 || d.Records() }

// Removes reports whether it removes a key or an element, even a borrowed one.
func (d *Draft) Removes() bool {
	for e := range Effects(d.effects) {
		if e.Kind.removes() {
			return true
		}
	}
	return d.tookRemoval || d.consumes
}

// Consume has the draft count as one that removes, since it hands out something that cannot be had in that way again.
func (tx Tx) Consume() { tx.draft.consumes = true }

// A collection that loses most of its elements is created anew.
func (k Kind) removes() bool {
	return k == Remove || k == RemoveElement || k == RemoveRange || k == Create || k == Flush
}

// Adds reports whether it stores a value.
func (d *Draft) Adds() bool { return d.adds }

// Records reports whether it makes a retry record.
func (d *Draft) Records() bool { return len(d.record) > 0 }

// Recall returns the reply in a token's record. Records and spans both go by committed time:
// at any later one a record could be gone, and the span that takes its place not yet closed.
func (d *Draft) Recall(token Token) (reply Value, found bool) {
	state := d.over.state
	// An expired record may still be in memory here and not on another replica, so it must not count.
	if c := d.over.retries.get(0, token[:]); c != nil {
		reply, found = c.value, !state.expired(c.expiry)
	} else {
		reply, found = state.retries.get(token, state.clock)
	}
	if !found {
		return Value{}, false
	}
	reply.Small = reply.Small[slotBytes:]
	return reply, true
}

// Spent is the state's.
func (d *Draft) Spent(made int64) bool { return d.over.state.Spent(made) }

// Remember makes a retry record. The log gets no copy of a large value that a key has.
func (d *Draft) Remember(r Record) {
	o := d.over
	o.buffer = append(binary.BigEndian.AppendUint16(append(o.buffer[:0], r.Token[:]...), r.Slot), r.Reply.Small...)
	token, stored := o.buffer[:len(r.Token)], o.buffer[len(r.Token):]
	d.record = Effect{Kind: Remember, Key: token, Value: stored, N: d.lifeUntil(r.Expiry)}.append(d.record)
	if r.Awaited {
		d.record = Effect{Kind: Await, Slot: r.Slot, Key: token, N: awaiting}.append(d.record)
	}
	var own []byte
	switch {
	case r.Reply.Large == nil:
	case !r.Own:
		d.record = Effect{Kind: Attach, Slot: r.Slot, Key: r.Key, Value: token}.append(d.record)
	default: // A record can only get a large value from a key, so one holds it for no time at all.
		key := append([]byte(replyKeyPrefix), token...)
		own = r.Reply.Bytes()
		d.record = Effect{Kind: Put, Slot: r.Slot, Key: key, Value: own}.append(d.record)
		d.record = Effect{Kind: Attach, Slot: r.Slot, Key: key, Value: token}.append(d.record)
		d.record = Effect{Kind: Remove, Slot: r.Slot, Key: key}.append(d.record)
	}
	o.addRetry(token, Value{Small: stored, Large: r.Reply.Large}, r.Expiry, len(own), d.clock)
}

const replyKeyPrefix = "\x00the reply to "

// ChangesUsersKey reports whether the effect changes some key that a client could read.
func (e Effect) ChangesUsersKey() bool {
	return kinds[e.Kind].changes != noKeys && e.Kind != Retime && !bytes.HasPrefix(e.Key, []byte(replyKeyPrefix))
}

// Detach has a token's record let go of its large value.
func (d *Draft) Detach(token Token) {
	d.effects = Effect{Kind: Detach, Key: token[:]}.append(d.effects)
}

// The rest is about the group as a whole, which the overlay does not follow. What these read is
// committed, and no draft sees what they change until that is.

// Count returns the number of keys.
func (d *Draft) Count() int { return d.over.state.countAt(d.clock) }

// Restoration is the state's.
func (d *Draft) Restoration() Restoration { return d.over.state.restoration }

// SetRestoration replaces it.
func (d *Draft) SetRestoration(r Restoration) {
	d.effects = Effect{Kind: Restore, Value: r.append(nil)}.append(d.effects)
}

// Spend keeps the tokens from running that were made in a stretch of Unix milliseconds.
func (d *Draft) Spend(from, to int64) { d.log(exhaustion(from, to)) }

func exhaustion(from, to int64) Effect {
	return Effect{Kind: Exhaust, N: uint64(from), Value: binary.AppendVarint(nil, to)}
}
