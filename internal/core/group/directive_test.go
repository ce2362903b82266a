package group

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// B2243: the acknowledgement of an earlier entry arrives in the turn of the fence.
func TestNoWriteIsAcknowledgedBehindAFence(t *testing.T) {
	for _, steady := range []bool{false, true} {
		r := newRig(t, false)
		before := r.add(1)
		if r.Flush(); !steady {
			r.Tick()
		}
		r.step(r.acknowledgement())
		r.Direct(kv.Directive{}.Appoint(kv.Duty{Mode: kv.Fenced, Turn: 1}))
		behind := r.add(1)
		r.Flush()
		r.acknowledge()
		r.ended(Done, before)
		r.ended(Unavailable, behind)
	}
}

// B2246: the places of messages have terms, which mean nothing at the other site.
func TestAGroupThatBeginsAnEraTellsItsSubscribersOfAGap(t *testing.T) {
	r := newRig(t, false)
	r.skips = nil
	for i, duty := range []kv.Duty{{Mode: kv.Mirror, Turn: 1}, {Turn: 2, Era: 1}} {
		r.Direct(kv.Directive{}.Appoint(duty))
		r.acknowledge()
		r.expect(len(r.skips) == i, "with the duty %+v, it has told of %d gaps", duty, len(r.skips))
	}
	const othersTerm = 1_000_000
	r.expect(r.skips[0] > othersTerm, "the gap has term %d, which a subscriber may take for an old one", r.skips[0])
}
