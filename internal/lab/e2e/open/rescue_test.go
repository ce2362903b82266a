package open

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// In these, a node cannot tell that its history has been left behind, or part of a history is gone.

func TestGivenUpNodesServe(t *testing.T) {
	begin(t)
	known.Sometimes(t, 970, showed)
	play(t, "given-up-nodes-serve")
}

func TestRecoveryKeepsHalfAJourney(t *testing.T) {
	begin(t)
	known.Sometimes(t, 971, showed)
	play(t, "recovery-keeps-half-a-journey")
}
