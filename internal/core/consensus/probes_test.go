package consensus

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// B39.
func TestALeaderLooksForLostEntriesOnceARoundTrip(t *testing.T) {
	const tripTicks = 2 * heartbeatTicks
	r := newRig(t, 3)
	r.win()
	r.healths = map[placement.NodeID]Health{2: {Linked: true, Stores: true, RoundTrip: tripTicks * TickInterval}}
	r.propose()
	r.sent = nil
	for range 4 {
		r.tick(heartbeatTicks)
		r.hear(Message{Kind: HeartbeatReply, From: 2, Term: r.term})
	}
	probes := r.take(Append)
	r.expect(len(probes) == 2, "in two round trips it sent %v", probes)
}
