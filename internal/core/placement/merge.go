package placement

import (
	"cmp"
	"slices"
	"time"
)

// Every group costs CPU, so a cluster that has more than its nodes or its operator want merges those that have long been idle.
// Such a group hands all its slots over, and is then retired. spec/handoff.md has the rules.
//
// A taker ends with at most half of the size and the load at which a group is divided, so no merge is soon undone.

const (
	// mergingLoadMax is the most operations a second that an idle group has.
	mergingLoadMax = BusyLoad / 10
	// retireAfter leaves time to hear of a backup that began while the group still had slots.
	retireAfter = time.Minute
	// retiredMax bounds the map, which keeps the number of every group that it has had.
	retiredMax = GroupsMax
)

// A GroupState is where a group is in its life. It only goes forward, except by a Correction.
type GroupState string

const (
	InUse   GroupState = ""
	Merging GroupState = "merging" // It is giving all its slots away, or has done so.
	Retired GroupState = "retired" // It has no members, and is kept so that its number stays its own.
)

// Lives reports whether the map has a group, and has not retired it.
func (m *Map) Lives(id GroupID) bool { return int(id) < len(m.Groups) && m.Groups[id].State != Retired }

// Emptied reports whether a group has given all its slots away for good.
func (m *Map) Emptied(id GroupID) bool {
	return m.Groups[id].State != InUse && !slices.ContainsFunc(m.Slots.ranges, func(r SlotRange) bool { return r.Group == id })
}

// LiveDataGroups counts the data groups that have replicas, which a merging one still does.
func (m *Map) LiveDataGroups() (n int) {
	for _, g := range m.Groups[Meta+1:] {
		if g.State != Retired {
			n++
		}
	}
	return n
}

// InUse lists the data groups that have slots or may get some.
func (m *Map) InUse() (ids []GroupID) {
	for id := Meta + 1; int(id) < len(m.Groups); id++ {
		if m.Groups[id].State == InUse {
			ids = append(ids, id)
		}
	}
	return ids
}

func (w *weighing) mergeGroups() {
	m, patience := w.m, w.m.Settings.MergePatience()
	nodes := slices.DeleteFunc(m.Present(), func(n Node) bool { return n.State != Active }) // The dead may return.
	least := max(m.Settings.GroupsMin, GroupsFor(len(nodes)))
	if patience == 0 || m.DataGroups() <= least {
		return
	}
	idle := slices.DeleteFunc(m.InUse(), func(id GroupID) bool {
		return w.seen[id].Load > mergingLoadMax || !w.lasted(Strain{Group: id, Patience: patience})
	})
	if !w.backupRuns() {
		m.Merge(idle, idle, m.DataGroups()-least, w.v, w.seen)
	}
}

func (w *weighing) backupRuns() bool {
	return slices.ContainsFunc(w.seen, func(s Sighting) bool { return s.BackupRuns })
}

// A merger is one round's work on idle groups.
type merger struct {
	m        *Map
	v        *View
	room     room
	bytesMax int64
	slots    []int      // by GroupID, once the handoffs so far are over
	weights  []Sighting // likewise, at most
}

// Merge has at most so many of the givers pass all their slots to the takers that are left. No handoff may be under way.
func (m *Map) Merge(givers, takers []GroupID, most int, v *View, seen []Sighting) {
	unready := func(id GroupID) bool { return m.Groups[id].Moving() || !v.canTake(m.Groups[id].Members) }
	r := merger{m, v, newRoom(m, v), m.largeBytes(v) / 2, m.countSlots(), slices.Clone(seen)}
	// Group 1 stays, because restores go by it.
	givers = slices.DeleteFunc(m.spareFirst(givers), func(id GroupID) bool { return id == Meta+1 || unready(id) || seen[id].Bytes > r.bytesMax/2 })
	merged := len(m.Groups) - 1 - m.DataGroups()
	givers = givers[:max(0, min(len(givers), len(takers)/2, most, retiredMax-merged))]
	takers = slices.DeleteFunc(slices.Clone(takers), func(id GroupID) bool { return unready(id) || slices.Contains(givers, id) })
	for _, id := range givers {
		r.empty(id, takers)
	}
	if len(m.Handoffs) > 0 {
		m.Slots, m.SizedFor = m.Slots.cutFor(m.Handoffs), min(m.SizedFor, m.fullCells())
	}
}

// spareFirst orders some groups so that to take the first few away leaves the leaders even, and so the cells too.
func (m *Map) spareFirst(ids []GroupID) []GroupID {
	led, rank := m.countLed(), make([]int, len(m.Groups))
	for _, id := range slices.Backward(ids) {
		leader := m.Groups[id].Leader
		rank[id] = led[leader]
		led[leader]--
	}
	return slices.SortedFunc(slices.Values(ids), func(a, b GroupID) int { return cmp.Or(rank[b]-rank[a], int(b)-int(a)) })
}

// empty orders a handoff of each of a group's ranges to the taker that has fewest slots, unless none could take the whole group.
// A range's own size and load are not known, so each taker is charged for all of the giver's.
func (r *merger) empty(giver GroupID, takers []GroupID) {
	m, gift := r.m, r.weights[giver]
	able := slices.DeleteFunc(slices.Clone(takers), func(id GroupID) bool { return !r.couldTake(id, giver) })
	if len(able) == 0 {
		return
	}
	ranges, _ := m.Slots.pick(giver, func(uint16) bool { return true })
	var charged []GroupID
	holders := m.Groups[giver].Members
	for _, slots := range ranges {
		to := slices.MinFunc(able, func(a, b GroupID) int { return r.slots[a] - r.slots[b] })
		m.Handoffs = append(m.Handoffs, Handoff{SlotRange: slots, To: to})
		if r.slots[to] += slots.Len(); !slices.Contains(charged, to) {
			gaining := without(m.Groups[to].Members, holders...)
			charged, holders = append(charged, to), slices.Concat(holders, gaining)
			r.room.add(gift.Bytes, gaining...)
			r.weights[to].Bytes += gift.Bytes
			r.weights[to].Load += gift.Load
		}
	}
	m.Groups[giver].State = Merging
}

// couldTake lets no node gain data beyond half of its memory, where cells begin to pass groups on.
func (r *merger) couldTake(taker, giver GroupID) bool {
	has, gift, members := r.weights[taker], r.weights[giver], r.m.Groups[taker].Members
	fills := func(id NodeID) bool { return !r.m.Groups[giver].Has(id) && r.room.fill(id, gift.Bytes) > 0.5 }
	return has.Bytes+gift.Bytes <= r.bytesMax && has.Load+gift.Load <= BusyLoad/2 &&
		r.room.fits(gift.Bytes, members...) && !slices.ContainsFunc(members, fills)
}

// Drained reports whether a merging group has been seen with no slot, loan or outcome. That stays true.
func (m *Map) Drained(id GroupID, s Sighting) bool {
	return m.Groups[id].State == Merging && s.Handed >= m.Groups[id].Gave && s.LedgerEmpty && m.Emptied(id)
}

// retireGroups ends the merges of groups that nobody can need any more.
func (w *weighing) retireGroups() {
	for id := range GroupID(len(w.seen)) {
		g, s := &w.m.Groups[id], w.seen[id]
		if w.m.Drained(id, s) && w.lasted(Strain{Group: id, Patience: min(retireAfter, w.m.Settings.MergePatience())}) && !w.backupRuns() && !s.AwaitsCut {
			*g = Group{State: Retired, Epoch: g.Epoch}
		}
	}
}
