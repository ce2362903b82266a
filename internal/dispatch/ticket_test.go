package dispatch

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

func TestANodesGuessAtTheTimeCountsOnlyWhileNoneIsKnown(t *testing.T) {
	right := time.Now().Add(24 * time.Hour)
	wrong, known := right.Add(-time.Hour), new(atomic.Pointer[toldTime])
	expect := func(told time.Time, guessed bool, want time.Time) {
		t.Helper()
		fresh := ticket{known: known}
		fresh.learnTime(resp.Greeting{UnixMilli: told.UnixMilli(), Guessed: guessed}, nil)
		if off := time.Unix(fresh.nextToken(time.Now()).Time().UnixTime()).Sub(want); off.Abs() > time.Minute {
			t.Errorf("the token is %v off", off)
		}
	}
	expect(wrong, true, wrong)
	expect(right, false, right)
	expect(wrong, true, right)
}

func TestOnlyARefusalOfItsOwnTokenMakesAForwarderForgetTheTime(t *testing.T) {
	for token, kept := range map[[16]byte]bool{{}: false, {1}: true} {
		c := new(Client)
		c.routes.knownTime.Store(new(toldTime))
		call := &Call{Batch: &resp.Batch{Token: token}, raw: func(*Reply, error) {}}
		call.prepareBatch()
		call.state.Lost()
		c.refusedBy(nil, call, "UNCERTAIN this token is too old")
		if known := c.routes.knownTime.Load() != nil; known != kept {
			t.Errorf("after a batch with the token %x, the time is known: %v", token, known)
		}
	}
}

func TestAForwardedFirstAttemptIsInDoubtUnlessItCanBeMarked(t *testing.T) {
	for size, marked := range map[int]bool{resp.CommandBytesMax - 120: false, 10: true} {
		call := &Call{Batch: &resp.Batch{Writes: true, Token: [16]byte{1}, First: true, Commands: make([]byte, size)}}
		call.prepareBatch()
		sent := call.appendAttempt(nil, &ticket{text: "t" + resp.OpenTicket}, 0, time.Now(), nil)
		if bytes.Contains(sent, []byte("FIRST")) != marked || call.state.MayHaveRun() == marked {
			t.Errorf("with %d bytes it sent %.80q, and is in doubt: %v", size, sent, call.state.MayHaveRun())
		}
	}
}
