package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// Of four nodes, n3 learns that a copy of its disk has run elsewhere only once n4 has moved too.
func TestASeedInWhichADiskIsDisownedJustAfterAnotherMoves(t *testing.T) {
	known.Sometimes(t, 109, `a healed cluster did not settle`)
	if _, err := Run(7300025328, audience()); err != nil {
		t.Errorf("%.100v", err)
	}
}
