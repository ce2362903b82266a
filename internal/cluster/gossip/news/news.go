// Package news is what one node has heard by gossip, and how it takes in more.
// It has no I/O and no clock: package gossip carries it over sockets, and the
// simulator over a seeded network.
//
// A report may be of any age, and a dead node's last one stays for ever. So
// nothing that cannot be undone may rest on one, unless it states a fact that
// stays true.
package news

import (
	"maps"
	"slices"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Report is what one node says of itself. It is immutable.
// Its fields travel by position, as do those of the types within it, so a new one goes at the end.
type Report struct {
	Node     placement.NodeID
	Seq      uint64 // a higher one replaces a lower
	Addrs    placement.Addrs
	Hears    []placement.NodeID // the nodes it has links with
	Leads    []Claim
	Memory   placement.Memory
	Hot      []HotTag
	DiskFull bool
}

// A HotTag is one of the tags for which a node serves the most commands. It is for people to read.
type HotTag struct {
	Tag       string  `json:"tag"`
	PerSecond float32 `json:"per_second"`
}

// A Claim says that the reporting node leads a group. The highest term wins.
// One with no term is no leader's. It has a Volunteer, or else only the Bytes of a replica whose group nobody has claimed.
type Claim struct {
	Group placement.GroupID
	Term  uint64
	placement.Sighting
	group.Condition
	Rate Rate
	// Volunteer is set in a claim that has no term. It offers an empty replica as one of a new group's first voters.
	Volunteer placement.ReplicaID
}

// A Rate is a group's operations a second, as its leader last measured them.
type Rate struct {
	Known     bool    `json:"known"`
	PerSecond float32 `json:"per_second,omitempty"`
}

func (c Claim) equal(d Claim) bool {
	return c.Group == d.Group && c.Term == d.Term && c.Sighting == d.Sighting && c.Rate == d.Rate &&
		c.Volunteer == d.Volunteer && c.Condition.Equal(d.Condition)
}

// News is all that a node has heard. It is immutable.
type News struct {
	Map     *placement.Map
	Reports map[placement.NodeID]*Report // the last of each node, up or not
	Up      map[placement.NodeID]bool
}

// Addrs returns where a node of the map was last known to listen.
func (n *News) Addrs(id placement.NodeID) placement.Addrs {
	if r := n.Reports[id]; r != nil {
		return r.Addrs
	}
	return n.Map.Node(id).Addrs
}

// A Lead is the best claim to a group; if there is none, it has only the largest size that a replica has reported.
type Lead struct {
	Node placement.NodeID
	Claim
}

// Leads returns the lead of each group, by GroupID.
func (n *News) Leads() []Lead { return n.LeadsIn(nil) }

// LeadsIn is Leads for one who asks often. It uses the memory of an earlier result.
func (n *News) LeadsIn(earlier []Lead) []Lead {
	leads := append(earlier[:0], make([]Lead, len(n.Map.Groups))...)
	for node, r := range n.Reports {
		if n.Map.IsLost(node) { // Its claims are about a history that has been given up.
			continue
		}
		for i := range r.Leads {
			if c := &r.Leads[i]; int(c.Group) < len(leads) && c.Term > leads[c.Group].Term {
				leads[c.Group] = Lead{node, *c}
			} else if int(c.Group) < len(leads) && leads[c.Group].Term == 0 {
				leads[c.Group].Bytes = max(leads[c.Group].Bytes, c.Bytes)
			}
		}
	}
	for id := range leads {
		if n.Map.Groups[id].State == placement.Retired { // A dead node's claim to it would stay for ever.
			leads[id] = Lead{Claim: Claim{Rate: Rate{Known: true}}}
		}
	}
	return leads
}

// A Board keeps the newest map, and each node's newest report.
type Board struct {
	Memory   placement.Memory // for this node's own reports
	Hot      []HotTag         // likewise
	DiskFull bool             // likewise

	self    placement.NodeID
	addrs   placement.Addrs
	m       *placement.Map
	reports map[placement.NodeID]*Report
	seq     uint64 // the highest of this node's own, from any of its lives
}

// NewBoard returns a node's board. The seq is a guess at being ahead of its last life.
func NewBoard(self placement.NodeID, addrs placement.Addrs, m *placement.Map, seq uint64) *Board {
	return &Board{self: self, addrs: addrs, m: m, reports: map[placement.NodeID]*Report{}, seq: seq}
}

// Map returns the newest map.
func (b *Board) Map() *placement.Map { return b.m }

// Adopt keeps the map if it is newer, and reports whether it was. A founder's old disk
// that has admitted nodes of its own makes maps of another history, which are not. Nor is a recovered map that lacks some of this one's groups.
func (b *Board) Adopt(m *placement.Map) bool {
	sameNode := func(a, b placement.Node) bool { return a.Nonce == b.Nonce || a.Nonce == "" } // an earlier version erased it on removal
	known := m.Nodes[:min(len(m.Nodes), len(b.m.Nodes))]
	newer := m.Cluster == b.m.Cluster && m.Version > b.m.Version && len(m.Groups) >= len(b.m.Groups) && slices.EqualFunc(known, b.m.Nodes, sameNode)
	if newer {
		b.m = m
	}
	return newer
}

// Offered notes that a report is going round, and says whether it should be pinned.
func (b *Board) Offered(node placement.NodeID, seq uint64) (wanted bool) {
	if node == b.self {
		b.seq = max(b.seq, seq) // the next report outbids an earlier life
		return false
	}
	last := b.reports[node]
	return last == nil || seq > last.Seq
}

// Pin keeps a report that Offered wanted.
func (b *Board) Pin(r *Report) { b.reports[r.Node] = r }

// Said reports whether the newest report of this node, anywhere, says just this.
func (b *Board) Said(linked []placement.NodeID, claims []Claim) bool {
	last := b.reports[b.self]
	if last == nil || last.Seq != b.seq || last.Memory != b.Memory || last.DiskFull != b.DiskFull || !slices.Equal(last.Hot, b.Hot) {
		return false
	}
	return slices.Equal(last.Hears, linked) && slices.EqualFunc(last.Leads, claims, Claim.equal)
}

// Say makes this node's next report.
func (b *Board) Say(linked []placement.NodeID, claims []Claim) *Report {
	b.seq++
	r := &Report{b.self, b.seq, b.addrs, linked, claims, b.Memory, b.Hot, b.DiskFull}
	b.Pin(r)
	return r
}

// News returns a copy of the board, for a node that has links with the given ones.
func (b *Board) News(linked []placement.NodeID) *News {
	return &News{b.m, maps.Clone(b.reports), b.Reachable(linked)}
}

// Reachable follows links outwards from this node. The last report of a dead
// node is never consulted: nobody hears it.
func (b *Board) Reachable(linked []placement.NodeID) map[placement.NodeID]bool {
	var seen [1 << 16 / 64]uint64 // A bit for each NodeID is far quicker to ask than the map.
	found := make([]placement.NodeID, 0, len(b.reports)+1)
	find := func(ids ...placement.NodeID) {
		for _, id := range ids {
			if bit := uint64(1) << (id % 64); seen[id/64]&bit == 0 {
				seen[id/64] |= bit
				found = append(found, id)
			}
		}
	}
	find(b.self)
	find(linked...)
	for i := 1; i < len(found); i++ {
		if r := b.reports[found[i]]; r != nil {
			find(r.Hears...)
		}
	}
	up := make(map[placement.NodeID]bool, len(found))
	for _, id := range found {
		up[id] = true
	}
	return up
}
