package pubsub

import (
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// An Audience is the listeners that are connected to a hub, with their topics.
type Audience interface {
	// Match visits the topics that a message reaches. It returns how many bytes it has compared, and stops beyond the limit.
	Match(m command.Message, comparedMax int, visit func(Topic)) (compared int)
	// Send sends messages of one topic to the listeners that have it. It must not keep the slice.
	Send(Topic, []Message)
	// SendGap sends a Gap to every listener, or to those that have patterns.
	SendGap(gap Message, onlyForPatterns bool)
}

// A Hub has the messages of every group that has a replica on its node. It keeps account of which those are, and tells
// the listeners, so that each can judge whether it has missed any. It is for one goroutine at a time.
type Hub struct {
	audience Audience

	reached, skipped map[placement.GroupID]Place // These have no Handoff.
	slots            *[placement.Slots]slotCoverage
	covered          []coveredRange // It is nil when it must be made again.
	hasTold          bool           // Some listener has been told of its progress, and so must be told of gaps.

	held      []group.Bulletin // See giverWaitMax.
	heldUntil time.Duration
	applied   map[placement.GroupID]Place // Each becomes reached once none of its group's bulletins is held.

	recent     recentMessages
	announcing announcement
}

// NewHub returns one that has heard from no replica.
func NewHub(audience Audience) *Hub {
	places := func() map[placement.GroupID]Place { return map[placement.GroupID]Place{} }
	return &Hub{audience: audience, reached: places(), skipped: places(), applied: places()}
}

// bulletinBytesMax bounds the messages that wait for a hub. Beyond it they count as lost.
const bulletinBytesMax = 64 << 20

// An Inbox is where the replicas leave their bulletins. The zero value is ready.
type Inbox struct {
	waiting []group.Bulletin // These are the ones that have news.
	bytes   int
	applied map[placement.GroupID]Place
}

// Add reports whether the bulletin has news for listeners, so that the hub should read it soon.
func (in *Inbox) Add(b group.Bulletin) (hasNews bool) {
	if b.Group == placement.Meta { // It has no slots, and a hub uses its number for none.
		return false
	}
	if in.applied == nil {
		in.applied = map[placement.GroupID]Place{}
	}
	if in.applied[b.Group] = endOf(b); !b.Skipped && len(b.Notices) == 0 {
		return false
	}
	for i := range b.Notices {
		n := &b.Notices[i]
		if in.bytes += len(n.Channel) + len(n.Payload); in.bytes > bulletinBytesMax && n.Kind <= kv.Missed {
			n.Kind, n.Channel, n.Payload = kv.Missed, nil, nil
		}
	}
	in.waiting = append(in.waiting, b)
	return true
}

// endOf returns the place after all that a replica has applied.
func endOf(b group.Bulletin) Place {
	return Place{Term: b.Term, Stamp: uint64(b.Stamp), Number: afterAll}
}

type slotCoverage struct {
	handoff uint64            // This is the latest that the node's replicas have seen.
	group   placement.GroupID // That handoff has brought the slot to this one, or it is 0 if the slot has only left.
	lacked  Place             // The hub cannot repeat all the messages up to here.
	trimmed time.Duration     // The latest message that it has dropped had come at this time.
}

func (h *Hub) of(slot uint16) *slotCoverage {
	if h.slots == nil { // A proxy never needs them.
		h.slots = new([placement.Slots]slotCoverage)
	}
	return &h.slots[slot]
}

func (s *slotCoverage) lack(at Place) { s.lacked = later(s.lacked, at) }

func (h *Hub) move(s *slotCoverage, handoff uint64, to placement.GroupID) {
	if s.handoff != handoff || s.group != to {
		s.handoff, s.group, h.covered = handoff, to, nil
	}
}

// groupOf returns the group that has a slot, as far as this node's replicas have got. It is 0 if they have only seen the slot leave.
func (h *Hub) groupOf(slot uint16, view *placement.View) placement.GroupID {
	s := h.of(slot)
	if s.handoff == 0 && s.group == 0 && view != nil { // The map is asked only once, since it may get ahead of the replicas.
		s.group = view.Slots.GroupOf(slot)
	}
	return s.group
}

// lacked returns the place up to which the hub cannot repeat all of a slot's messages.
func (h *Hub) lacked(slot uint16, view *placement.View) Place {
	if s := h.of(slot); s.handoff == 0 {
		return later(s.lacked, h.skipped[h.groupOf(slot, view)])
	}
	return h.of(slot).lacked
}

// Collect empties the inbox, and reports whether Announce has work. It is quick, so that the replicas need not wait for the inbox.
func (h *Hub) Collect(in *Inbox) (hasNews bool) {
	if len(h.held) == 0 {
		in.bytes, h.heldUntil = 0, 0
	}
	h.held, in.waiting = append(h.held, in.waiting...), nil
	maps.Copy(h.applied, in.applied)
	clear(in.applied)
	if len(h.held) == 0 {
		h.noteReached()
	}
	return len(h.held) > 0
}

// giverWaitMax is how long a group's bulletins wait for this node's replica of another to give a slot up. A follower may learn of that after the slot has arrived.
const giverWaitMax = time.Second

// Announce sends the listeners what has been collected. The view is nil until the node has a cluster.
func (h *Hub) Announce(now time.Duration, view *placement.View) {
	if h.heldUntil == 0 {
		h.heldUntil = now + giverWaitMax
	}
	for before := -1; len(h.held) != before; { // A giver's bulletin may come after one that waits for it.
		bulletins := h.held
		before, h.held = len(bulletins), nil
		for _, b := range bulletins {
			if now < h.heldUntil && (h.holds(b.Group) || h.passesGiver(b)) {
				h.held = append(h.held, b)
			} else {
				h.read(b, now, view)
			}
		}
	}
	h.noteReached()
}

func (h *Hub) noteReached() {
	for id, place := range h.applied {
		if h.holds(id) {
			continue
		}
		if _, hadReplica := h.reached[id]; !hadReplica {
			h.covered = nil
		}
		h.reached[id] = place
		delete(h.applied, id)
	}
}

// Holds reports whether some bulletins wait for another. The node must then claim no new slot, since its progress there may still be the giver's.
func (h *Hub) Holds() bool { return len(h.held) > 0 }

func (h *Hub) holds(id placement.GroupID) bool {
	return slices.ContainsFunc(h.held, func(b group.Bulletin) bool { return b.Group == id })
}

// passesGiver reports whether a slot arrives that a replica here has yet to see leave.
func (h *Hub) passesGiver(b group.Bulletin) bool {
	return !b.Skipped && slices.ContainsFunc(b.Notices, func(n kv.Notice) bool {
		if n.Kind != kv.Arrived || n.Handoff <= h.of(n.Slot).handoff {
			return false
		}
		_, hasReplica := h.reached[n.Giver]
		return hasReplica
	})
}

func (h *Hub) read(b group.Bulletin, now time.Duration, view *placement.View) {
	h.announcing.compared = 0
	var gaps Extents
	for _, n := range b.Notices {
		s, at := h.of(n.Slot), Place{n.Handoff, b.Term, uint64(n.Stamp), n.Number}
		switch n.Kind {
		case kv.Published, kv.ShardPublished:
			h.announceGaps(gaps)
			gaps = nil
			h.move(s, n.Handoff, b.Group) // A recovery may have taken a handoff back.
			h.announce(recentMessage{command.Message{Slot: n.Slot, Channel: n.Channel, Payload: n.Payload, Sharded: n.Kind == kv.ShardPublished}, at, now, false})
		case kv.Missed:
			if access.Scope(n.Payload) != access.EveryChannel {
				h.announceGaps(gaps)
				gaps = nil
				h.announceLoss(recentMessage{command.Message{Slot: n.Slot, Payload: n.Payload}, at, now, true})
				continue
			}
			s.lack(at)
			gaps = gaps.With(n.Slot, at)
		case kv.Departed:
			if n.Handoff > s.handoff {
				if s.handoff == 0 {
					s.lack(h.skipped[b.Group])
				}
				h.move(s, n.Handoff, 0)
			}
		case kv.Arrived:
			if n.Handoff > s.handoff { // No replica here has seen it leave the giver.
				s.lack(Place{Handoff: n.Handoff})
				gaps = gaps.With(n.Slot, s.lacked)
			}
			if n.Handoff >= s.handoff {
				h.move(s, n.Handoff, b.Group)
			}
		}
	}
	h.announceGaps(gaps)
	if b.Skipped {
		h.noteSkip(b, view)
	}
	h.finishAnnouncing()
}

// noteSkip counts all that the replica has skipped as lacking. A state does not say which of the
// slots that have never moved are its own, so for those, lacked asks by the map when the time comes.
func (h *Hub) noteSkip(b group.Bulletin, view *placement.View) {
	h.skipped[b.Group] = endOf(b)
	for slot := range slotsIn(everySlot) { // These include the ones that have left meanwhile, which the bulletin does not name.
		if s := h.of(slot); s.handoff > 0 && s.group == b.Group {
			s.lack(Place{s.handoff, b.Term, uint64(b.Stamp), afterAll})
		}
	}
	for _, n := range b.Notices {
		h.of(n.Slot).lack(Place{n.Handoff, b.Term, uint64(b.Stamp), afterAll})
	}
	if !h.hasTold {
		return
	}
	var gaps Extents
	for slot := range slotsIn(everySlot) {
		if h.groupOf(slot, view) == b.Group {
			gaps = gaps.With(slot, h.lacked(slot, view))
		}
	}
	h.announceGaps(gaps)
}

func (h *Hub) announceGaps(gaps Extents) {
	if len(gaps) > 0 {
		h.finishAnnouncing()
		h.audience.SendGap(gaps.As(Gap), false)
	}
}

// A coveredRange is slots for which the hub can tell its progress. They have the same handoff and group.
type coveredRange struct {
	first, last uint16
	handoff     uint64
	group       placement.GroupID
}

// Progress says how far the hub has announced each slot.
func (h *Hub) Progress(view *placement.View) Message {
	if h.hasTold = true; h.covered == nil {
		h.findCovered(view)
	}
	var all Extents
	for _, r := range h.covered {
		end := h.reached[r.group] // If the slots have only left, it is empty: their giver has published its last.
		end.Handoff = r.handoff
		all = all.and(Extent{r.first, r.last, end})
	}
	return all.As(Progress)
}

func (h *Hub) findCovered(view *placement.View) {
	h.covered = []coveredRange{}
	for slot := range slotsIn(everySlot) {
		id, handoff := h.groupOf(slot, view), h.of(slot).handoff
		if n := len(h.covered) - 1; n >= 0 && h.covered[n].last+1 == slot && h.covered[n].group == id && h.covered[n].handoff == handoff {
			h.covered[n].last = slot
		} else if _, hasReplica := h.reached[id]; hasReplica || id == 0 {
			h.covered = append(h.covered, coveredRange{slot, slot, handoff, id})
		}
	}
}
