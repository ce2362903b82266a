package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/tracker"
)

// The library opens a term with a probe, and sends a follower nothing more until that is answered. On far links and slow disks,
// a group has no time for those answers. So each end sends at once what it would send later, and Raft checks that as it does any append or refusal.

// refuseAhead follows a vote with the answer to the probe that its candidate will send, if this log lacks the end of that one's.
// That saves a round trip, so near by it is not worth a message.
func (r *Replica) refuseAhead(request *Message) {
	if request.Kind != Vote || r.tripTicksTo(request.From.Node()) == 0 {
		return
	}
	r.process()
	voted := r.term == request.Term && r.vote == request.From && r.leader == 0
	if end := r.log.last(); voted && end.behind(request.position()) {
		r.hold(Message{Kind: AppendReply, To: request.From, Term: r.term, Reject: true, Index: request.Index, Hint: min(end.Index, request.Index), LogTerm: end.Term})
	}
}

// keepRefusal is for one that comes before the election is won. It keeps one for each voter at most.
func (r *Replica) keepRefusal(m *Message) {
	known := slices.ContainsFunc(r.refusals, func(kept Message) bool { return kept.From == m.From })
	if m.Reject && m.Term == r.term && r.vote == r.id && r.config.Votes(m.From) && !known {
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
		r.stepRaft(&refusals[i])
	}
}

// sendAhead has the entries of an Early leader follow its probes, so that they need not wait for a follower to sync those.
// Together they are no more than the library would put in one probe.
func (r *Replica) sendAhead() {
	if r.lead == nil || r.Current() {
		return
	}
	last := r.log.last().Index
	for i := range r.lead.followers {
		f := &r.lead.followers[i]
		p := &f.probe
		if p.last == last || p.after < r.log.base.Index || r.log.termAt(p.last) != r.term || r.tracked(f.id).State != tracker.StateProbe {
			continue
		}
		entries := r.log.slice(p.after+1, last+1, messageBytesMax)
		if p.after+uint64(len(entries)) < last {
			p.last = 0
			continue
		}
		r.send(Message{Kind: Append, To: f.id, Term: r.term, LogTerm: r.term, Index: p.last, Commit: r.commit, Hint: uint64(r.lead.ticks), Entries: entries[p.last-p.after:]})
		p.last = last
	}
}
