package load

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/history"
)

// A rowSet has the rows whose requests have ended, and so may be read while the run goes on.
type rowSet []atomic.Uint64

func newRowSet(rows int) rowSet { return make(rowSet, rows/64+1) }

func (s rowSet) add(at row)      { s[at/64].Or(1 << (at % 64)) }
func (s rowSet) has(at row) bool { return s[at/64].Load()&(1<<(at%64)) != 0 }

// NoteFault puts a fault in the history. If it has no end yet, note it again when it has.
func (run *Run) NoteFault(what string, from, to time.Time) {
	fault := history.Fault{What: what, Start: int64(from.Sub(run.epoch)), End: math.MaxInt64}
	if !to.IsZero() {
		fault.End = int64(to.Sub(run.epoch))
	}
	run.faultsMu.Lock()
	defer run.faultsMu.Unlock()
	run.faults = append(run.faults, fault)
}

// Faults returns all that have been noted.
func (run *Run) Faults() []history.Fault {
	run.faultsMu.Lock()
	defer run.faultsMu.Unlock()
	return slices.Clone(run.faults)
}

// A Stream writes what Record would, but while the run goes on, and with watermarks. It only reads
// the table, so a slow reader cannot hold up a request.
type Stream struct {
	run    *Run
	w      *history.Writer
	op     history.Op
	next   int // in the table
	faults int
}

// Stream writes the preload. Call it before Drive.
func (run *Run) Stream(w *history.Writer) *Stream {
	s := &Stream{run: run, w: w}
	s.writeEnded(run.table[:run.preloads], run.now(), func(*request) { s.writeNext() })
	return s
}

// writeEnded writes requests that have all ended. No later one is called before end.
func (s *Stream) writeEnded(requests []request, end time.Duration, write func(*request)) {
	const stretch = 256
	marks := make([]time.Duration, len(requests)/stretch+1)
	for i := len(requests) - 1; i >= 0; i-- {
		if i%stretch == stretch-1 || i == len(requests)-1 {
			marks[i/stretch] = end
		}
		if requests[i].client != 0 {
			end = min(end, requests[i].call)
		}
	}
	for i := range requests {
		write(&requests[i])
		if i%stretch == stretch-1 || i == len(requests)-1 {
			s.w.Watermark(int64(marks[i/stretch]))
		}
	}
}

func (s *Stream) writeNext() {
	r := &s.run.table[s.next]
	if s.next++; r.client != 0 {
		s.w.Write(s.run.describe(r, row(s.next), &s.op))
	}
}

// CatchUp writes requests in the order due, as far as the first that has not ended. None is sent
// before it is due, which gives the watermark. The measured time began at start.
func (s *Stream) CatchUp(start time.Time) {
	const rowsPerWatermark = 10_000
	run := s.run
	s.writeFaults()
	for written := rowsPerWatermark; written == rowsPerWatermark; {
		for written = 0; written < rowsPerWatermark && s.next < len(run.table) && run.ended.has(row(s.next+1)); written++ {
			s.writeNext()
		}
		if s.next < len(run.table) {
			s.w.Watermark(int64(min(start.Sub(run.epoch)+run.table[s.next].due, run.now())))
		}
	}
}

func (s *Stream) writeFaults() {
	for _, fault := range s.run.Faults()[s.faults:] {
		s.w.Fault(fault)
		s.faults++
	}
}

// End writes all that is left, once Drive and any Sweep have returned.
func (s *Stream) End() {
	run := s.run
	s.writeFaults()
	swept := run.now()
	for i := range run.swept {
		if run.swept[i].answered() {
			swept = min(swept, run.swept[i].call)
		}
	}
	s.writeEnded(run.table[s.next:], swept, func(*request) { s.writeNext() })
	s.writeEnded(run.swept, run.now(), func(coach *request) { run.describeSweep(coach, &s.op, s.w.Write) })
	s.w.Watermark(history.End)
}
