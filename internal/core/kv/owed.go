package kv

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"
)

// No replica sweeps a slot that has a feed. A key that expires there is gone for readers like any other, but its expiry
// is owed: every replica, snapshot and handoff keeps the key, until a leader reaps it, which logs its removal and the
// report together. A leader does that before any write to the key, and otherwise a few hundred keys at a time.

const (
	partyKeysMax  = 64        // So many keys that expire at one instant are reaped together.
	partyPagesMax = 32        // A write looks for them in no more pages.
	crowdsMax     = 8         // An overlay keeps so many.
	sortedKeysMax = 2048      // Reap puts so many of one slot's keys in order.
	reapBytesMax  = 256 << 10 // It stops at about so many bytes of keys and values.
)

// Owes reports whether a slot with a feed has a committed key that expires by the given log time, or any hash has such a field.
func (s *State) Owes(at time.Duration) bool {
	return clock{at}.expired(min(s.keys.keeping.soonest(), s.keys.timed.soonest()))
}

// Reap removes about so many owed keys, and notes those that have a feed as edits. It reports whether it has stopped at its limit.
func (d *Draft) Reap(keysMax int) (full bool) {
	state, bytesLeft := d.over.state, reapBytesMax
	if state.restoration.Closed {
		return false
	}
	var due []record
	for t := range state.keys.keeping.due(d.now.Milliseconds()) {
		tx := d.Tx(t.slot)
		if !tx.Serves() {
			continue
		}
		due = tx.appendDue(due[:0])
		for i, r := range due {
			if tx.reap(r.key) {
				keysMax, bytesLeft = keysMax-1, bytesLeft-len(r.key)-len(r.value.Bytes())
			}
			if bytesLeft <= 0 || keysMax <= 0 && (keysMax <= -partyKeysMax || !partyGoesOn(due, i)) {
				return true
			}
		}
	}
	return false
}

// partyGoesOn reports whether the key after the i'th seems to be of the same party. In a crowd that expires at one instant, only values tell.
func partyGoesOn(due []record, i int) bool {
	if i+1 == len(due) || due[i+1].expiry != due[i].expiry {
		return false
	}
	inCrowd := i+partyKeysMax < len(due) && due[i+partyKeysMax].expiry == due[i].expiry
	return !inCrowd || sameValue(due[i], due[i+1])
}

func sameValue(a, b record) bool { return bytes.Equal(a.value.Small, b.value.Small) }

// appendDue appends some of the slot's committed keys that have expired, in an order that has each party's together.
func (tx Tx) appendDue(due []record) []record {
	t, by := &tx.committed().keys, tx.draft.now.Milliseconds()
	for p := range t.schedule.due(by) {
		if due = t.appendExpiring(due, p, deleted, by); len(due) >= sortedKeysMax {
			break
		}
	}
	slices.SortFunc(due, byParty)
	return due
}

func byParty(a, b record) int {
	if a.expiry != b.expiry {
		return cmp.Compare(a.expiry, b.expiry)
	}
	return cmp.Or(bytes.Compare(a.value.Small, b.value.Small), bytes.Compare(a.key, b.key))
}

// ReapOwed reaps what a write to the key would have to reap first.
func (tx Tx) ReapOwed(key []byte) {
	if tx.Declarations().cover(key) {
		tx.contentBeforeWrite(key)
	}
}

// reapWithParty reaps a key, and the others of its slot that expired at the same instant.
func (tx Tx) reapWithParty(key []byte, expiry int64) {
	party := tx.partyOf(tx.draft.over.find(tx.slot, key).value, expiry)
	if len(party) == partyKeysMax { // It may be the first few of thousands, each of which would go through it again.
		if !tx.owed(party[partyKeysMax-1].key) {
			party = nil
		}
	}
	tx.exert(2*recordTime, len(party))
	for _, r := range party {
		tx.reap(r.key)
	}
	tx.reap(key)
}

// An instant is when some of a slot's keys expire.
type instant struct {
	slot   uint16
	expiry int64
}

// A crowd is the parties that expire at one instant, by their values. It points into the state.
type crowd map[string][]record

// partyOf returns the committed keys that expire at an instant, in order. Of a crowd it takes those with the given value.
// The overlay keeps a crowd until the state changes, since one request may write to thousands of its keys.
func (tx Tx) partyOf(v Value, expiry int64) []record {
	o, at := tx.draft.over, instant{tx.slot, expiry}
	if known, ok := o.crowds[at]; ok {
		return known[string(v.Small)]
	}
	t, pages := &tx.committed().keys, 0
	var all []record
	for p := range t.schedule.due(expiry) {
		all = t.appendExpiring(all, p, expiry, expiry)
		if pages++; pages == partyPagesMax {
			break
		}
	}
	crowded := len(all) > partyKeysMax
	if all = slices.DeleteFunc(all, func(r record) bool { return r.value.Large != nil }); !crowded {
		slices.SortFunc(all, byParty)
		return all
	}
	parties := make(crowd, len(all))
	for _, r := range all {
		tx.exert(recordTime, 6+len(r.value.Small)/128)
		if party := parties[string(r.value.Small)]; len(party) < partyKeysMax {
			parties[string(r.value.Small)] = append(party, r)
		}
	}
	for _, party := range parties {
		slices.SortFunc(party, byParty)
	}
	if o.crowds == nil || len(o.crowds) == crowdsMax {
		o.crowds = map[instant]crowd{}
	}
	o.crowds[at] = parties
	return parties[string(v.Small)]
}

// owed reports whether a key's own expiry is owed. That is never so of one that is lent, since a loan takes its expiry away.
// Its fields may all lapse meanwhile, so only a caller that knows the key not to be lent may go by those.
func (tx Tx) owed(key []byte) bool {
	h, stored := tx.draft.over.lookUp(tx.slot, key)
	return stored && tx.draft.expired(h.expiry) && !tx.isPurged(h.expiry)
}

func (tx Tx) isPurged(expiry int64) bool {
	purged, _ := tx.draft.over.number(tx.slot, purgeKey)
	return expiry < int64(purged)
}

// reap removes a key if its expiry is owed, and reports whether it was.
func (tx Tx) reap(key []byte) bool {
	owed := tx.owed(key)
	if owed {
		tx.removeExpired(key)
	}
	return owed
}

// reapIfAllLapsed does the same for a hash that has no field left, and is not lent.
func (tx Tx) reapIfAllLapsed(key []byte) bool {
	found, stored := tx.draft.over.lookUp(tx.slot, key)
	h := *found
	owed := stored && tx.allLapsed(h.value, h.delta) && !tx.isPurged(h.expiry)
	if owed {
		tx.removeExpired(key)
	}
	return owed
}

func (tx Tx) removeExpired(key []byte) {
	value := tx.draft.over.find(tx.slot, key).value
	removal := Effect{Kind: Remove, Key: key}
	if value.Type == TimedHash {
		removal.Value = lapseNote
	}
	tx.writeUnnoted(removal)
	if tx.Declarations().cover(key) {
		tx.draft.note(Edit{Slot: tx.slot, Key: key, Old: contentOf(value, true), Expired: true})
	}
}

// purgeKey is in the overlay's layer of slots. Keys that expire before the millisecond that it holds are about to be dropped.
var purgeKey = []byte{byte(Purge)}

func (o *Overlay) purge(e Effect, at clock) {
	o.setNumber(e.Slot, purgeKey, uint64(at.expiryAfter(e.N)), at)
}

func (s *State) purge(e *Effect) {
	t, by := &s.openSlot(e.Slot).keys, s.expiryAfter(e.N)-1
	for t.soonest <= by {
		t.sweep(by)
	}
}

// due yields the items in which something may expire by the given time. The soonest comes first.
func (s schedule[T]) due(by int64) iter.Seq[T] {
	return func(yield func(T) bool) { s.visit(0, by, yield) }
}

func (s schedule[T]) visit(i int, by int64, yield func(T) bool) bool {
	return i >= len(s) || s[i].soonest > by || yield(s[i].item) && s.visit(2*i+1, by, yield) && s.visit(2*i+2, by, yield)
}

// appendExpiring appends those of a page's records that expire between two times, both included.
func (t *table) appendExpiring(all []record, p *page, from, to int64) []record {
	in := p.contents()
	t.pool.exert(cellTime, len(in.cells))
	for _, c := range in.cells {
		if expiry := expiryOf(in.data, c); from <= expiry && expiry <= to {
			all = append(all, in.record(c, &t.shelf))
		}
	}
	return all
}

// queue returns the one of its pool's schedules that the table is in.
func (t *table) queue() *schedule[*table] {
	if t.keeps {
		return &t.pool.keeping
	}
	return &t.pool.schedule
}

// keepExpired says whether the table is spared from sweeps.
func (t *table) keepExpired(keeps bool) {
	if t.keeps == keeps {
		return
	}
	t.queue().remove(&t.timer)
	t.keeps = keeps
	t.queue().add(t, &t.timer)
	if keeps {
		for _, p := range t.pages {
			t.settle(p, deleted)
		}
	}
}

// settle follows the removal of a record with the given expiry from a table that keeps. Elsewhere a page's soonest
// may be too early, until a sweep puts it right. Here none will.
func (t *table) settle(p *page, removed int64) {
	if removed > p.soonest || removed == Never {
		return
	}
	soonest, in := int64(Never), p.contents()
	for _, c := range in.cells {
		if soonest = min(soonest, expiryOf(in.data, c)); soonest == p.soonest {
			return
		}
	}
	t.setSoonest(p, soonest)
}
