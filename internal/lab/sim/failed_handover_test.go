package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// Two of the four nodes that are up have rebooted, so an election needs all four. The leader hands over to one that lacks its last entry.
func TestAHandOverFailsWhileEveryVoteIsNeeded(t *testing.T) {
	t.Parallel()
	known.Sometimes(t, 630, `a quorum did not serve within 5 s: group 1 had \[n1 n3 n4 n5\]`) // A change to the core may make the seed play another run.
	if _, err := Run(9630075500, audience()); err != nil {
		t.Errorf("%.100v", err)
	}
}
