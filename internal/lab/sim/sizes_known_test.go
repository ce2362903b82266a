package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// Any change to the core makes this seed another run, so a fix needs a scenario of its own.
func TestNoMoveLeavesAGroupTwoVoters(t *testing.T) {
	t.Parallel()
	known.Sometimes(t, 181, "has 2 voters")
	_, err := Run(918501179, audience())
	if err != nil {
		t.Errorf("%.200v", err)
	}
}
