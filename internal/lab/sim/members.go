package sim

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// What cannot be undone, ending a move, removing a node or deleting a replica,
// is held here against what the groups' logs have really committed.

// A proposal is a change of members that some log has held.
type proposal struct {
	term, index            uint64
	adds, addsToo, removes membership.ID // voters; 0 for none
}

func (s *simulation) noteProposal(from *process, g int, e *pb.Entry) {
	change, p := &pb.ConfChangeV2{}, proposal{term: e.GetTerm(), index: e.GetIndex()}
	if err := proto.Unmarshal(e.Data, change); err != nil {
		s.violated("%v proposed a bad change: %v", from, err)
	}
	for _, c := range change.Changes {
		switch c.GetType() {
		case pb.ConfChangeAddNode:
			p.adds, p.addsToo = membership.ID(c.GetNodeId()), p.adds
		case pb.ConfChangeRemoveNode:
			p.removes = membership.ID(c.GetNodeId())
		}
	}
	s.ledgers[g].proposals = append(s.ledgers[g].proposals, p)
	if !s.scripted && s.raging && !s.lulled {
		s.rush(g, from.machine)
	}
}

// voterSets returns each set of voters whose majority the group needs, or may
// come to need without another decision: a new leader commits what is in its log.
func (l *ledger) voterSets() [][]membership.ID {
	if l.retired {
		return nil
	}
	sets := [][]membership.ID{l.config.Voters, l.config.Outgoing, l.config.Former}
	for _, p := range l.proposals {
		if p.index > l.top {
			sets = append(sets, slices.DeleteFunc(append(slices.Clone(l.config.Voters), p.adds, p.addsToo), func(id membership.ID) bool {
				return id == 0 || id == p.removes
			}))
		}
	}
	return slices.DeleteFunc(sets, func(set []membership.ID) bool { return len(set) == 0 })
}

// countsOn returns the replicas that the committed configuration may need.
func (l *ledger) countsOn() []membership.ID {
	if l.retired {
		return nil
	}
	return slices.Concat(l.config.Voters, l.config.Outgoing, l.config.Former)
}

// votersMin is R8. Only a script may break it, to show how the rules of quorums work in the smallest groups.
func (s *simulation) votersMin() int {
	if s.scripted {
		return 1
	}
	return min(s.nodes, 3)
}

func (s *simulation) auditSize(g int) {
	voters := len(s.ledgers[g].config.Voters)
	if voters < s.votersMin() || !s.scripted && s.nodes == 1 && voters > 1 {
		s.violated("a group has a size that it may not: group %d has %d voters\n%s", g, voters, s.describe())
	}
}

// auditKept notices a replica that a running process has given up.
func (s *simulation) auditKept(p *process, g int) {
	var has *consensus.Replica
	if r := p.replica(g); r != nil {
		has = r.Replica()
	}
	if had := p.kept[g]; had != has && had != nil {
		p.mark("deleted a replica")
		if slices.Contains(s.ledgers[g].countsOn(), had.ID()) {
			s.violated("a replica was deleted too soon: group %d needs %v\n%s", g, had.ID(), s.describe())
		}
	}
	p.kept[g] = has
}

// auditMap sees every map that a controller spreads.
func (s *simulation) auditMap(m *placement.Map) {
	first, known := s.maps[m.Version]
	if known && !first.SamePlaces(m) {
		s.violated("two maps have version %d: %+v and %+v", m.Version, first, m)
	}
	s.maps[m.Version] = m
	if m.Version <= s.plan.Version {
		return
	}
	for s.groups < len(m.Groups) {
		s.addGroup()
	}
	for g, wanted := range m.Groups {
		if wanted.State == placement.Retired && !s.ledgers[g].retired {
			s.auditRetirement(g)
		}
		for _, id := range s.ledgers[g].countsOn() {
			if !slices.Contains(wanted.Holders(), id.Node()) {
				s.violated("a move was ended too soon: group %d needs %v, and map %d has %+v\n%s", g, id, m.Version, wanted, s.describe())
			}
			if m.Node(id.Node()).State == placement.Removed {
				s.violated("a node was removed too soon: group %d needs %v\n%s", g, id, s.describe())
			}
		}
	}
	s.publish(m)
	for len(s.machines) < len(m.Nodes) {
		joined := s.addMachine()
		joined.mark("joined")
		if slices.ContainsFunc(m.Nodes[:joined.id-1], func(n placement.Node) bool { return n.Name == joined.name && n.State != placement.Removed }) {
			joined.mark("took over a name")
			s.nodesWanted++
		}
		joined.plan = nil
		joined.start()
	}
}

// publish makes a map the newest.
func (s *simulation) publish(plan *placement.Map) {
	for g, now := range plan.Groups[:len(s.plan.Groups)] {
		was := s.plan.Groups[g].Members
		switch {
		case slices.Equal(now.Members, was), now.State == placement.Retired:
			continue
		case slices.Equal(now.Members, s.homes[g]):
			s.marks["group sent back"]++
		}
		s.homes[g], s.smallestGroup = was, min(s.smallestGroup, len(now.Members))
	}
	s.plan = plan
	s.note("map %d: %+v", plan.Version, plan.Groups)
}
