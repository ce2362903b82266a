package group

import (
	"bytes"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// holdsIfFree is a script that takes its key if that is absent, and says whether it has.
type holdsIfFree struct{ tellsTime }

func (holdsIfFree) Run(e *command.Eval, _ time.Duration) (time.Duration, error) {
	items, err := e.Call([][]byte{[]byte("exists"), e.Keys[0]})
	if err != nil {
		return 0, err
	}
	won := 1 - items.Next().Int
	if won == 1 {
		if _, err := e.Call([][]byte{[]byte("set"), bytes.Clone(e.Keys[0]), []byte("mine")}); err != nil {
			return 0, err
		}
	}
	return 0, e.Return(reply.Item{Kind: reply.Int, Int: won})
}

func attemptOn(key string) command.Batch {
	b := batchOf("evalsha sha 1 " + key)
	_ = b.Attach(holdsIfFree{})
	return b
}

// soldOut has the key b taken, and a leader that has seen many attempts on it fail.
func soldOut(t *testing.T) *trio {
	w := newTrio(t)
	w.play("set b taken", "OK")
	for range 4 * creditNeeded {
		w.replied(w.sendBatch(attemptOn("b")), "0")
	}
	return w
}

// try gives a request its trial, and requires that this stands or not.
func (w *trio) try(b command.Batch, stands bool) *Request {
	w.Helper()
	req := &Request{Batch: b, Caller: make(Signal, 1)}
	w.B.expect(w.B.PlanTrial(req), "it plans no trial")
	w.B.Try(req, new(command.Runner))
	w.B.expect(req.Tried() == stands, "the trial stands: %v", req.Tried())
	return req
}

func (w *trio) submit(requests ...*Request) {
	for _, req := range requests {
		w.B.Submit(req)
	}
	w.settle()
}

func TestOnlyOneOfTheScriptsThatAreTriedOnAFreeKeyWins(t *testing.T) {
	w := soldOut(t)
	lost, first, second := w.try(attemptOn("b"), true), w.try(attemptOn("f"), false), w.try(attemptOn("f"), false)
	w.submit(lost, first, second)
	w.replied(lost, "0")
	w.replied(first, "1")
	w.replied(second, "0")
}

func TestATrialWaitsForARoundButNotForWrites(t *testing.T) {
	w := soldOut(t)
	w.stalled = w.B
	refund, lost := w.send("del b"), w.try(attemptOn("b"), true)
	w.submit(lost)
	w.waiting(refund, lost)
	w.B.confirm()
	w.replied(lost, "0")
	w.waiting(refund)
}

func TestADeposedLeaderAnswersNoTrial(t *testing.T) {
	w := soldOut(t)
	w.stalled = w.B
	lost := w.try(attemptOn("b"), true)
	w.submit(lost)
	w.B.depose()
	w.B.ended(Moved, lost)
}

func TestATrialDoesNotPassAWriteOfItsStream(t *testing.T) {
	for _, committed := range []bool{false, true} {
		w, stream := soldOut(t), new(storeHalf)
		refund, next := &Request{Batch: batchOf("del b"), Caller: make(Signal, 1)}, w.try(attemptOn("b"), true)
		refund.store, next.store = stream, stream
		if w.B.Submit(refund); committed {
			w.settle()
		}
		w.submit(next)
		w.replied(next, "1")
	}
}

func TestWhatADraftWouldSeeOrDoOtherwiseEndsATrial(t *testing.T) {
	w := soldOut(t)
	w.try(scripted("evalsha sha 1 b", "get b", "strlen b"), true)
	w.play("sadd {b}set x y", "2")
	for _, text := range []string{"time", "publish b hello", "srandmember {b}set", "get c", "set b taken"} {
		w.try(scripted("evalsha sha 1 b", "get b", text), false)
	}
	w.play("pexpire b 1", "1")
	w.B.now += consensus.TickInterval
	late := w.try(attemptOn("b"), false)
	w.submit(late)
	w.replied(late, "1")
}

func TestNoTrialIsPlannedWithATokenOrALoanOrWhileScriptsWrite(t *testing.T) {
	w := soldOut(t)
	plans := func(b command.Batch) bool { return w.B.PlanTrial(&Request{Batch: b}) }
	withToken := attemptOn("b")
	withToken.Token = once("del b").Token
	w.B.expect(plans(attemptOn("b")) && !plans(withToken), "a refusal with a token would not be recorded")

	w.keep(command.Return)
	w.play("del c b", "1")
	w.B.expect(!plans(attemptOn("b")), "it would see a key that is lent")
	w.release()

	for range 2 * creditNeeded {
		w.sendBatch(scripted("evalsha sha 1 b", "incr b"))
	}
	w.B.expect(!plans(attemptOn("b")), "it goes on trying scripts that write")
}
