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
