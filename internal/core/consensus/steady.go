package consensus

import (
	"errors"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// This is the leader's side of follow.go. Nearly all that a leader does is to send its next entry to followers that have the one
// before, and to commit what a majority has acknowledged. For each entry the library makes a dozen messages, all of them garbage.
// So between heartbeats, a steady leader does that much itself. Before the library is shown anything else, it is shown those
// entries as one proposal, and each member's last acknowledgement. It then commits the same entries, which store checks.

// steady is what the library has yet to be shown. It is the zero value unless the replica leads.
type steady struct {
	on      bool
	entries uint64 // So many are at the end of the log.
	bytes   int64  // They fit one of the library's messages, so its flow control still holds.
	own     flow   // This is the leader's own disk.
	news    bool   // An acknowledgement has come since the last look at what is committed.
	latest  []*pb.Entry
	applied uint64 // The library has applied the log up to this index, and may yet read the rest.
}

// A flow is one member's part in a steady leadership.
type flow struct {
	open    bool   // The library would send it the next entry at once. It is left to deal with all other members.
	unshown bool   // The member has acknowledged something that the library has not been shown.
	acked   uint64 // This is what the library will then know of its log.
	// It has been sent the entries of (after, sent], so the library's message with just those is dropped.
	after, sent uint64
}

// flowOf returns nil for one that is not a member.
func (r *Replica) flowOf(id membership.ID) *flow {
	if id == r.id {
		return &r.steady.own
	}
	if f := r.follower(id); f != nil {
		return &f.flow
	}
	return nil
}

// beginSteady reports whether the leader is steady now. Its last commit is then of its own term, and its members are not changing.
func (r *Replica) beginSteady() bool {
	if r.steady.on {
		return true
	}
	settled := r.Serving() && r.lead.ticks > heartbeatTicks && r.lastChange <= r.applied.Index && len(r.config.Outgoing) == 0
	if !settled || r.stirred || r.standing != recovery.Sound {
		return false
	}
	last := r.log.last().Index
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		open := membership.ID(id) == r.id || p.State == tracker.StateReplicate && !p.MsgAppFlowPaused && p.Next == last+1
		*r.flowOf(membership.ID(id)) = flow{open: open, acked: p.Match, after: last, sent: last}
	})
	r.steady.on, r.steady.applied = true, r.applied.Index
	return true
}

// putsOffTick reports whether the leader stays steady through this tick. The library has nothing to do before
// its next heartbeat, and to bring it up to date at every tick was a seventh of a node's garbage.
func (r *Replica) putsOffTick() bool {
	return r.steady.on && r.host.Ticks()%heartbeatTicks != 0 && r.lead.owedTicks < heartbeatTicks-1
}

// proposeSteadily reports whether it has taken the entry.
func (r *Replica) proposeSteadily(data []byte) bool {
	s, bytes := &r.steady, entry{data: data}.size()
	if s.bytes+bytes > messageBytesMax || !r.beginSteady() {
		return false
	}
	if s.latest == nil {
		s.latest = raftEntries(0, 1, func(int) entry { return entry{} })
	}
	last, e := r.log.last(), s.latest[0]
	*e.Term, *e.Index, e.Data = r.term, last.Index+1, data
	must(r.log.append(s.latest))
	e.Data = r.log.at(*e.Index).data
	r.writeEntries(s.latest)
	s.entries, s.bytes = s.entries+1, s.bytes+bytes

	r.hold(Message{Kind: AppendReply, To: r.id, Term: r.term, Index: *e.Index})
	for i := range r.lead.followers {
		if f := &r.lead.followers[i]; f.open {
			f.sent = *e.Index
			r.send(Message{Kind: Append, To: f.id, Term: r.term, LogTerm: last.Term, Index: last.Index, Commit: r.commit, Hint: uint64(r.lead.ticks), Entries: s.latest})
		}
	}
	e.Data = nil
	return true
}

// countSteadily reports whether it has taken an acknowledgement, which must be a sound one.
func (r *Replica) countSteadily(m *Message) bool {
	f := r.flowOf(m.From)
	if !r.steady.on || f == nil || !f.open {
		return false
	}
	f.acked, f.unshown, r.steady.news = max(f.acked, m.Index), true, true
	return true
}

// commitSteadily applies what a majority has acknowledged.
func (r *Replica) commitSteadily() {
	r.steady.news = false
	if index := r.config.Reached(func(id membership.ID) uint64 { return r.flowOf(id).acked }); index > r.commit {
		r.commit = index
		r.applyUpTo(index)
	}
}

// endSteady brings the library up to date. What that makes ready is left to process.
func (r *Replica) endSteady() {
	s := &r.steady
	if !s.on {
		return
	}
	s.on, s.news, s.bytes, r.stirred = false, false, 0, true
	if s.entries > 0 {
		entries := r.discount(r.log.sliceIn(&r.boxes, r.seenIndex()+1, r.log.last().Index+1, noLimit)) // The library copies them.
		must(r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(uint64(r.id)), Entries: entries}))
	}
	r.showFlow(r.id, &s.own)
	for i := range r.lead.followers {
		r.showFlow(r.lead.followers[i].id, &r.lead.followers[i].flow)
	}
}

func (r *Replica) showFlow(member membership.ID, f *flow) {
	if f.unshown {
		f.unshown = false
		must(r.raft.Step(r.shown.set(&Message{Kind: AppendReply, From: member, To: r.id, Term: r.term, Index: f.acked})))
	}
}

// sentSteadily reports whether an append of the library's has gone already, an entry at a time. It does so only once.
func (r *Replica) sentSteadily(m *Message) bool {
	f := r.flowOf(m.To)
	if f == nil || len(m.Entries) == 0 || m.Index != f.after || m.Index+uint64(len(m.Entries)) != f.sent {
		return false
	}
	f.after = f.sent
	return true
}

var errUncommitted = errors.New("the library has not committed what a steady leader did")
