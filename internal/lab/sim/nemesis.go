package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
)

// A run is a few spells of faults, each followed by healing. A spell draws on
// only some kinds of fault: rare combinations then come up far more often than
// if every kind were always in play.
type nemesis struct {
	victims        []*machine // nil if any machine may be struck
	spell          int        // counts spells and healings; what was planned in an earlier one is off
	healedAt       time.Duration
	raging         bool
	steady         bool // every sync and hop takes all of its typical time, and no more
	reckless       bool // disks may be lost without limit
	gossipDelayMax time.Duration
	flooded        bool           // see floodRoamingSlots
	firstParts     []command.Step // of every copy of slots so far
	smallestGroup  int            // the fewest members that any has had since all were last settled
}

// torment is the middle of every run.
func (s *simulation) torment() {
	s.wait(s.upTo(oneOf(s.dice, sec, sec, 4*sec)))
	before := maps.Clone(s.marks)
	for spells := 0; !s.bitten(before) || s.chance(0.1); spells++ {
		if spells >= 30 && !s.bitten(before) {
			s.violated("the faults did not bite: %v", s.marks)
		}
		if spells > 0 && s.chance(0.15) {
			s.idle(35 * sec) // long enough for retry records to be forgotten
		}
		s.castSpell()
		s.lulled = s.chance(0.3) // mending must not rely on clients to push it along
		s.heal()
		s.lulled = false
	}
}

func (s *simulation) castSpell() {
	each((*machine).backUp, s.some(0.5)...)
	all := slices.Concat(machineFaults, clusterFaults)
	switch minority := s.minority(); {
	case len(minority) > 0 && s.chance(0.4):
		s.plot()
	case len(minority) > 0 && s.chance(0.2):
		s.harry(minority)
	case s.chance(0.5):
		s.rage(slices.Concat(oneOf(s.dice, memoryFaults, memoryFaults, moveFaults), s.draw(all, s.rand.IntN(3))), s.about(6*sec))
	default:
		s.rage(s.draw(all, 2+s.rand.IntN(5)), s.about(5*sec))
	}
	if s.chance(0.5) {
		s.persist()
	}
	if s.chance(0.5) {
		s.abandon(s.someGroup())
	}
}

func (s *simulation) plot() {
	s.raging = true
	oneOf(s.dice, plots...)(s, s.someGroup())
}

func (s *simulation) someGroup() int { return s.rand.IntN(cmp.Or(s.mergesFrom, s.groups)) }

func (s *simulation) idle(d time.Duration) {
	s.lulled = true
	s.wait(d)
	s.lulled = false
}

func (s *simulation) draw(faults []fault, n int) (drawn []fault) {
	for range n {
		drawn = append(drawn, oneOf(s.dice, faults...))
	}
	return drawn
}

// bitten reports whether the run has tested anything: work was done, and some group had to start over.
func (s *simulation) bitten(before map[string]int) bool {
	since := func(mark string) bool { return s.marks[mark] > before[mark] }
	return s.marks["served"]-before["served"] >= 50 && (since("leader elected") || len(s.machines) == 1 && since("started"))
}

// ruin loses more disks than groups can spare. They may stop for good, but must answer nothing wrongly.
func (s *simulation) ruin() {
	s.marks["ruined"]++
	s.lulled, s.reckless = false, true
	losses := []fault{(*simulation).wipe, (*simulation).mislay, (*simulation).emigrate, (*simulation).rollBack, (*simulation).rollBack, (*simulation).forget, (*simulation).crash}
	if s.chance(0.5) {
		s.plot()
	}
	s.rage(slices.Concat(losses, s.draw(slices.Concat(clusterFaults, moveFaults), 3)), s.about(4*sec))
	s.mend()
	s.wait(4 * sec)
}

// minority returns machines that are fewer than half of every group.
func (s *simulation) minority() (chosen []*machine) {
	first := s.machine(s.plan.Groups[0].Leader)
	chosen = append([]*machine{first}, s.shuffled(s.allBut(first))...)
	return chosen[:(len(s.plan.Groups[0].Members)-1)/2]
}

// harry strikes only a minority, and requires the rest to serve throughout.
func (s *simulation) harry(minority []*machine) {
	s.note("harrying %v", minority)
	s.marks["minority harried"]++
	s.victims = minority
	since := s.now
	var watch func()
	watch = func() {
		s.auditService(since)
		s.inSpell(100*ms, watch)
	}
	watch()
	s.rage(s.draw(machineFaults, 2+s.rand.IntN(5)), 6*sec+s.upTo(2*sec))
}

func (s *simulation) rage(faults []fault, length time.Duration) {
	s.raging, s.gossipDelayMax = true, oneOf(s.dice, 0, 3*sec)
	gap, ambushes := oneOf(s.dice, 100*ms, 250*ms, 700*ms), oneOf(s.dice, 0, 0.5, 1)
	for end := s.now + length; s.now < end; s.wait(s.upTo(2 * gap)) {
		for _, m := range s.allBut() {
			m.clock.setRate(s.now, 1+s.drift*oneOf[float64](s.dice, -1, 0, 1))
		}
		if strike := oneOf(s.dice, faults...); s.chance(ambushes) {
			s.ambush(s.delicate(), strike)
		} else {
			strike(s, s.victim())
		}
	}
}

// victim favours leaders.
func (s *simulation) victim() *machine {
	if m, _ := s.leader(s.someGroup()); m != nil && s.chance(0.4) && s.exposed(m) {
		return m
	}
	if s.victims != nil {
		return oneOf(s.dice, s.victims...)
	}
	return oneOf(s.dice, s.allBut()...)
}

func (s *simulation) exposed(m *machine) bool {
	return !m.gone && (s.victims == nil || slices.Contains(s.victims, m))
}

// delicate returns a kind of message that marks a delicate moment.
func (s *simulation) delicate() pattern {
	if s.chance(0.15) {
		return changesMembers
	}
	return kind(oneOf(s.dice, consensus.PreVote, consensus.PreVoteReply, consensus.Vote, consensus.VoteReply, consensus.Append, consensus.AppendReply,
		consensus.Heartbeat, consensus.TimeoutNow, consensus.ConfirmReply, consensus.Ask, consensus.Report, consensus.Install))
}

// ambush strikes the sender or the receiver of a message, just after it is sent.
func (s *simulation) ambush(p pattern, strike fault) {
	s.onNext(p, func(message *consensus.Message) {
		m := s.machine(oneOf(s.dice, message.From, message.To).Node())
		s.inSpell(s.moments(), func() {
			if s.exposed(m) {
				strike(s, m)
			}
		})
	})
}

// moments is up to a few steps of the protocol.
func (s *simulation) moments() time.Duration {
	return s.upTo(oneOf[time.Duration](s.dice, 0, 2, 10) * (s.hop + s.sync))
}

// inSpell is after, unless the cluster has been healed by then.
func (s *simulation) inSpell(d time.Duration, do func()) {
	spell := s.spell
	s.after(d, func() {
		if s.spell == spell {
			do()
		}
	})
}

// later is when a fault ends: at once, or not in this spell.
func (s *simulation) later(undo func()) {
	s.inSpell(s.upTo(oneOf(s.dice, 10*ms, 300*ms, sec, 3*sec, 10*sec)), undo)
}

func (s *simulation) heal() {
	s.mend()
	s.awaitSettled()
	s.raging, s.healedAt = false, s.now
}

// mend ends every fault.
func (s *simulation) mend() {
	s.steady = false
	s.note("healing")
	s.spell++
	s.victims, s.traps, s.tape, s.gossipDelayMax = nil, nil, nil, 0
	s.clientsOffset = 0
	s.reconnect()
	for _, m := range s.allBut() {
		m.fs.fuse, m.fs.full, m.fs.failsSync, m.shunned = 0, false, false, false
		m.syncTime, m.diskHangs, m.cpuWait = s.sync, false, 0
		m.setWall(0)
		if m.process != nil && m.process.draining {
			m.kill()
		}
		m.resume()
		m.start()
	}
}

// calmSince reports whether nothing has been wrong since the given time.
func (s *simulation) calmSince(t time.Duration) bool { return !s.raging && t >= s.healedAt }

func (s *simulation) allBut(not ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.gone || slices.Contains(not, m) })
}

func (s *simulation) some(share float64) []*machine {
	return slices.DeleteFunc(s.allBut(), func(*machine) bool { return !s.chance(share) })
}
