package pubsub

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A source is where a listener gets one slot's messages, and how far it has got with them.
// It counts from the given version of its tap on. What comes before that is dropped, and then replayed.
type source struct {
	tap     *Tap
	version uint64

	heard   Place   // This is that of the latest message, gap or progress.
	reached []Topic // If it is a message's, these are the topics for which that has come.
	before  Place   // This is what heard was under the previous source, until this one's progress passes it.
	ended   Place   // See endingsMax.

	silence  time.Duration // For so long, the slot has been wanted and has had no source.
	soughtAt time.Duration // A probe was first answered then, since a source last told its progress. It is 0 if none has been.
	assured  bool          // Nothing is missing up to heard. That takes a node that tells its progress, which no plain address does.
	standsIn bool          // See Listener.standIn.
	behind   uint8         // See behindRoundsMax.
}

// isLive reports whether the tap has ended the round in which it became the source.
func (s *source) isLive() bool { return s.tap.confirmed >= s.version }

func (s *source) sound(slot uint16) bool {
	return s.tap != nil && !s.tap.doubted() && (!s.isLive() || s.tap.claim.Has(slot))
}

func (s *source) delivers(slot uint16) bool { return s.sound(slot) || s.standsIn && !s.tap.doubted() }

// failoverMax is how long after a source's last word a listener takes its silence for a failover.
const failoverMax = 3 * time.Second

func (s *source) spokeLately(now time.Duration) bool {
	return s.tap != nil && s.tap.confirmed > 0 && now-s.tap.confirmedAt < failoverMax
}

// searchMin is how long a listener looks for a source that can repeat what was missed, before it closes any subscriber for the lack of one.
const searchMin = time.Second

// seek is for each answer to a probe.
func (s *source) seek(now time.Duration) { s.soughtAt = cmp.Or(s.soughtAt, now) }

func (s *source) isSought(now time.Duration) bool {
	return s.soughtAt != 0 && now-s.soughtAt < searchMin
}

// mayPassTo reports whether the subscriptions may go on at another tap, with what that replays.
func (s *source) mayPassTo(p *Tap, now time.Duration) bool {
	if s.tap.Addr == p.Addr { // If it hung up before it had taken them, it may do so because of them, and for ever.
		wasCutOff := s.tap.confirmed > 0 && !s.spokeLately(now)
		return s.assured && (s.isLive() || wasCutOff || s.isSought(now))
	}
	return !s.tap.Plain
}

// listensTo reports whether something that a tap has brought counts. What is replayed does only in the round that has asked for it.
func (s *source) listensTo(from *Tap, m *Message) bool {
	return s.tap == from && s.isLive() != m.Replayed && from.sent >= s.version
}

// accepts reports whether a message is to be passed on. None comes twice, or out of order.
func (s *source) accepts(from *Tap, m *Message) bool {
	if !s.listensTo(from, m) || s.heard.After(m.Place) || m.Place == s.before && slices.Contains(s.reached, m.Topic) {
		return false
	}
	s.advance(m.Place)
	s.reached = append(s.reached, m.Topic)
	return true
}

// advance reports whether the place is news.
func (s *source) advance(to Place) bool {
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
func (s *source) progressTo(at Place, leads bool) (goesOn bool) {
	s.assured, s.soughtAt = true, 0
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

// resume is for a slot that is about to be wanted. It counts from the source's last word, so that if that has just failed, the next replays what has come since.
func (s *source) resume(slot uint16, now time.Duration) {
	if s.assured, s.silence, s.soughtAt = false, 0, 0; s.spokeLately(now) {
		if at, told := s.tap.progress.In(slot); told {
			s.progressTo(at, false)
		}
	}
}

// appendBroken appends the slots in which a tap's gap has messages that the listener has not had.
func (l *Listener) appendBroken(broken []uint16, p *Tap, gap *Message) []uint16 {
	for _, e := range gap.Extents() {
		for slot := e.First; slot <= min(e.Last, uint16(placement.Slots-1)); slot++ {
			if s := &l.sources[slot]; s.listensTo(p, gap) && s.assured && s.advance(e.Place) {
				broken = append(broken, slot)
			}
		}
	}
	return broken
}

// noteProgress is for a tap that has ended a round. A source that claims a slot and
// cannot say what it covers, such as a plain address, may lack what the previous one had yet to send.
func (l *Listener) noteProgress(p *Tap) {
	var broken []uint16
	for slot := range l.wanted() {
		s := &l.sources[slot]
		if s.tap != p || !s.isLive() {
			continue
		}
		switch at, told := p.progress.In(slot); {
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

// tickSources closes the subscribers of slots that have long had no source. The group may only have stopped,
// but it may also be serving on the other side of a cut, where those clients would hear its messages.
func (l *Listener) tickSources() {
	if l.silenceMax == 0 {
		return
	}
	var silent []uint16
	for slot := range l.wanted() {
		if s := &l.sources[slot]; !s.sound(slot) {
			if s.silence += TickEvery; s.silence >= l.silenceMax {
				silent, s.silence = append(silent, slot), 0
			}
		}
	}
	l.interrupt(silent)
}

// seekSources sends a probe for each range that has a slot with no sound source. That is a read, whose answer shows who leads.
func (l *Listener) seekSources(slots iter.Seq[uint16]) {
	var r placement.SlotRange
	for slot := range slots {
		if r.Last > 0 && r.Has(slot) || l.sources[slot].sound(slot) {
			continue
		}
		if r = l.world.RangeOf(slot); l.probing[r.First] {
			continue
		}
		first := r.First
		l.probing[first] = true
		l.world.AskEnd(placement.SlotRange{First: slot, Last: slot}, func(by Node, _ Extent, ok bool) {
			if delete(l.probing, first); ok {
				l.probed(slot, by)
				l.sendRounds()
			}
		})
	}
}

// probed takes the node that has answered for the leader of the whole range. If it is not, it will not claim the rest, and they get a probe of their own.
func (l *Listener) probed(slot uint16, by Node) {
	var p *Tap
	if by.WayRound { // It can replay nothing, so it would end the subscriptions.
		s, now := &l.sources[slot], l.world.Now()
		if s.sound(slot) {
			return
		}
		s.seek(now)
		if p = l.standIn(slot); p == nil && s.assured && (s.spokeLately(now) || s.isSought(now)) {
			return
		}
	}
	standsIn := p != nil
	if !standsIn {
		p = l.tapAt(by)
	}
	var broken []uint16
	for slot := range slotsIn(l.world.RangeOf(slot)) {
		if !l.adopt(p, slot, standsIn) {
			broken = append(broken, slot)
		}
	}
	l.interrupt(broken)
}

// adopt makes a tap the source of a slot that lacks a sound one. It reports whether the slot's subscriptions can go on there.
func (l *Listener) adopt(p *Tap, slot uint16, standsIn bool) (goOn bool) {
	s := &l.sources[slot]
	if s.silence = 0; s.sound(slot) {
		return true
	}
	if s.standsIn = standsIn; s.tap == p {
		return true
	}
	for t := range l.topicsOf(slot) {
		if p.set(t.Topic, t.subscribers); s.tap != nil {
			s.tap.set(t.Topic, 0)
		}
	}
	s.seek(l.world.Now())
	if goOn = s.tap == nil || s.mayPassTo(p, l.world.Now()); !goOn {
		s.assured = false
	} else if s.tap != nil {
		p.askToReplay(slot)
	}
	s.tap, s.version, s.before = p, p.advance(), s.heard
	return goOn
}

const (
	// standInLagMax is how far a stand-in may fall behind another replica, in log time, before that takes its place.
	standInLagMax = time.Second
	// searchedTapsMax bounds the taps that are opened in search of one.
	searchedTapsMax = 16
)

// standIn returns a tap at a follower, for a slot whose leader is out of reach. That has the same messages, at the same places.
// If it knows of none, it asks more nodes for their progress, and returns nil.
func (l *Listener) standIn(slot uint16) (best *Tap) {
	var furthest Place
	for _, p := range l.taps {
		at, told := p.progress.In(slot)
		if p == l.sources[slot].tap {
			at.Stamp += uint64(standInLagMax)
		}
		if told && at.Term > 0 && !p.doubted() && at.After(furthest) { // There is no term if it has only seen the slot leave.
			best, furthest = p, at
		}
	}
	if best == nil {
		for _, n := range l.world.Nodes() {
			if len(l.taps) < searchedTapsMax {
				l.tapAt(n)
			}
		}
	}
	return best
}
