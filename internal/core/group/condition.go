package group

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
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
	// KeysStuck means that some keys have been lent, or between two groups, for command.StuckAfter. The others are served.
	KeysStuck bool `json:"keys_stuck,omitempty"`
	// ControllerStuck is only for the map's group. Nothing can change the map, though the group commits.
	ControllerStuck bool `json:"controller_stuck,omitempty"`
}

// Condition is the zero value unless the replica is Serving.
func (s *Status) Condition() Condition {
	if !s.Serving {
		return Condition{}
	}
	return Condition{s.Margin, s.Restoring, s.OutOfMemory, s.RefusesTokens, s.DisputesTime, s.KeysStuck, s.ControllerStuck}
}

// stuckKeys is what a reign knows for Condition.KeysStuck.
type stuckKeys struct {
	found     bool
	handed    uint64        // This tells one handoff's pause from the next one's.
	decidedAt time.Duration // No pause has lasted since before this.
}

func (g *Group) noteStuckKeys() {
	s, now := &g.reign.stuck, g.host.Now()
	if !g.contents.Undecided || s.handed != g.contents.Handed || s.decidedAt == 0 {
		s.handed, s.decidedAt = g.contents.Handed, now
	}
	s.found = now-s.decidedAt >= command.StuckAfter || g.reign.runner.HasStuckLoan(g.logTime())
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
	return c.Commits && !c.Restoring && !c.OutOfMemory && !c.RefusesTokens && !c.KeysStuck && !c.ControllerStuck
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
	stuck := c.KeysStuck == d.KeysStuck && c.ControllerStuck == d.ControllerStuck
	return margins && refusals && stuck && c.DisputesTime == d.DisputesTime
}
