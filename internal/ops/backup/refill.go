package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A Refill restores backups into a few groups of a cluster whose other groups serve. Package rescue has founded those closed.
// Each slot comes from the backup that has its newest copy. That depends on the backups alone, so every run chooses alike.
type Refill struct {
	backups []*archive // in order of their ids
	tokens  kv.Spans
}

// OpenRefill reads all of each backup, and fails if one is damaged.
func OpenRefill(ctx context.Context, progress func(string), dirs ...string) (*Refill, error) {
	r := new(Refill)
	for _, dir := range dirs {
		backup, tokens, err := verify(ctx, dir, progress)
		if err != nil {
			return nil, err
		}
		r.backups, r.tokens = append(r.backups, backup), kv.Union(r.tokens, tokens)
	}
	slices.SortFunc(r.backups, func(a, b *archive) int { return cmp.Compare(a.id(), b.id()) })
	r.backups = slices.CompactFunc(r.backups, func(a, b *archive) bool { return a.id() == b.id() })
	r.shareOutcomes()
	return r, nil
}

// shareOutcomes keeps a write across groups whole if its home is in one backup of a cluster, and its lender in another.
func (r *Refill) shareOutcomes() {
	outcomes := map[string][]*command.Outcome{}
	for _, b := range r.backups {
		outcomes[b.Cluster] = append(outcomes[b.Cluster], b.outcomes...)
	}
	for _, b := range r.backups {
		b.outcomes = outcomes[b.Cluster]
	}
}

// ID is what the groups must have been closed for.
func (r *Refill) ID() (id kv.BackupID) {
	for _, b := range r.backups {
		id ^= b.id()
	}
	return id.ForRefill()
}

// Manifests describes the backups.
func (r *Refill) Manifests() (all []Manifest) {
	for _, b := range r.backups {
		all = append(all, b.Manifest)
	}
	return all
}

// of divides the backups into those that were taken of the cluster, and the rest.
func (r *Refill) of(cluster string) (own, foreign []*archive) {
	for _, b := range r.backups {
		if b.Cluster == cluster {
			own = append(own, b)
		} else {
			foreign = append(foreign, b)
		}
	}
	return own, foreign
}

// CheckOrdered fails if it cannot be told which of the backups is the newer for the cluster.
func (r *Refill) CheckOrdered(cluster string) error {
	if _, foreign := r.of(cluster); len(foreign) > 1 {
		return fmt.Errorf("neither %s nor %s is of this cluster; give only the one from which it was restored", foreign[0].dir, foreign[1].dir)
	}
	return nil
}

// IsOf reports whether any of the backups was taken of the cluster.
func (r *Refill) IsOf(cluster string) bool {
	return slices.ContainsFunc(r.backups, func(b *archive) bool { return b.Cluster == cluster })
}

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

// A Copy is all of a slot, as a group had it under a tenure at some moment.
type Copy struct {
	Cluster string
	Slot    uint16
	Group   placement.GroupID
	Tenure  kv.Tenure
	At      Moment
}

// HasNewer reports whether some backup has a later copy of the slot.
func (r *Refill) HasNewer(c Copy) bool {
	return slices.ContainsFunc(r.backups, func(b *archive) bool { return b.hasNewer(c) })
}

// HasAsNew is like HasNewer, but is also true if a backup has that very copy.
func (r *Refill) HasAsNew(c Copy) bool {
	c.At.Time--
	return slices.ContainsFunc(r.backups, func(b *archive) bool {
		return b.hasNewer(c) || b.Cluster == c.Cluster && c.Tenure.Stage == kv.Given && b.latest.has(c.Slot, c.Tenure)
	})
}

func (a *archive) hasNewer(c Copy) bool {
	switch saved := a.latest[c.Slot]; {
	case a.Cluster != c.Cluster:
		return false
	case saved != c.Tenure.Recency():
		return saved > c.Tenure.Recency()
	case c.Tenure.Stage == kv.Given || int(c.Group) > a.Groups: // A slot that is given changes no more.
		return false
	case !a.latest.has(c.Slot, a.cover.tenure(c.Group, c.Slot)): // The group has handed it to one that this backup lacks.
		return false
	}
	return a.momentOf(c.Group).after(c.At)
}

func (a *archive) momentOf(g placement.GroupID) Moment {
	at := Moment{Time: a.times[g-1]}
	if int(g) <= len(a.Terms) {
		at.Term = a.Terms[g-1]
	}
	return at
}

// sources returns the backup that is to supply each slot of the cluster, or nil. Another cluster's supplies only what no other has.
func (r *Refill) sources(cluster string) []*archive {
	own, foreign := r.of(cluster)
	sources, newest := make([]*archive, placement.Slots), make([]Copy, placement.Slots)
	for _, b := range own {
		for slot, g := range b.cover.holders() {
			if g != 0 && (sources[slot] == nil || b.hasNewer(newest[slot])) {
				sources[slot], newest[slot] = b, Copy{cluster, uint16(slot), g, b.cover.tenure(g, uint16(slot)), b.momentOf(g)}
			}
		}
	}
	whole := slices.ContainsFunc(own, func(b *archive) bool { return b.Unproven == "" })
	for slot, source := range sources {
		// A slot that has been emptied since leaves no trace in its file.
		if i := slices.IndexFunc(own, func(b *archive) bool { return source != nil && b.hasNewer(newest[slot]) }); i >= 0 {
			sources[slot] = own[i]
		} else if source == nil && !whole && len(foreign) > 0 {
			sources[slot] = foreign[0]
		}
	}
	return sources
}

// Into fills some slots of each of the groups, which the table gives to it, and opens the groups. It may be repeated.
func (r *Refill) Into(ctx context.Context, a admin.Admin, addr string, table *placement.SlotTable, groups []placement.GroupID, slots map[placement.GroupID]placement.SlotSet) error {
	t, err := findTarget(ctx, a, addr, r.backups[0])
	if err != nil {
		return err
	}
	t.id, t.slots, t.members = r.ID(), table, groups
	sources := r.sources(t.cluster)
	for _, b := range r.backups {
		t.backup = b
		wanted := func(slot uint16) bool {
			return sources[placement.Home(slot)] == b && slots[table.GroupOf(slot)].Has(slot)
		}
		if err := t.fill(ctx, 1, b.Groups, wanted, nil); err != nil {
			return err
		}
	}
	return t.open(ctx, r.tokens)
}
