package patience

import (
	"strings"
	"testing"
	"time"
)

// B1731. The client times its whole pipeline out while that is being served, and resends what it has no replies to.
func TestAWriteThatIsAnsweredAfterItsClientHasClosedKeepsItsMark(t *testing.T) {
	f := &forwarder{t: t}
	old := f.connect().send("a b c", "RRR")
	f.wait(900 * time.Millisecond)
	old.answer(1).close(false)
	old.answer(1).close(true)
	f.connect().send("b c", "CC")
}

// B1831. The connection stays open, and the forwarder has had no room for its last writes.
func TestACopyIsRefusedAsFarAsItsOriginalMayStillBeTaken(t *testing.T) {
	for _, pieces := range [][]string{{"b c d"}, {"b", "c", "d"}, {"a b c", "d"}} {
		f := &forwarder{t: t}
		old := f.connect()
		old.step(Event{Kind: Input, Paused: true, Bytes: []byte("a b c d ")})
		old.verdictOf("a", "b c d ")
		old.verdictOf("b", "c d ")
		old.owed = []string{"a", "b"}
		old.answer(1)
		f.wait(3 * time.Second)
		f.connect().send("a b", "CC") // This is too short to use the mark up.
		again := f.connect()
		for _, piece := range pieces {
			again.send(piece, strings.Repeat("C", len(strings.Fields(piece))))
		}
		again.send("e", "R")
	}
}

func TestALongCopyThatBeginsInTimeIsRefusedToItsEnd(t *testing.T) {
	f, long := &forwarder{t: t}, strings.TrimSpace(strings.Repeat("incr ", 1000))
	old := f.connect().send(long+" a b", strings.Repeat("R", 1002)).answer(1001)
	f.wait(time.Second)
	old.close(false)
	f.wait(ResendWithin - 100*ms)
	again := f.connect().send(long, strings.Repeat("C", 1000))
	f.wait(200 * ms)
	again.send("a b", "CC")
}

// B3026. A worker has had the replies to its writes, and shuts down while it blocks.
func TestWritesWhoseRepliesWereReadAreCopiesOnlyWithTheRestOfTheirPipeline(t *testing.T) {
	for following, want := range map[string][2]Verdict{"": {Wait, Run}, "b ": {Wait, Run}, "b pop ": {Copy, Copy}} {
		for i, canWait := range []bool{true, false} {
			f := &forwarder{t: t}
			worker := f.connect().send("a b pop", "RRR").answer(2)
			f.wait(time.Second)
			worker.close(false)
			e := Event{Kind: Take, Write: hashOf("a"), Since: f.now, CanWait: canWait, CanHold: true, Bytes: []byte(following)}
			if got := f.connect().step(e); got != want[i] {
				t.Errorf("with %q behind it, and more to come being %v, the verdict is %d", following, canWait, got)
			}
		}
	}
}

// B3029.
func TestWhenAStalledVolleyIsUnheard(t *testing.T) {
	const never = time.Minute
	for _, story := range []struct {
		command string
		tick    Event
		from    time.Duration
	}{
		{"incr", Event{}, never},
		{"incr", Event{Reach: ToSome}, StalledAfter},
		{"incr", Event{Reach: ToNone}, 900 * ms},
		{"get", Event{Reach: ToNone}, never},
		{"get", Event{Backlogged: true}, 900 * ms},
	} {
		f := &forwarder{t: t}
		c := f.connect().send(story.command, "R")
		for story.tick.Kind = Tick; !c.IsUnheard() && f.now < never; c.step(story.tick) {
			f.now += TickEvery
		}
		if f.now != story.from {
			t.Errorf("%+v is unheard from %v", story, f.now)
		}
		if c.answer(1).send("other", "R"); c.IsUnheard() {
			t.Errorf("after %+v, so is the next volley", story)
		}
	}
}

// B3424. The forwarder wakes, and sees the end of a connection that is owed nothing before it reads the last piece.
func TestPiecesAreMarkedIfTheLastIsTakenAfterItsClientHasGivenUp(t *testing.T) {
	for gap, wasReadInTime := range map[time.Duration]bool{time.Second: true, 2 * time.Second: false, 5 * time.Second: false} {
		f := &forwarder{t: t}
		c := f.connect().send("a", "R").answer(1).send("b", "R").answer(1)
		last := Event{Kind: Input, Paused: true, Missed: !wasReadInTime, Bytes: []byte("c ")}
		if wasReadInTime {
			c.step(last)
		}
		f.now += gap
		if c.close(false); !wasReadInTime {
			c.step(last)
		}
		if got := c.step(Event{Kind: Take, Write: hashOf("c")}); got != Gone {
			t.Fatalf("the last piece has the verdict %d", got)
		}
		f.connect().send("a", "R").answer(1)
		f.connect().send("a b c", "CCR")
	}
}
