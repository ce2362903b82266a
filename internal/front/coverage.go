package front

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/resp"
)

// A hub has the messages of every group that has a replica on its node. This file keeps account of which those are, and tells
// the listeners, so that each can judge whether it has missed any. See client.Listener.

// bulletinBytesMax bounds the messages that wait for the loop. Beyond it they count as lost.
const bulletinBytesMax = 64 << 20

// A bulletinBox is where the replicas leave their bulletins.
type bulletinBox struct {
	mu      sync.Mutex
	waiting []group.Bulletin // Only those that have news.
	bytes   int
	reached map[placement.GroupID]resp.Place // These have no Handoff.
}

// Announce takes a replica's bulletin, from any goroutine.
func (s *Server) Announce(b group.Bulletin) {
	box, hasNews := &s.loop.coverage.box, b.Skipped || len(b.Notices) > 0
	box.mu.Lock()
	if box.reached[b.Group] = endOf(b); hasNews {
		for i := range b.Notices {
			n := &b.Notices[i]
			if box.bytes += len(n.Channel) + len(n.Payload); box.bytes > bulletinBytesMax && n.Kind < kv.Missed {
				n.Kind, n.Channel, n.Payload = kv.Missed, nil, nil
			}
		}
		box.waiting = append(box.waiting, b)
	}
	box.mu.Unlock()
	if hasNews {
		s.loop.poller.Wake()
	}
}

// endOf returns the place after all that a replica has applied.
func endOf(b group.Bulletin) resp.Place {
	return resp.Place{Reign: resp.Reign{Term: b.Term}, Stamp: uint64(b.Stamp), Number: math.MaxUint64}
}

// coverage is what a hub knows of the messages that it has and lacks.
type coverage struct {
	box              bulletinBox
	progress         []byte                           // This goes with the loop's claim.
	reached, skipped map[placement.GroupID]resp.Place // These have no Handoff.
	slots            *[placement.Slots]slotCoverage   // A plain address has none.
	listeners        topic                            // This has the connections that have sent LISTEN.

	held      []group.Bulletin // See giverWaitMax.
	heldUntil time.Duration
	applied   map[placement.GroupID]resp.Place // Each becomes reached once none of its group's bulletins is held.
}

func newCoverage() *coverage {
	places := func() map[placement.GroupID]resp.Place { return map[placement.GroupID]resp.Place{} }
	return &coverage{box: bulletinBox{reached: places()}, reached: places(), skipped: places(), applied: places(), listeners: topic{conns: map[*conn]struct{}{}}}
}

type slotCoverage struct {
	handoff uint64            // This is the latest that the node's replicas have seen.
	group   placement.GroupID // That handoff has brought the slot to this one, or it is 0 if the slot has only left.
	lacked  resp.Place        // The hub cannot repeat all the messages up to here.
	trimmed time.Duration     // The latest message that it has dropped had come at this time.
}

func (v *coverage) of(slot uint16) *slotCoverage {
	if v.slots == nil {
		v.slots = new([placement.Slots]slotCoverage)
	}
	return &v.slots[slot]
}

func (s *slotCoverage) lack(at resp.Place) {
	if at.After(s.lacked) {
		s.lacked = at
	}
}

// groupOf returns the group that has a slot, as far as this node's replicas have got. It is 0 if they have only seen the slot leave.
func (v *coverage) groupOf(slot uint16, view *placement.View) placement.GroupID {
	s := v.of(slot)
	if s.handoff == 0 && s.group == 0 && view != nil { // The map is asked only once, since it may get ahead of the replicas.
		s.group = view.Slots.GroupOf(slot)
	}
	return s.group
}

// lacked returns the place up to which the hub cannot repeat all of a slot's messages.
func (v *coverage) lacked(slot uint16, view *placement.View) resp.Place {
	s := *v.of(slot)
	if s.handoff == 0 {
		s.lack(v.skipped[v.groupOf(slot, view)])
	}
	return s.lacked
}

// giverWaitMax is how long a group's bulletins wait for this node's replica of another to give a slot up. A follower may learn of that after the slot has arrived.
const giverWaitMax = time.Second

// readBulletins announces what the replicas have applied.
func (l *loop) readBulletins() {
	v := l.coverage
	v.box.mu.Lock()
	bulletins := append(v.held, v.box.waiting...)
	if v.box.waiting = nil; len(v.held) == 0 {
		v.box.bytes = 0
	}
	maps.Copy(v.applied, v.box.reached)
	clear(v.box.reached)
	v.box.mu.Unlock()
	if len(bulletins) > 0 {
		if l.readClock(); len(v.held) == 0 {
			v.heldUntil = l.now + giverWaitMax
		}
	}
	v.held = nil
	for _, b := range bulletins {
		if l.now < v.heldUntil && (v.holds(b.Group) || v.passesGiver(b)) {
			v.held = append(v.held, b)
		} else {
			l.readBulletin(b)
		}
	}
	if 0 < len(v.held) && len(v.held) < len(bulletins) { // The giver's may have been among the rest.
		l.poller.Wake()
	}
	for id, place := range v.applied {
		if !v.holds(id) {
			v.reached[id] = place
			delete(v.applied, id)
		}
	}
}

func (v *coverage) holds(id placement.GroupID) bool {
	return slices.ContainsFunc(v.held, func(b group.Bulletin) bool { return b.Group == id })
}

// passesGiver reports whether a slot arrives that a replica here has yet to see leave.
func (v *coverage) passesGiver(b group.Bulletin) bool {
	return !b.Skipped && slices.ContainsFunc(b.Notices, func(n kv.Notice) bool {
		if n.Kind != kv.Arrived || n.Handoff <= v.of(n.Slot).handoff {
			return false
		}
		_, hasReplica := v.reached[n.Giver]
		return hasReplica
	})
}

func (l *loop) readBulletin(b group.Bulletin) {
	v := l.coverage
	l.announcing.compared = 0
	var gaps resp.Extents
	for _, n := range b.Notices {
		s, at := v.of(n.Slot), resp.Place{Reign: resp.Reign{Handoff: n.Handoff, Term: b.Term}, Stamp: uint64(n.Stamp), Number: n.Number}
		switch n.Kind {
		case kv.Published, kv.ShardPublished:
			l.announceGaps(gaps)
			gaps, s.handoff, s.group = nil, n.Handoff, b.Group // A recovery may have taken a handoff back.
			l.announce(recentMessage{command.Message{Slot: n.Slot, Channel: n.Channel, Payload: n.Payload, Sharded: n.Kind == kv.ShardPublished}, at, l.now})
		case kv.Missed:
			s.lack(at)
			gaps = gaps.With(n.Slot, at)
		case kv.Departed:
			if n.Handoff > s.handoff {
				if s.handoff == 0 {
					s.lack(v.skipped[b.Group])
				}
				s.handoff, s.group = n.Handoff, 0
			}
		case kv.Arrived:
			if n.Handoff > s.handoff { // No replica here has seen it leave the giver.
				s.lack(resp.Place{Reign: resp.Reign{Handoff: n.Handoff}})
				gaps = gaps.With(n.Slot, s.lacked)
			}
			if n.Handoff >= s.handoff {
				s.handoff, s.group = n.Handoff, b.Group
			}
		}
	}
	l.announceGaps(gaps)
	if b.Skipped {
		l.noteSkip(b)
	}
	l.finishAnnouncing()
}

// noteSkip counts all that the replica has skipped as lacking. A state does not say which of the
// slots that have never moved are its own, so for those, lacked asks by the map when the time comes.
func (l *loop) noteSkip(b group.Bulletin) {
	v, view := l.coverage, l.view()
	v.skipped[b.Group] = endOf(b)
	for _, n := range b.Notices {
		at := endOf(b)
		at.Handoff = n.Handoff
		v.of(n.Slot).lack(at)
	}
	if len(v.listeners.conns) == 0 {
		return
	}
	var gaps resp.Extents
	for slot := range uint16(placement.Slots) {
		if v.groupOf(slot, view) == b.Group {
			gaps = gaps.With(slot, v.lacked(slot, view))
		}
	}
	l.announceGaps(gaps)
}

func (l *loop) announceGaps(gaps resp.Extents) {
	if len(gaps) > 0 {
		l.finishAnnouncing()
		l.broadcast(&l.coverage.listeners, gaps.As(resp.Gap))
	}
}

// view is nil until the node has a cluster.
func (l *loop) view() *placement.View {
	if member := l.server.member.Load(); member != nil {
		return member.view()
	}
	return nil
}

// appendProgress says how far the hub has announced each slot. Before format.Second it cannot, as only a leader sees its own messages.
func (l *loop) appendProgress(b []byte) []byte {
	v, view := l.coverage, l.view()
	if view == nil || view.Map.Level < format.Second {
		return b
	}
	var all resp.Extents
	var id placement.GroupID
	var end resp.Place
	var hasReplica bool
	for slot := range uint16(placement.Slots) {
		if next := v.groupOf(slot, view); next != id {
			id = next
			end, hasReplica = v.reached[id]
		}
		if end.Handoff = v.of(slot).handoff; id == 0 { // The giver has published its last.
			all = all.With(slot, resp.Place{Reign: resp.Reign{Handoff: end.Handoff}})
		} else if hasReplica {
			all = all.With(slot, end)
		}
	}
	return resp.Exact.AppendMessage(b, all.As(resp.Progress))
}
