package kv

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// A steadyClient writes at a steady pace, by a clock that the nodes share.
type steadyClient struct {
	*State
	now    time.Duration
	serial uint64
}

// write goes on for a length of time, with all clocks off by so much, and returns for how long it was refused.
func (c *steadyClient) write(length, gap, off time.Duration) (refused time.Duration) {
	for end := c.now + length; c.now < end; c.now += gap {
		wall := today + (c.now + off).Milliseconds()
		c.serial++
		c.Advance(Stamp{Log: c.now, Agreed: wall})
		if do(c.State, increment(tokenAt(wall, c.serial))) == TokenTooOld.String() {
			refused += gap
		}
	}
	return refused
}

func TestALeapOfAllClocksCostsOnlyTheTimeThatItsTokensTook(t *testing.T) {
	for _, gap := range []time.Duration{70 * time.Millisecond, 1700 * time.Millisecond} {
		for _, lasts := range []time.Duration{2 * time.Second, 10 * time.Minute} {
			t.Run(fmt.Sprint("a write every ", gap, " for ", lasts), func(t *testing.T) {
				const leap = 20 * time.Minute
				c := &steadyClient{State: New()}
				c.write(2*spansMax*24*time.Hour, 24*time.Hour, 0) // gaps that are wider than the leap
				c.write(time.Minute, gap, 0)
				if refused := c.write(lasts, gap, leap) + c.write(leap-lasts-gap, gap, 0); refused > 0 {
					t.Errorf("refused for %v, before the time that it had leapt to", refused)
				}
				c.State = reload(t, c.State)
				if refused := c.write(2*lasts+time.Minute, gap, 0); refused > lasts+gap {
					t.Errorf("refused for %v", refused)
				}
			})
		}
	}
}

func TestABackupTakenDuringALeapLeavesTheTrueTimeOpen(t *testing.T) {
	var groups []Spans
	for g := range 60 {
		c := &steadyClient{State: New(), now: time.Duration(g) * 7 * time.Millisecond}
		c.write(time.Minute, 900*time.Millisecond, 0)
		c.write(time.Minute, 900*time.Millisecond, 5*time.Minute)
		groups = append(groups, c.Tokens())
	}
	spans := Union(groups...)
	if len(spans) > spansMax || spans.cover(today+61_000) || spans.cover(today+359_000) {
		t.Fatalf("spans are %v", spans)
	}
}

func TestRecordsGoByLogTimeWhateverTheClocksSay(t *testing.T) {
	s := New()
	s.Advance(Stamp{Agreed: today})
	for i := range int64(100) {
		do(s, increment(tokenAt(today+i*300, 1)))
	}
	s.Advance(Stamp{Log: time.Minute, Agreed: today - yearMillis})
	if s.retries.records > 0 || len(s.ran.open) > 0 || len(s.ran.closed) > spansMax {
		t.Fatalf("%d records are left, and %v", s.retries.records, s.ran)
	}
}

func TestAClientThatIsAheadClosesNoTimeThatOthersNeed(t *testing.T) {
	s := New()
	for now := int64(0); now < 200_000; now += 100 {
		s.Advance(Stamp{Log: time.Duration(now) * time.Millisecond, Agreed: today + now})
		for i, skew := range []int64{30_000, 0, -28_000} {
			if got := do(s, increment(tokenAt(today+now+skew, uint64(i)))); got == TokenTooOld.String() {
				t.Fatalf("after %d ms, a client that is off by %d ms is refused", now, skew)
			}
		}
	}
}

func TestSpansStayFewAndNeverUncover(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var spans, added Spans
		for now := range int64(3 * spansMax) {
			from := rapid.Int64Range(0, 2000).Draw(t, "from")
			span := Span{from, from + rapid.Int64Range(0, 9).Draw(t, "length"), now}
			spans, added = spans.add(span, now), append(added, span)
		}
		for _, span := range added {
			for made := span.From; made <= span.To; made++ {
				if len(spans) > spansMax || !spans.cover(made) {
					t.Fatalf("%v should be few, and cover %d", spans, made)
				}
			}
		}
	})
}

// The way that docs/operating.md gives.
func TestClocksThatAreSetBackInSmallStepsCostNothing(t *testing.T) {
	c := &steadyClient{State: New()}
	for off := 5 * time.Minute; off >= 0; off -= 20 * time.Second {
		if refused := c.write(time.Minute, 50*time.Millisecond, off); refused > 0 {
			t.Fatalf("refused for %v when %v ahead", refused, off)
		}
	}
}
