package auditlog

import (
	"maps"
	"slices"
	"time"
)

// Anyone can cause refusals without end, so within one period, only the first of equal events gets a line, and the rest are counted.
// Each user has an allowance of different events for each kind, and each host a part of that. So a flood uses up nobody else's.
const (
	period = time.Minute

	hostLinesMax    = 16
	refusalLinesMax = 64
	otherLinesMax   = 1024 // These need a right password, and a user may have many machines.
)

// A line is an event as the file has it.
type line struct {
	Time time.Time `json:"time"`
	Event
	// Count is set in a line that sums up so many events, which have no lines of their own. Time is then that of the last.
	Count int64 `json:"count,omitempty"`
}

// A throttle decides which events of one period get lines. The zero value is ready.
type throttle struct {
	written  map[Event]bool
	used     map[Event]int // The lines of each allowance, by the fields that its events have in common.
	withheld map[Event]line
}

// admit reports whether the event gets a line now.
func (t *throttle) admit(e Event, now time.Time) bool {
	linesMax := otherLinesMax
	switch {
	case e.isRefusal():
		linesMax = refusalLinesMax
	case e.Kind != Login && !e.Routine:
		return true
	}
	if t.written == nil {
		*t = throttle{map[Event]bool{}, map[Event]int{}, map[Event]line{}}
	}
	e = e.fromAnyPort()
	ofUser, ofHost := Event{Kind: e.Kind, User: e.User}, Event{Kind: e.Kind, User: e.User, Address: e.Address}
	switch {
	case t.written[e]:
	case t.used[ofHost] == hostLinesMax:
		e = ofHost
	case t.used[ofUser] == linesMax:
		e = ofUser
	default:
		t.written[e] = true
		t.used[ofHost]++
		t.used[ofUser]++
		return true
	}
	t.withheld[e] = line{now, e, t.withheld[e].Count + 1}
	return false
}

// endPeriod returns the lines that sum up what was withheld.
func (t *throttle) endPeriod() []line {
	sums := slices.SortedFunc(maps.Values(t.withheld), func(a, b line) int { return a.Time.Compare(b.Time) })
	*t = throttle{}
	return sums
}
