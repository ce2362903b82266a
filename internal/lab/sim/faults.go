package sim

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// A fault strikes a machine, or around it, and arranges its own end.
type fault func(s *simulation, m *machine)

// machineFaults leave alone all but the machine and its own links.
var machineFaults = []fault{
	func(s *simulation, m *machine) { s.crash(m) },
	func(s *simulation, m *machine) { m.kill(); s.later(m.start) },
	func(s *simulation, m *machine) { m.dieAfter(1+s.rand.IntN(12), s.crash) },
	func(s *simulation, m *machine) { s.crash(m); m.dieAfter(1+s.rand.IntN(12), s.crash) },
	func(s *simulation, m *machine) { m.pause(); s.later(m.resume) },
	func(s *simulation, m *machine) { m.pause(); s.inSpell(3*sec, m.resume) },
	(*simulation).stopPolitely,
	func(s *simulation, m *machine) {
		m.mark("ran short of CPU")
		m.cpuWait = oneOf(s.dice, 10*ms, 100*ms)
		s.later(func() { m.cpuWait = 0 })
	},

	func(s *simulation, m *machine) { s.split(m); s.later(func() { s.mendLinks(m) }) },
	(*simulation).cutSomeLinks,
	(*simulation).fray,
	(*simulation).throttle,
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
	(*simulation).flipBit,
	(*simulation).hidePart,
	(*simulation).mislay,
	(*simulation).emigrate,
	(*simulation).ageWitness,
	(*simulation).shun,

	(*simulation).stepClock,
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
	(*simulation).slowAll,
	func(s *simulation, m *machine) { s.addNode() },
	func(s *simulation, m *machine) { s.removeNode(m) },
	func(s *simulation, m *machine) { s.addNode(); s.removeNode(m) },
	(*simulation).replaceNode,
	(*simulation).takeOver,
	(*simulation).moveSome,
	(*simulation).preferLeader,
	(*simulation).vouchFor,
	(*simulation).withhold,
	(*simulation).tangle,
	(*simulation).leap,
}

// memoryFaults aim at rejoining: a replica forgets what it has just promised,
// while the others know different things and cannot easily compare them.
var memoryFaults = []fault{
	(*simulation).forget,
	(*simulation).forget,
	(*simulation).withhold,
	(*simulation).tangle,
	(*simulation).unseat,
}

// moveFaults keep groups moving, there and back, under leaders that come and go.
var moveFaults = []fault{
	(*simulation).moveSome,
	(*simulation).moveSome,
	(*simulation).unseat,
	(*simulation).preferLeader,
	(*simulation).shun,
	func(s *simulation, m *machine) { s.removeNode(m) },
	(*simulation).takeOver,
}

func (s *simulation) moveSome(m *machine) {
	if g := s.someGroup(); s.chance(0.4) {
		s.moveBack(g)
	} else {
		s.moveOff(g, m)
	}
}

func (s *simulation) shun(m *machine) { s.turnOn(m, "hears no gossip", &m.shunned) }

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
				m.kill()
				s.later(m.start)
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

// lasting draws the length of a sync or a hop.
func (s *simulation) lasting(typical time.Duration) time.Duration {
	if s.steady {
		return typical - s.upTo(typical/50)
	}
	return s.about(typical)
}

// slowAll slows every disk or every link, or both by half as much, for the rest of the spell.
func (s *simulation) slowAll(*machine) {
	s.marks["whole cluster slowed"]++
	disks, share := oneOf(s.dice, 0, 0.5, 1), oneOf(s.dice, 0.4, promptShare, 1, 1)
	s.steady = share == 1 && s.chance(0.5)
	sync, delay := time.Duration(share*disks*float64(syncMax)), time.Duration(share*(1-disks)*float64(roundTripMax/2))
	s.note("all slowed: syncs of %v, hops %v longer, steadily: %v", sync, delay, s.steady)
	for _, m := range s.machines {
		m.syncTime = max(s.sync, sync)
		for _, other := range s.machines {
			s.link(m, other).delay = delay
		}
	}
}

// throttle narrows a machine's uplink to about what the load needs, or well below.
func (s *simulation) throttle(m *machine) {
	m.mark("had its uplink throttled")
	rate := oneOf(s.dice, 500, 2_000, 8_000)
	for _, other := range s.machines {
		s.link(m, other).bytesPerSecond = rate
	}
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

// forget rolls a machine back, unseen, to just before its next vote or acknowledgement.
// Those who heard that promise may then go out of reach.
func (s *simulation) forget(m *machine) {
	m.backUp()
	s.onNext(kind(oneOf(s.dice, consensus.VoteReply, consensus.AppendReply)).from(m), func(promise *consensus.Message) {
		promisee := s.machine(promise.To.Node())
		s.inSpell(s.moments(), func() {
			if !s.goBackUnseen(m) {
				return
			}
			switch s.rand.IntN(4) {
			case 0:
				promisee.pause()
				s.later(promisee.resume)
			case 1, 2:
				s.reconnect()
				s.split(append(s.some(0.2), promisee)...)
			}
		})
	})
}

// withhold delays some kinds of message, and then delivers or loses them all at once.
func (s *simulation) withhold(m *machine) {
	p := s.delicate()
	s.withheld = append(s.withheld, oneOf(s.dice, p, p.from(m), p.to(s.some(0.5)...), p.unless(p.from(m))))
	s.later(func() {
		if s.chance(0.5) {
			s.held = nil
		}
		s.release()
	})
}

// tangle mends every link and cuts others, most often some of the machine's own.
func (s *simulation) tangle(m *machine) {
	s.links = network{}.links
	s.cut([]*machine{m}, s.some(0.5))
	s.cut(s.some(0.3), s.some(0.3))
}

// unseat forces an election, and takes little else away.
func (s *simulation) unseat(*machine) { s.unseatFrom(s.someGroup()) }

func (s *simulation) unseatFrom(g int) {
	if leader, _ := s.leader(g); leader != nil {
		leader.kill()
		s.inSpell(s.upTo(oneOf(s.dice, 10*ms, sec)), leader.start)
	}
}
