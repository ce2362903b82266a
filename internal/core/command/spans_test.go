package command

import (
	"fmt"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

const spansMax = 32

// A steadyClient writes at a steady pace, by a clock that the nodes share.
type steadyClient struct {
	*leader
	now    time.Duration
	serial uint64
}

// write goes on for a length of time, with all clocks off by so much, and returns for how long it was refused.
func (c *steadyClient) write(length, gap, off time.Duration) (refused time.Duration) {
	for end := c.now + length; c.now < end; c.now += gap {
		wall := today + (c.now + off).Milliseconds()
		c.serial++
		c.Advance(stamp{Log: c.now, Agreed: wall})
		if do(c.leader, increment(tokenAt(wall, c.serial))) == TokenTooOld.String() {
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
				c := &steadyClient{leader: newLeader()}
				c.write(2*spansMax*24*time.Hour, 24*time.Hour, 0) // gaps that are wider than the leap
				c.write(time.Minute, gap, 0)
				if refused := c.write(lasts, gap, leap) + c.write(leap-lasts-gap, gap, 0); refused > 0 {
					t.Errorf("refused for %v, before the time that it had leapt to", refused)
				}
				c.leader = reload(t, c.leader)
				if refused := c.write(2*lasts+time.Minute, gap, 0); refused > lasts+gap {
					t.Errorf("refused for %v", refused)
				}
			})
		}
	}
}

func TestABackupTakenDuringALeapLeavesTheTrueTimeOpen(t *testing.T) {
	var groups []kv.Spans
	for g := range 60 {
		c := &steadyClient{leader: newLeader(), now: time.Duration(g) * 7 * time.Millisecond}
		c.write(time.Minute, 900*time.Millisecond, 0)
		c.write(time.Minute, 900*time.Millisecond, 5*time.Minute)
		groups = append(groups, c.Tokens())
	}
	spans := kv.Union(groups...)
	if len(spans) > spansMax || covers(spans, today+61_000) || covers(spans, today+359_000) {
		t.Fatalf("spans are %v", spans)
	}
}

func TestAClientThatIsAheadClosesNoTimeThatOthersNeed(t *testing.T) {
	s := newLeader()
	for now := int64(0); now < 200_000; now += 100 {
		s.Advance(stamp{Log: time.Duration(now) * time.Millisecond, Agreed: today + now})
		for i, skew := range []int64{30_000, 0, -28_000} {
			if got := do(s, increment(tokenAt(today+now+skew, uint64(i)))); got == TokenTooOld.String() {
				t.Fatalf("after %d ms, a client that is off by %d ms is refused", now, skew)
			}
		}
	}
}

// The way that docs/recovery.md gives.
func TestClocksThatAreSetBackInSmallStepsCostNothing(t *testing.T) {
	c := &steadyClient{leader: newLeader()}
	for off := 5 * time.Minute; off >= 0; off -= 20 * time.Second {
		if refused := c.write(time.Minute, 50*time.Millisecond, off); refused > 0 {
			t.Fatalf("refused for %v when %v ahead", refused, off)
		}
	}
}
