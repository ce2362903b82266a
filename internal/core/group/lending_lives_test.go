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

// B2260. A rider knew only when the fields of a borrowed hash were likely to go, and passed that on.
func TestAWrongWallClockDoesNotShortenAFieldThatARiderMoves(t *testing.T) {
	for _, skew := range []int64{-900, -200, 200, 100_000} {
		w := newTrio(t)
		for node := range w.C.walls {
			w.C.walls[node] += skew
		}
		w.play("hsetex {c}train px 1000 fields 1 seat held", "1")
		crowd := w.gather(batchOf("incr b; incr c"), batchOf("incr b; incr c; rename {c}train {b}train"))
		first := w.kept[0]
		w.kept = nil
		w.keep(command.Lend)
		w.deliver(first)
		w.pass(300 * time.Millisecond)
		w.release()
		w.replied(crowd[1], "[2 2 OK]")
		items := w.send("hpttl {b}train fields 1 seat").Reply.Cursor()
		items.Next()
		left := items.Next().Int
		w.B.expect(699 <= left && left <= 700, "with a skew of %d ms, the field has %d ms left", skew, left)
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

// renamedSlowly returns what is left of a hold of 1 s after a rename in which one thing took 300 ms.
func renamedSlowly(t *testing.T, from, to string, delay func(*trio)) int64 {
	w := newTrio(t)
	w.play("set "+from+" 1 px 1000", "OK")
	delay(w)
	req := w.send("exists b; rename " + from + " " + to)
	w.pass(300 * time.Millisecond)
	w.stalled = nil
	w.release()
	w.B.ended(Done, req)
	return w.send("pttl " + to).Reply.First().Int
}

func TestAHoldThatChangesGroupsNeitherGainsNorLosesTheTimeOfACommit(t *testing.T) {
	for slow, delay := range map[string]func(*trio){
		"the home":   func(w *trio) { w.stalled = w.B },
		"the lender": func(w *trio) { w.stalled = w.C },
		"the Lend":   func(w *trio) { w.keep(command.Lend) },
		"the Return": func(w *trio) { w.keep(command.Return) },
	} {
		for _, keys := range []string{"bc", "cb"} {
			if left := renamedSlowly(t, keys[:1], keys[1:], delay); left < 699 || left > 701 {
				t.Errorf("when %s is slow, a hold that goes from %c to %c has %d ms left", slow, keys[0], keys[1], left)
			}
		}
	}
}

// To the home, this looks just like a slow Lend, after which the hold must not be shortened.
func TestAHoldThatChangesGroupsDoesNotGainItsTimeOnTheNetwork(t *testing.T) {
	known.Bug(t, 963, "has gained")
	if left := renamedSlowly(t, "c", "b", func(w *trio) { w.keep(command.Granted) }); left > 701 {
		t.Errorf("the hold has gained %d ms", left-700)
	}
}
