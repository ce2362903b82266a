package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// Deadlines are looked at only at ticks, so the last tick before the promised 2 s must answer.
func TestARequestIsAnsweredWithin2s(t *testing.T) {
	r := newRig(t, false)
	write := r.add(1)
	r.Flush()
	r.now += 2*time.Second - consensus.TickInterval
	r.tick()
	r.expect(write.Outcome == Uncertain, "it has no answer, and the next tick may be too late")
}
