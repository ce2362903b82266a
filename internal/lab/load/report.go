package load

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/history"
)

// A Report is what the customers saw in the measured time of one run, or of several side by side.
type Report struct {
	Elapsed time.Duration `json:"elapsed_ns"`
	Split                 // without the hot seat
	HotSeat Split         `json:"hot_seat"`

	Changed int64 `json:"changed"` // writes that changed something
	Unknown int64 `json:"unknown"` // failures that may have taken effect
	Retried int64 `json:"retried"` // requests sent more than once, warm-up included

	// Failures is how long it took to learn of a failure, and Lateness how long after they were
	// due requests were sent. Lateness is the generator's fault, unless every client was busy.
	Failures   Waits  `json:"failures"`
	Lateness   Waits  `json:"lateness"`
	FirstError string `json:"first_error,omitempty"`

	Seconds []Second `json:"seconds"`
}

// Split is the waits of some requests, by kind.
type Split struct {
	Reads  Waits `json:"reads"`
	Writes Waits `json:"writes"`
}

// A Second holds the requests that were due in it, and counts the answers that came in it.
type Second struct {
	Split
	Answers int64 `json:"answers"`
}

func (s *Split) add(r *request, wait time.Duration) {
	if r.action.writes() {
		s.Writes.add(wait, r.answered())
	} else {
		s.Reads.add(wait, r.answered())
	}
}

func (s *Split) merge(other Split) {
	s.Reads.Merge(other.Reads)
	s.Writes.Merge(other.Writes)
}

// All returns the reads and the writes together.
func (s Split) All() (all Waits) {
	all.Merge(s.Reads)
	all.Merge(s.Writes)
	return all
}

// measured returns the requests that were due from one time up to another, within the measured time.
func (run *Run) measured(from, until time.Duration) []request {
	load := run.table[run.preloads:]
	at := func(due time.Duration) int {
		i, _ := slices.BinarySearchFunc(load, min(max(due, 0), run.elapsed), func(r request, due time.Duration) int { return cmp.Compare(r.due, due) })
		return i
	}
	return load[at(from):at(until)]
}

// Report sums up the run, once Drive has returned.
func (run *Run) Report() *Report {
	report := &Report{Elapsed: run.elapsed, Retried: run.retried.Load(), Seconds: make([]Second, (run.elapsed+time.Second-1)/time.Second)}
	if err := run.firstError.Load(); err != nil {
		report.FirstError = (*err).Error()
	}
	for i := run.preloads; i < len(run.table); i++ {
		if at := run.table[i].returned - run.start; run.table[i].answered() && at >= 0 && at < run.elapsed {
			report.Seconds[at/time.Second].Answers++
		}
	}
	requests := run.measured(0, run.elapsed)
	for i := range requests {
		r := &requests[i]
		wait := run.wait(r)
		report.Seconds[r.due/time.Second].add(r, wait)
		report.Lateness.add(r.call-run.start-r.due, true)
		if r.seat == run.seats.hot() {
			report.HotSeat.add(r, wait)
		} else {
			report.add(r, wait)
		}
		if !r.answered() {
			report.Failures.add(wait, true)
		}
		switch {
		case r.outcome == history.Unknown:
			report.Unknown++
		case r.outcome == history.OK && r.action.writes():
			report.Changed++
		}
	}
	return report
}

// Merge adds a run that had the same start.
func (r *Report) Merge(other *Report) {
	r.Elapsed = max(r.Elapsed, other.Elapsed)
	r.merge(other.Split)
	r.HotSeat.merge(other.HotSeat)
	r.Changed += other.Changed
	r.Retried += other.Retried
	r.Unknown += other.Unknown
	r.Failures.Merge(other.Failures)
	r.Lateness.Merge(other.Lateness)
	r.FirstError = cmp.Or(r.FirstError, other.FirstError)
	for i, second := range other.Seconds {
		if i == len(r.Seconds) {
			r.Seconds = append(r.Seconds, Second{})
		}
		r.Seconds[i].merge(second.Split)
		r.Seconds[i].Answers += second.Answers
	}
}

// Answered is the number of requests that got an answer, and Failed the number that did not.
func (r *Report) Answered() int64 { return r.All().Answered() + r.HotSeat.All().Answered() }
func (r *Report) Failed() int64   { return r.Failures.Count() }

// Answers is the number of answers that came within the measured time. Under overload that is
// fewer than Answered, since a backlog is worked off afterwards.
func (r *Report) Answers() (n int64) {
	for _, second := range r.Seconds {
		n += second.Answers
	}
	return n
}

// WorstSecond returns the highest p99 of any one second, for reads and for writes.
func (r *Report) WorstSecond() (reads, writes Millis) {
	for _, second := range r.Seconds {
		reads, writes = max(reads, second.Reads.P(99)), max(writes, second.Writes.P(99))
	}
	return reads, writes
}

// A store has recovered once, for calmFor on end, 99% of the requests due in each calmStep are
// answered within calmWait.
const (
	calmWait = 50 * time.Millisecond
	calmStep = 50 * time.Millisecond
	calmFor  = time.Second
)

// Recovery returns how long after a disturbance, at the given time from the start, the store was
// calm again and had answered the backlog. It is 0 if the customers noticed nothing.
func (run *Run) Recovery(at time.Duration) Millis {
	// Requests that were in progress at that moment are part of the backlog.
	calmSince, drained, lastEnd := at-calmStep, at, at
	for from := calmSince; from < calmSince+calmFor; from += calmStep {
		if from >= run.elapsed {
			return Never
		}
		requests, slow := run.measured(from, from+calmStep), 0
		for i := range requests {
			r := &requests[i]
			if !r.answered() || run.wait(r) > calmWait {
				slow++
			}
			lastEnd = max(lastEnd, r.returned-run.start)
		}
		if slow*100 > len(requests) {
			calmSince, drained = from+calmStep, lastEnd
		}
	}
	return MillisOf(drained - at)
}
