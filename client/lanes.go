package client

import (
	"sync/atomic"
	"time"
)

// Replies come in order, so a request that a node holds through one group's election holds up the answers of its
// other groups. While that goes on, each group that has calls for the node gets a link of its own: a lane.
//
// A call leaves for its lane only once the node has answered there, and lanes are opened one at a time. So a node
// that is paused, cut off or far away is sent one more connection, and no call gives up its place for a worse one.

const (
	heldAfter = 2 * stallAfter
	lanesLast = 3 * time.Second // after a link was last held; outlasts a node's own deadline
	lanesMax  = 64              // for a node; further groups share them
)

type lanes struct {
	until   atomic.Pointer[time.Time]
	opening atomic.Bool

	// Guarded by the node's lock.
	links   []*link
	byGroup map[uint16]*link
}

func (p *pace) held() bool { return p.stalled() && p.silence > heldAfter }

func (s *lanes) useFrom(now time.Time) { s.until.Store(new(now.Add(lanesLast))) }

// laneFor returns the lane that a call for this slot should take, if any.
func (n *node) laneFor(slot uint16, now time.Time) *link {
	if until := n.lanes.until.Load(); until == nil || now.After(*until) {
		return nil
	}
	n.mu.Lock()
	lane := n.lanes.byGroup[n.client.routes.group(slot)]
	n.mu.Unlock()
	if lane == nil || !lane.connected.Load() {
		return nil
	}
	return lane
}

// openLane connects the slot's lane, unless another is being connected. It begins with what the held link knows of the node's pace.
func (n *node) openLane(slot uint16, known pace, now time.Time) {
	s, group := &n.lanes, n.client.routes.group(slot)
	if s.opening.Swap(true) {
		return
	}
	n.mu.Lock()
	if s.byGroup[group] == nil {
		if len(s.links) < lanesMax {
			s.links = append(s.links, n.newLink(true))
		}
		s.byGroup[group] = s.links[len(s.byGroup)%lanesMax]
	}
	lane := s.byGroup[group]
	n.mu.Unlock()

	lane.mu.Lock()
	lane.pace = known
	lane.mu.Unlock()
	lane.ask(now, func(*reply, error) { s.opening.Store(false) }, "CLUSTER", "MYID")
}

// waitsForOthers reports whether the call is on a shared link, which is held by a request for another group.
func (l *link) waitsForOthers(call *Call) bool {
	r := &l.node.client.routes
	return !l.isLane && l.pace.held() && call.raw == nil && r.group(call.slot) != r.group(l.sent.all()[0].slot)
}
