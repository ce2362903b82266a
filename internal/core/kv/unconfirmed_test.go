package kv

import (
	"bytes"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestAnUnconfirmedRecordMovesWithItsSlot(t *testing.T) {
	slots, token, item := placement.SlotRange{First: 7, Last: 7}, tokenAt(today, 1).AsUnconfirmed(), bytes.Repeat([]byte("j"), 9000)
	write := func(s *State, at time.Duration, change func(*Draft)) {
		overlay := NewOverlay(s)
		draft := overlay.Draft(at)
		change(draft)
		draft.Admit()
		s.Apply(overlay.Seal())
	}
	giver, taker := New(), New()
	write(giver, time.Second, func(d *Draft) {
		d.Remember(Record{Token: token, Slot: 7, Expiry: 900_000, Reply: ValueOf(item), Own: true})
	})
	commit(giver, 5*time.Minute)
	write(taker, time.Second, func(d *Draft) {
		for part := range giver.Freeze().Export(slots).Parts(func() int { return 1 << 20 }) {
			d.Stage(slots, part)
		}
	})
	commit(taker, 5*time.Minute)
	write(taker, taker.Now(), func(d *Draft) {
		if reply, _ := d.Recall(token); !bytes.Equal(reply.Bytes(), item) {
			t.Errorf("the taker has %d bytes of the item", len(reply.Bytes()))
		}
		d.Detach(token)
	})
	if taker.Size() != 0 {
		t.Errorf("%d bytes are left once it is detached", taker.Size())
	}
}
