package engine

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A busyAside world never seems to end its work aside, and counts the waits for it.
type busyAside struct {
	World
	waits int
}

func (w *busyAside) BusyAside() bool { return true }

func (w *busyAside) AwaitAside(id placement.GroupID) {
	w.waits++
	w.World.AwaitAside(id)
}

// B1920. The loop asks for a status twenty times a second, and each wait took milliseconds on a busy node.
func TestAStatusWaitsForNothingThatIsAppliedAside(t *testing.T) {
	s := newSender()
	follower := s.members[1].engine
	world := &busyAside{World: follower.World}
	follower.World = world
	for range 500 {
		for _, r := range s.plan.Slots.Ranges() {
			s.engine.Submit(s.request(r.First, "incr", "k"))
		}
		s.turns(1)
		before := world.waits
		if follower.Status(); world.waits > before {
			t.Fatal("it waited")
		}
	}
	if !follower.Status().Offsets.Known {
		t.Error("the node has not heard the clocks, so it had no need to look at its states")
	}
}
