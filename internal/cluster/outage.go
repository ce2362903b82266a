package cluster

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
)

// failedAfterSeconds is Redis's default cluster-node-timeout. Stock clients take a failed cluster for a grave state, which no failover brings about there.
const failedAfterSeconds = 15

// An outage tells a failed cluster from one that is electing leaders.
// It counts only the seconds in which the node ran, since a node that wakes from a pause has heard nobody yet.
type outage struct {
	secondsLeft atomic.Int32
	due         time.Duration // Only the watch uses this.
}

// failed reports whether the cluster has failed, given its groups' present conditions.
func (o *outage) failed(conditions []group.Condition) bool {
	if slices.ContainsFunc(conditions, func(c group.Condition) bool { return c.Commits && !c.Restoring }) {
		o.secondsLeft.Store(failedAfterSeconds)
	} else if slices.ContainsFunc(conditions, func(c group.Condition) bool { return c.Restoring }) {
		o.secondsLeft.Store(0)
	}
	return o.secondsLeft.Load() <= 0
}

// count reads the conditions only once a second, unless the cluster has failed.
func (o *outage) count(now time.Duration, conditions func() []group.Condition) {
	if now >= o.due && !o.failed(conditions()) {
		o.due = now + time.Second
		o.secondsLeft.Add(-1)
	}
}

// Failed reports whether the node has never known a group to serve, or not for 15 s, or the cluster is being restored.
// The node must belong to a cluster.
func (m *Member) Failed() bool { return m.outage.failed(m.Conditions()) }
