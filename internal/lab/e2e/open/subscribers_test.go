package open

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

func TestPatternsOverflowATap(t *testing.T) {
	begin(t)
	known.Sometimes(t, 1616, showed)
	play(t, "patterns-overflow-a-tap")
}

func TestAWokenLeaderConfirmsAnUnsubscribe(t *testing.T) {
	begin(t)
	known.Sometimes(t, 1650, showed)
	play(t, "woken-leader-confirms-unsubscribe")
}

func TestAFollowerConfirmsAnUnsubscribe(t *testing.T) {
	begin(t)
	known.Sometimes(t, 1651, showed)
	play(t, "follower-confirms-unsubscribe")
}

func TestResetDropsMessages(t *testing.T) {
	begin(t)
	known.Sometimes(t, 1652, showed)
	play(t, "reset-drops-messages")
}

// B1600.
func TestUnsubscribingAfterAFailover(t *testing.T) {
	begin(t)
	play(t, "unsubscribing-after-a-failover")
}

func TestAnEvenCutKeepsSubscribers(t *testing.T) {
	begin(t)
	known.Sometimes(t, 1654, showed)
	play(t, "even-cut-keeps-subscribers")
}
