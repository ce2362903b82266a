package phases

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestTheSlowestHaveTheirOwnPhases(t *testing.T) {
	r := NewRecorder("writes", "running", "disk")
	for range 990 {
		r.Record(3*ms, 2*ms, ms)
	}
	for range 10 {
		r.Record(50*ms, 2*ms, 48*ms)
	}
	table := r.Table()
	if typical := table.Between(0.25, 0.75); typical.Mean(1).Round(time.Microsecond) != ms {
		t.Errorf("the typical ones are %+v", typical)
	}
	if slowest := table.Between(0.99, 1); slowest.Mean(1).Round(time.Microsecond) != 48*ms {
		t.Errorf("the slowest are %+v", slowest)
	}
}

func TestAnEarlierReadingCanBeTakenAway(t *testing.T) {
	r := NewRecorder("turns", "running")
	r.Record(time.Hour, time.Hour)
	before := r.Table()
	r.Record(0, 0)
	r.Record(2*ms, 2*ms)
	var since Table
	since.Add(r.Table(), 1)
	since.Add(before, -1)
	if all := since.Between(0, 1); all.Count != 2 || all.Mean(0) != ms {
		t.Errorf("since then there were %+v", all)
	}
}
