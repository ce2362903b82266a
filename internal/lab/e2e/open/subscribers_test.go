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

// B1600.
func TestUnsubscribingAfterAFailover(t *testing.T) {
	begin(t)
	play(t, "unsubscribing-after-a-failover")
}

// B1654.
func TestAnEvenCutKeepsSubscribers(t *testing.T) {
	begin(t)
	play(t, "even-cut-keeps-subscribers")
}
