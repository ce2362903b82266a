package backend

import (
	"testing"
	"time"
)

// B3646.
func TestAReaderMayMissEntriesOnlyOfAFeedThatIsFull(t *testing.T) {
	var changes []*request
	for i := range 2 * feedEntriesMin {
		changes = append(changes, &request{answer: uint64(1 + i), sent: time.Duration(i)})
	}
	for heardAt, isTrimmed := range map[time.Duration]bool{10: false, feedEntriesMin: false, 2 * feedEntriesMin: true} {
		if err := new(Reading).add(&entry{at: heardAt, version: 5, skipped: 2}, changes); (err == nil) != isTrimmed {
			t.Errorf("with %d changes sent: %v", heardAt, err)
		}
	}
}
