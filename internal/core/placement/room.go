package placement

import "math"

// fillPercent is how much of a node's memory limit the controller lets moves and handoffs use up. The rest is for clients' writes.
const fillPercent = 90

// Memory is what a node says of its own.
type Memory struct {
	Limit int64 `json:"limit,omitempty"` // This is its limit on data, or 0 if it has none.
	Short bool  `json:"short,omitempty"` // Its process is near its bound.
}

func (m Memory) limit() int64 {
	if m.Limit == 0 {
		return math.MaxInt64 / 100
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
		if memory := r.v.Peer(id).Memory; memory.Short || r.held[id]+bytes > memory.limit()*fillPercent/100 {
			return false
		}
	}
	return true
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
