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
