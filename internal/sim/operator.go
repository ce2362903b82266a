package sim

import (
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/placement"
)

// This file plays the people and the controller that run a cluster. The map
// changes as package placement says, and reaches each node in its own time.

func node(id int) placement.Node { return placement.Node{Name: "n" + strconv.Itoa(id)} }

func (s *simulation) spreadGroups() *placement.Map {
	var nodes []placement.Node
	for i := range s.nodes {
		nodes = append(nodes, node(i+1))
	}
	plan, err := placement.Found("sim", nodes, s.groups-1) // group 0 holds data like any other here
	if err != nil {
		panic(err)
	}
	return plan
}

// found starts the cluster, and returns once all of it is on disk, as tappet init does.
func (s *simulation) found(plan *placement.Map) {
	s.plan = plan
	for range plan.Nodes {
		s.addMachine().open(true)
	}
	s.awaitSettled()
}

func (s *simulation) startOperator() {
	s.every(200*ms, func() {
		s.review()
		s.steer()
		for _, m := range s.machines {
			if plan := s.plan; m.plan != plan && s.chance(0.5) {
				s.after(s.upTo(s.mapDelayMax), func() { m.tell(plan) })
			}
		}
	})
}

func (s *simulation) view() *placement.View {
	v := placement.NewView(s.plan, 0)
	for i, m := range s.machines {
		v.Peers[i].Down = m.process == nil
	}
	return v
}

func (s *simulation) publish(plan *placement.Map) {
	s.plan = plan
	for _, g := range plan.Groups {
		s.smallestGroup = min(s.smallestGroup, len(g.Members))
	}
	s.note("map %d: %+v", plan.Version, plan.Groups)
}

// steer takes the controller's next step.
func (s *simulation) steer() {
	if !s.replanning {
		return
	}
	seen := make([]placement.Sighting, s.groups)
	for g := range seen {
		_, status := s.leader(g)
		seen[g].Arrived = status.Arrived
	}
	next := s.plan.Next()
	next.FinishMoves(seen)
	next.ArrangeCells()
	next.StartMoves(s.view())
	same := func(a, b placement.Group) bool { return slices.Equal(a.Members, b.Members) && a.Moving() == b.Moving() }
	if !slices.EqualFunc(next.Groups, s.plan.Groups, same) || !slices.Equal(next.Nodes, s.plan.Nodes) {
		s.publish(next)
	} else if s.view().Unsettled() == 0 {
		s.replanning = false
	}
	for _, m := range s.machines {
		if !m.gone && s.plan.Node(m.id).State == placement.Removed {
			m.mark("was removed")
			m.kill()
			m.health = health{dead: true, gone: true}
		}
	}
}

// leader returns the running machine that serves the group in the highest term, or nil.
func (s *simulation) leader(g int) (leader *machine, status group.Status) {
	for _, m := range s.machines {
		if r := m.replica(g); r != nil && r.Replica().Leads() && m.process.paused == nil {
			if st := r.Status(); st.Serving && st.Term > status.Term {
				leader, status = m, st
			}
		}
	}
	return leader, status
}

func (s *simulation) addNode() {
	if next := s.plan.Next(); len(s.machines) < machinesMax && next.Add(node(len(s.machines)+1)) == nil {
		s.publish(next)
		s.replanning = true
		m := s.addMachine()
		m.mark("joined")
		m.start()
	}
}

// removeNode keeps at least three nodes, and enough to outvote the disks that are lost.
func (s *simulation) removeNode(m *machine) (leaving bool) {
	next := s.plan.Next()
	if s.activeNodes() <= max(3, 2*s.unsound()+1) || next.Retire(m.String(), s.view()) != nil {
		return false
	}
	m.mark("is leaving")
	s.publish(next)
	s.replanning = true
	return true
}

// replaceNode has a machine die for good, and the operator bring in another.
func (s *simulation) replaceNode(m *machine) {
	if s.addNode(); m.mayLoseDisk() && s.removeNode(m) {
		m.tamper("died for good", false)
		m.dead = true
	}
}

func (s *simulation) activeNodes() (n int) {
	for _, node := range s.plan.Nodes {
		if node.State == placement.Active {
			n++
		}
	}
	return n
}

// preferLeader has the map ask for other leaders.
func (s *simulation) preferLeader(m *machine) {
	next := s.plan.Next()
	for g := range next.Groups {
		if next.Groups[g].Has(m.id) {
			next.Groups[g].Leader = m.id
		}
	}
	s.publish(next)
}

// settled reports whether a group is where the map wants it, with every member voting and up to date.
func (s *simulation) settled(group int) bool {
	wanted := s.plan.Groups[group]
	leader, led := s.leader(group)
	return leader != nil && !slices.ContainsFunc(wanted.Members, func(id placement.NodeID) bool {
		r := s.machine(id).replica(group)
		if r == nil || r.Replica().Applied().Term != led.Term {
			return true
		}
		status := r.Status()
		return !status.Settled || !status.Voting || status.Leader != leader.id || !slices.Equal(status.Voters, wanted.Members)
	})
}

// awaitSettled requires a healed cluster to mend itself. The operator steps in
// only if some disk is lost, and only as a node's own message tells them to.
func (s *simulation) awaitSettled() {
	const limit, vouchAfter = 60 * sec, 8 * sec
	start := s.now
	if !s.within(limit, 100*ms, func() bool {
		if s.now-start > vouchAfter && slices.ContainsFunc(s.machines, func(m *machine) bool { return m.lost }) {
			s.vouch()
		}
		s.review()
		for g := range s.groups {
			if !s.settled(g) {
				return false
			}
		}
		return !s.replanning && s.unsound() == 0
	}) {
		s.violated("a healed cluster did not settle in %v\n%s", limit, s.describe())
	}
	s.smallestGroup = len(s.plan.Groups[0].Members)
}

func (s *simulation) vouch() {
	asks := func(g group.Status) bool { return strings.Contains(g.Waiting, "tappet node vouch") }
	for _, m := range s.machines {
		if p := m.process; p != nil && !m.deceives && slices.ContainsFunc(p.engine.Status().Groups, asks) {
			m.mark("was vouched for")
			p.input(p.engine.Vouch)
		}
	}
}
