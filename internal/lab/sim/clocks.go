package sim

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// Any wall clock may be wrong, and the checker sees to it that no token runs twice. Besides,
// a fresh token of a client whose clock is right must run, unless half the nodes' clocks
// were lately wrong, or a token was made for the same time while the clients' clocks were ahead.

const (
	year = 365 * 24 * time.Hour
	// A frame, and the reading of the clock in it, may be on its way for as long as a spell lasts.
	readingLagMax = 15 * sec
	freshFor      = 10 * sec
)

// clientClocks are all wrong together, or all right.
type clientClocks struct {
	clientsOffset time.Duration
	leaps         []stretch // the times that they have put in tokens while wrong
}

type stretch struct{ from, to time.Duration }

func (m *machine) setWall(offset time.Duration) {
	if m.clock.wallOffset != 0 {
		m.clock.trustedFrom = m.sim.now + readingLagMax
	}
	m.clock.wallOffset = offset
}

func (s *simulation) someOffset(sizes ...time.Duration) time.Duration {
	return oneOf[time.Duration](s.dice, -1, 1) * oneOf(s.dice, sizes...)
}

func (s *simulation) stepClock(m *machine) {
	m.mark("had its wall clock stepped")
	m.setWall(s.someOffset(500*ms, 40*sec, year))
	s.later(func() { m.setWall(0) })
}

// leap is a bad time server, which the clients may use too.
func (s *simulation) leap(*machine) {
	s.marks["all clocks leapt"]++
	offset := s.someOffset(40*sec, 2*time.Hour, year)
	s.setAllWalls(offset, oneOf(s.dice, 0, offset, offset))
	s.later(func() { s.setAllWalls(0, 0) })
}

func (s *simulation) setAllWalls(nodes, clients time.Duration) {
	s.note("nodes' clocks are off by %v, and clients' by %v", nodes, clients)
	each(func(m *machine) { m.setWall(nodes) }, s.machines...)
	if s.clientsOffset = clients; clients != 0 {
		s.leaps = append(s.leaps, stretch{s.now + clients, s.now + clients})
	}
}

// tokenTime reads a client's clock for a new token.
func (s *simulation) tokenTime() time.Duration {
	made := s.now + s.clientsOffset
	if s.clientsOffset != 0 {
		s.marks["token made during a leap"]++
		s.leaps[len(s.leaps)-1].to = made
	}
	return made
}

// leaptTo allows a second either way, by which tokens' times are grouped.
func (s *simulation) leaptTo(t time.Duration) bool {
	return slices.ContainsFunc(s.leaps, func(l stretch) bool { return l.from-sec <= t && t <= l.to+sec })
}

// auditToken is for a request that has just been served.
func (s *simulation) auditToken(a *attempt) {
	called := time.Duration(a.Call)
	if !a.token || a.made != called || s.now-called > freshFor || s.leaptTo(called) {
		return
	}
	wrong := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.clock.wallOffset == 0 && m.clock.trustedFrom <= called })
	switch refused := a.Reply.Err == command.TokenTooOld || a.Reply.Err == command.TokenTooNew; {
	case 2*len(wrong) >= s.smallestGroup:
	case refused:
		s.violated("a timely token was refused: %v answered %v with %v, and the wrong clocks are of %v\n%s", a.to, a.call, a.Reply.Err, wrong, s.describe())
	case len(wrong) > 0:
		s.marks["token ran beside a wrong clock"]++
	}
}
