package patience

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/tally"
)

// tell gives another node the report that a client's node would make now.
func (c *client) tell(other *forwarder) {
	report, _ := c.Warn(nil, c.now, len(c.owed) > 0, false)
	other.now = c.now
	other.marks.Hear(other.now, 1, c.marks.Report(c.now, report))
}

func TestAMarkOfAnotherNodeRefusesOneCopy(t *testing.T) {
	here, there := &forwarder{t: t}, &forwarder{t: t}
	c := here.connect().send("a b", "RR")
	here.wait(GiveUpAfter)
	c.step(Event{Kind: End, Owed: true, Reset: true})
	c.tell(there)
	there.connect().send("a c", "RR")
	there.connect().send("a b", "CC")
	c.tell(there)
	there.connect().send("a b", "RR")
	if there.wait(2 * ResendWithin); len(there.marks.heard) > 0 {
		t.Error("a warning was kept for good")
	}
}

// B2011.
func TestAShortMarkDoesNotHideTheWarningOfALongerVolley(t *testing.T) {
	here, there := &forwarder{t: t}, &forwarder{t: t}
	long, short := here.connect().send("a b c", "RRR"), there.connect().send("a", "R")
	for _, c := range []*client{short, long} {
		c.wait(GiveUpAfter)
		c.close(true)
	}
	long.tell(there)
	there.connect().send("a b c", "CCC")
	there.connect().send("a", "C")
}

func TestAPipelineIsKnownElsewhereByALongPieceThatWasAnswered(t *testing.T) {
	here, there := &forwarder{t: t}, &forwarder{t: t}
	const length = followingBytesMax
	piece := "first" + strings.Repeat(" a", length)
	c := here.connect().send(piece, strings.Repeat("R", 1+length))
	for _, command := range c.owed {
		c.step(Event{Kind: Reply, Write: hashOf(command), Succeeded: true})
	}
	c.owed = nil
	c.send("b c", "RR")
	here.wait(GiveUpAfter)
	c.step(Event{Kind: End, Owed: true, Reset: true})
	c.tell(there)
	there.connect().send("first", "R")
	there.connect().send(piece+" b c", strings.Repeat("C", 3+length))
}

// A shared connection may never be owed nothing, so its volley goes on and on.
func TestOnlyAVolleyThatIsBehindHoldsUpALoneWrite(t *testing.T) {
	for answers, want := range map[bool]Verdict{true: Run, false: Hold} {
		here, there := &forwarder{t: t}, &forwarder{t: t}
		c := here.connect().send("a b", "RR")
		for range 10 {
			if here.wait(TickEvery / 2); answers {
				c.send("b", "R").step(Event{Kind: Reply, Write: hashOf(c.owed[0]), Succeeded: true})
				c.owed = c.owed[1:]
			}
		}
		c.tell(there)
		if got := there.connect().step(Event{Kind: Take, Write: hashOf("a"), Since: there.now, CanHold: true}); there.marks.IsEmpty() || got != want {
			t.Errorf("with answers %v, the verdict is %v, and not %v", answers, got, want)
		}
	}
}

// B3560. Each push of Sidekiq's begins with the same write, and a job's id may lie far into the next.
func TestAWarningTellsVolleysApartThatBeginAlike(t *testing.T) {
	here, there := &forwarder{t: t}, &forwarder{t: t}
	push := "sadd " + strings.Repeat("x", 2*warnedBytesMax)
	c := here.connect().send(push+"1", "RR")
	c.Open(tally.NewBook(1, new(sync.Mutex)), 0, WhileHeard, nil)
	here.wait(StalledAfter)
	c.tell(there)
	there.connect().send(push+"2", "RR")
	there.connect().send(push+"1", "CC")
}

// B3594 and B3421. Each push is of a job that differs from the others only at its end.
func TestAStallOfALongJobRefusesItsCopyAndNoOtherJob(t *testing.T) {
	for _, stall := range []time.Duration{2 * GiveUpAfter, StalledAfter} {
		here, there, push := &forwarder{t: t}, &forwarder{t: t}, "sadd "+strings.Repeat("x", 2*followingBytesMax)
		c := here.connect().send(push+"0", "RR").answer(2).send(push+"1", "RR")
		c.Open(tally.NewBook(1, new(sync.Mutex)), 0, WhileHeard, nil)
		here.wait(stall)
		c.tell(there)
		for _, f := range []*forwarder{here, there} {
			f.connect().send(push+"2", "RR")
			start := Event{Kind: Take, Write: hashOf("sadd"), Since: f.now, CanWait: true, Bytes: []byte(push[5 : len(push)-9])}
			if got := f.connect().step(start); got != Wait {
				t.Errorf("after %v, a job whose end is yet to come has the verdict %v", stall, got)
			}
			f.connect().send(push+"1", "CC")
		}
	}
}

func TestAShortStallLeavesNoMarkThatWouldFitAnotherJobBeyondItsDigest(t *testing.T) {
	here, push := &forwarder{t: t}, "sadd "+strings.Repeat("x", digestBytesMax)
	here.connect().send(push+"1", "RR").Open(tally.NewBook(1, new(sync.Mutex)), 0, WhileHeard, nil)
	here.wait(2 * GiveUpAfter)
	here.connect().send(push+"2", "RR")
}

// B3625. The loader's last command has been read, and not taken.
func TestAWriteThatEqualsOneInTheMiddleOfAStalledLoadCostsItsConnectionLittleElse(t *testing.T) {
	f := &forwarder{t: t}
	loader := f.connect().send("first incr b last", "RRRR")
	loader.step(Event{Kind: Input, Paused: true, Owed: true, Bytes: make([]byte, 1<<20)})
	f.wait(StalledAfter)
	loader.answer(4)
	f.connect().send("incr", "C").send("own", "R").answer(1)
	f.connect().send("incr b last untaken", "CCCC").send("more", "C")

	unlucky := f.connect().send("last", "C")
	for end := f.now + 2*ResendWithin - RestWithin; f.now < end; f.wait(RestWithin) {
		unlucky.send("own", "C")
	}
	f.wait(2 * RestWithin)
	unlucky.send("own", "R")
}
