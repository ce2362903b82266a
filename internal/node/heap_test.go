package node

import (
	"testing"
	"time"
)

func TestTheRoomForGarbageFollowsHowFastItIsMade(t *testing.T) {
	const mib = 1 << 20
	var h headroom
	for _, step := range []struct {
		what            string
		live, perSecond uint64
		lasts           time.Duration
		least, most     int
	}{
		{"small and idle", 10 * mib, 0, time.Second, 100, 100},
		{"large and idle", 8000 * mib, 0, time.Second, 12, 12},
		{"a rush begins", 300 * mib, 25 * mib, 3 * time.Second, 90, 100},
		{"it pauses", 300 * mib, 0, 3 * time.Second, 85, 100},
		{"a flood", 256 * mib, 4000 * mib, 3 * time.Second, 200, 200},
		{"long after", 256 * mib, 0, 5 * time.Minute, 25, 25},
	} {
		var percent int
		for range step.lasts / memoryInterval {
			percent = h.percent(step.live, h.allocated+step.perSecond/uint64(time.Second/memoryInterval))
		}
		if percent < step.least || percent > step.most {
			t.Errorf("%s: the room is %d%%, want %d to %d", step.what, percent, step.least, step.most)
		}
	}
}
