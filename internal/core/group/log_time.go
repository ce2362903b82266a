package group

import (
	"cmp"
	"time"
)

// Log time stands still in an outage, even one that the leader lives through. Otherwise its next stamp would
// expire every retry record before any client could ask for one. So a hold can end late, but not early.

// OutageAfter is how long a leader may be paused, or commit nothing within a request's Deadline, before that is an outage.
const OutageAfter = 10 * time.Second

// A lateSpell is a run of entries that each wait for longer than a request can. A write that is answered in time ends it.
type lateSpell struct {
	from  time.Duration
	until time.Duration // It ends then, unless another entry is late.
}

// logTime carries on from the last stamp of earlier leaders, by this one's monotonic clock. Without a leader, it stands
// still from when the next stamp was due. No two entries share a stamp.
func (g *Group) logTime() time.Duration {
	return max(cmp.Or(g.reign.stoppedAt, g.host.Now())+g.reign.clockOffset, g.reign.overlay.Sealed()+time.Nanosecond)
}

// Slept leaves so much out of log time. It is for a node that has had no turn for longer than that, before the next one's work.
func (g *Group) Slept(d time.Duration) {
	if r := g.reign; r != nil && r.stoppedAt == 0 {
		r.clockOffset -= d
	}
}

// inOutage moves the late spell on by a tick. A leader that waits for no entry is in no outage.
func (g *Group) inOutage() bool {
	late, now := &g.reign.late, g.host.Now()
	if g.replica.Stalled() && g.replica.Wait() >= Deadline {
		if now >= late.until {
			late.from = now - g.replica.Wait()
		}
		late.until = now + 2*Deadline // The next entry needs one Deadline to become late.
	}
	return now < late.until && now-late.from >= OutageAfter && !g.replica.Idle()
}

// tickLogTime stops it while the leader is stuck, and starts it again.
func (g *Group) tickLogTime() {
	r, stuck := g.reign, g.inOutage()
	switch {
	case stuck && r.stoppedAt == 0:
		r.stoppedAt = g.host.Now()
	case !stuck && r.stoppedAt != 0:
		r.clockOffset, r.stoppedAt = r.clockOffset-(g.host.Now()-r.stoppedAt), 0
	}
}
