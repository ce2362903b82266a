package link

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

const farTrip = 300 * time.Millisecond

// grown is an end whose near route has become far. It doubts its baseline, and has entries waiting.
func grown() *end {
	e := newEnd()
	e.now = time.Millisecond
	e.Hear(Head{}, 1, time.Millisecond, 0, true)
	e.Send(entry(1, 0, 100_000))
	e.now = time.Second
	e.Hear(Head{}, 1, farTrip, 0, true)
	e.flush(e.now)
	return e
}

// timeAlone ends a round trip that met no queue.
func (e *end) timeAlone() {
	e.Hear(Head{receipt: receipt{heard: e.sent, alone: true, heardAlone: true}}, 1, farTrip, 0, true)
}

// Its entries would spoil the other's next trip, so a node's links would be timed one after the other.
func TestALinkThatIsTimedFirstWaitsForTheOthers(t *testing.T) {
	first, other := grown(), grown()
	first.timeAlone()
	Flush([]*Link{first.Link, other.Link}, first.now)
	if first.doubts || !other.doubts || first.entriesEnd != 0 {
		t.Errorf("doubts: %v and %v; entries were sent up to byte %d", first.doubts, other.doubts, first.entriesEnd)
	}
}

func TestAnElectionPassesADrain(t *testing.T) {
	for _, kind := range []consensus.Kind{consensus.PreVote, consensus.PreVoteReply, consensus.Vote, consensus.VoteReply} {
		e := grown()
		e.keep(&consensus.Message{Kind: consensus.AppendReply}, nil)
		if e.Send(&consensus.Message{Kind: kind, Term: 1}); !e.draining() || len(e.letters) != 1 {
			t.Errorf("%v: draining is %v, and %d letters wait", kind, e.draining(), len(e.letters))
		}
	}
}

func TestAVotePassesAWindowThatIsShut(t *testing.T) {
	for _, kind := range votes {
		e := grown()
		for e.roomForLetters(e.filled()) {
			e.Send(&consensus.Message{Kind: consensus.Heartbeat, Term: 1})
		}
		if e.Send(&consensus.Message{Kind: kind, Term: 1}); len(e.letters) > 0 {
			t.Errorf("%v waits", kind)
		}
	}
}

// Such a baseline would be too short for the window to open, and too long for the link to doubt it soon.
func TestATripThatTookBothRoutesIsNoBaseline(t *testing.T) {
	link := timing{trip: farTrip / 3, baseline: time.Millisecond}
	if link.time(0, true, time.Second); link.baseline != time.Millisecond {
		t.Errorf("after one trip: %+v", link)
	}
	link.trip, link.longest = farTrip, 3*farTrip
	if link.time(0, true, time.Second+farTrip); link.full || link.baseline != farTrip {
		t.Errorf("after two: %+v", link)
	}
}

// Trips vary, and the quickest of a drain may be half the longest with no queue at all.
func TestOneQuickTripDoesNotEndTheDrainOfAFullLink(t *testing.T) {
	link := timing{trip: farTrip * 2 / 3, longest: farTrip * 3 / 2, baseline: time.Millisecond, full: true, doubts: true}
	link.time(0, true, time.Second)
	link.trip = farTrip
	if link.time(0, true, time.Second+farTrip); link.full || link.baseline != farTrip {
		t.Errorf("after two trips: %+v", link)
	}
}

func TestPaddingEndsWhenAGroupHasNoLeader(t *testing.T) {
	e := newEnd()
	e.Pad(1 << 20)
	e.Send(&consensus.Message{Kind: consensus.Ask})
	if e.flush(0); e.flying() > aloneBytes {
		t.Errorf("%d bytes are in flight", e.flying())
	}
}

func TestBurstsGrowThoughTheBaselineIsLowByChance(t *testing.T) {
	const bytes = 10 * burstBytesMin
	w := window{timing: timing{baseline: farTrip}}
	for _, w.trip = range []time.Duration{farTrip, farTrip * 4 / 3, farTrip * 2 / 3, farTrip * 2 / 3} {
		w.time(0, true, time.Second)
	}
	w.shown, w.sent = bytes, bytes
	w.launchBurst(bytes, time.Second)
	w.acknowledge(receipt{heard: bytes}, 1, time.Second+farTrip*4/3)
	if w.shown < 3*bytes {
		t.Errorf("a burst of %d bytes met no queue, and allows %d", bytes, w.shown)
	}
}

// It may be from a node that has died, whose link would then seem to crowd the others.
func TestAnOvertakenFrameIsNotTimed(t *testing.T) {
	e := grown()
	e.timeAlone()
	was, heardAt := e.timing, e.heardAt
	e.now += time.Second
	if e.Hear(Head{receipt: receipt{heard: e.acked - 1}}, 1, 10*farTrip, 0, true); e.timing != was || e.heardAt != heardAt {
		t.Errorf("heard at %v: %+v", e.heardAt, e.timing)
	}
}

func TestAPauseBeforeADrainIsNotTakenForAQueue(t *testing.T) {
	e := newEnd()
	for _, trip := range []time.Duration{time.Millisecond, 10 * farTrip, farTrip} {
		e.now += trip
		e.Hear(Head{}, 1, trip, 0, true)
	}
	e.Send(entry(1, 0, 100_000))
	if e.flush(e.now); !e.doubts {
		t.Fatal("the link is not drained")
	}
	if e.timeAlone(); e.full || e.baseline != farTrip {
		t.Errorf("after the drain: %+v", e.timing)
	}
}

// B1386. By the second trip an election's messages would be waiting, and only a drain could then time the link.
func TestANewLinkIsTimedByItsFirstTrip(t *testing.T) {
	e := newEnd()
	e.now = farTrip
	if e.timeAlone(); e.baseline != farTrip {
		t.Errorf("its baseline is %v", e.baseline)
	}
}
