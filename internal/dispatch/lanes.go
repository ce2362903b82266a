package dispatch

import (
	"maps"
	"sync/atomic"
	"time"
)

// Replies come in order, so a request that a node holds through one group's election holds up the answers of its
// other groups. While that goes on, each group that has calls for the node gets a link of its own: a lane.
//
// A call leaves for its lane only once the node has answered there, and lanes are opened one at a time. So a node
// that is paused, cut off or far away is sent one more connection, and no call gives up its place for a worse one.
//
// A request may also be held for its slot alone, as when its key is lent to a group that has stopped. So a slot
// that has held a link up stays on the shared link, and leaves its group's lane to the other slots.
//
// On a thin network a large value holds a link up too. There lanes would do harm: values that cross in turn arrive
// one by one, and side by side none may arrive in time. So a large one neither counts as held nor takes a lane.

const (
	heldAfter = 2 * stallAfter
	lanesLast = 3 * time.Second // after a link was last held; outlasts a node's own deadline
	lanesMax  = 64              // for a node; further groups share them

	// refusalWithin outlasts the longest queue that a lender allows for a key, and leaves a forwarder time for another attempt.
	refusalWithin = 800 * time.Millisecond

	smallBytesMax = 4 << 10 // of a request
)

type lanes struct {
	spanning bool // They and their link are for calls across slots.
	until    atomic.Pointer[time.Time]
	opening  atomic.Bool

	// Guarded by the node's lock.
	links   []*link
	byGroup map[uint16]*link
	holders map[uint16]time.Time // These slots last held a link up at the given times.
}

func (r *Request) isLarge() bool { return len(r.body) > smallBytesMax }

// held reports whether the node seems to be sitting on the oldest request. An overloaded one is spared second copies.
func (l *link) held(now time.Time) bool {
	if !l.pace.stalled() || l.pace.silence <= heldAfter || l.takesNumbers {
		return false
	}
	crossing := l.sent.all()[0].large || l.receiving.Load()
	return !crossing && now.After(l.load.until)
}

func (s *lanes) useFrom(now time.Time) { s.until.Store(new(now.Add(lanesLast))) }

// noteHolder is for a link that is held. It needs l.mu.
func (l *link) noteHolder(now time.Time) {
	s := l.lanes
	l.node.mu.Lock()
	defer l.node.mu.Unlock()
	if s.holders == nil {
		s.holders = map[uint16]time.Time{}
	}
	maps.DeleteFunc(s.holders, func(_ uint16, at time.Time) bool { return now.Sub(at) > lanesLast })
	s.holders[l.sent.all()[0].slot] = now
}

// lanesOf returns the lanes for a node's ith link. Reads share none with writes, and each link for calls across slots has its own.
func (n *node) lanesOf(i int) *lanes {
	switch o := &n.client.options; {
	case i == o.ConnsPerNode, i == o.linksOfAKind()+o.ConnsPerNode:
		return &lanes{spanning: true, byGroup: map[uint16]*link{}}
	case i >= o.linksOfAKind():
		return &n.readLanes
	}
	return &n.lanes
}

// laneFor returns the lane that a call should take in place of the link, if any.
func (l *link) laneFor(call *Call, now time.Time) *link {
	n := l.node
	if until := l.lanes.until.Load(); until == nil || now.After(*until) || call.request.isLarge() {
		return nil
	}
	n.mu.Lock()
	lane, heldAt := l.lanes.byGroup[n.client.routes.group(call.slot)], l.lanes.holders[call.slot]
	n.mu.Unlock()
	if lane == nil || !lane.connected.Load() || now.Sub(heldAt) < lanesLast {
		return nil
	}
	return lane
}

// openLane connects the slot's lane, unless another is being connected. It begins with what the held link knows of the node's pace.
func (l *link) openLane(slot uint16, known pace, now time.Time) {
	n, s, group := l.node, l.lanes, l.node.client.routes.group(slot)
	if s.opening.Swap(true) {
		return
	}
	n.mu.Lock()
	if s.byGroup[group] == nil {
		if len(s.links) < lanesMax {
			s.links = append(s.links, n.newLink(s, true))
		}
		s.byGroup[group] = s.links[len(s.byGroup)%lanesMax]
	}
	lane := s.byGroup[group]
	n.mu.Unlock()

	lane.mu.Lock()
	lane.pace = known
	lane.mu.Unlock()
	lane.ask(now, func(*Reply, error) { s.opening.Store(false) }, "CLUSTER", "MYID")
}

// waitsForOthers reports whether a call could leave a held link: one that is shared, and held for another group.
// A forwarder's batch has no time to wait for another slot either.
func (l *link) waitsForOthers(call *Call) bool {
	r, holder := &l.node.client.routes, l.sent.all()[0].slot
	apart := r.group(call.slot) != r.group(holder) || call.Batch != nil && call.slot != holder
	return !l.isLane && call.raw == nil && !call.request.isLarge() && apart
}

// awaitsRefusal reports whether a call that has been sent had better stay on a slow link for now. A write across slots
// may well have been turned away, and so may one whose token was dated by a guess. Only the reply to its first attempt can show that it is not done.
func (l *link) awaitsRefusal(call *Call) bool {
	misdated := call.guess != nil && !l.node.client.routes.knownTime.Load().bearsOut(call.guess)
	return call.state.Writes && !call.state.MayHaveRun() && l.broken == nil && (misdated || call.state.Spans && l.pace.silence < refusalWithin)
}
