package placement

import (
	"math"
	"slices"
)

const (
	// fillMax is the part of a node's memory limit that the controller lets moves and handoffs use up. The rest is for clients' writes.
	fillMax = 0.9
	// SizeErrorParts says how exactly leaders report sizes. The errors of a node's groups add up to this part of its limit at most.
	SizeErrorParts = 32
)

// Memory is what a node says of its own.
type Memory struct {
	Limit int64 `json:"limit,omitempty"` // This is its limit on data, or 0 if it has none.
	Short bool  `json:"short,omitempty"` // Its process is near its bound.
}

func (m Memory) limit() int64 {
	if m.Limit == 0 {
		return math.MaxInt64 / 4 // Sums of it do not overflow.
	}
	return m.Limit
}

// room adds up what each node holds, or has been promised. It goes by the map and the groups' sizes,
// and not by what the nodes hold just now, so it counts copies that have yet to arrive.
type room struct {
	v    *View
	held []int64 // by NodeID
}

func newRoom(m *Map, v *View) room {
	r := room{v, make([]int64, len(m.Nodes)+1)}
	for id := range GroupID(len(m.Groups)) {
		r.add(v.bytesOf(id), m.Groups[id].Holders()...)
	}
	return r
}

func (r room) add(bytes int64, nodes ...NodeID) {
	for _, id := range nodes {
		r.held[id] += bytes
	}
}

// fits reports whether each of the nodes can take so many more bytes.
func (r room) fits(bytes int64, nodes ...NodeID) bool {
	for _, id := range nodes {
		if r.fill(id, bytes) > fillMax {
			return false
		}
	}
	return true
}

// fitsBeside reports whether a node can take a replica of a group that has these members. It may become as full as the fullest of
// them, which limits the group's writes already. Otherwise an empty node could not take over from a dead one of the same size.
func (r room) fitsBeside(members []NodeID, bytes int64, id NodeID) bool {
	fill := r.fill(id, bytes)
	asFull := func(member NodeID) bool { return r.share(member, 0)+1.0/SizeErrorParts >= fill }
	return fill <= fillMax || fill < 1 && slices.ContainsFunc(members, asFull)
}

// fill is share, but a node that is short of memory counts as full.
func (r room) fill(id NodeID, more int64) float64 {
	if r.v.Peer(id).Memory.Short {
		return 1
	}
	return r.share(id, more)
}

// share returns the part of its limit that a node would use with so many more bytes.
func (r room) share(id NodeID, more int64) float64 {
	return float64(r.held[id]+more) / float64(r.v.Peer(id).Memory.limit())
}

// bytesOf returns a group's size, or 0 if the group is newer than the view.
func (v *View) bytesOf(id GroupID) int64 {
	if int(id) >= len(v.Bytes) {
		return 0
	}
	return v.Bytes[id]
}

// leastLimit returns the lowest memory limit of some nodes.
func (v *View) leastLimit(nodes []NodeID) int64 {
	least := Memory{}.limit()
	for _, id := range nodes {
		least = min(least, v.Peer(id).Memory.limit())
	}
	return least
}
