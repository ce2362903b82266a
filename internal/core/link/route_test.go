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
