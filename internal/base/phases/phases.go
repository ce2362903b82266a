// Package phases says where the time goes in things that happen often, such as requests.
//
// It sorts them by how long they took, and adds up each phase apart for each length. So it can say
// what a typical one spent its time on, and what the slowest did, which a histogram for each phase cannot.
package phases

import (
	"math"
	"slices"
	"sync"
	"time"
)

// Lengths fall into classes, which double from a microsecond in so many steps.
const (
	stepsPerDoubling = 8
	classes          = 24 * stepsPerDoubling
)

func classOf(length time.Duration) int {
	return min(int(stepsPerDoubling*math.Log2(max(1, float64(length)/float64(time.Microsecond)))), classes-1)
}

// A Sum is the time that so many things spent in each phase.
type Sum struct {
	Count float64         `json:"count,omitempty"`
	Times []time.Duration `json:"ns,omitempty"`
}

func (s *Sum) add(other Sum, weight float64) {
	s.Count += weight * other.Count
	for i, t := range other.Times {
		if i == len(s.Times) {
			s.Times = append(s.Times, 0)
		}
		s.Times[i] += time.Duration(weight * float64(t))
	}
}

// Mean returns the time that one of them spent in the phase.
func (s Sum) Mean(phase int) time.Duration {
	if s.Count <= 0 || phase >= len(s.Times) {
		return 0
	}
	return time.Duration(float64(s.Times[phase]) / s.Count)
}

// A Table has the sums for one kind of thing.
type Table struct {
	Of      string   `json:"of"`
	Phases  []string `json:"phases"`
	Classes []Sum    `json:"classes"` // The shortest are first.
}

// Add takes in another table of the same kind, so many times. A weight of -1 takes an earlier reading away.
func (t *Table) Add(other Table, weight float64) {
	t.Of, t.Phases = other.Of, other.Phases
	for i, class := range other.Classes {
		if i == len(t.Classes) {
			t.Classes = append(t.Classes, Sum{})
		}
		t.Classes[i].add(class, weight)
	}
}

// Between sums up the things between two ranks, from 0 for the quickest to 1 for the slowest.
func (t Table) Between(from, to float64) (sum Sum) {
	var all, below float64
	for _, class := range t.Classes {
		all += class.Count
	}
	for _, class := range t.Classes {
		if within := min(below+class.Count, to*all) - max(below, from*all); within > 0 {
			sum.add(class, within/class.Count)
		}
		below += class.Count
	}
	return sum
}

// A Recorder fills a table. It may be used from any goroutine.
type Recorder struct {
	mu    sync.Mutex
	table Table
}

// NewRecorder returns one for things with these phases.
func NewRecorder(of string, phases ...string) *Recorder {
	return &Recorder{table: Table{Of: of, Phases: phases, Classes: make([]Sum, classes)}}
}

// Record takes one thing's length, and the time of each of its phases.
func (r *Recorder) Record(length time.Duration, times ...time.Duration) {
	class := classOf(length)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.table.Classes[class].add(Sum{1, times}, 1)
}

// Table returns a copy of all that has been recorded.
func (r *Recorder) Table() Table {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.table
	t.Classes = slices.Clone(t.Classes)
	for i := range t.Classes {
		t.Classes[i].Times = slices.Clone(t.Classes[i].Times)
	}
	return t
}
