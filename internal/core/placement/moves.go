package placement

import "slices"

// A Sighting is what a group's leader last said of it.
type Sighting struct {
	// Arrived is the epoch of a move that the group's log shows to be over, or 0. That stays
	// true however old the sighting is, so gossip may carry it.
	Arrived uint64 `json:"arrived,omitempty"`
	// Load is in operations a second.
	Load   int    `json:"load,omitempty"`
	Centre Centre `json:"centre,omitzero"`
	// Bytes is about the size of the group.
	Bytes int64 `json:"bytes,omitempty"`
	Cut   Cut   `json:"cut,omitzero"`
	// NoRoomAt is a node whose memory the group's move waits for, or 0.
	NoRoomAt NodeID `json:"no_room_at,omitempty"`
	// Handed is the version of the latest handoff in which the group has taken or dropped slots. That too stays true.
	Handed uint64 `json:"handed,omitempty"`
	// TakerFull means that the group is to give slots to one that has no room for them.
	TakerFull bool `json:"taker_full,omitempty"`
	// LedgerEmpty is said only of a merging group: as of Handed, it had no unfinished business with any other.
	LedgerEmpty bool `json:"ledger_empty,omitempty"`
	// BackupRuns means that the leader's node has lately served a backup.
	BackupRuns bool `json:"backup_runs,omitempty"`
	// AwaitsCut is the controller's own word that no archived cut shows the merging group empty yet.
	AwaitsCut bool `json:"-"`
}

// FinishMoves notes the groups that have arrived, and removes
// the leaving nodes that hold nothing any more.
func (m *Map) FinishMoves(seen []Sighting) {
	for g := range m.Groups {
		if seen[g].Arrived == m.Groups[g].Epoch {
			m.Groups[g].Former = nil
		}
	}
	for i, n := range m.Nodes {
		if n.State == Leaving && !slices.ContainsFunc(m.Groups, func(g Group) bool { return slices.Contains(g.Holders(), n.ID) }) {
			m.Nodes[i] = Node{ID: n.ID, Name: n.Name, Zone: n.Zone, State: Removed, Retired: n.Retired, Nonce: n.Nonce}
		}
	}
}

// StartMoves sends some groups to where they should be. It starts no move onto
// a node that is down or has no room in v, or that needs a majority which is not up.
func (m *Map) StartMoves(v *View) {
	busy, l := newTraffic(m, v), newLayout(m, v)
	for _, id := range m.repairsFirst() {
		g, members := &m.Groups[id], l.suggest(id)
		switch {
		case slices.Equal(g.Members, members):
		case m.mayMove(g, members, v, busy):
			moving := g.Moving()
			g.Former = g.Holders()
			l.set(id, members)
			if !moving {
				busy.add(g)
			}
		case m.anyDead(g.Members): // A repair that has to wait keeps its claim to the room.
			l.room.add(v.bytesOf(id), without(members, g.Members...)...)
		}
	}
	m.appointLeaders()
}

// mayMove reports whether a group may set out for other members now.
func (m *Map) mayMove(g *Group, members []NodeID, v *View, busy *traffic) bool {
	arriving, spread := without(members, g.Members...), Zones(m.Zone).Spread
	loses := m.anyUnwanted(g.Members)
	switch mayWait := len(members) <= len(g.Members) && !loses; {
	case !v.canTake(arriving) || !v.MajorityUp(members):
		return false
	case len(members) < len(g.Members) && m.Newcomers() > 0:
		return false // one of those is about to fill the place, and four voters can lose only one
	case mayWait && spread(g.Members) && !spread(members) && !v.AllUp():
		return false // it would take any zone before a node that is down, and this move can wait
	case g.Moving():
		// Only a loss is reason to change course. A disk that is too small has room again once its copies are gone,
		// so a move that replaces nobody would come back to it without end.
		stuck := slices.ContainsFunc(g.arriving(), func(id NodeID) bool { return v.Peer(id).DiskFull })
		return loses || stuck && m.anyUnwanted(g.Former)
	}
	return (g.SeeksVoters() || v.MajorityUp(g.Members)) && busy.admits(g.Members, arriving)
}

func (m *Map) anyUnwanted(nodes []NodeID) bool {
	return slices.ContainsFunc(nodes, func(id NodeID) bool { return !m.Node(id).wanted() })
}

// Unsettled counts the groups that are moving or have yet to.
func (v *View) Unsettled() (groups int) {
	after := v.goal()
	for g, now := range v.Map.Groups {
		if now.Moving() || !slices.Equal(now.Members, after.Groups[g].Members) {
			groups++
		}
	}
	return groups
}

// goal returns the map as it will be after all moves, if no node comes or goes.
func (v *View) goal() *Map {
	after := v.Map.Next()
	if after.Newcomers() > 0 { // otherwise they are arranged already, and arranging is quadratic
		after.ArrangeCells()
	}
	after.finish(v)
	return after
}

// Moving counts the groups that are on their way.
func (m *Map) Moving() (groups int) {
	for _, g := range m.Groups {
		if g.Moving() {
			groups++
		}
	}
	return groups
}
