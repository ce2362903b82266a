package placement

import (
	"fmt"
	"slices"
)

// A Loss is an operator's word that some nodes will never serve again, although some groups have no majority without them.
type Loss struct {
	Nodes  []NodeID  `json:"nodes"`
	Groups []GroupID `json:"groups"`
	At     int64     `json:"at,omitempty"` // the Unix millisecond
	// Newcomers are nodes that wait to join, which they cannot do while group 0 is lost.
	Newcomers []Node `json:"newcomers,omitempty"`
	// Corrections are where the surviving logs overrule the table of slots.
	Corrections []Correction `json:"corrections,omitempty"`
}

// A Correction gives some slots of one range to the group that has their newest copy. It is F5 of spec/recover.md.
type Correction struct {
	SlotRange
	// Took is the version of the handoff by which the group got them, if the map has missed that.
	Took uint64 `json:"took,omitempty"`
	// Heir is set if they go back to an earlier owner. That is to hand them to this group again.
	Heir GroupID `json:"heir,omitempty"`
}

// IsEmpty reports whether nothing is lost.
func (l Loss) IsEmpty() bool { return len(l.Nodes)+len(l.Groups) == 0 }

// IsLost reports whether the node has been given up, so that no other may talk to it.
func (m *Map) IsLost(id NodeID) bool { return slices.Contains(m.Lost, id) }

// Abandon fences the lost nodes, has them leave, and gives the lost groups members that are up. It is F2 of spec/recover.md.
func (m *Map) Abandon(loss Loss, v *View) error {
	for _, id := range loss.Nodes {
		if m.Node(id) == nil || !v.Peer(id).Down {
			return fmt.Errorf("node %d is not known to be down", id)
		}
	}
	if slices.ContainsFunc(loss.Groups, func(g GroupID) bool { return int(g) >= len(m.Groups) }) {
		return fmt.Errorf("the cluster has only %d groups", m.DataGroups())
	}
	v, err := m.admit(loss, v)
	if err != nil {
		return err
	}
	if left := without(m.active(), loss.Nodes...); len(left)-v.downs(left...) < VotersMin {
		return fmt.Errorf("only %d nodes would be up, and a cluster needs %d; start more with --join and empty directories", len(left)-v.downs(left...), VotersMin)
	}
	given := without(loss.Nodes, m.Lost...)
	if len(given) > 0 {
		m.Recovered = max(m.Recovered+1, loss.At)
	}
	if m.leaveLostHistory(); m.Site.Turn != 0 {
		m.Site.Lineage++
	}
	for _, id := range given {
		if m.Lost = append(slices.Clone(m.Lost), id); m.Node(id).State == Active {
			m.dismiss(id)
		}
	}
	for _, c := range loss.Corrections {
		if err := m.correct(c); err != nil {
			return err
		}
	}
	l := newLayout(m, v)
	for _, id := range loss.Groups {
		g, members := &m.Groups[id], l.suggest(id)
		if up := len(members) - v.downs(members...); up < VotersMin {
			return fmt.Errorf("only %d nodes that are up could take group %d; start more with --join and empty directories", up, id)
		}
		g.Former = g.Holders()
		g.Gave = 0           // The log on which it goes on may lack that Drop, and it would then never be retired.
		if g.SeeksVoters() { // A lost map chose them, and it must not be founded twice.
			g.Founding = nil
		}
		l.set(id, members)
	}
	m.appointLeaders()
	return nil
}

// correct withdraws the handoffs of the slots, and brings their group back if it has been retired.
func (m *Map) correct(c Correction) error {
	inOneRange := c.First <= c.Last && c.Last < Slots && m.Slots.RangeOf(c.First).Has(c.Last)
	if !inOneRange || c.Group == Meta || int(c.Group) >= len(m.Groups) || c.Heir == c.Group || !m.Lives(c.Heir) {
		return fmt.Errorf("slots %v cannot be given to group %d", c.SlotRange, c.Group)
	}
	var rest []Handoff
	for _, h := range m.Handoffs {
		if below := h; h.First < c.First {
			below.Last = min(h.Last, c.First-1)
			rest = append(rest, below)
		}
		if above := h; h.Last > c.Last {
			above.First = max(h.First, c.Last+1)
			rest = append(rest, above)
		}
	}
	m.Handoffs, m.Slots = rest, m.Slots.After(Handoff{SlotRange: c.SlotRange, To: c.Group})
	if c.Heir != Meta {
		m.Handoffs = append(m.Handoffs, Handoff{SlotRange: c.SlotRange, To: c.Heir})
	}
	g := &m.Groups[c.Group]
	if g.Took, g.Founding = max(g.Took, c.Took), nil; g.State == Retired {
		g.State = Merging
	}
	return nil
}

// admit adds the newcomers, each in the place of any lost node that bore its name. It returns a view in which they are up.
func (m *Map) admit(loss Loss, v *View) (*View, error) {
	with := &View{Map: m, Peers: slices.Clone(v.Peers)}
	for _, n := range loss.Newcomers {
		bearer := m.Named(n.Name)
		if bearer != nil && !slices.Contains(loss.Nodes, bearer.ID) {
			continue
		}
		if err := m.Add(n); err != nil {
			return nil, err
		}
		with.Peers = append(with.Peers, Presence{Addrs: n.Addrs})
		if bearer != nil && bearer.State == Active {
			m.Replace(bearer.ID, NodeID(len(m.Nodes)))
		}
	}
	if m.Newcomers() > 0 {
		m.ArrangeCells()
	}
	return with, nil
}
