package consensus

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/wire"
)

const plainBytes = 10 + entryBytesOverhead

func plainEntries(first uint64, n int) []*pb.Entry {
	return raftEntries(first, n, func(int) entry { return entry{term: 2, data: make([]byte, plainBytes-entryBytesOverhead)} })
}

func TestALogKeepsWithinItsBounds(t *testing.T) {
	r := newRig(t, 3)
	l, shown := &r.log, storage{r.Replica}
	r.expect(l.append(plainEntries(1, 1)) != nil && l.append(plainEntries(3, 1)) != nil, "it took an entry that does not follow on")
	r.expect(l.append(plainEntries(2, 9)) == nil && l.append(plainEntries(5, 3)) == nil, "it refused entries that do")
	l.trim(7, 4*plainBytes)
	r.expect(l.base.Index == 3 && l.last().Index == 7, "it has (%v, %v]", l.base, l.last())

	for bytesMax, want := range map[uint64]int{0: 1, 2*plainBytes - 1: 1, 2 * plainBytes: 2, noLimit: 4} {
		entries, _ := shown.Entries(4, 8, bytesMax)
		r.expect(len(entries) == want, "%d entries fit in %d bytes", len(entries), bytesMax)
	}
	_, trimmed := shown.Entries(3, 8, noLimit)
	_, before := shown.Term(2)
	_, after := shown.Term(8)
	r.expect(trimmed == raft.ErrCompacted && before == raft.ErrCompacted && after == raft.ErrUnavailable, "got %v, %v and %v", trimmed, before, after)
}

func TestReplayRefusesRecordsThatMakeNoSense(t *testing.T) {
	head := (&membership.Config{}).Append(wire.AppendUints(nil, recordBase, 7, 1, 0, 0, 1, 1))
	base := appendEntries(wire.AppendUints(slices.Clone(head), 2, 0, 1, 0, 2), plainEntries(2, 2))
	progress := func(commit, first uint64) []byte {
		return appendEntries(wire.AppendUints(nil, recordEntries, 7, 2, 0, commit, 0, first), plainEntries(first, 1))
	}
	for name, tc := range map[string]struct {
		record []byte
		good   bool
	}{
		"the next entry":               {progress(4, 4), true},
		"a gap":                        {progress(1, 5), false},
		"a commit past the log":        {progress(5, 4), false},
		"a commit before the snapshot": {progress(0, 4), false},
		"a base that is cut short":     {base[:len(base)-1], false},
		"a base with a gap":            {appendEntries(wire.AppendUints(slices.Clone(head), 2, 0, 1, 0, 3), plainEntries(3, 1)), false},
		"an unknown kind":              {wire.AppendUints(nil, 99, 7, 0), false},
		"an unknown standing":          {wire.AppendUints(nil, recordStanding, 7, 3, 0), false},
	} {
		replay := Replay{}
		if err := replay.Add(1, base); err != nil {
			t.Fatal(err)
		}
		if err := replay.Add(2, tc.record); (err == nil) != tc.good {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestEntriesShareChunksOfBoundedSize(t *testing.T) {
	var l log
	for index := range uint64(chunkBytesMax) {
		if err := l.append(plainEntries(index+1, 1)); err != nil {
			t.Fatal(err)
		}
	}
	if cap(l.open.data) != chunkBytesMax {
		t.Errorf("the latest chunk has %d bytes", cap(l.open.data))
	}
}
