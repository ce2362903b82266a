package open

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

func TestLentKeyHoldsUpItsNeighbours(t *testing.T) {
	begin(t)
	known.Sometimes(t, 1413, showed)
	play(t, "lent-key-holds-up-its-neighbours")
}

func TestProxyMemory(t *testing.T) {
	begin(t)
	play(t, "proxy-memory")
}

func TestForgottenFlowsFailRequests(t *testing.T) {
	begin(t)
	play(t, "forgotten-flows-fail-requests")
}

// B1480.
func TestCrawlingDisksLosePoppedItems(t *testing.T) {
	begin(t)
	play(t, "crawling-disks-lose-popped-items")
}
