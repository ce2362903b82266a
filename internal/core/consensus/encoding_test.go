package consensus

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

func someEntries() []*pb.Entry {
	return raftEntries(2, 2, func(i int) entry { return entry{term: 3, data: []byte{byte(i)}} })
}

func FuzzDecodeMessage(f *testing.F) {
	config := membership.Config{Voters: []membership.ID{1, 2}, Outgoing: []membership.ID{1, 3}, Learners: []membership.ID{4}}
	for _, m := range []Message{
		{Kind: Append, Group: 7, From: 1, To: 2, Term: 3, Index: 1, Commit: 1, Entries: someEntries()},
		{Kind: Confirm, Term: 3, Index: 9},
		{Kind: Report, Config: &config, Leader: 2},
	} {
		f.Add(m.Append(nil))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second Message
		if d := wire.NewDecoder(input); first.Decode(&d) != nil {
			return
		}
		encoded := first.Append(nil)
		if d := wire.NewDecoder(encoded); second.Decode(&d) != nil || d.More() || !bytes.Equal(second.Append(nil), encoded) {
			t.Fatalf("%+v came back as %+v", first, second)
		}
	})
}

func FuzzReplay(f *testing.F) {
	base := (&membership.Config{Voters: []membership.ID{1}}).Append(wire.AppendUints(nil, recordBase, 7, 1, 0, 0, 1, 1))
	base = appendEntries(wire.AppendUints(base, 3, 1, 2, 0, 2), someEntries())
	if rec := (Replay{}); rec.Add(1, base) != nil || rec[7].log.last() != (Position{3, 3}) {
		f.Fatal("the seed is not a valid record")
	}
	f.Add(wire.AppendUints(nil, recordStanding, 7, uint64(recovery.Suspect)))
	f.Add(appendEntries(wire.AppendUints(nil, recordEntries, 7, 3, 1, 2, 0, 3), someEntries()))
	f.Fuzz(func(t *testing.T, record []byte) {
		rec := Replay{}
		if rec.Add(1, base) != nil || rec.Add(2, record) != nil {
			return
		}
		for _, s := range rec.Replicas() {
			if s.commit < s.snapshot.Index || s.commit > s.log.last().Index {
				t.Fatalf("group %d has commit %d outside its log", s.Group, s.commit)
			}
		}
	})
}

// The library would take a message with no term for one of its own, and has kinds that no peer may send.
func TestOnlyAKnownKindOfMessageIsDecoded(t *testing.T) {
	for _, tc := range []struct {
		Message
		ok bool
	}{
		{Message{Kind: Heartbeat}, false}, {Message{Term: 1}, false}, {Message{Kind: Install + 1, Term: 1}, false},
		{Message{Kind: Report, Config: &membership.Config{}, Leader: 2}, true},
	} {
		var got Message
		if d := wire.NewDecoder(tc.Append(nil)); got.Decode(&d) == nil != tc.ok || got.Leader != tc.Leader {
			t.Errorf("kind %d of term %d came back as %#v", tc.Kind, tc.Term, got)
		}
	}
}
