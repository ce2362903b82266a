package group

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// inRounds borrows from C in three rounds, and from D in the last two. It adds one to each of its keys.
func inRounds() command.Batch {
	return scripted("evalsha sha 2 b {c}0", "incr b", "incr {c}0", "exists {c}0", "incr {c}$", "incr {d}0", "get {c}name", "incr {c}$", "incr {d}0$")
}

const inRoundsKeys = "b {c}0 {c}1 {d}0 {c}late {d}01"

// Letters are lost, repeated and put out of order, and leaders are replaced with and without their last entries.
func TestAJoinedReturnIsAppliedWholeAcrossFailovers(t *testing.T) {
	ran := 0
	for seed := range uint64(300) {
		w, dice := newTrio(t), rand.New(rand.NewPCG(seed, 0))
		w.play("set {c}name late", "OK")
		w.keeps = func(*command.Letter) bool { return true }
		req, calm := w.sendBatch(inRounds()), dice.IntN(40)
		for step := range 60 {
			r := w.rigs()[dice.IntN(3)]
			switch throw := dice.IntN(10); {
			case throw < 6 || step < calm && len(w.kept) > 0:
				if len(w.kept) > 0 {
					i := dice.IntN(len(w.kept))
					w.deliver(w.kept[i])
					w.kept = slices.Delete(w.kept, i, i+1)
				}
			case throw == 6:
				w.deliver(w.carried[dice.IntN(len(w.carried))])
			case throw == 7:
				w.stalled = r
			case throw == 8:
				w.pass(11 * consensus.TickInterval)
			default:
				if w.stalled = nil; dice.IntN(2) == 0 {
					r.overwrite(true)
				}
				w.succeed(r)
			}
			w.settle()
		}
		w.keeps, w.stalled = nil, nil
		w.pass(2 * time.Second)
		w.endsClean()
		all, none := "['1' '1' '1' '1' '1' '1']", "[nil nil nil nil nil nil]"
		got := shown(&w.send("mget " + inRoundsKeys).Reply)
		w.B.expect(got == all && (req.Outcome == Done || req.Outcome == Uncertain) || got == none && req.Outcome != Done, "seed %d: outcome %d left %s", seed, req.Outcome, got)
		if got == all {
			ran++
		}
	}
	if ran < 100 {
		t.Errorf("the script ran only %d times", ran)
	}
}

func TestARestoreSettlesAJoinedReturnWhole(t *testing.T) {
	w := newTrio(t)
	w.play("set {c}name late", "OK")
	w.keep(command.Return)
	w.replied(w.sendBatch(inRounds()), "'1'")
	var file bytes.Buffer
	_, _ = w.C.state.Freeze().WriteTo(&file) // A buffer takes everything.
	lender, err := kv.Load(&file)
	w.C.expect(err == nil && lender.LedgerLen() == 3, "the copy does not have three loans: %v", err)
	command.Settle(lender, 2, command.OutcomesIn(w.B.state))
	w.C.expect(lender.Keys() == 4 && lender.LedgerLen() == 0, "the copy has %d keys and %d loans", lender.Keys(), lender.LedgerLen())
}
