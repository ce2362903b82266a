package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file decides which of several backups supplies each slot (F6 of spec/recover.md). A single backup supplies them all.

// contents is what a backup's files have once their loans are settled, which is how they are restored.
type contents struct {
	inventories []*kv.Inventory     // from group 1
	outdated    []bool              // Likewise: the file is from before its cluster's restore.
	holders     []placement.GroupID // whose file has the latest copy of each home slot, or 0 if the slot is unused and no file shows that it has moved
}

func (a *Image) readContents(ctx context.Context, progress func(string)) error {
	a.inventories, a.outdated = make([]*kv.Inventory, a.Groups), make([]bool, a.Groups)
	var settled cover
	err := eachGroup(ctx, 1, a.Groups, progress, "compared", func(ctx context.Context, group placement.GroupID) error {
		state, err := a.settled(ctx, group)
		if err != nil {
			return err
		}
		defer state.Close()
		a.inventories[group-1] = new(state.Inventory())
		settled.note(group, state)
		return nil
	})
	a.holders = settled.Holders()
	return err
}

// copyOf returns the latest copy that the backup has of a slot, given the group that was founded with it.
func (a *Image) copyOf(slot uint16, founder placement.GroupID) (_ Copy, ok bool) {
	g := founder
	if a.holders[slot] != 0 {
		g = a.holders[slot]
	}
	if int(g) > a.Groups || a.momentOf(g) == (Moment{}) { // The backup lacks the group.
		return Copy{}, false
	}
	tenure := a.cover.Tenure(g, slot)
	return Copy{a.Cluster, slot, g, tenure, a.momentOf(g)}, a.latest.Has(slot, tenure)
}

// A source is where a slot comes from.
type source struct {
	backup *Image // or nil, if none has it
	// doubtful means that another cluster's backup has keys in it, and the cluster's own may either lack it or have it empty.
	doubtful bool
}

// Choose decides where each slot of the cluster comes from. If there are backups both of that cluster and of another,
// it asks outdated which files of each of the former are from before the cluster's restore.
// The cluster was founded with groupsMin groups or more. That can remove a doubt, but never changes a choice.
func (r *Refill) Choose(cluster string, groupsMin int, outdated func(dir string, files, all []*kv.Inventory) ([]bool, error)) (err error) {
	r.sources = make([]source, placement.Slots)
	if len(r.backups) == 1 {
		for slot := range r.sources {
			r.sources[slot].backup = r.backups[0]
		}
		return nil
	}
	var c choice
	var all []*kv.Inventory
	for _, b := range r.backups {
		switch {
		case b.Cluster == cluster:
			c.own, all = append(c.own, b), append(all, b.inventories...)
		case c.foreign != nil:
			return fmt.Errorf("neither %s nor %s is of this cluster; give only the one from which it was restored", c.foreign.Name, b.Name)
		default:
			c.foreign = b
		}
	}
	superseded := false
	for _, b := range c.own {
		if c.foreign == nil {
			break
		}
		if b.outdated, err = outdated(b.Name, b.inventories, all); err != nil {
			return err
		}
		superseded = superseded || b.Unproven == "" && slices.Contains(b.outdated, false)
	}
	if superseded {
		c.foreign = nil
	}
	c.findFoundingTables(groupsMin)
	for slot := range r.sources {
		r.sources[slot] = c.sourceOf(uint16(slot))
	}
	return nil
}

// A choice is among the backups of a cluster, and perhaps the one from which it was restored.
type choice struct {
	own          []*Image
	foreign      *Image               // or nil
	fewest, most *placement.SlotTable // with which the cluster may have been founded, or nil
}

func (c *choice) findFoundingTables(groupsMin int) {
	var native []placement.SlotRange
	least, most := 1, placement.GroupsMax
	for _, b := range c.own {
		most = min(most, b.Groups)
		for i, in := range b.inventories {
			if in.Native != nil {
				native = append(native, placement.SlotRange{First: in.Native.First, Last: in.Native.Last, Group: placement.GroupID(i + 1)})
			}
			if in.Restoration.Backup != 0 && len(in.Tenures) == 0 { // It had slots to restore, and took none.
				least = max(least, i+1)
			}
		}
	}
	c.fewest, c.most = placement.FoundingTables(least, most, native)
	if fewest, _ := placement.FoundingTables(max(least, groupsMin), most, native); fewest != nil {
		c.fewest = fewest
	}
}

// founders returns the range of groups that may have been founded with the slot. An empty slot leaves no trace in its founder's file.
func (c *choice) founders(slot uint16) (first, last placement.GroupID) {
	for _, b := range c.own {
		if g := b.holders[slot]; g != 0 && b.latest.Has(slot, kv.Tenure{}) {
			return g, g
		}
	}
	if c.fewest == nil {
		return 1, placement.GroupID(c.own[0].Groups)
	}
	return c.fewest.GroupOf(slot), c.most.GroupOf(slot)
}

func (c *choice) sourceOf(slot uint16) source {
	first, last := c.founders(slot)
	own := c.newest(slot, last)
	s := source{backup: cmp.Or(own, c.foreign)}
	// If the founder makes a difference, the slot is empty in each of the cluster's own backups that has it.
	for g := first; g < last && c.foreign != nil && c.foreign.holders[slot] != 0; g++ {
		s.doubtful = s.doubtful || (c.newest(slot, g) == nil) != (own == nil)
	}
	return s
}

// newest returns the one of the cluster's own backups that has the latest copy of the slot, or nil.
func (c *choice) newest(slot uint16, founder placement.GroupID) (newest *Image) {
	var its Copy
	for _, b := range c.own {
		if saved, ok := b.copyOf(slot, founder); ok && !b.outdated[saved.Group-1] && (newest == nil || b.follows(newest, its, saved)) {
			newest, its = b, saved
		}
	}
	return newest
}

// follows reports whether the backup's copy of a slot is later than another's.
func (a *Image) follows(other *Image, its, own Copy) bool {
	if a.era != other.era {
		return a.era > other.era
	}
	return a.hasNewer(its) || a.goesOnFrom(other, its, own)
}

// goesOnFrom orders two copies of one log time. A cut ends in the middle of an entry, whose later writes have the same stamp, but follow a mark.
func (a *Image) goesOnFrom(other *Image, its, own Copy) bool {
	return own.Group == its.Group && !other.hasNewer(own) && a.marks[own.Group-1] > other.marks[its.Group-1]
}

// IsForeign reports whether the slot would come from a backup of another cluster.
func (r *Refill) IsForeign(cluster string, slot uint16) bool {
	b := r.sources[slot].backup
	return b != nil && b.Cluster != cluster
}

// CheckOrdered fails if it cannot be told which backup has the newest copy of one of the slots.
func (r *Refill) CheckOrdered(slots placement.SlotSet) error {
	for _, run := range slots {
		for slot := run.First; slot <= run.Last; slot++ {
			if s := r.sources[slot]; s.doubtful {
				return fmt.Errorf("%s has keys of slot %d, and the other backups do not show whether they lack that slot or its keys were deleted; "+
					"add a backup that has the groups which they lack, or else leave out either %[1]s or the others", s.backup.Name, slot)
			}
		}
	}
	return nil
}
