package engine

import (
	"testing"
	"time"
)

func TestALargeLetterSearchesSeldomAndHoldsUpNoSmallOne(t *testing.T) {
	const large, copies, seconds = 1 << 20, 10, 60
	var w writer
	bytes, small := 0, 0
	for now := time.Second; now < seconds*time.Second; now += searchEvery {
		if w.takeSearch(now, large, copies) {
			bytes += large * copies
		}
		if w.takeSearch(now, 100, copies) {
			small++
		}
	}
	if bytes == 0 || bytes/seconds > 5<<20 || small/seconds < 15 {
		t.Errorf("each second had %d bytes of large searches, and %d small ones", bytes/seconds, small/seconds)
	}
}
