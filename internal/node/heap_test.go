package node

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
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
		{"small, among many nodes", 10 * mib, 3 * mib, 3 * time.Second, 100, 100},
		{"large and idle", 8000 * mib, 0, time.Second, 12, 12},
		{"a burst", 100 * mib, 200 * mib, time.Second, 200, 210},
		{"a minute later", 100 * mib, 0, time.Minute, 64, 64},
		{"a rush", 300 * mib, 25 * mib, 12 * time.Second, 90, 100},
		{"it pauses", 300 * mib, 0, 3 * time.Second, 85, 100},
		{"it goes on gently", 300 * mib, 10 * mib, 3 * time.Minute, 155, 160},
		{"a flood", 256 * mib, 4000 * mib, 3 * time.Second, 200, 200},
		{"long after", 256 * mib, 0, 5 * time.Minute, 25, 25},
	} {
		var percent int
		for range step.lasts / memoryInterval {
			percent = h.percent(step.live, step.perSecond/uint64(time.Second/memoryInterval))
		}
		if percent < step.least || percent > step.most {
			t.Errorf("%s: the room is %d%%, want %d to %d", step.what, percent, step.least, step.most)
		}
	}
}

func TestOnlyWhatClientsAskForCountsAsWork(t *testing.T) {
	for _, c := range []struct {
		what    string
		replica group.Status
		want    int64
	}{
		{"three elections", group.Status{Status: consensus.Status{Group: 1, Term: 4, Applied: 7}}, 0},
		{"the map", group.Status{Status: consensus.Status{Group: placement.Meta, Term: 2, Applied: 9}, Counts: group.Counts{Ops: 50}}, 0},
		{"a leader's reads", group.Status{Status: consensus.Status{Group: 1, Term: 2, Applied: 2}, Counts: group.Counts{Ops: 50}}, 50},
		{"a follower's entries", group.Status{Status: consensus.Status{Group: 1, Term: 2, Applied: 9}, Contents: group.Contents{Keys: 1}}, 9},
	} {
		if got := workOf([]group.Status{c.replica}); got != c.want {
			t.Errorf("%s: the work is %d, want %d", c.what, got, c.want)
		}
	}
}
