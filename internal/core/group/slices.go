package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// A request that has run out of work as it removed data runs again, a slice in each tick. See journal/bugs/788-stalled-jobs-stay-stuck.md.
//
// It begins once the overlay is empty, and until it ends the leader decides nothing else. So the state stands still, and the
// outcome is that of a request that ran in one piece. But the leader is heard from, and the node's other groups are served.
//
// A large backlog takes longer than any request may wait. Such a request ends as Uncertain, and a copy of it begins again in overtime.
// The group decides nothing between the two, so this looks like a write that is slow to commit. A repeat with its token gets the reply.
// That reply may be the only copy of what it removes, so there is no overtime for a request whose sender cannot come back for it.

const (
	// slicedTimeMax lets the requests that wait behind it be served within their Deadline too.
	slicedTimeMax = time.Second
	// stopMax is the promised time within which a group serves again. It counts from a request's arrival to the commit of its overtime.
	stopMax = 5 * time.Second
	// slicedCommitTime is the part of its own Deadline that is left for its entry.
	slicedCommitTime = 400 * time.Millisecond
	// impatientTimeMax leaves time for the entry and the reply within patience.Brief, the shortest that a forwarder has by default.
	impatientTimeMax = 550 * time.Millisecond
)

// A Pausing function stops in the middle by calling pause. If that returns false, it should end soon.
type Pausing func(pause func() (goOn bool))

// A Task is a Pausing function, which runs only during these calls. It needs a stack of its own, so it is made outside the core.
type Task interface {
	// Resume runs it until it pauses or ends.
	Resume() (ended bool)
	// Stop tells it to end, and runs it until it has.
	Stop()
}

// A Slicer is what the groups of a node share. Their requests have it one after another, since side by side they might all run out of time.
type Slicer struct {
	holder *slicedRequest
	ranAt  time.Duration // The turn of the latest slice.
	// dueAt is when the slices so far will have had three quarters of the loop's time. The next runs in the tick nearest to that.
	dueAt time.Duration
}

// grants reports whether a request may run a slice now.
func (l *Slicer) grants(s *slicedRequest, now time.Duration) bool {
	if l.holder == nil || l.holder.Request == nil {
		l.holder = s
	}
	if l.holder != s || now == l.ranAt || now+consensus.TickInterval/2 < l.dueAt {
		return false
	}
	l.ranAt = now
	return true
}

func (l *Slicer) charge(took time.Duration) { l.dueAt = max(l.dueAt, l.ranAt) + took*4/3 }

// A slicedRequest has its group to itself.
type slicedRequest struct {
	*Request // It is nil once the slices are over.
	since    time.Duration
	overtime bool // The request is a copy, for which nobody waits.

	task  Task // It is nil until the first slice.
	draft *kv.Draft
}

// sentAt is when the request came to its forwarder, as far as that has said.
func (req *Request) sentAt() time.Duration { return req.deadline - Deadline - req.Blocking.Elapsed }

// maySlice leaves out a request that stands in lines or has loans, which cannot wait. A forwarder divides a joined one, and sends it again.
func (req *Request) maySlice() bool {
	return req.Writes() && req.Flags()&command.Internal == 0 && !req.Joined && !req.Blocking.Woken && req.attempt == nil && req.errand == nil
}

// slicing reports whether a request has the group to itself, so that nothing else may use the overlay or the runner.
func (g *Group) slicing() bool { return g.reign != nil && g.reign.sliced != nil }

// beginSlices is for a request that has just run in vain. After each, the group is left to others for as long again.
func (g *Group) beginSlices(req *Request) {
	if now := g.host.Now(); now < g.reign.slicesRestUntil {
		g.answer(req, Busy)
	} else {
		g.reign.sliced = &slicedRequest{Request: req, since: now}
	}
}

// runSlice moves the sliced request on. It fails only if it has had all of its time, and is otherwise worth sending again.
func (g *Group) runSlice() {
	s, now := g.reign.sliced, g.host.Now()
	switch {
	case s.task != nil && s.SenderMayGiveUp() && now >= s.sentAt()+impatientTimeMax && g.replica.Serving():
		s.task.Stop()
		g.endSlices()
	case s.task != nil && !s.overtime && now >= s.since+slicedTimeMax && g.replica.Serving():
		if g.reign.runner.ClearsBacklog() && s.SenderCanFetchReply() {
			g.beginOvertime(s)
		} else {
			s.task.Stop()
			g.endSlices()
		}
	case s.task != nil && s.overtime && now >= s.deadline-slicedCommitTime && g.replica.Serving():
		s.task.Stop()
		g.endSlices()
	case now >= s.deadline-slicedCommitTime:
		g.reign.interrupt()
		g.answer(g.takeSliced(), Busy)
	case now > s.since && g.replica.Serving() && g.reign.overlay.Empty() && g.host.Slicer().grants(s, now):
		if s.task == nil {
			g.startTask(s)
		}
		if s.task.Resume() {
			g.endSlices()
		}
	}
}

func (g *Group) startTask(s *slicedRequest) {
	reign, clocks := g.reign, g.clocksFor(s.Request)
	s.since, s.draft = g.host.Now(), reign.overlay.Draft(g.logTime())
	s.task = g.host.NewTask(func(pause func() bool) {
		reign.runner.RunInSlices(s.draft, &s.Batch, clocks, &s.Reply, func(took time.Duration) bool {
			s.Took += took
			g.host.Slicer().charge(took)
			g.host.Overran(took)
			return pause()
		})
	})
}

// beginOvertime cannot let the task go on, since that uses the request's memory, which is about to be its caller's again.
func (g *Group) beginOvertime(s *slicedRequest) {
	g.reign.interrupt()
	req := s.Request
	if req.EndIfBarred() {
		g.giveBack(g.takeSliced())
		return
	}
	s.Request = &Request{Group: req.Group, Batch: req.CopyToBeFetched(), Caller: nobody{}, deadline: req.submitted() + stopMax - consensus.TickInterval}
	s.Reply.RESP3, s.overtime = req.Reply.RESP3, true
	g.unanswered++
	g.answer(req, Uncertain)
}

type nobody struct{}

func (nobody) Answered(*Request) {}

// endSlices is for a request whose task has ended.
func (g *Group) endSlices() {
	draft, overtime := g.reign.sliced.draft, g.reign.sliced.overtime
	switch req := g.takeSliced(); {
	case req.EndIfBarred(): // An earlier read of its stream has been turned away meanwhile.
		draft.Discard()
		g.giveBack(req)
	case overtime && req.Reply.Err.Postpones(): // It may not wait, or its client's later writes would pass it.
		draft.Discard()
		g.answer(req, Busy)
	default:
		g.settle(req, draft)
		g.wake()
	}
}

func (g *Group) takeSliced() *Request {
	s, now := g.reign.sliced, g.host.Now()
	g.reign.sliced, g.reign.slicesRestUntil = nil, now+(now-s.since)
	return s.release()
}

// release leaves the Slicer to others, and returns the request.
func (s *slicedRequest) release() *Request {
	req := s.Request
	*s = slicedRequest{}
	return req
}

// interrupt undoes the slices that have run, if there are any, so that the state may change. Their request has to begin again.
func (r *reign) interrupt() {
	if r != nil && r.sliced != nil && r.sliced.task != nil {
		r.sliced.task.Stop()
		r.sliced.draft.Discard()
		r.sliced.task, r.sliced.draft = nil, nil
	}
}
