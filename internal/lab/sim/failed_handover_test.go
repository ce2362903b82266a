package sim

import "testing"

// Two of the four nodes that are up have rebooted, so an election needs all four. The leader hands over to one that lacks its last entry.
func TestAHandOverFailsWhileEveryVoteIsNeeded(t *testing.T) {
	t.Parallel()
	if _, err := Run(9630075500, audience()); err != nil {
		t.Errorf("%.100v", err)
	}
}
