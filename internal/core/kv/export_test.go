package kv

import (
	"bytes"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A slot that was written before 1.0 has no seed. Once it is empty a snapshot leaves it out, though a record may still hold its value.
func TestARecordOfASlotThatIsGoneLeavesNoKeyAtTheTaker(t *testing.T) {
	const slot = 7
	key, token, slots := []byte("seat"), make([]byte, len(Token{})), placement.SlotRange{First: slot, Last: slot}
	var entry []byte
	for _, e := range []Effect{
		{Kind: Stamp, N: uint64(time.Second)},
		{Kind: Put, Slot: slot, Key: key, Value: make([]byte, 2*smallBytesMax)},
		{Kind: Remember, Key: token, Value: []byte{0, slot}, N: RetryWindowMillis},
		{Kind: Attach, Slot: slot, Key: key, Value: token},
		{Kind: Remove, Slot: slot, Key: key},
	} {
		entry = e.append(entry)
	}
	var snapshot bytes.Buffer
	before := New()
	before.Apply(entry)
	_, _ = before.Freeze().WriteTo(&snapshot)
	giver, err := Load(&snapshot)
	if err != nil {
		t.Fatal(err)
	}

	taker := New()
	overlay := NewOverlay(taker)
	draft := overlay.Draft(time.Second)
	for part := range giver.Freeze().Export(slots).Parts(func() int { return 1 << 20 }) {
		draft.Stage(slots, part)
	}
	draft.Admit()
	taker.Apply(overlay.Seal())
	if taker.Keys() != 0 || taker.retries.records != 1 {
		t.Errorf("the taker has %d keys and %d records", taker.Keys(), taker.retries.records)
	}
}

// B1930. A group keeps the records of a slot that has left, so each return would add them again.
func TestRecordsDoNotMultiplyWhenASlotReturns(t *testing.T) {
	const slot = 7
	token, slots := Token{1}, placement.SlotRange{First: slot, Last: slot}
	giver, taker, now := NewOverlay(New()), NewOverlay(New()), time.Second
	commit := func(o *Overlay, change func(*Draft)) {
		now += time.Millisecond
		draft := o.Draft(now)
		change(draft)
		draft.Admit()
		o.state.Apply(o.Seal())
	}
	commit(giver, func(d *Draft) {
		d.Remember(Record{Token: token, Slot: slot, Expiry: RetryWindowMillis, Reply: Value{Small: []byte("reply")}})
	})
	for range 10 {
		commit(taker, func(d *Draft) {
			for part := range giver.state.Freeze().Export(slots).Parts(func() int { return 1 << 20 }) {
				d.Stage(slots, part)
			}
		})
		giver, taker = taker, giver
	}
	for _, o := range []*Overlay{giver, taker} {
		if reply, _ := o.Draft(now).Recall(token); string(reply.Small) != "reply" || o.state.retries.records != 1 {
			t.Errorf("a group has %d records, and the reply %q", o.state.retries.records, reply.Small)
		}
	}
}
