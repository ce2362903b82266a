package sim

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// A plot is a spell with a shape. The mistakes that matter take five or six
// faults in one order, and independent draws almost never make that. So a plot
// fixes only the order, and leaves who, when and what else to chance. It is
// aimed at one group, and the others suffer what that happens to mean for them.
type plot func(s *simulation, g int)

var plots = []plot{
	(*simulation).upsetChange,
	(*simulation).upsetChange,
	(*simulation).upsetChange,
	(*simulation).turnTables,
	(*simulation).turnTables,
	(*simulation).wakeSleeper,
	(*simulation).repeatElection,
	(*simulation).thereAndBack,
}

// cast returns the group's members in any order, but the leader first.
func (s *simulation) cast(g int) (members []*machine) {
	leader, _ := s.leader(g)
	for _, m := range s.shuffled(s.allBut()) {
		if m == leader {
			members = slices.Insert(members, 0, m)
		} else if s.plan.Groups[g].Has(m.id) {
			members = append(members, m)
		}
	}
	return members
}

// awaitNext returns just after a match has been sent, with its sender; or nil, if none is for a while.
func (s *simulation) awaitNext(g int, p pattern) (sender *machine) {
	s.onNext(func(m *consensus.Message) bool { return int(m.Group) == g && p(m) }, func(m *consensus.Message) { sender = s.machine(m.From.Node()) })
	s.within(3*sec, s.hop/2, func() bool { return sender != nil })
	return sender
}

// awaitService waits a while for the group to answer a read and a write.
func (s *simulation) awaitService(g int) {
	since := s.now
	s.within(3*sec, 10*ms, func() bool { return s.ledgers[g].servedAt() > since })
}

// awaitArrival waits a while for a move to begin, and then for the map to say that it is over.
func (s *simulation) awaitArrival(g int) {
	epoch := s.plan.Groups[g].Epoch
	s.within(3*sec, 10*ms, func() bool { return s.plan.Groups[g].Epoch > epoch && !s.plan.Groups[g].Moving() })
}

// findSpare has one more node join, unless the group has somewhere to move to.
func (s *simulation) findSpare(g int) {
	spare := func() bool { return len(s.staying()) > len(s.plan.Groups[g].Members) }
	if !spare() {
		s.addNode()
		s.within(sec, 10*ms, spare)
	}
}

// upsetChange strikes at one step of a change of members, when only some replicas have heard how it went.
func (s *simulation) upsetChange(g int) {
	if m := oneOf(s.dice, s.cast(g)...); s.chance(0.25) && m.mayLoseDisk() {
		m.wipe()
		m.start()
	} else {
		s.findSpare(g)
		s.moveOff(g, m)
	}
	s.upsetStep(g)
}

func (s *simulation) upsetStep(g int) {
	l := &s.ledgers[g]
	for _, m := range s.some(0.1) {
		m.syncTime = 5 * s.sync
	}
	swap := s.awaitStep(g)

	// Long turns put what the leader has just learned in one frame with what it has just been asked.
	leader := s.cast(g)[0]
	leader.cpuWait = oneOf[time.Duration](s.dice, 0, 2, 2) * (s.hop + s.sync)
	var told []*machine
	for range oneOf(s.dice, 1, 1, 2, 3) {
		told = s.some(oneOf(s.dice, 0, 0, 0.4))
		if mover := oneOf(s.dice, swap.adds, swap.removes, swap.removes); mover != 0 {
			told = append(told, s.machine(mover.Node()))
		}
		s.links = network{}.links
		s.cut([]*machine{leader}, s.allBut(told...))
		s.rush(g, leader)
		if last := l.proposals; len(last) > 0 && s.chance(0.7) {
			s.within(10*(s.hop+s.sync), s.hop/2, func() bool { return l.top >= last[len(last)-1].index })
		} else {
			s.wait(s.moments())
		}
	}
	s.wait(2 * s.hop)
	switch s.rand.IntN(8) {
	case 0:
		each((*machine).reboot, s.allBut()...)
	case 1:
		s.rage(slices.Concat(memoryFaults, s.draw(machineFaults, 2)), s.about(sec))
	}
	s.abandon(g, told...)
}

// awaitStep returns just after some step of a change has been proposed, most often one into or out
// of a joint configuration. It returns the step that swaps voters, if the change has come that far.
func (s *simulation) awaitStep(g int) (swap proposal) {
	l := &s.ledgers[g]
	next := func() (ok bool) {
		n := len(l.proposals)
		return s.within(2*sec, s.hop/2, func() bool { return len(l.proposals) > n })
	}
	for swap.adds == 0 && next() && s.chance(0.9) {
		swap = l.proposals[len(l.proposals)-1]
	}
	if swap.adds != 0 {
		for range oneOf(s.dice, 0, 0, 1, 1, 1, 2) {
			next()
		}
	}
	return swap
}

// turnTables strands a minority while the rest move on. Then most of the rest
// go out of reach, and those that the minority hears again have forgotten.
func (s *simulation) turnTables(g int) {
	moves := oneOf(s.dice, 0, 0, 1, 2)
	if moves > 0 {
		s.findSpare(g)
	}
	each((*machine).backUp, s.allBut()...)
	members := s.cast(g)
	if s.chance(0.5) {
		members = s.shuffled(members)
	}
	behind, ahead := members[:(len(members)-1)/2], members[(len(members)-1)/2:]
	s.split(behind...)
	if len(behind) > 0 && s.chance(0.7) {
		behind[0].pause() // if it leads, it still will when it wakes
	}
	s.awaitService(g)
	deceiver, mover := ahead[0], ahead[len(ahead)-1]
	if moves > 0 {
		s.moveOff(g, mover)
		s.awaitArrival(g)
	}
	var empty []*machine
	if moves > 1 {
		s.moveBack(g)
		empty = append(empty, mover)
	}
	for _, m := range ahead[1:] {
		if len(empty) < max(1, len(behind)) && s.chance(0.5) && s.forgetOpenly(m) {
			empty = append(empty, m)
		}
	}
	if len(empty) > 0 && s.chance(0.7) { // it has just been heard of again
		s.awaitNext(g, kind(consensus.AppendReply, consensus.HeartbeatReply).from(empty...))
	}
	s.goBackUnseen(deceiver)
	side := slices.Concat(behind, empty, ahead[:1])
	s.links = network{}.links
	s.split(side...)
	each((*machine).resume, behind...)
	s.wait(s.about(1500 * ms))
}

// forgetOpenly has a machine lose its memory in a way that deceives nobody, and reports whether it could.
func (s *simulation) forgetOpenly(m *machine) bool {
	switch {
	case len(m.backups) > 0 && s.chance(0.4):
		if !s.goBack(m, oneOf(s.dice, m.backups...), false) {
			return false
		}
	case m.mayLoseDisk():
		m.wipe()
	default:
		return false
	}
	m.start()
	return true
}

// wakeSleeper pauses a candidate or a leader in the midst of a question. While the rest move on, one
// disk after another goes back, hears that question again, and recovers. Then the sleeper hears the answers.
func (s *simulation) wakeSleeper(g int) {
	each((*machine).backUp, s.allBut()...)
	question := kind(oneOf(s.dice, consensus.Vote, consensus.Append))
	if question(&consensus.Message{Kind: consensus.Vote}) {
		s.unseatFrom(g)
	}
	s.record()
	s.withheld = append(s.withheld, question)
	sleeper := s.awaitNext(g, question)
	if sleeper == nil {
		return
	}
	sleeper.pause()
	s.held, s.withheld = nil, nil
	tape, others := s.stopRecording(), s.shuffled(slices.DeleteFunc(s.cast(g), func(m *machine) bool { return m == sleeper }))
	if len(others) < 2 {
		return
	}
	stranded := append(slices.Clone(others[:len(others)/2-1]), sleeper)
	s.split(stranded...)
	for _, m := range stranded {
		s.replay(tape, m)
	}
	s.awaitService(g)

	for _, m := range others[len(others)-2:] {
		s.split(m)
		*s.link(m, sleeper) = link{}
		if s.goBackUnseen(m) {
			s.replay(tape, m)
			s.wait(4 * (s.hop + s.sync))
		}
		s.links = network{}.links
		s.split(sleeper)
		s.within(3*sec, 10*ms, func() bool { return m.deceives == 0 })
	}
	sleeper.resume()
	s.wait(s.about(300 * ms))
}

// repeatElection has a winner forget that it won, and hear all that was said to it again.
func (s *simulation) repeatElection(g int) {
	each((*machine).backUp, s.allBut()...)
	s.record()
	s.unseatFrom(g)
	leading := kind(consensus.Append, consensus.Heartbeat)
	s.awaitNext(g, kind(consensus.VoteReply))
	s.withheld = append(s.withheld, leading.to(s.some(oneOf(s.dice, 0.3, 1))...))
	winner := s.awaitNext(g, leading)
	tape := s.stopRecording()
	s.held, s.withheld = nil, nil
	if winner == nil || !s.goBackUnseen(winner) {
		return
	}
	for range 3 {
		s.awaitNext(g, kind(consensus.PreVote, consensus.Vote, consensus.Append))
		if s.chance(0.8) {
			s.replay(tape, winner)
		}
	}
	s.wait(s.about(300 * ms))
}

// thereAndBack moves a group away and back while a former leader lies dead, its last
// report still going round. The way back is slow, and news of later leaders is scarce.
func (s *simulation) thereAndBack(g int) {
	g = max(g, 1) // the controller has its own word for group 0
	s.findSpare(g)
	members := s.cast(g)
	oneOf(s.dice, members[0].kill, members[0].reboot)()
	s.awaitService(g)
	left := oneOf(s.dice, members...)
	s.moveOff(g, left)
	s.awaitArrival(g)

	s.turnOn(left, "disk hangs", &left.diskHangs)
	s.moveBack(g)
	s.wait(s.about(10 * (s.hop + s.sync)))
	leader, _ := s.leader(g)
	steersman, _ := s.leader(0)
	for _, m := range s.allBut(leader, steersman) {
		m.shunned = s.chance(0.8)
	}
	s.unseatFrom(g)
	s.wait(s.about(sec))
	s.rage(slices.Concat(moveFaults, s.draw(machineFaults, 2)), s.about(sec))
}
