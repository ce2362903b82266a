package kv

import (
	"encoding/binary"
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// A Draft is the leader's view: the state, its overlay and the draft's own changes, at the leader's time.
// Any number of commands may run against one. It ends with Admit or Discard, before anything else is done to the overlay.
type Draft struct {
	clock
	over *Overlay

	effects    []byte
	record     []byte // the effects that make a retry record, which go first
	needsStamp bool   // it has met an expiry that is not committed
	adds       bool

	keysBefore, retriesBefore int // the numbers of the last changes that are not its own
}

// Draft begins the overlay's one draft, at a time that would do for Stamp.
func (o *Overlay) Draft(now time.Duration) *Draft {
	d := &o.draft
	*d = Draft{clock: clock{now}, over: o, effects: wire.Reusable(d.effects), record: d.record[:0], keysBefore: o.keys.last(), retriesBefore: o.retries.last()}
	return d
}

// Admit adds the draft's effects to the open entry. An expiry that it met is an effect too: were
// that time never committed, the next leader's could start earlier, and the key would be back.
func (d *Draft) Admit() {
	if d.Changes() || d.needsStamp {
		d.over.Stamp(d.now)
		d.over.entry = append(append(d.over.entry, d.record...), d.effects...)
	}
}

// Discard leaves the overlay as if the draft had never been.
func (d *Draft) Discard() {
	d.over.keys.undo(d.keysBefore)
	d.over.retries.undo(d.retriesBefore)
}

// Changes reports whether the draft changes anything but the time.
func (d *Draft) Changes() bool { return len(d.effects) > 0 || d.Records() }

// Adds reports whether it stores a value.
func (d *Draft) Adds() bool { return d.adds }

// Records reports whether it makes a retry record.
func (d *Draft) Records() bool { return len(d.record) > 0 }

// Get returns a key's value, which is valid until the draft ends, and its expiry.
func (d *Draft) Get(key []byte) (v Value, expiry int64, present bool) {
	if v, expiry, present = d.over.get(key); d.expired(expiry) {
		d.needsStamp = d.needsStamp || !d.over.state.expired(expiry)
		return Value{}, Never, false
	}
	return v, expiry, present
}

// Put stores a copy of a value. With an expiry that has passed, it deletes.
func (d *Draft) Put(key, value []byte, expiry int64) {
	if d.expired(expiry) {
		d.Delete(key)
		return
	}
	d.adds = true
	d.change(Effect{Put, key, value, d.lifeUntil(expiry)}, ValueOf(value), expiry)
}

// Delete reports whether the key was there.
func (d *Draft) Delete(key []byte) bool {
	_, _, present := d.Get(key)
	if present {
		d.change(Effect{Kind: Remove, Key: key}, Value{}, 0)
	}
	return present
}

// Expire gives a key a new expiry, if it is there. The log gets no copy of its value.
func (d *Draft) Expire(key []byte, expiry int64) {
	if d.expired(expiry) {
		d.Delete(key)
	} else if v, _, present := d.Get(key); present {
		d.change(Effect{Kind: Renew, Key: key, N: d.lifeUntil(expiry)}, v, expiry)
	}
}

func (d *Draft) change(e Effect, v Value, expiry int64) {
	d.effects = e.append(d.effects)
	d.over.keys.add(change{key: e.Key, value: v, expiry: expiry, stamp: d.now}, max(0, len(e.Value)-len(v.Small)))
}

// Recall returns the reply in a token's record. Records and spans both go by committed time:
// at any later one a record could be gone, and the span that takes its place not yet closed.
func (d *Draft) Recall(token Token) (reply Value, found bool) {
	state := d.over.state
	reply, expiry, found := d.over.retries.get(token[:])
	if !found {
		reply, expiry, found = state.retries.get(token.rank(), token[:])
	}
	// An expired record may still be in memory here and not on another replica, so it must not count.
	if !found || state.expired(expiry) {
		return Value{}, false
	}
	reply.Small = reply.Small[slotBytes:]
	return reply, true
}

// Spent is the state's.
func (d *Draft) Spent(made int64) bool { return d.over.state.Spent(made) }

// Remember makes a retry record. The log gets no copy of a large value.
func (d *Draft) Remember(r Record) {
	o := d.over
	o.buffer = append(binary.BigEndian.AppendUint16(append(o.buffer[:0], r.Token[:]...), r.Slot), r.Reply.Small...)
	token, stored := o.buffer[:len(r.Token)], o.buffer[len(r.Token):]
	d.record = Effect{Remember, token, stored, d.lifeUntil(r.Expiry)}.append(d.record)
	if r.Reply.Large != nil {
		d.record = Effect{Kind: Attach, Key: r.Key, Value: token}.append(d.record)
	}
	o.retries.add(change{key: token, value: Value{stored, r.Reply.Large}, expiry: r.Expiry, stamp: d.now}, 0)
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
func (d *Draft) Spend(from, to int64) {
	d.effects = Effect{Kind: Exhaust, N: uint64(from), Value: binary.AppendVarint(nil, to)}.append(d.effects)
}
