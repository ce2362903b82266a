package consensus

import "slices"

const (
	chunkBytesMax  = 32 << 10
	spareChunksMax = 2 // So many that have been trimmed are kept from one trimming to the next.
)

// chunks hold the data of a log's entries. Every write passes through them, so they
// are used again: as garbage, they would bring on a collection every few seconds.
type chunks struct {
	open     chunk
	filled   []chunk // The oldest is first.
	finished uint64  // The machine has finished with the entries up to this index.
	lent     lent
}

// lent has the lists of the Entries that the machine has been given since it last finished.
type lent struct {
	entries []logged
	pieces  [][]byte
}

type chunk struct {
	data []byte
	last uint64 // This is the index of its latest entry. Any with a higher one has been replaced.
}

// keep copies an entry's data to the end of a buffer. The copy lasts until the entry has been both trimmed and finished with.
func (l *log) keep(index uint64, data []byte) (buffer []byte) {
	open := &l.open
	if len(data) > chunkBytesMax {
		return slices.Clone(data)
	}
	if len(data) > cap(open.data)-len(open.data) {
		l.replaceChunk(len(data))
	}
	open.data, open.last = append(open.data, data...), index
	buffer = open.data
	if len(open.data) == cap(open.data) { // Otherwise it would outlast its entries.
		l.closeChunk()
	}
	return buffer
}

func (l *log) closeChunk() {
	if cap(l.open.data) == chunkBytesMax && l.finished > 0 { // A log that is being replayed has no machine yet.
		l.filled = append(l.filled, l.open)
	}
	l.open = chunk{}
}

func (l *log) replaceChunk(bytes int) {
	l.closeChunk()
	if len(l.filled) > 0 && l.filled[0].last <= min(l.base.Index, l.finished) {
		l.open.data = l.filled[0].data[:0]
		l.forgetChunks(1)
	} else {
		l.open.data = make([]byte, 0, max(bytes, int(min(l.bytes, chunkBytesMax))))
	}
}

// shedChunks lets go of trimmed chunks that no new entry has needed.
func (l *log) shedChunks() {
	trimmed := 0
	for trimmed < len(l.filled) && l.filled[trimmed].last <= l.base.Index {
		trimmed++
	}
	l.forgetChunks(max(0, trimmed-spareChunksMax))
}

func (l *log) forgetChunks(oldest int) {
	clear(l.filled[:oldest])
	l.filled = l.filled[oldest:]
}

// Finished says that the machine keeps none of the Entries that it has been given.
func (r *Replica) Finished() {
	l := &r.log
	clear(l.lent.pieces)
	l.finished, l.lent = r.applied.Index, lent{l.lent.entries[:0], l.lent.pieces[:0]}
}
