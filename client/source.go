package client

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A source is where a listener gets one slot's messages, and how far it has got with them.
// It counts from the given version of its tap on. What comes before that is dropped, and then repeated.
type source struct {
	tap     *tap
	version uint64

	heard    resp.Place   // This is that of the latest message, gap or progress.
	reached  []resp.Topic // If it is a message's, these are the topics for which that has come.
	before   resp.Place   // This is what heard was under the previous source, until this one's progress passes it.
	ended    resp.Place   // See endingsMax.
	repeated resp.Place   // The latest message that was repeated for a new subscription. It may be ahead of heard.
	// assured says that nothing is missing up to heard. It takes a node that tells its progress, which none does before format.Second.
	assured  bool
	standsIn bool  // See Listener.standIn.
	behind   uint8 // See behindRoundsMax.
}

func (s *source) sound(slot uint16) bool {
	return s.tap != nil && !s.tap.doubted && (s.tap.confirmed < s.version || s.tap.claim.Has(slot))
}

func (s *source) delivers(slot uint16) bool { return s.sound(slot) || s.standsIn && !s.tap.doubted }

// mayPassTo reports whether the subscriptions may go on at another tap, with what that repeats.
func (s *source) mayPassTo(p *tap) bool {
	if s.tap.node == p.node { // If it hung up before it had taken them, it may do so because of them, and for ever.
		wasCutOff := !s.tap.heardAt.IsZero() && !s.spokeLately()
		return s.assured && (s.tap.confirmed >= s.version || wasCutOff)
	}
	// Before format.Second nothing shows whether a message has gone with its leader. To close subscribers on a guess would lose more.
	return !s.tap.node.isPlain.Load()
}

// listensTo reports whether something that a tap has brought counts. What is repeated does only in the round that has asked for it.
func (s *source) listensTo(from *tap, m *resp.Message) bool {
	live := from.confirmed >= s.version
	return s.tap == from && live != m.Replayed && (live || from.sent >= s.version)
}

// accepts reports whether a message is to be passed on. None comes twice, or out of order.
func (s *source) accepts(from *tap, m *resp.Message) bool {
	switch logged := m.Place.Number > 0; {
	case !s.listensTo(from, m):
		return false
	case !logged: // Nothing tells the messages of one reign apart, so only those of a later one are repeated.
		if s.heard.Reign.After(m.Place.Reign) || m.Replayed && !m.Place.Reign.After(s.before.Reign) {
			return false
		}
		s.advance(m.Place)
		return true
	case s.heard.After(m.Place) || m.Place == s.before && slices.Contains(s.reached, m.Topic):
		return false
	}
	s.advance(m.Place)
	s.reached = append(s.reached, m.Topic)
	return true
}

// advance reports whether the place is news.
func (s *source) advance(to resp.Place) bool {
	news := to.After(s.heard)
	if news {
		clear(s.reached)
		s.heard, s.reached = to, s.reached[:0]
	}
	return news
}

// behindRoundsMax allows for a node that claims a slot by an old map, and is only a follower that lags a little.
const behindRoundsMax = 10

// progressTo reports false if a leader stays behind what has been heard, as after a recovery that has lost entries. It then counts from there.
func (s *source) progressTo(at resp.Place, leads bool) (goesOn bool) {
	s.assured = true
	if !s.before.After(at) {
		s.before = at
		s.advance(at)
		s.behind = 0
	} else if leads {
		if s.behind++; s.behind == behindRoundsMax {
			s.heard, s.before, s.behind = at, at, 0
			return false
		}
	}
	return true
}

// appendBroken appends the slots in which a tap's gap has messages that the listener has not had.
func (l *Listener) appendBroken(broken []uint16, p *tap, gap *resp.Message) []uint16 {
	for _, e := range gap.Extents() {
		for slot := e.First; slot <= min(e.Last, placement.Slots-1); slot++ {
			if s := &l.sources[slot]; s.listensTo(p, gap) && s.assured && s.advance(e.Place) {
				broken = append(broken, slot)
			}
		}
	}
	return broken
}

// noteProgress is for a tap that has ended a round. A source that claims a slot and
// cannot say what it covers, such as a plain address, may lack what the previous one had yet to send.
func (l *Listener) noteProgress(p *tap) {
	var broken []uint16
	for slot := range l.wanted() {
		s := &l.sources[slot]
		if s.tap != p || p.confirmed < s.version {
			continue
		}
		switch at, told := p.progressIn(slot); {
		case told:
			if !s.progressTo(at, p.claim.Has(slot)) {
				broken = append(broken, slot)
			}
		case s.assured && p.claim.Has(slot):
			broken, s.assured = append(broken, slot), false
		}
	}
	l.interrupt(broken)
}

func (p *tap) progressIn(slot uint16) (at resp.Place, told bool) {
	i, _ := slices.BinarySearchFunc(p.progress, slot, func(e resp.Extent, slot uint16) int { return cmp.Compare(e.Last, slot) })
	if i == len(p.progress) || p.progress[i].First > slot {
		return at, false
	}
	return p.progress[i].Place, true
}

// failoverMax is how long after a source's last word a listener takes its silence for a failover.
const failoverMax = 3 * time.Second

func (s *source) spokeLately() bool { return s.tap != nil && time.Since(s.tap.heardAt) < failoverMax }

// resume is for slots that are about to be wanted. Each counts from its source's last word, so that if that has just failed, the next repeats what has come since.
func (l *Listener) resume(slots ...uint16) {
	for _, slot := range slots {
		s := &l.sources[slot]
		if len(l.patterns)+len(l.bySlot[slot]) > 0 {
			continue
		}
		if s.assured = false; s.spokeLately() {
			if at, told := s.tap.progressIn(slot); told {
				s.progressTo(at, false)
			}
		}
	}
}

const (
	// standInLagMax is how far a stand-in may fall behind another replica, in log time, before that takes its place.
	standInLagMax = time.Second
	// searchedTapsMax bounds the taps that are opened in search of one.
	searchedTapsMax = 16
)

// standIn returns a tap at a follower, for a slot whose leader is out of reach. That has the same messages, at the same places.
// If it knows of none, it asks more nodes for their progress, and returns nil.
func (l *Listener) standIn(c *Client, slot uint16) (best *tap) {
	var furthest resp.Place
	for _, p := range l.taps {
		at, told := p.progressIn(slot)
		if p == l.sources[slot].tap {
			at.Stamp += uint64(standInLagMax)
		}
		if told && at.Term > 0 && !p.doubted && at.After(furthest) { // There is no term if it has only seen the slot leave.
			best, furthest = p, at
		}
	}
	if best != nil {
		return best
	}
	c.routes.mu.Lock()
	nodes := slices.Collect(maps.Values(c.routes.byAddr))
	c.routes.mu.Unlock()
	for _, n := range nodes {
		if len(l.taps) < searchedTapsMax && !n.isPlain.Load() && !n.isWayRound.Load() {
			l.tapAt(n)
		}
	}
	return nil
}
