package placement

import (
	"cmp"
	"slices"
)

const (
	// LargeBytes is the size at which a group is divided, because a replica is saved and copied whole.
	LargeBytes = 1 << 30
	// Where there are several cells, a group is large at this part of a node's memory, since cells can be no more even than a group is small.
	largeParts = 8
)

// CutBytesMax is about the most that is cut off a group at once, on a node with this memory. Half of a group that has outgrown its cell might fit nowhere.
func (m Memory) CutBytesMax() int64 { return m.limit() / largeParts / 2 }

// A Cut is where a group's data would be divided. The slots from Slot upwards hold Bytes, which is about half, or CutBytesMax.
type Cut struct {
	Slot  uint16 `json:"slot"`
	Bytes int64  `json:"bytes"`
}

// A Centre is a slot that has about as much of a busy group's load below it as above.
type Centre struct {
	Slot uint16 `json:"slot"`
	Hot  bool   `json:"hot,omitempty"` // It has most of that load by itself.
}

// A division is the round's work on groups that are too hot or too large.
type division struct {
	*weighing
	room    room
	large   int64
	slots   []int  // by GroupID: how many it owns
	engaged []bool // by GroupID: it gives or takes in this round

	led      []int     // by NodeID: the load that it leads
	heaviest []GroupID // by NodeID: the group that brings the most of that
}

func (w *weighing) divideGroups() {
	m := w.m
	d := division{
		weighing: w, room: newRoom(m, w.v), large: m.largeBytes(w.v), slots: m.countSlots(), engaged: make([]bool, len(m.Groups)),
		led: make([]int, len(m.Nodes)+1), heaviest: make([]GroupID, len(m.Nodes)+1),
	}
	for id := Meta + 1; int(id) < len(m.Groups); id++ {
		leader := m.Groups[id].Leader
		d.led[leader] += w.seen[id].Load
		if top := &d.heaviest[leader]; *top == Meta || w.seen[id].Load > w.seen[*top].Load {
			*top = id
		}
	}
	for id := Meta + 1; int(id) < len(d.engaged); id++ {
		leaving := d.surplusOf(id)
		if leaving == nil {
			continue
		}
		ranges, slots := m.Slots.pick(id, leaving.has)
		if slots == 0 || slots == d.slots[id] {
			continue
		}
		d.engaged[id] = true
		to := d.quietGroup(id, leaving)
		if to == Meta {
			to = d.addGroup(leaving.bytes)
		}
		if to != Meta {
			d.room.add(leaving.bytes, m.Groups[to].Members...)
			for _, r := range ranges {
				m.Handoffs = append(m.Handoffs, Handoff{SlotRange: r, To: to})
			}
		}
	}
	if len(m.Handoffs) > 0 {
		m.Slots = m.Slots.cutFor(m.Handoffs)
	}
}

// largeBytes goes by the median limit, so that one node with a mistaken limit does not shred every group.
func (m *Map) largeBytes(v *View) int64 {
	if len(m.cells()) == 1 {
		return LargeBytes
	}
	var limits []int64
	for _, id := range m.active() {
		limits = append(limits, v.Peer(id).Memory.limit())
	}
	slices.Sort(limits)
	return min(LargeBytes, limits[len(limits)/2]/largeParts)
}

// A surplus is the slots that should leave a group.
type surplus struct {
	has   func(slot uint16) bool
	bytes int64 // at most
	load  int   // about
}

func (d *division) surplusOf(id GroupID) *surplus {
	switch s := d.seen[id]; {
	case d.engaged[id] || d.slots[id] < 2:
		return nil
	case s.Bytes > d.large && 2*min(s.Cut.Bytes, s.Bytes-s.Cut.Bytes) >= min(d.large/2, d.leadersMemory(id).CutBytesMax()):
		return &surplus{func(slot uint16) bool { return slot >= s.Cut.Slot }, s.Cut.Bytes, 0}
	case !d.overloads(id) || !d.lasted(Strain{Group: id}):
		return nil
	case s.Centre.Hot && d.m.GroupOf(s.Centre.Slot) == id:
		// The hot slot is the one that stays. So its clients never wait, and its writes cannot outrun a copy.
		return &surplus{func(slot uint16) bool { return slot != s.Centre.Slot }, s.Bytes, 0}
	default:
		return &surplus{func(slot uint16) bool { return slot > s.Centre.Slot }, s.Bytes, s.Load / 2}
	}
}

func (d *division) leadersMemory(id GroupID) Memory { return d.v.Peer(d.m.Groups[id].Leader).Memory }

// overloads reports whether a group is the heaviest of a leader that has clearly more than its share, beside a member that has
// clearly less. If that lasts, no whole group can change leaders to even them out.
func (d *division) overloads(id GroupID) bool {
	g := &d.m.Groups[id]
	led := d.led[g.Leader]
	lighter := func(member NodeID) bool { return 100*d.led[member] < (100-unevenPercent)*led }
	return d.heaviest[g.Leader] == id && d.seen[id].Load >= BusyLoad && 100*led > (100+unevenPercent)*d.fairLoad &&
		d.v.downs(g.Members...) == 0 && slices.ContainsFunc(d.m.eligibleLeaders(g, d.v), lighter)
}

// quietGroup returns a group that can take on more, or Meta. Every group costs CPU, so none is added while there is
// such a one. The group of a train that is no longer hot comes first, since it has the fewest slots.
func (d *division) quietGroup(giver GroupID, leaving *surplus) (best GroupID) {
	bytes, led := leaving.bytes, func(id GroupID) int { return d.led[d.m.Groups[id].Leader] }
	for id := Meta + 1; int(id) < len(d.engaged); id++ {
		s, members := d.seen[id], d.m.Groups[id].Members
		quiet := s.Load <= d.fairLoad/groupsPerNode && s.Bytes+bytes <= d.large*(100-unevenPercent)/100
		eases := leaving.load == 0 || led(id)+leaving.load < led(giver)
		if quiet && eases && d.m.Groups[id].State == InUse && !d.engaged[id] && d.canTake(bytes, members) && (best == Meta || cmp.Or(d.slots[id]-d.slots[best], s.Load-d.seen[best].Load) < 0) {
			best = id
		}
	}
	d.engaged[best] = true
	return best
}

func (d *division) canTake(bytes int64, nodes []NodeID) bool {
	return d.v.canTake(nodes) && d.room.fits(bytes, nodes...)
}

// addGroup adds one to the cell that has most room, and returns it. It returns Meta if no cell can take so many bytes.
func (d *division) addGroup(bytes int64) GroupID {
	m := d.m
	able := slices.DeleteFunc(slices.Clone(d.cells), func(cell []NodeID) bool {
		return len(cell) < min(Replicas, len(m.Present())) || !d.canTake(bytes, cell)
	})
	if len(able) == 0 || m.DataGroups() == GroupsMax {
		return Meta
	}
	free := func(cell []NodeID) int64 { return d.v.leastLimit(cell) - d.room.held[cell[0]] }
	cell, pin := slices.MaxFunc(able, func(a, b []NodeID) int { return cmp.Compare(free(a), free(b)) }), 0
	if len(d.cells) > 1 {
		m.pinGroups()
		pin = m.Node(cell[0]).Cell
	}
	m.addGroups(m.DataGroups()+1, pin, d.v)
	return GroupID(len(m.Groups) - 1)
}

// countSlots returns, by GroupID, how many slots each group owns.
func (m *Map) countSlots() []int {
	slots := make([]int, len(m.Groups))
	for _, r := range m.Slots.ranges {
		slots[r.Group] += r.Len()
	}
	return slots
}

// pick returns some of a group's slots, in ranges of which each can be one handoff, and their number.
func (t *SlotTable) pick(id GroupID, wanted func(slot uint16) bool) (picked []SlotRange, slots int) {
	for _, r := range t.ranges {
		for slot := r.First; r.Group == id && slot <= r.Last; slot++ {
			if !wanted(slot) {
				continue
			}
			if n := len(picked); slot == r.First || n == 0 || picked[n-1].Last != slot-1 || picked[n-1].Len() == handoffSlotsMax {
				picked = append(picked, SlotRange{First: slot, Group: id})
			}
			picked[len(picked)-1].Last = slot
			slots++
		}
	}
	return picked, slots
}
