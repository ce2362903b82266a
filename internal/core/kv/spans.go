package kv

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// A Span is a stretch of Unix milliseconds, both ends included, in which tokens were made that have run.
type Span struct {
	From, To int64
	closesAt int64 // the millisecond of log time at which the first of their records expires
}

// spansMax bounds the memory of forgotten tokens. Each leap of the clocks needs one span, for a while.
const spansMax = 32

// Spans are in order, and do not overlap. They only ever come to cover more.
type Spans []Span

func (spans Spans) cover(made int64) bool {
	if len(spans) == 0 || spans[len(spans)-1].To < made { // as with nearly every token
		return false
	}
	i := sort.Search(len(spans), func(i int) bool { return spans[i].To >= made })
	return spans[i].From <= made
}

// add returns spans that also cover one that has closed by now, in log time.
func (spans Spans) add(closed Span, now int64) Spans {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].From > closed.From })
	spans = slices.Insert(spans, i, closed)
	for len(spans) > 1 {
		i, worth := spans.leastGap(now)
		if worth > 0 && len(spans) <= spansMax {
			break
		}
		a, b := spans[i], spans[i+1]
		spans = slices.Replace(spans, i, i+2, Span{a.From, max(a.To, b.To), max(a.closesAt, b.closesAt)})
	}
	return spans
}

// leastGap returns the span after which the gap is least worth keeping: the narrowest for its age. Steady clocks
// leave gaps that log time has crossed too. A leap leaves one that it has not, and the true time may be in there.
func (spans Spans) leastGap(now int64) (at int, least float64) {
	least = math.Inf(1)
	for i, b := range spans[1:] {
		a := spans[i]
		age := now - max(a.closesAt, b.closesAt) + RetryWindowMillis
		if worth := float64(b.From-a.To-1) / float64(age); worth < least {
			at, least = i, worth
		}
	}
	return at, least
}

// tokenTimes is when the tokens were made that have run: each is in an open span or a closed one.
type tokenTimes struct {
	open    Spans // one for each second of tokens' time, so never more than there are records
	closed  Spans
	soonest int64 // no open span closes before this
}

func (t tokenTimes) clone() tokenTimes {
	return tokenTimes{slices.Clone(t.open), slices.Clone(t.closed), t.soonest}
}

// closedUntil returns the end of the last closed span, or less than any time.
func (t tokenTimes) closedUntil() int64 {
	if len(t.closed) == 0 {
		return -1
	}
	return t.closed[len(t.closed)-1].To
}

// note takes in a token that has run, and whose record has the given expiry.
func (t *tokenTimes) note(made, expiry int64) {
	i, found := slices.BinarySearchFunc(t.open, made/1000, func(s Span, second int64) int { return cmp.Compare(s.From/1000, second) })
	if !found {
		t.open = slices.Insert(t.open, i, Span{made, made, expiry})
	}
	s := &t.open[i]
	*s = Span{min(s.From, made), max(s.To, made), min(s.closesAt, expiry)}
	t.soonest = min(t.soonest, expiry)
}

// closeDue closes each span in which a record has expired.
func (t *tokenTimes) closeDue(now int64) {
	if now < t.soonest {
		return
	}
	t.soonest = Never
	due := func(s Span) bool { return s.closesAt <= now }
	for _, s := range t.open {
		if due(s) {
			t.closed = t.closed.add(s, now)
		} else {
			t.soonest = min(t.soonest, s.closesAt)
		}
	}
	t.open = slices.DeleteFunc(t.open, due)
}

// Tokens returns spans that cover every token that has run here, or in a cluster from which this one was restored.
func (s *State) Tokens() (all Spans) {
	for _, span := range slices.Concat(s.ran.closed, s.ran.open) {
		span.closesAt = min(0, span.closesAt-s.now.Milliseconds()) // each group has a log time of its own
		all = all.add(span, 0)
	}
	return all
}

// Union returns spans that cover all of several groups' Tokens.
func Union(groups ...Spans) (all Spans) {
	for _, span := range slices.Concat(groups...) {
		all = all.add(span, 0)
	}
	return all
}
