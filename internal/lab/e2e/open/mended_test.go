package open

import "testing"

// The scripts that found these bugs stopped short of their triggers once the fixes were in. These copies reach them.

// B723.
func TestAFlushThatEndsAtANegativeSlot(t *testing.T) {
	begin(t)
	play(t, "flush-negative-slot")
}

// B760.
func TestARecoveredMapThatLacksGroups(t *testing.T) {
	begin(t)
	play(t, "recovered-map-crashes-node")
}

// B826.
func TestALeaderThatCannotSaveTheMap(t *testing.T) {
	begin(t)
	play(t, "leader-keeps-old-map")
}
