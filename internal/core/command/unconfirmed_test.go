package command

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

func forwardedPop(token kv.Token) Batch {
	b := once(token, cmd("blpop", "q", 1))
	b.Blocking = Blocking{InTries: true, Confirms: true}
	return b
}

func (l *leader) advanceAll(to time.Duration) {
	l.Advance(stamp{Log: to, Wall: today + to.Milliseconds(), Agreed: today + to.Milliseconds()})
}

// B711.
func TestAPoppedItemIsKeptUntilItsForwarderConfirmsIt(t *testing.T) {
	for _, size := range []int{10, 5000, ValueBytesMax} {
		s, item := newLeader(), strings.Repeat("j", size)
		heard, alsoHeard, unheard := tokenAt(today, 1), tokenAt(today, 2), tokenAt(today, 3)
		s.advanceAll(0)
		for _, token := range []kv.Token{heard, alsoHeard, unheard} {
			do(s, cmd("rpush", "q", item))
			expect(t, s, forwardedPop(token), "['q' '"+item+"']")
		}
		expect(t, s, New(Confirm, string(heard[:])+string(alsoHeard[:])), "OK")

		s.advanceAll(14 * time.Minute)
		s = reload(t, s)
		s.advanceAll(14 * time.Minute)
		expect(t, s, cmd("rpush", "q", "next"), "1")
		expect(t, s, forwardedPop(unheard), "['q' '"+item+"']")
		expect(t, s, forwardedPop(heard), TokenTooOld)
		expect(t, s, forwardedPop(alsoHeard), TokenTooOld)
		expect(t, s, cmd("lpop", "q"), "'next'")
		if _, due := s.Due(); !due || s.Size() < int64(size) {
			t.Errorf("the copy counts as %d bytes, and whether log time goes on for it is %v", s.Size(), due)
		}

		s.advanceAll(16 * time.Minute)
		expect(t, s, forwardedPop(unheard), TokenTooOld)
		if s.Size() != 0 {
			t.Errorf("%d bytes are left", s.Size())
		}
	}
}

func TestItemsThatNobodyConfirmsTakeBoundedRoom(t *testing.T) {
	s, item := newLeader(), strings.Repeat("j", 100_000)
	s.advanceAll(0)
	for n := range uint64(200) {
		do(s, cmd("rpush", "q", item))
		expect(t, s, forwardedPop(tokenAt(today, n)), "['q' '"+item+"']")
	}
	if s.advanceAll(time.Minute); s.Size() > kv.KeptBytesMax {
		t.Errorf("they take %d bytes", s.Size())
	}
	expect(t, s, forwardedPop(tokenAt(today, 0)), "['q' '"+item+"']")
}
