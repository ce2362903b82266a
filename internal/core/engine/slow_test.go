package engine

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
)

// Each request comes on a new connection, so nothing warns of it, and on a starved node it holds up its turn for far longer than it reports.
func TestHeartbeatsLeaveBetweenAnyTwoSlowRequests(t *testing.T) {
	s := newSender()
	slot := s.sets(10_000)[0]
	var next *group.Request
	heartbeats := 0
	s.engine.Watch = func(m *consensus.Message) {
		if m.Kind == consensus.Heartbeat && next.Took == 0 {
			heartbeats++
		}
	}
	for session := range uint64(5) {
		next, heartbeats = s.request(slot, "sort_ro", "k"), 0
		next.Session = session
		s.engine.Begin(s.time())
		s.engine.Submit(next)
		s.engine.Flush()
		if next.Took == 0 || session > 0 && heartbeats == 0 {
			t.Fatalf("request %d took %v, and %d heartbeats went before it", session, next.Took, heartbeats)
		}
		s.now += 150 * time.Millisecond
	}
}
