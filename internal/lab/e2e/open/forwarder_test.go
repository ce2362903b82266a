package open

import "testing"

// B1413.
func TestLentKeyHoldsUpItsNeighbours(t *testing.T) {
	begin(t)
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
