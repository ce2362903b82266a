package archiver

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/engine"
)

// B3051.
func TestADisputedClockDatesNoCutBeforeTheLast(t *testing.T) {
	last := time.Unix(1000, 0)
	for name, c := range map[string]struct {
		agreed, want int64
		disputed     bool
	}{
		"one clock is slow":        {965, 1005, true},
		"one clock is fast":        {1005, 1005, true},
		"all clocks were set back": {965, 965, false},
	} {
		if got := dateAfter(last, time.Unix(c.agreed, 0), engine.Offsets{Agreed: -7, Latest: 39_993, Disputed: c.disputed}); got.Unix() != c.want {
			t.Errorf("%s: the cut is dated %d", name, got.Unix())
		}
	}
}
