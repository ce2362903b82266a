package leading

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A carrier is a node whose links carry so many bytes a second.
type carrier struct {
	*cell
	rate      int
	saturated bool
}

func (c carrier) Rate(placement.NodeID) int       { return c.rate }
func (c carrier) Saturated(placement.NodeID) bool { return c.saturated }

// When all routes grow at once, every window must open again, and some are a round trip ahead of others.
func TestAWindowThatIsStillOpeningIsNotOutcarried(t *testing.T) {
	for _, saturated := range []bool{false, true} {
		c := newCell()
		for _, n := range all {
			c.policies[n].host = carrier{c, 1 << 20, saturated}
		}
		c.policies[1].host = carrier{c, 10 << 10, saturated}
		c.backlog, c.wait = [6]int{2: 1000, 1000, 1000, 1000}, time.Millisecond
		c.run(time.Second)
		c.wait = 1200 * time.Millisecond
		if c.run(100 * time.Millisecond); c.resigned != saturated {
			t.Errorf("its links are saturated: %v; it resigned: %v", saturated, c.resigned)
		}
	}
}

func TestANodeThatHasGivenWayLetsNoGroupCrawlOverItsThinLinks(t *testing.T) {
	for name, tc := range map[string]struct {
		rest      time.Duration
		peersRate int
		resigns   bool
	}{
		"it rests":                 {rest: restTime, peersRate: 1 << 20, resigns: true},
		"it is only on probation":  {peersRate: 1 << 20},
		"all links are as its own": {rest: restTime, peersRate: 10 << 10},
	} {
		c := newCell()
		for _, n := range all {
			c.policies[n].host = carrier{c, tc.peersRate, true}
		}
		c.policies[1].host = carrier{c, 10 << 10, true}
		c.backlog, c.wait = [6]int{2: 1000, 1000, 1000, 1000}, time.Millisecond
		c.run(time.Second)
		c.policies[1].rest(tc.rest)
		c.wait = 600 * time.Millisecond
		if c.run(100 * time.Millisecond); c.resigned != tc.resigns {
			t.Errorf("%s: it resigned: %v", name, c.resigned)
		}
	}
}
