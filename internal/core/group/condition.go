package group

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Condition is a leader's word on what its group can do now. Readiness, the metrics, the
// status page and 'tappet status' all judge by its methods. The zero value is no word: a stopped group.
type Condition struct {
	consensus.Margin
	// These keep clients' writes out, though the group commits.
	Restoring     bool `json:"restoring,omitempty"`
	OutOfMemory   bool `json:"out_of_memory,omitempty"`
	RefusesTokens bool `json:"refuses_tokens,omitempty"`
	// DisputesTime keeps out only the commands that need the time.
	DisputesTime bool `json:"disputes_time,omitempty"`
}

// Condition is the zero value unless the replica is Serving.
func (s *Status) Condition() Condition {
	if !s.Serving {
		return Condition{}
	}
	return Condition{s.Margin, s.Restoring, s.OutOfMemory, s.RefusesTokens, s.DisputesTime}
}

// lateAfter is just over the most that a voter is allowed, and leaves time to say so before the Deadline.
const lateAfter = 1400 * time.Millisecond

// keepsWaiting sees what the replica cannot. That times one entry or round at a time, and a request may wait for several in a row.
func (g *Group) keepsWaiting() bool {
	now := g.host.Now()
	return g.decided.hasLate(now) || g.waiting.hasLate(now) || g.unconfirmed().hasLate(now)
}

// hasLate leaves out the time that a request has waited for its keys, which says nothing of the group's others.
func (q *queue) hasLate(now time.Duration) bool {
	due := now + Deadline - lateAfter
	if !q.overdue(due) {
		return false
	}
	for req := q.head; req != nil; req = req.next {
		if req.deadline <= due && (req.resumedAt == 0 || now-req.resumedAt >= lateAfter) {
			return true
		}
	}
	return false
}

// Serves reports whether the group would take any client's write.
func (c Condition) Serves() bool {
	return c.Commits && !c.Restoring && !c.OutOfMemory && !c.RefusesTokens
}

// AtRisk reports whether the group could not commit after one more failure, or cannot already.
func (c Condition) AtRisk() bool { return c.Spare == 0 }

// Outlasts reports whether the group would go on committing without the node.
func (c Condition) Outlasts(node placement.NodeID) bool {
	return c.Commits && (c.Spare > 0 || slices.Contains(c.Lacks, node))
}

// Equal reports whether two conditions say the same.
func (c Condition) Equal(d Condition) bool {
	margins := c.Commits == d.Commits && c.Spare == d.Spare && slices.Equal(c.Lacks, d.Lacks)
	refusals := c.Restoring == d.Restoring && c.OutOfMemory == d.OutOfMemory && c.RefusesTokens == d.RefusesTokens
	return margins && refusals && c.DisputesTime == d.DisputesTime
}
