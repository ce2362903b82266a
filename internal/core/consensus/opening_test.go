package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func (r *rig) appendsTo(id membership.ID) []Message {
	return slices.DeleteFunc(r.take(Append), func(m Message) bool { return m.To != id })
}

func TestAFarVoterSaysWhatItsLogLacks(t *testing.T) {
	for name, tc := range map[string]struct {
		trip     time.Duration
		lacks    int
		refusals int
	}{"far": {300 * time.Millisecond, 3, 1}, "near": {0, 3, 0}, "level": {300 * time.Millisecond, 0, 0}, "ahead": {300 * time.Millisecond, -1, 0}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 5)
			r.healths = map[placement.NodeID]Health{3: {Linked: true, Stores: true, Fit: true, RoundTrip: tc.trip}}
			r.follow(2, entry{data: []byte("x")}, entry{data: []byte("y")})
			r.Lost(2)
			end := r.log.last()
			request := Message{Kind: Vote, From: 3, Term: 3, LogTerm: end.Term, Index: uint64(int(end.Index) + tc.lacks)}
			r.sent = nil
			r.hear(request)
			refusals := r.take(AppendReply)
			r.expect(len(refusals) == tc.refusals, "it sent %v", refusals)
			for _, m := range refusals {
				r.expect(m.Reject && m.Term == 3 && m.Index == request.Index && m.Hint == end.Index && m.LogTerm == end.Term, "it sent %v", &m)
			}
		})
	}
}

func TestANewLeaderHeedsARefusalThatCameWithAVote(t *testing.T) {
	r := newRig(t, 5)
	r.follow(2, entry{data: []byte("x")}, entry{data: []byte("y")})
	r.stand()
	end := r.log.last()
	r.hear(r.voteOf(2), Message{Kind: AppendReply, From: 2, Term: r.term, Reject: true, Index: end.Index, Hint: end.Index - 1, LogTerm: end.Term})
	r.expect(!r.Leads(), "two votes of five have elected it")
	r.hear(r.voteOf(3))
	sent := r.appendsTo(2)
	r.expect(slices.ContainsFunc(sent, func(m Message) bool { return m.Index == end.Index-1 && len(m.Entries) == 2 }), "it sent %v", sent)
}

func TestAnEarlyLeadersEntriesFollowItsProbe(t *testing.T) {
	r := newRig(t, 3)
	r.stand()
	r.hear(r.voteOf(2))
	r.sent = nil
	for range 3 {
		end := r.log.last()
		r.propose()
		sent := r.appendsTo(2)
		r.expect(len(sent) == 1 && sent[0].position() == end && len(sent[0].Entries) == 1, "after %v, it sent %v", end, sent)
	}
	r.Propose(make([]byte, messageBytesMax))
	r.hear()
	r.propose()
	sent := r.appendsTo(2)
	r.expect(len(sent) == 0, "a follower that has not answered was sent %d appends beyond the size of one probe", len(sent))
}
