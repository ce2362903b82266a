package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/lab/known"
)

func TestABorrowedKeyKeepsItsExpiryHoweverLongTheHomeWaits(t *testing.T) {
	for _, slow := range []string{"its own lender", "another lender"} {
		w := newTrio(t)
		w.play("set c 1 pxat 61000", "OK")
		w.keeps = func(l *command.Letter) bool {
			return l.Kind == command.Granted && (l.From == w.C.replica.Group()) == (slow == "its own lender")
		}
		req := w.send("incr b; incr d; pexpiretime c; pexpireat c 61100 gt")
		w.pass(300 * time.Millisecond)
		w.release()
		got := shown(&req.Reply)
		w.B.expect(got == "[1 1 61000 1]" || got == "[1 1 60999 1]", "it got %s", got) // Each group rounds to milliseconds.
	}
}

func TestAWrongWallClockDoesNotShortenAHoldThatChangesGroups(t *testing.T) {
	for _, skew := range []int64{-900, -200, 200, 100_000} {
		w := newTrio(t)
		for node := range w.C.walls {
			w.C.walls[node] += skew
		}
		w.play("set c 1 px 1000", "OK")
		w.keep(command.Lend)
		req := w.send("exists b; rename c b")
		w.pass(300 * time.Millisecond)
		w.release()
		w.replied(req, "[0 OK]")
		left := w.send("pttl b").Reply.First().Int
		w.B.expect(699 <= left && left <= 700, "with a skew of %d ms, the hold has %d ms left", skew, left)
	}
}

func TestCopyingABorrowedKeyDoesNotLengthenItsLife(t *testing.T) {
	for _, text := range []string{"exists b; incr c; copy c b", "exists b; copy c b; incr c", "exists b; copy c {c}2; incr c"} {
		w := newTrio(t)
		w.play("set c 1 px 1000", "OK")
		w.keep(command.Return)
		w.play(text, "[0 …")
		w.pass(300 * time.Millisecond)
		w.release()
		w.play("pexpiretime c", "2000")
	}
}

func TestAFullLenderTakesWritesThatOnlyFreeMemory(t *testing.T) {
	w, push := newTrio(t), "rpush {c}list"
	for i := range 5000 {
		push += fmt.Sprint(" ", i)
	}
	w.play(push, "5000", "xadd c 1-1 n 1; xadd c 2-2 n 2; xadd c 3-3 n 3", "[…")
	w.C.full = true
	w.play("del b; xdel c 1-1", "[0 1]", "del b; xtrim c maxlen 1", "[0 1]")
	w.B.ended(Full, w.send("del b; xdel c 3-3; xadd c 4-4 n 4"))
	trim := w.send("del b; ltrim {c}list 0 1")
	w.endsClean()
	w.replied(trim, "[0 OK]")
}

func TestAHoldThatGoesBackAndForthBetweenGroupsEndsInTime(t *testing.T) {
	known.Bug(t, 963, "is still there")
	w := newTrio(t)
	w.play("set b 1 px 1500", "OK")
	for range 10 {
		w.keep(command.Return)
		w.send("exists b; rename b c")
		w.pass(300 * time.Millisecond)
		w.release()
		w.send("exists b; rename c b")
	}
	left := w.send("pttl b").Reply.First().Int
	w.B.expect(left < 0, "after 3 s, a hold of 1.5 s is still there for %d ms", left)
}
