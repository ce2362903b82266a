package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/front/resp"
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
