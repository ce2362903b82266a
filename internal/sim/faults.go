package sim

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/replica"
)

// A run is a few spells of faults, each followed by healing. A spell draws on
// only some kinds of fault: rare combinations then come up far more often than
// if every kind were always in play.
type nemesis struct {
	victims       []*machine // nil if any machine may be struck
	spell         int        // counts spells and healings; what was planned in an earlier one is off
	healedAt      time.Duration
	raging        bool
	replanning    bool
	mapDelayMax   time.Duration
	smallestGroup int // the fewest members that any has had since all were last settled
}

type fault func(s *simulation, m *machine)

// machineFaults leave alone all but the machine and its own links.
var machineFaults = []fault{
	func(s *simulation, m *machine) { s.crash(m) },
	func(s *simulation, m *machine) { m.kill(); s.later(m.start) },
	func(s *simulation, m *machine) { m.dieAfter(1+s.rand.IntN(12), s.crash) },
	func(s *simulation, m *machine) { s.crash(m); m.dieAfter(1+s.rand.IntN(8), s.crash) },
	func(s *simulation, m *machine) { m.pause(); s.later(m.resume) },
	(*simulation).stopPolitely,

	func(s *simulation, m *machine) { s.split(m); s.later(func() { s.mendLinks(m) }) },
	(*simulation).cutSomeLinks,
	(*simulation).fray,
	func(s *simulation, m *machine) { s.hangUp(m, oneOf(s.dice, s.machines...)) },

	func(s *simulation, m *machine) {
		m.syncTime = oneOf(s.dice, 20*ms, 200*ms)
		s.later(func() { m.syncTime = s.sync })
	},
	func(s *simulation, m *machine) { s.turnOn(m, "disk hangs", &m.diskHangs) },
	func(s *simulation, m *machine) { s.turnOn(m, "disk filled", &m.fs.full) },
	func(s *simulation, m *machine) { m.fs.failsSync = true; s.later(m.start) },
	(*simulation).wipe,
	(*simulation).rollBack,
	(*simulation).rollBack,
	(*simulation).flipBit,

	func(s *simulation, m *machine) {
		m.mark("had its wall clock stepped")
		m.clock.wallOffset = oneOf[time.Duration](s.dice, -1, 1) * oneOf(s.dice, 500*ms, 40*sec, 365*24*time.Hour)
		s.later(func() { m.clock.wallOffset = 0 })
	},
}

var clusterFaults = []fault{
	func(s *simulation, m *machine) { s.strikeAll((*machine).reboot) },
	func(s *simulation, m *machine) { s.strikeAll((*machine).kill) },
	func(s *simulation, m *machine) { s.split(append(s.some(0.3), m)...); s.later(s.reconnect) },
	func(s *simulation, m *machine) { s.cut(s.some(0.5), s.some(0.5)); s.later(s.reconnect) },
	func(s *simulation, m *machine) {
		for _, m := range s.machines {
			s.fray(m)
		}
	},
	func(s *simulation, m *machine) { s.addNode() },
	func(s *simulation, m *machine) { s.removeNode(m) },
	(*simulation).replaceNode,
	(*simulation).preferLeader,
}

// torment is the middle of every run.
func (s *simulation) torment() {
	s.wait(s.upTo(oneOf(s.dice, sec, sec, 4*sec)))
	for spells := 0; spells == 0 || !s.bitten(); spells++ {
		if spells == 20 {
			s.violated("the faults did not bite: %v", s.marks)
		}
		if minority := s.minority(); len(minority) > 0 && s.chance(0.2) {
			s.harry(minority)
		} else {
			s.rage(slices.Concat(machineFaults, clusterFaults), s.about(5*sec))
		}
		s.lulled = s.chance(0.3) // mending must not rely on clients to push it along
		s.heal()
		s.lulled = false
	}
}

// bitten reports whether the run has tested anything: work was done, and some group had to start over.
func (s *simulation) bitten() bool {
	restarted := len(s.machines) == 1 && s.marks["started"] > 1
	return s.calls >= 50 && (restarted || s.marks["leader elected"] > s.groups)
}

// minority returns machines that are fewer than half of every group.
func (s *simulation) minority() (chosen []*machine) {
	first := s.machine(s.plan.Groups[0].Leader)
	others := s.allBut(first)
	s.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	chosen = append([]*machine{first}, others...)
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
	s.rage(machineFaults, 6*sec+s.upTo(2*sec))
}

func (s *simulation) rage(faults []fault, length time.Duration) {
	s.raging, s.mapDelayMax = true, oneOf(s.dice, 0, 3*sec)
	kinds := make([]fault, 2+s.rand.IntN(5))
	for i := range kinds {
		kinds[i] = oneOf(s.dice, faults...)
	}
	gap, ambushes := oneOf(s.dice, 100*ms, 400*ms, sec), oneOf(s.dice, 0, 0.5, 1)
	for end := s.now + length; s.now < end; s.wait(s.upTo(2 * gap)) {
		for _, m := range s.allBut() {
			m.clock.setRate(s.now, 1+s.drift*oneOf[float64](s.dice, -1, 0, 1))
		}
		if strike := oneOf(s.dice, kinds...); s.chance(ambushes) && s.tap == nil {
			s.ambush(strike)
		} else {
			strike(s, s.victim())
		}
	}
}

// victim favours leaders.
func (s *simulation) victim() *machine {
	if m, _ := s.leader(s.rand.IntN(s.groups)); m != nil && s.chance(0.4) && s.exposed(m) {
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

// ambush strikes the sender or the receiver of the next message that marks a delicate moment.
func (s *simulation) ambush(strike fault) {
	kind := oneOf(s.dice, replica.PreVoteReply, replica.Vote, replica.VoteReply, replica.AppendReply, replica.Append,
		replica.TimeoutNow, replica.Confirm, replica.Report, replica.Join)
	s.inSpell(sec, func() { s.tap = nil })
	s.tap = func(message *replica.Message) bool {
		if message.Kind != kind {
			return false
		}
		if m := s.machine(oneOf(s.dice, message.From, message.To).Node()); s.exposed(m) {
			s.tap = nil
			s.inSpell(s.upTo(oneOf(s.dice, 0, 2*s.hop+2*s.sync, 10*s.hop+10*s.sync)), func() {
				if !m.gone {
					strike(s, m)
				}
			})
		}
		return false
	}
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
	s.note("healing")
	s.spell++
	s.victims, s.mapDelayMax = nil, 0
	s.reconnect()
	for _, m := range s.allBut() {
		m.fs.fuse, m.fs.full, m.fs.failsSync = 0, false, false
		m.syncTime, m.diskHangs, m.clock.wallOffset = s.sync, false, 0
		if m.process != nil && m.process.draining {
			m.kill()
		}
		m.resume()
		m.start()
	}
	s.awaitSettled()
	s.raging, s.healedAt = false, s.now
}

// calmSince reports whether nothing has been wrong since the given time.
func (s *simulation) calmSince(t time.Duration) bool { return !s.raging && t >= s.healedAt }

func (s *simulation) allBut(not ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.gone || slices.Contains(not, m) })
}

func (s *simulation) some(share float64) []*machine {
	return slices.DeleteFunc(s.allBut(), func(*machine) bool { return !s.chance(share) })
}

func (s *simulation) crash(m *machine) {
	oneOf(s.dice, m.kill, m.reboot, m.reboot)()
	s.later(m.start)
}

func (s *simulation) strikeAll(how func(*machine)) {
	s.marks["whole cluster stopped"]++
	for _, m := range s.allBut() {
		how(m)
		s.inSpell(s.upTo(oneOf(s.dice, 50*ms, 50*ms, 2*sec)), m.start)
	}
}

func (s *simulation) stopPolitely(m *machine) {
	if p := m.process; p != nil {
		m.mark("drains")
		p.draining = true
		p.input(p.engine.Drain)
		s.inSpell(s.upTo(300*ms), func() {
			p.input(func() {
				p.engine.Close()
				s.after(0, func() { m.kill(); s.later(m.start) })
			})
		})
	}
}

func (s *simulation) turnOn(m *machine, what string, on *bool) {
	m.mark(what)
	*on = true
	s.later(func() { *on = false })
}

func (s *simulation) cutSomeLinks(m *machine) {
	share, one := oneOf(s.dice, 0.5, 1), []*machine{m}
	switch others := s.some(share); s.rand.IntN(3) {
	case 0:
		s.cut(one, others)
	case 1:
		s.cut(others, one)
	default:
		s.cut(one, others)
		s.cut(others, one)
	}
	s.later(func() { s.mendLinks(m) })
}

func (s *simulation) fray(m *machine) {
	frayed := link{
		loss: oneOf(s.dice, 0, 0.05, 0.3), duplicate: oneOf(s.dice, 0, 0.2),
		straggle: oneOf(s.dice, 0, 0.05, 0.4), delay: oneOf(s.dice, 0, 0, 30*ms, 200*ms),
	}
	s.note("%v frayed: %+v", m, frayed)
	s.setLinks(m, frayed)
	s.later(func() { s.mendLinks(m) })
}

func (s *simulation) mendLinks(m *machine) {
	s.note("%v reconnected", m)
	s.setLinks(m, link{})
}

func (s *simulation) setLinks(m *machine, l link) {
	for _, other := range s.machines {
		*s.link(m, other), *s.link(other, m) = l, l
	}
}

func (s *simulation) wipe(m *machine) {
	if m.mayLoseDisk() {
		m.wipe()
		s.later(m.start)
	}
}

// rollBack takes a backup now and restores one later, with the witness or without.
func (s *simulation) rollBack(m *machine) {
	if m.alone() {
		return
	}
	m.backUp()
	restore := func(s *simulation, m *machine) {
		if len(m.backups) > 0 && m.mayDeceive() {
			m.rollBack()
			oneOf(s.dice, m.reboot, m.reboot, m.reboot, m.start)()
			s.later(m.start)
		}
	}
	s.inSpell(s.upTo(oneOf(s.dice, 200*ms, 3*sec)), func() { restore(s, m) })
}

func (s *simulation) flipBit(m *machine) {
	if m.mayDeceive() {
		oneOf(s.dice, m.kill, m.reboot)()
		m.flipBit()
		s.later(m.start)
	}
}
