package open

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

func TestJourneysShareAConnection(t *testing.T) {
	begin(t)
	known.Sometimes(t, 922, showed)
	play(t, "journeys-share-a-connection")
}

func TestCrowdBorrowsOneKey(t *testing.T) {
	begin(t)
	known.Sometimes(t, 923, showed)
	play(t, "crowd-borrows-one-key")
}

func TestTwoSetsOfPools(t *testing.T) {
	begin(t)
	play(t, "two-sets-of-pools")
}

func TestAnOverdraftBesideFullPools(t *testing.T) {
	begin(t)
	play(t, "two-sets-of-pools", "WRITES=1")
}

func TestSlowReadersAtManyAddresses(t *testing.T) {
	begin(t)
	play(t, "slow-readers-at-many-addresses")
}

func TestFarRestartServesLate(t *testing.T) {
	begin(t)
	play(t, "far-restart-serves-late")
}
