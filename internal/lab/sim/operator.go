package sim

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// The operator is the people who run a cluster. They change it only by asking
// its controller, and ask again until they have what they want.
type operator struct {
	nodesWanted int                  // ever, those that have left included
	homes       [][]placement.NodeID // by group: its members before they last changed
	mergesFrom  int                  // the first group that may be merged, or 0
	settling    bool                 // they order no handoffs meanwhile

	claimedLimits map[placement.NodeID]int64 // the memory limits that nodes report, though they have none
}

func node(id int) placement.Node { return placement.Node{Name: "n" + strconv.Itoa(id)} }

func (s *simulation) spreadGroups() *placement.Map {
	var nodes []placement.Node
	for i := range s.nodes {
		nodes = append(nodes, node(i+1))
	}
	plan, err := placement.Found("sim", nodes, s.groups-1) // group 0 holds clients' keys too here
	if err != nil {
		panic(err)
	}
	plan.Settings.FixedGroups = true // Each group has a load of its own, whose slot must stay with it.
	return plan
}

// found starts the cluster, and returns once all of it is on disk, as tappet init does.
func (s *simulation) found(plan *placement.Map) {
	s.plan, s.nodesWanted, s.homes = plan, len(plan.Nodes), make([][]placement.NodeID, s.groups)
	for range plan.Nodes {
		s.addMachine().open(true)
	}
	s.awaitSettled()
}

func (s *simulation) startOperator() {
	s.every(200*ms, func() {
		s.review()
		s.pursue()
	})
}

// pursue asks for whatever the map still lacks.
func (s *simulation) pursue() {
	if next := len(s.plan.Nodes) + 1; next <= s.nodesWanted {
		s.request(controller.Change{Join: new(node(next))}, func() {})
	}
	for _, m := range s.allBut() {
		switch state := s.plan.Node(m.id).State; {
		case state == placement.Active && m.replacing:
			s.request(controller.Change{Join: &placement.Node{Name: m.name}, Replaces: m.id}, func() { m.replacing = m.dead })
		case state == placement.Active && m.unwanted:
			s.request(controller.Change{Remove: fmt.Sprint(m.name, "@", m.id)}, func() { m.unwanted = m.dead })
		case state == placement.Removed && (m.dead || m.plan == nil):
			m.leave() // there is nothing to tell
		}
	}
}

func (s *simulation) request(change controller.Change, refused func()) {
	s.ask(func(c *controller.Controller) *controller.Update { return c.Request(change) }, refused)
}

// ask goes through any node to the one that it takes for the controller.
func (s *simulation) ask(begin func(*controller.Controller) *controller.Update, refused func()) {
	via := oneOf(s.dice, s.allBut()...)
	if via.process == nil {
		return
	}
	s.carry(via, s.machine(via.process.view.Leaders[placement.Meta]), func(p *process) {
		u := begin(p.controller)
		p.update(u, func() {
			if errors.As(u.Err, new(controller.Refusal)) {
				refused()
			}
		})
	})
}

// edit changes the map in ways that the controller might, given more groups and more load.
func (s *simulation) edit(edit func(next *placement.Map)) {
	s.ask(func(c *controller.Controller) *controller.Update {
		return c.Edit(func(next *placement.Map) error {
			edit(next)
			return nil
		})
	}, func() {})
}

// leave ends a machine that was removed. Its operator does as the last message says.
func (m *machine) leave() {
	m.mark("was removed")
	m.kill()
	m.fs.root.put(dataRoot[1:], newDirectory())
	m.health, m.backups = health{dead: true, gone: true}, nil
}

func (s *simulation) addNode() {
	if s.nodes == 1 {
		s.request(controller.Change{Join: new(node(2))}, func() { s.marks["single node refused a newcomer"]++ })
	} else if s.nodesWanted < machinesMax-2 { // a late request may let in a name once more
		s.nodesWanted++
		s.pursue()
	}
}

// removeNode keeps at least three nodes, and enough to outvote the disks that are lost.
func (s *simulation) removeNode(m *machine) (leaving bool) {
	if len(s.staying()) <= max(3, 2*s.unsound()+1) {
		return false
	}
	m.mark("is leaving")
	m.unwanted = true
	s.pursue()
	return true
}

// replaceNode has a machine die for good, and the operator bring in another.
func (s *simulation) replaceNode(m *machine) {
	s.addNode()
	if m.mayLoseDisk() && s.removeNode(m) && !m.gone { // the operator may only now have seen that it was removed
		m.tamper("died for good", 0)
		m.dead = true
	}
}

// takeOver has the operator start an empty machine under the name of one that seems gone. The old
// one may be back at any moment, and then the new one may be refused, or they run side by side.
func (s *simulation) takeOver(m *machine) {
	asked := slices.ContainsFunc(s.allBut(), func(m *machine) bool { return m.replacing })
	if asked || s.nodesWanted >= machinesMax-3 || !slices.Contains(s.staying(), m) || !m.mayLoseDisk() {
		return
	}
	m.replacing = true
	switch s.rand.IntN(4) {
	case 0:
		m.tamper("died for good", 0)
		m.dead = true
	case 1:
		s.crash(m)
	case 2:
		m.pause()
		s.inSpell(linkSilenceMax+s.upTo(2*sec), m.resume)
	case 3:
		s.split(m)
		s.inSpell(linkSilenceMax+s.upTo(2*sec), func() { s.mendLinks(m) })
	}
}

func (s *simulation) staying() []*machine {
	return slices.DeleteFunc(s.allBut(), func(m *machine) bool { return m.unwanted || m.replacing || s.plan.Node(m.id).State != placement.Active })
}

// moveOff sends a group from the machine, or from any member if that is none, to another.
func (s *simulation) moveOff(g int, m *machine) {
	members := slices.Clone(s.plan.Groups[g].Members)
	spare := slices.DeleteFunc(s.staying(), func(m *machine) bool { return slices.Contains(members, m.id) })
	if len(spare) == 0 {
		s.addNode()
		return
	}
	i := slices.Index(members, m.id)
	if i < 0 {
		i = s.rand.IntN(len(members))
	}
	members[i] = oneOf(s.dice, spare...).id
	s.moveTo(g, members)
}

func (s *simulation) moveBack(g int) {
	if s.homes[g] != nil {
		s.moveTo(g, slices.Clone(s.homes[g]))
	}
}

// moveTo may change the course of a move that is under way.
func (s *simulation) moveTo(g int, members []placement.NodeID) {
	slices.Sort(members)
	s.edit(func(next *placement.Map) {
		inactive := func(id placement.NodeID) bool { return next.Node(id) == nil || next.Node(id).State != placement.Active }
		was := next.Groups[g]
		if slices.ContainsFunc(members, inactive) || slices.Equal(members, was.Members) {
			return
		}
		next.Groups[g] = placement.Group{Members: members, Leader: was.Leader, Epoch: next.Version, Former: was.Holders(), Founding: was.Founding}
		if !slices.Contains(members, was.Leader) {
			next.Groups[g].Leader = oneOf(s.dice, members...)
		}
	})
}

// preferLeader has the map ask for other leaders.
func (s *simulation) preferLeader(m *machine) {
	s.edit(func(next *placement.Map) {
		for g := range next.Groups {
			if next.Groups[g].Has(m.id) {
				next.Groups[g].Leader = m.id
			}
		}
	})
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

// vouch is for each machine whose message asks for it.
func (s *simulation) vouch() {
	for _, m := range s.machines {
		if m.process != nil && m.process.asksForVouching() {
			s.vouchFor(m)
		}
	}
}

// vouchFor gives the operator's word, if it is the truth.
func (s *simulation) vouchFor(m *machine) {
	if p := m.process; p != nil && m.forgetful == 0 && !m.forked {
		m.mark("was vouched for")
		p.vouch(p.engine.Vouch)
	}
}

// vouch gives the process an operator's word, which alone may make a replica sound with no disk behind it.
func (p *process) vouch(word func()) {
	p.input(func() {
		p.vouched = true
		word()
	})
}
