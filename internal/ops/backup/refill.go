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

// A Moment is how far a group's history had come.
type Moment struct {
	Term uint64 // 0 if it is not known
	Time time.Duration
}

// after goes by terms first, since a leader that has been cut off goes on stamping entries while another is elected.
func (m Moment) after(other Moment) bool {
	if m.Term != other.Term && m.Term != 0 && other.Term != 0 {
		return m.Term > other.Term
	}
	return m.Time > other.Time
}

// IsOf reports whether the backup was taken of the cluster.
func (r *Refill) IsOf(cluster string) bool { return r.Cluster == cluster }

// IsNewer reports whether the backup has a later copy of a slot than one that a group of the same cluster had, under a tenure, at some moment.
func (r *Refill) IsNewer(slot uint16, g placement.GroupID, tenure kv.Tenure, at Moment) bool {
	if saved := r.latest[slot]; saved != tenure.Recency() {
		return saved > tenure.Recency()
	}
	if tenure.Stage == kv.Given || int(g) > r.Groups { // A slot that is given changes no more.
		return false
	}
	saved := Moment{Time: r.times[g-1]}
	if int(g) <= len(r.Terms) {
		saved.Term = r.Terms[g-1]
	}
	return saved.after(at)
}

// IsAsNew is like IsNewer, but is also true if the backup has that very copy.
func (r *Refill) IsAsNew(slot uint16, g placement.GroupID, tenure kv.Tenure, at Moment) bool {
	at.Time--
	return tenure.Stage == kv.Given && r.latest.has(slot, tenure) || r.IsNewer(slot, g, tenure, at)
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
