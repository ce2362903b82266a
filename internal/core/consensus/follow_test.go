package consensus

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/placement"
)

// A rig is the host and the machine of one follower, node 1.
type rig struct {
	Host
	*Replica
	libraryOnly bool // an impatient machine keeps the replica from the shortcut

	records       [][]byte // one batch each
	synced        uint64
	said          map[string]bool
	appliedValues []string
}

func newRig(libraryOnly bool) *rig {
	r := &rig{libraryOnly: libraryOnly, said: map[string]bool{}}
	first := placement.Group{Members: []placement.NodeID{1, 2, 3}, Epoch: 1}
	r.Replica = New(r, r, Founding(7, 1, first), first)
	return r
}

func (r *rig) Self() placement.NodeID                     { return 1 }
func (r *rig) Now() time.Duration                         { return 0 }
func (r *rig) Random() uint64                             { return 1 }
func (r *rig) Health(placement.NodeID) Health             { return Health{} }
func (r *rig) Logger() *slog.Logger                       { return slog.New(slog.DiscardHandler) }
func (r *rig) DiscardSnapshots(placement.GroupID, uint64) {}
func (r *rig) Synced() uint64                             { return r.synced }
func (r *rig) Send(m *Message)                            { r.said[m.String()] = true }
func (r *rig) Impatient() bool                            { return r.libraryOnly }
func (r *rig) Restore()                                   {}
func (r *rig) Deposed()                                   {}

func (r *rig) Write(record []byte) uint64 {
	r.records = append(r.records, slices.Clone(record))
	return uint64(len(r.records))
}

func (r *rig) Apply(entries Entries) {
	for at, data := range entries.All() {
		r.appliedValues = append(r.appliedValues, fmt.Sprint(at, data))
	}
}

// onDisk describes what a restart would find.
func (r *rig) onDisk(t *rapid.T) string {
	replay := Replay{}
	for i, record := range r.records {
		if err := replay.Add(uint64(i+1), record); err != nil {
			t.Fatal(err)
		}
	}
	s, changeBefore := replay[7], uint64(0)
	for i, e := range s.log.entries {
		if e.kind == pb.EntryNormal {
			continue
		}
		if s.commit < changeBefore {
			t.Fatalf("the disk has a change of members without the commit of the one at %d", changeBefore)
		}
		changeBefore = s.log.base.Index + 1 + uint64(i)
	}
	return fmt.Sprint(s.term, s.vote, s.log.entries)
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
	seal, _ := proto.Marshal(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{{Type: pb.ConfChangeUpdateNode.Enum(), NodeId: new(uint64(1))}}})
	shortcuts := 0
	rapid.Check(t, func(t *rapid.T) {
		quick, plain := newRig(false), newRig(true)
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
					write(entry{kind: pb.EntryConfChangeV2, data: seal})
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
