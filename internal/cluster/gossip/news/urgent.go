package news

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// Urgent reports whether the node has news that must not wait: of its links, of who leads, or of a group that is worse off than it has said.
// Others act on those. A measurement or a recovery that comes late only makes them careful for longer.
func (b *Board) Urgent(linked []placement.NodeID, claims []Claim) bool {
	last := b.reports[b.self]
	return last == nil || last.Seq != b.seq || !slices.Equal(last.Hears, linked) || !slices.EqualFunc(last.Leads, claims, Claim.covers)
}

// covers reports whether d is the same leadership, in a condition that is no worse.
func (c Claim) covers(d Claim) bool {
	same := c.Group == d.Group && c.Term == d.Term && c.Volunteer == d.Volunteer && c.Handed == d.Handed
	needed := slices.ContainsFunc(c.Lacks, func(id placement.NodeID) bool { return c.Outlasts(id) && !d.Outlasts(id) })
	return same && !needed && d.Spare >= c.Spare && (d.Commits || !c.Commits) && (d.Serves() || !c.Serves())
}
