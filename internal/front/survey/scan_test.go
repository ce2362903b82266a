package survey

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestNoChangeOfSlotsGoesUnnoticedByAScan(t *testing.T) {
	var stamps scanStamps
	seen := map[uint64]bool{0: true} // That is the stamp of a scan by slot.
	for i := range uint16(20_000) {  // Checksums of 19 bits would give about 380 pairs of these the same stamp.
		slots := []placement.SlotRange{{First: i % 100, Last: 100 + i/100}, {First: 9000, Last: 9000 + i%7}}
		stamp := stamps.of(slots)
		if seen[stamp] || stamp >= stampsEnd || stamps.of(slices.Clone(slots)) != stamp {
			t.Fatalf("the slots %v have the stamp %d, which is not theirs alone", slots, stamp)
		}
		seen[stamp] = true
	}
}

func TestOnlyALiteralTagNarrowsAScan(t *testing.T) {
	for pattern, narrow := range map[string]bool{
		"{t}": true, "a}{t}*": true, "{{t}*": true, "\xff{\xfe}*": true,
		"*{t}": false, "?{t}": false, "{t*}": false, "{}{t}*": false, `\{t}`: false, "{[t]}": false, "{t": false,
	} {
		if q, _ := newScanQuery([]byte(pattern), 1); (q.first == q.last) != narrow {
			t.Errorf("%q scans slots %d to %d", pattern, q.first, q.last)
		}
	}
}
