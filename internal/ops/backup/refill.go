package backup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A Refill restores backups into a few groups of a cluster whose other groups serve. Package rescue has founded those closed.
// Each slot comes from the backup that has its newest copy. That depends on the backups alone, so every run chooses alike.
type Refill struct {
	backups []*Image // in order of their ids
	tokens  kv.Spans
	sources []source // of each home slot, once Choose has run
}

// OpenRefill reads all of each backup, and fails if one is damaged.
func OpenRefill(ctx context.Context, progress func(string), sources ...Source) (*Refill, error) {
	r := new(Refill)
	for _, from := range sources {
		backup, tokens, err := verify(ctx, from, progress)
		if err != nil {
			return nil, err
		}
		r.backups, r.tokens = append(r.backups, backup), kv.Union(r.tokens, tokens)
	}
	slices.SortFunc(r.backups, func(a, b *Image) int { return cmp.Compare(a.ID, b.ID) })
	r.backups = slices.CompactFunc(r.backups, func(a, b *Image) bool { return a.ID == b.ID })
	r.shareOutcomes()
	if len(r.backups) == 1 {
		return r, nil
	}
	for _, b := range r.backups {
		if err := b.readContents(ctx, progress); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// ID is what the groups must have been closed for.
func (r *Refill) ID() (id kv.BackupID) {
	for _, b := range r.backups {
		id ^= b.ID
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

// A Moment is how far a group's history had come.
type Moment struct {
	Term uint64 // 0 if it is not known
	Time time.Duration
	// Era is that of the group's duty. It is 0 if the group has not been closed for another site since it was founded.
	Era uint64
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
	return slices.ContainsFunc(r.backups, func(b *Image) bool { return b.hasNewer(c) })
}

// HasAsNew is like HasNewer, but is also true if a backup has that very copy.
func (r *Refill) HasAsNew(c Copy) bool {
	c.At.Time--
	return slices.ContainsFunc(r.backups, func(b *Image) bool {
		return b.hasNewer(c) || b.Cluster == c.Cluster && c.Tenure.Stage == kv.Given && b.latest.Has(c.Slot, c.Tenure)
	})
}

func (a *Image) hasNewer(c Copy) bool {
	switch saved := a.latest[c.Slot]; {
	case a.Cluster != c.Cluster || a.era < c.At.Era: // An earlier era may have tenures that a promotion has given up, which can be the higher.
		return false
	case int(c.Group) <= len(a.eras) && a.eras[c.Group-1] > c.At.Era && a.Unproven == "":
		return true
	case saved != c.Tenure.Recency():
		return saved > c.Tenure.Recency()
	case c.Tenure.Stage == kv.Given || int(c.Group) > a.Groups: // A slot that is given changes no more.
		return false
	case !a.latest.Has(c.Slot, a.cover.Tenure(c.Group, c.Slot)): // The group has handed it to one that this backup lacks.
		return false
	}
	return a.momentOf(c.Group).after(c.At)
}

func (a *Image) momentOf(g placement.GroupID) Moment {
	at := Moment{Time: a.times[g-1], Era: a.eras[g-1]}
	if int(g) <= len(a.Terms) {
		at.Term = a.Terms[g-1]
	}
	return at
}

// Into fills some slots of each of the groups, which the table gives to it, and opens the groups. It follows Choose, and may be repeated.
func (r *Refill) Into(ctx context.Context, a admin.Admin, addr string, table *placement.SlotTable, groups []placement.GroupID, slots map[placement.GroupID]placement.SlotSet) error {
	t, err := findTarget(ctx, a, addr, r.backups[0])
	if err != nil {
		return err
	}
	t.id, t.slots, t.members = r.ID(), table, groups
	for _, b := range r.backups {
		t.backup = b
		if err := t.noteCatalog(b); err != nil {
			return err
		}
		wanted := func(slot uint16) bool {
			return r.sources[placement.Home(slot)].backup == b && slots[table.GroupOf(slot)].Has(slot)
		}
		if err := t.fill(ctx, 1, b.Groups, wanted, nil); err != nil {
			return err
		}
	}
	return t.open(ctx, r.tokens)
}
