package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// The loan outlasts the first try of the Pause, as it does on slow disks.
func TestNoLoanIsMadeWhileAPauseWaitsForASlowOne(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("incr b; exists c", "[1 0]")
	pause := w.step(w.C, command.Pause, "c", 3)
	for range 30 {
		w.send("mset f 1 {c}2 1")
		if w.pass(100 * time.Millisecond); pause.Outcome == Contended {
			pause = w.step(w.C, command.Pause, "c", 3)
		}
	}
	w.C.expect(w.C.state.LedgerLen() == 1, "there are %d loans", w.C.state.LedgerLen())
	w.release()
	w.B.ended(Done, pause)
}

func TestAPauseThatWaitsForAStuckLoanKeepsOthersOutOnlyForAWhile(t *testing.T) {
	w := newTrio(t)
	w.keeps = func(l *command.Letter) bool { return l.Kind == command.Return && l.From == 1 }
	w.play("incr b; exists c", "[1 0]")
	for range 4 {
		w.step(w.C, command.Pause, "c", 3)
		w.pass(Deadline)
	}
	w.step(w.C, command.Pause, "c", 3)
	w.play("mset d 1 {c}2 1", "OK")
}

// readBesideAWriter has each of a lender's answers take so long, and its key change meanwhile unless it is lent.
func (w *trio) readBesideAWriter(delay time.Duration) *Request {
	w.keep(command.Shown, command.Granted)
	read := w.send("mget b c")
	for read.Outcome == 0 {
		answers := w.kept
		w.send("incr c")
		w.pass(delay)
		w.kept = nil
		w.deliver(answers...)
		w.settle()
	}
	w.release()
	return read
}

func TestAReadOverSlowLinksBorrowsBeforeItsTimeIsUp(t *testing.T) {
	w := newTrio(t)
	w.B.ended(Done, w.readBesideAWriter(400*time.Millisecond))
	w.endsClean()
}

func TestAReadThatHadNoTimeToBorrowDoesSoAtOnceWhenItComesAgain(t *testing.T) {
	w := newTrio(t)
	w.B.ended(Contended, w.readBesideAWriter(700*time.Millisecond))
	w.B.ended(Done, w.readBesideAWriter(700*time.Millisecond))
	w.endsClean()
	lends := len(w.sent(command.Lend))
	w.send("mget b c")
	w.B.expect(len(w.sent(command.Lend)) == lends, "it still borrows")
}

func TestASlowScriptRunsWithAnUndeclaredKeyOfItsOwnGroup(t *testing.T) {
	w, b := newTrio(t), batchOf("evalsha sha 1 b")
	_ = b.Attach(slowChain{chain{commands: []string{"incr f"}}, 55 * time.Millisecond})
	script := w.sendBatch(b)
	w.endsClean()
	w.replied(script, "'1'")
}

func TestOneWriteDoesNotMakeACrowdOfFarReadersBorrow(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond} { // With the second, each has to come again.
		w := newTrio(t)
		w.keep(command.Shown, command.Granted)
		reads := make([]*Request, 30)
		for step := range 8 {
			for i, read := range reads {
				if read == nil || read.Outcome == Contended {
					reads[i] = w.send(fmt.Sprintf("mget {b}%d c", i))
				}
			}
			if step == 0 {
				w.play("incr c", "1")
			}
			answers := w.kept
			w.pass(delay)
			w.kept = nil
			w.deliver(answers...)
			w.settle()
		}
		w.B.ended(Done, reads...)
		w.endsClean()
	}
}
