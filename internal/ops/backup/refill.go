package backup

import (
	"context"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A Refill restores a backup into a few groups of a cluster whose other groups serve. Package rescue has founded those closed.
type Refill struct {
	*archive
	tokens kv.Spans
}

// OpenRefill reads all of a backup, and fails if it is damaged.
func OpenRefill(ctx context.Context, dir string, progress func(string)) (*Refill, error) {
	backup, tokens, err := verify(ctx, dir, progress)
	return &Refill{backup, tokens}, err
}

// ID is what the groups must have been closed for.
func (r *Refill) ID() kv.BackupID { return r.id().ForRefill() }

// A Comparison weighs a backup against the logs of one cluster.
type Comparison struct {
	backup  *archive
	related bool
}

// For returns the comparison with a cluster's logs. A backup of another cluster is newer than none of them.
func (r *Refill) For(cluster string) Comparison { return Comparison{r.archive, r.Cluster == cluster} }

// IsNewer reports whether the backup has a later copy of a slot than one that a group had, under a tenure, at some log time.
func (c Comparison) IsNewer(slot uint16, g placement.GroupID, tenure kv.Tenure, at time.Duration) bool {
	saved := c.backup.latest[slot]
	later := tenure.Stage != kv.Given && int(g) <= c.backup.Groups && c.backup.times[g-1] > at // A slot that is given changes no more.
	return c.related && (saved > tenure.Recency() || saved == tenure.Recency() && later)
}

// Into fills some slots of each of the groups, which the table gives to it, and opens the groups. It may be repeated.
func (r *Refill) Into(ctx context.Context, a admin.Admin, addr string, table *placement.SlotTable, groups []placement.GroupID, slots map[placement.GroupID]placement.SlotSet) error {
	t, err := findTarget(ctx, a, addr, r.archive)
	if err != nil {
		return err
	}
	t.id, t.slots, t.members = r.ID(), table, groups
	wanted := func(slot uint16) bool { return slots[table.GroupOf(slot)].Has(slot) }
	if err := t.fill(ctx, 1, r.Groups, wanted, nil); err != nil {
		return err
	}
	return t.open(ctx, r.tokens)
}
