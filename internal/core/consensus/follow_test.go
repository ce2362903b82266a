package consensus

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// onDisk describes what a restart would find.
func (r *rig) onDisk(t *rapid.T) string {
	s, changeBefore := r.replay()[7], uint64(0)
	for i, e := range s.log.opened() {
		if e.kind == pb.EntryNormal {
			continue
		}
		if s.commit < changeBefore {
			t.Fatalf("the disk has a change of members without the commit of the one at %d", changeBefore)
		}
		changeBefore = s.log.base.Index + 1 + uint64(i)
	}
	return fmt.Sprint(s.term, s.vote, s.log.opened())
}

// A pretender says what some leader of its term might. Its log starts after the founding position.
type pretender struct {
	term, commit, lastChange uint64
	log                      []entry
}

func (p *pretender) last() uint64 { return uint64(len(p.log)) + 1 }

func (p *pretender) termAt(index uint64) uint64 {
	if index == 1 {
		return foundingPosition.Term
	}
	return p.log[index-2].term
}

func (p *pretender) message(kind Kind) Message {
	return Message{Kind: kind, From: membership.Founder(placement.NodeID(2 + p.term%2)), To: 1, Term: p.term}
}

func (p *pretender) append(after, count uint64) Message {
	m := p.message(Append)
	m.Index, m.LogTerm, m.Commit = after, p.termAt(after), p.commit
	m.Entries = raftEntries(after+1, int(min(count, p.last()-after)), func(i int) entry { return p.log[after-1+uint64(i)] })
	return m
}

// Two followers hear the same, and only one may take the shortcut. They must say and store the same.
func TestShortcutAgreesWithTheLibrary(t *testing.T) {
	shortcuts := 0
	rapid.Check(t, func(t *rapid.T) {
		quick, plain := newRig(t, 3), newRig(t, 3)
		plain.impatient = true // which keeps it from the shortcut
		leaders := []*pretender{{term: 2, commit: 1}}
		newest := func() *pretender { return leaders[len(leaders)-1] }
		someLeader := func() *pretender {
			return leaders[max(0, len(leaders)-1-rapid.SampledFrom([]int{0, 0, 0, 1, 2}).Draw(t, "age"))]
		}
		between := func(lo, hi uint64) uint64 { return rapid.Uint64Range(lo, hi).Draw(t, "index") }
		tell := func(m Message) {
			quick.Step(new(m))
			plain.Step(new(m))
			shortcuts += int(min(1, quick.run.entries))
		}
		write := func(e entry) {
			p := newest()
			e.term = p.term
			p.log = append(p.log, e)
			tell(p.append(min(p.last()-1, plain.log.last().Index), between(0, 20)))
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(*rapid.T) {
				for range between(1, 20) {
					write(entry{data: []byte{byte(between(0, 255))}})
				}
			},
			"change members": func(*rapid.T) {
				if p := newest(); p.lastChange <= p.commit {
					write(seal)
					p.lastChange = p.last()
				}
			},
			"commit": func(*rapid.T) { newest().commit = between(newest().commit, newest().last()) },
			"resend": func(*rapid.T) { p := someLeader(); tell(p.append(between(1, p.last()), between(0, 5))) },
			"follow on": func(*rapid.T) {
				p := someLeader()
				tell(p.append(min(p.last(), plain.log.last().Index), between(0, 5)))
			},
			"heartbeat": func(*rapid.T) { tell(someLeader().message(Heartbeat)) },
			"elect": func(*rapid.T) {
				p := *newest()
				p.term, p.log = p.term+1, slices.Clone(p.log[:between(p.commit, p.last())-1])
				vote := p.message(Vote)
				vote.Index, vote.LogTerm, vote.Transfer = p.last(), p.termAt(p.last()), true
				tell(vote)
				p.log = append(p.log, entry{term: p.term})
				leaders = append(leaders, &p)
			},
			"end a turn": func(*rapid.T) {
				sync := rapid.Bool().Draw(t, "sync")
				for _, r := range []*rig{quick, plain} {
					if sync {
						r.synced = uint64(len(r.records))
					}
					r.Flush()
				}
				for said := range quick.said {
					if !plain.said[said] {
						t.Fatalf("only the shortcut has said %s", said)
					}
				}
			},
			"": func(*rapid.T) {
				if a, b := quick.onDisk(t), plain.onDisk(t); a != b {
					t.Fatalf("the shortcut stored\n%s\nand the library\n%s", a, b)
				}
				if quick.config.Index != plain.config.Index {
					t.Fatalf("the shortcut has the members of entry %d, not %d", quick.config.Index, plain.config.Index)
				}
			},
		})
		for _, r := range []*rig{quick, plain} {
			r.endRun()
			r.synced = uint64(len(r.records))
			r.Flush()
		}
		if !maps.Equal(quick.said, plain.said) || !slices.Equal(quick.appliedValues, plain.appliedValues) {
			t.Fatalf("the shortcut said %v and applied %v;\nthe library said %v and applied %v", quick.said, quick.appliedValues, plain.said, plain.appliedValues)
		}
	})
	if shortcuts == 0 {
		t.Error("the shortcut was never taken")
	}
}

func TestARunIsStoredOnceAndAppliedWhenItIsFull(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2, entry{})
	stored := len(r.records)
	for n := range runEntriesMax {
		r.expect(r.applied.Index == 1, "a run of %d was shown to the library", n)
		r.hear(r.next(r.log.last().Index, entry{}))
	}
	r.expect(r.applied.Index == 1+runEntriesMax, "a full run was applied only up to %v", r.applied)
	r.expect(len(r.records) == stored+runEntriesMax, "it took %d records", len(r.records)-stored)
}

func TestWhatIsWaitedForIsNotPutOff(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2, seal)
	r.restart()
	r.follow(2)
	r.hear(r.next(2, entry{}))
	r.expect(r.config.Index == 2, "a change of members from before the restart waits")
	r.hear(r.next(3))
	r.expect(r.applied.Index == 3, "a commit that came alone waits")
	r.impatient = true
	r.hear(r.next(4, entry{}))
	r.expect(r.applied.Index == 4, "a client waits")
}

func TestOnlyThePresentLeaderKeepsAFollowerLoyal(t *testing.T) {
	r := newRig(t, 3)
	r.follow(3, entry{})
	for range 2 * electionTicks {
		r.hear(r.next(1, entry{}))
		r.tick(1)
		r.expect(r.leader == 2, "entries are no sign of life")
	}
	r.hear(Message{Kind: PreVote, From: 2, Term: 3})
	r.expect(r.leader == 2, "the leader's own old campaign unseated it")
	for range electionTicks {
		r.hear(Message{Kind: Heartbeat, From: 3, Term: 2})
		r.tick(1)
	}
	r.expect(r.leader == 0, "an earlier leader passes for the present one")
}

// Either would keep it loyal to a leader that may be gone.
func TestAFollowerIgnoresWhatWasOvertakenOrHasWaitedInAQueue(t *testing.T) {
	r := newRig(t, 3)
	beat := Message{Kind: Heartbeat, From: 2, Term: 2, Hint: 5}
	r.hear(beat)
	r.sent, r.late = nil, 2
	entries := r.next(0, entry{})
	entries.Hint = beat.Hint
	r.hear(beat, entries, Message{Kind: Confirm, From: 2, Term: 2, Index: 1})
	r.late = 0
	beat.Hint--
	r.hear(beat)
	r.expect(len(r.sent) == 0, "it sent %v", r.sent)
	r.late = 3
	r.hear(Message{Kind: Vote, From: 3, Term: 3, LogTerm: 1, Index: 1, Transfer: true})
	r.expect(r.vote == 3, "it ignores all that has waited, not only a leader's word")
}

// Heartbeats pass the appends that wait for a full link.
func TestAnAppendThatWasOvertakenIsTakenButIsNoSignOfLife(t *testing.T) {
	r := newRig(t, 3)
	r.hear(Message{Kind: Heartbeat, From: 2, Term: 2, Hint: 5})
	r.tick(patienceTicks - 1)
	before := r.LogEnd()
	r.hear(r.next(0, entry{}))
	r.expect(r.LogEnd().Index == before.Index+1, "it did not take the entry")
	r.tick(1)
	r.expect(r.leader == 0, "it took that for a sign of life")
	r.hear(r.next(0, entry{}))
	r.expect(r.leader == 0, "a straggler made it loyal again")
}

func TestALeaderThatAsksWhoLeadsHasSteppedDown(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2)
	r.hear(Message{Kind: Ask, From: 2})
	r.expect(r.Leader() == 0, "it still follows %d", r.Leader())
}
