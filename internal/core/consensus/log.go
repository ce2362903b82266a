package consensus

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/base/fifo"
)

// A Position names one entry of a group's log.
type Position struct{ Term, Index uint64 }

// behind reports whether a log that ends at p is less up to date than one that ends at q.
func (p Position) behind(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

type entry struct {
	term uint64
	kind pb.EntryType
	data []byte
}

const (
	entryBytesOverhead = 40
	noLimit            = math.MaxUint64
)

func (e entry) size() int64 { return int64(len(e.data)) + entryBytesOverhead }

// A log is the recent end of a group's Raft log, in memory. The disk is read
// only at a restart.
type log struct {
	base    Position // of the entry before entries[0]
	entries []logged
	memory  fifo.Memory[logged]
	pieces  pieces
	bytes   int64
	chunks
}

func (l *log) last() Position {
	if n := len(l.entries); n > 0 {
		return Position{l.entries[n-1].term, l.base.Index + uint64(n)}
	}
	return l.base
}

// at returns an entry that the log has.
func (l *log) at(index uint64) entry { return l.pieces.open(l.entries[index-l.base.Index-1]) }

// termAt returns 0 for an index that is outside the log and its base.
func (l *log) termAt(index uint64) uint64 {
	switch {
	case index < l.base.Index || index > l.last().Index:
		return 0
	case index == l.base.Index:
		return l.base.Term
	}
	return l.entries[index-l.base.Index-1].term
}

// append copies the entries in, in place of any from the same index on.
func (l *log) append(entries []*pb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	first := entries[0].GetIndex()
	if first <= l.base.Index || first > l.last().Index+1 {
		return fmt.Errorf("entry %d does not fit a log of (%d, %d]", first, l.base.Index, l.last().Index)
	}
	kept := first - l.base.Index - 1
	for _, e := range l.entries[kept:] {
		l.bytes -= e.size()
	}
	if kept < uint64(len(l.entries)) {
		l.entries = l.entries[:kept]
		l.pieces.fit(l.entries)
	}
	for _, e := range entries {
		added := l.pieces.add(e, l.keep(e.GetIndex(), e.Data))
		l.entries, l.bytes = l.memory.Append(l.entries, added), l.bytes+added.size()
	}
	return nil
}

// trim forgets the oldest entries, none past the index, until the rest fit.
func (l *log) trim(index uint64, bytesMax int64) {
	l.shedChunks()
	for l.bytes > bytesMax && l.base.Index < index {
		l.base, l.bytes = Position{l.entries[0].term, l.base.Index + 1}, l.bytes-l.entries[0].size()
		l.entries = l.entries[1:]
	}
	l.pieces.fit(l.entries)
}

// bytesIn is the size of the entries of (lo, hi].
func (l *log) bytesIn(lo, hi uint64) (bytes int64) {
	for _, e := range l.entries[lo-l.base.Index : hi-l.base.Index] {
		bytes += e.size()
	}
	return bytes
}

// slice returns the entries of [lo, hi), or as many as fit, but at least one.
func (l *log) slice(lo, hi, bytesMax uint64) []*pb.Entry {
	return l.sliceIn(new(boxes), lo, hi, bytesMax)
}

func (l *log) sliceIn(b *boxes, lo, hi, bytesMax uint64) []*pb.Entry {
	entries := l.entries[lo-l.base.Index-1 : hi-l.base.Index-1]
	n := 0
	for bytes := uint64(0); n < len(entries); n++ {
		// A term's first entry is empty, and goes along with a large probe instead of waiting a round trip for its answer.
		if bytes += uint64(entries[n].size()); bytes > bytesMax && n > 0 && entries[n].bytes > 0 {
			break
		}
	}
	return b.pack(lo, n, func(i int) entry { return l.pieces.open(entries[i]) })
}

// storage shows a replica to the library.
type storage struct{ *Replica }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.term), Vote: new(uint64(s.vote)), Commit: new(s.commit)}, confState(&s.config), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }
func (s storage) LastIndex() (uint64, error)  { return s.seenIndex(), nil }

func (s storage) Entries(lo, hi, bytesMax uint64) ([]*pb.Entry, error) {
	if lo <= s.log.base.Index {
		return nil, raft.ErrCompacted
	}
	return s.discount(s.log.sliceIn(&s.boxes, lo, hi, bytesMax)), nil
}

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.Index:
		return 0, raft.ErrCompacted
	case index > s.log.last().Index:
		return 0, raft.ErrUnavailable
	}
	return s.log.termAt(index), nil
}

// Snapshot promises the state as it is now; see sendPromisedSnapshot.
func (s storage) Snapshot() (*pb.Snapshot, error) { return raftSnapshot(s.applied, &s.config), nil }
