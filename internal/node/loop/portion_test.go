package loop

import (
	"testing"
	"time"
)

func TestPortionsGoByWhatRequestsHaveLatelyTaken(t *testing.T) {
	const µs = time.Microsecond
	for _, c := range []struct {
		name          string
		each, queued  time.Duration
		waiting, want int
	}{
		{"an ordinary turn is whole", 6 * µs, 0, 90, 90},
		{"a burst is divided equally", 6 * µs, 0, 450, 90},
		{"cheap requests have large portions", µs / 2, 0, 3000, 1000},
		{"costly ones still keep the helpers supplied", time.Millisecond, 0, 640, portionMin},
		{"an overloaded node takes long turns", 6 * µs, 12 * time.Millisecond, 450, 450},
	} {
		var p portions
		for _, each := range []time.Duration{100 * µs, c.each} {
			for range 2000 {
				p.ran(100, 100*each)
			}
		}
		if got := p.next(c.waiting, c.queued); got != c.want {
			t.Errorf("%s: the portion is %d", c.name, got)
		}
	}
}
