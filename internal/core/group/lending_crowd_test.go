package group

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
)

// A request that has a condition joins no convoy. So each in these crowds needs a loan of its own, as if it had its own home.

// Each loan takes a tick, so there is time for fewer than 90.
func TestACrowdThatOneKeyCannotServeInTimeIsTurnedAwayEarly(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	var crowd []*Request
	for i := range 300 {
		crowd = append(crowd, w.send(fmt.Sprintf("msetex 2 {b}%d 1 c 1 ifne x", i)))
	}
	for tick := range 80 {
		w.pass(consensus.TickInterval)
		returns := w.kept
		w.kept = nil
		w.deliver(returns...)
		if w.settle(); tick == 10 {
			w.B.ended(Contended, crowd[45:]...)
		}
	}
	w.B.ended(Done, crowd[:30]...) // These can be served within 600 ms.
	w.endsClean()
}

// B923. Each loan takes 100 ms, so there is time for fewer than 18.
func TestACrowdIsTurnedAwayEarlyWhereLoansAreSlow(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	var crowd []*Request
	for i := range 60 {
		crowd = append(crowd, w.send(fmt.Sprintf("msetex 2 {b}%d 1 c 1 ifne x", i)))
	}
	for loan := range 10 {
		w.pass(100 * time.Millisecond)
		returns := w.kept
		w.kept = nil
		w.deliver(returns...)
		if w.settle(); loan == 2 {
			w.B.ended(Contended, crowd[10:]...)
		}
	}
	w.B.ended(Done, crowd[:8]...)
	w.endsClean()
}

func TestOneSlowLoanTurnsNobodyAway(t *testing.T) {
	for slow := range 4 {
		w := newTrio(t)
		w.keep(command.Return)
		var crowd []*Request
		for i := range 20 {
			crowd = append(crowd, w.send(fmt.Sprintf("msetex 2 {b}%d 1 c 1 ifne x", i)))
		}
		for loan := range crowd {
			if w.pass(consensus.TickInterval); loan == slow {
				w.pass(time.Second)
			}
			returns := w.kept
			w.kept = nil
			w.deliver(returns...)
			w.settle()
		}
		w.B.ended(Done, crowd...)
	}
}

func TestALongWaitForALoanDoesNotMakeAGroupLookStopped(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Granted)
	borrower, held := w.send("mset b 1 c 1"), w.send("incr c")
	w.pass(lateAfter + consensus.TickInterval)
	for _, r := range []*rig{w.B, w.C} {
		w.stalled = r
		w.release()
		r.expect(r.decided.head != nil && !r.keepsWaiting(), "it looks stopped while it commits one entry")
	}
	w.endsClean()
	w.B.ended(Done, borrower, held)
}

// Each of two keys is lent again as soon as it is back, so there is no moment at which both are free.
func TestARequestForSeveralKeysIsNotStarvedByLoansOfSingleOnes(t *testing.T) {
	t.Run("each alone", func(t *testing.T) { testSeveralAmongSingles(t, "msetex 2 {b}%d 1 {c}%d %d ifne x") })
	t.Run("in convoys", func(t *testing.T) { testSeveralAmongSingles(t, "mset {b}%d 1 {c}%d %d") })
}

func testSeveralAmongSingles(t *testing.T, single string) {
	for _, text := range []string{"mset d 1 {c}0 1 {c}1 1", "mget d {c}0 {c}1", "mset {c}0 1 {c}1 1", "mget {c}0 {c}1", "mset {c}0 1 {c}1 1 d 1"} {
		w := newTrio(t)
		w.keeps = func(l *command.Letter) bool { return l.Kind == command.Return && l.From == 1 }
		var several *Request
		for i := range 60 {
			if i == 2 {
				several = w.send(text)
				w.pass(consensus.TickInterval)
			}
			w.send(fmt.Sprintf(single, i, i%2, i))
		}
		for range 30 {
			if w.pass(consensus.TickInterval); len(w.kept) > 0 {
				w.deliver(w.kept[0])
				w.kept = slices.DeleteFunc(w.kept[1:], func(l *command.Letter) bool { return l.Attempt == w.kept[0].Attempt })
			}
		}
		if several.Outcome != Done {
			t.Errorf("%s has outcome %d after 30 loans", text, several.Outcome)
		}
		w.release()
		w.endsClean()
	}
}

func TestKeysThatAreReservedBehindAStuckLoanAreSoonLentAgain(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("mset b 1 {c}0 1", "OK", "mset d 1 {c}1 1", "OK")
	several := w.send("mset {c}0 2 {c}1 2")
	w.keeps = func(l *command.Letter) bool { return l.Kind == command.Return && l.From == 3 }
	w.pass(2 * returnsEvery)
	later := w.send("mset b 3 {c}0 3")
	w.waiting(several, later)
	w.pass(command.GiveWayMax)
	w.replied(later, "OK")
	w.endsClean()
}

func TestALoanThatIsCalledOffEndsItsReservation(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("mset b 1 {c}0 1", "OK")
	w.pass(consensus.TickInterval)
	w.play("mset d 1 {c}1 1", "OK")
	var lend command.Letter
	w.keeps = func(l *command.Letter) bool {
		if l.Kind == command.Lend {
			lend = *l
		}
		return l.Kind == command.Return
	}
	w.send("mset {b}2 2 {c}0 2 {c}1 2")
	w.pass(consensus.TickInterval)
	w.keeps = func(l *command.Letter) bool { return l.Kind == command.Return && l.From == 3 }
	w.pass(2 * returnsEvery)
	later := w.send("mset d 3 {c}0 3")
	w.waiting(later)
	w.deliver(&command.Letter{Kind: command.Aborted, From: lend.From, To: lend.To, Attempt: lend.Attempt})
	w.pass(2 * consensus.TickInterval)
	w.replied(later, "OK")
}
