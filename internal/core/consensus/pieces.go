package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A logged is an entry as a log keeps it. It has no pointer, because a busy node keeps hundreds of
// thousands, and to follow one for each was a fifth of a collection's work.
type logged struct {
	term  uint64
	piece int // The number of the piece that has its data. These never fall along a log.
	bytes uint32
	start uint16
	kind  uint8
}

func (e logged) size() int64 { return int64(e.bytes) + entryBytesOverhead }

// pieces are the buffers in which some consecutive entries have their data. Each is a chunk, or the data of one long or empty entry.
// A chunk comes again after each such entry that has interrupted it.
type pieces struct {
	first int // This is the number of all[0].
	all   [][]byte
}

func (p *pieces) last() int { return p.first + len(p.all) - 1 }

// open returns an entry with its data.
func (p *pieces) open(e logged) entry {
	return entry{e.term, pb.EntryType(e.kind), p.all[e.piece-p.first][e.start:][:e.bytes:e.bytes]}
}

// add is for the next entry, whose data is the end of a buffer.
func (p *pieces) add(e *pb.Entry, buffer []byte) logged {
	if len(e.Data) == 0 { // It must not keep a long one's piece alive.
		buffer = nil
	}
	if n := len(p.all); n == 0 || !sameBuffer(p.all[n-1], buffer) {
		p.all = append(p.all, buffer[:cap(buffer)])
	}
	return logged{e.GetTerm(), p.last(), uint32(len(e.Data)), uint16(len(buffer) - len(e.Data)), uint8(e.GetType())}
}

func sameBuffer(a, b []byte) bool { return len(a) > 0 && len(b) > 0 && &a[0] == &b[0] }

// of returns those that some of the entries need.
func (p *pieces) of(entries []logged) pieces {
	if len(entries) == 0 {
		return pieces{first: p.last() + 1}
	}
	first, end := entries[0].piece, entries[len(entries)-1].piece+1
	return pieces{first, p.all[first-p.first : end-p.first]}
}

// fit lets go of all others.
func (p *pieces) fit(entries []logged) {
	needed := p.of(entries)
	from := needed.first - p.first
	clear(p.all[:from])
	clear(p.all[from+len(needed.all):])
	if *p = needed; len(p.all) == 0 {
		p.all = nil
	}
}

// copiedTo appends them to a list, and returns the copy.
func (p pieces) copiedTo(list *[][]byte) pieces {
	from := len(*list)
	*list = append(*list, p.all...)
	return pieces{p.first, slices.Clip((*list)[from:])}
}
