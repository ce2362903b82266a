package client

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
		call := new(Call)
		call.Batch, call.maybe, call.raw = &resp.Batch{Token: token}, true, func(*reply, error) {}
		c.tokenRefused(call, "UNCERTAIN this token is too old")
		if known := c.routes.knownTime.Load() != nil; known != kept {
			t.Errorf("after a batch with the token %x, the time is known: %v", token, known)
		}
	}
}

// A node of release 1.0 gives no open ticket.
func TestAForwardedFirstAttemptIsInDoubtUnlessItCanBeMarked(t *testing.T) {
	for text, marked := range map[string]bool{"old": false, "new" + resp.OpenTicket: true} {
		call := &Call{Batch: &resp.Batch{Writes: true, Token: [16]byte{1}, First: true}}
		encodeBatch(call.Batch, &call.request)
		sent := call.appendAttempt(nil, &ticket{text: text}, time.Now(), nil)
		if bytes.Contains(sent, []byte("FIRST")) != marked || call.maybe == marked {
			t.Errorf("with the ticket %s it sent %q, and is in doubt: %v", text, sent, call.maybe)
		}
	}
}
