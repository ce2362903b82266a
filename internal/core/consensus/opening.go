package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/tracker"
)

// The library opens a term with a probe, and sends a follower nothing more until that is answered. On far links and slow disks
// the group has no time for those answers. So each end sends now what it would send then, and Raft checks it as it would any append or refusal.

// refuseAhead follows a vote with the answer to the probe that its candidate will send, if the log is too short for that.
func (r *Replica) refuseAhead(request *Message) {
	if r.tripTicksTo(request.From.Node()) == 0 {
		return
	}
	r.process()
	if end := r.log.last(); r.term == request.Term && r.vote == request.From && r.leader == 0 && end != request.position() {
		r.hold(Message{Kind: AppendReply, To: request.From, Term: r.term, Reject: true, Index: request.Index, Hint: min(end.Index, request.Index), LogTerm: end.Term})
	}
}

// keepRefusal is for one that comes before the election is won. Each voter has one at most.
func (r *Replica) keepRefusal(m *Message) {
	known := slices.ContainsFunc(r.refusals, func(kept Message) bool { return kept.From == m.From })
	if m.Reject && m.Term == r.term && r.vote == r.id && r.leader == 0 && r.config.Votes(m.From) && !known {
		r.refusals = append(r.refusals, *m)
	}
}

// heedRefusals is called after each vote, as that may have made the replica the leader.
func (r *Replica) heedRefusals() {
	if r.process(); r.lead == nil {
		return
	}
	refusals := r.refusals
	r.refusals = nil
	for i := range refusals {
		r.onAppendReply(&refusals[i])
		r.process()
	}
}

// sendAhead has an Early leader's latest entry follow its probes, so that one sync of each follower takes both.
func (r *Replica) sendAhead() {
	if r.Current() {
		return
	}
	r.process()
	last := r.log.last().Index
	for i := range r.lead.followers {
		f := &r.lead.followers[i]
		if f.probe.last != last-1 || f.probe.after < r.log.base.Index || r.tracked(f.id).State != tracker.StateProbe {
			continue
		}
		// Together they are no more than the library would put in one probe.
		if entries := r.log.slice(f.probe.after+1, last+1, messageBytesMax); f.probe.after+uint64(len(entries)) == last {
			f.probe.last = last
			r.send(Message{Kind: Append, To: f.id, Term: r.term, LogTerm: r.log.termAt(last - 1), Index: last - 1, Commit: r.commit, Hint: uint64(r.lead.ticks), Entries: entries[len(entries)-1:]})
		}
	}
}
