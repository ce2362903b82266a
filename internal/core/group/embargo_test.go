package group

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// These are the tests of B1373 and B1661, and so of L21 and L22 in spec/lending.md.

// newFedTrio has a feed of seats in each group, and holds back the Returns to the group C.
func newFedTrio(t *testing.T) *trio {
	w := newTrio(t)
	w.play("feed {b}log prefix {b}seat", "OK", "feed {c}log prefix {c}seat", "OK", "feed {d}log prefix {d}seat", "OK")
	w.keeps = func(l *command.Letter) bool { return l.Kind == command.Return && l.To == 2 }
	return w
}

func TestAFeedKeepsItsOrderThroughASlowReturn(t *testing.T) {
	const journey = "get {b}price; mset {b}seat1 sold {c}seat1 sold {d}seat1 sold; exists {d}closed"
	for name, learn := range map[string]func(*trio) *Request{
		"a key of the home":             func(w *trio) *Request { return w.send("get {b}seat1") },
		"a key of another lender":       func(w *trio) *Request { return w.send("get {d}seat1") },
		"a read across groups":          func(w *trio) *Request { return w.send("mget {d}other {b}seat1") },
		"a lender's refusal":            func(w *trio) *Request { return w.send("msetnx {c}other 1 {b}seat1 mine") },
		"a write to what the home read": func(w *trio) *Request { return w.send("set {b}price 2") },
		"a write to what was only lent": func(w *trio) *Request { return w.send("set {d}closed 1") },
		"the home's feed":               func(w *trio) *Request { return w.send("xlen {b}log") },
		"another lender's feed":         func(w *trio) *Request { return w.send("xlen {d}log") },
		"a count of keys":               func(w *trio) *Request { return w.sendTo(w.B, batchOf(command.Count)) },
		"a repeat":                      func(w *trio) *Request { return w.sendBatch(once(journey)) },
		"a new leader of the home":      func(w *trio) *Request { w.succeed(w.B); return w.send("get {b}seat1") },
		"a new leader of a lender":      func(w *trio) *Request { w.succeed(w.D); return w.send("get {d}seat1") },
		"a repeat at a new leader":      func(w *trio) *Request { w.succeed(w.B); return w.sendBatch(once(journey)) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newFedTrio(t)
			sale := w.sendBatch(once(journey))
			w.pass(600 * time.Millisecond)
			learning := learn(w)
			w.pass(600 * time.Millisecond)
			w.waiting(sale, learning)
			w.release()
			w.pass(300 * time.Millisecond)
			w.B.ended(Done, sale, learning)
			w.play("set {c}seat2 sold", "OK", "xlen {c}log", "2", "xlen {d}log", "1")
			first := shown(&w.send("xrange {c}log - + count 1").Reply)
			w.C.expect(strings.Contains(first, "seat1"), "the later write comes first: %s", first)
			w.endsClean()
		})
	}
}

func TestABlockedReaderOfOneFeedHearsNothingThatAnotherLacks(t *testing.T) {
	w := newFedTrio(t)
	atHome, atLender := w.send("xread block 0 streams {b}log $"), w.send("xread block 0 streams {d}log $")
	w.pass(consensus.TickInterval)
	w.send("mset {b}seat1 sold {c}seat1 sold {d}seat1 sold")
	w.pass(100 * time.Millisecond)
	for i, seat := range []string{"seat2", "seat3"} { // They run after the first embargo, and wait for the second. The third is too late to hold them.
		w.waiting(atHome, atLender)
		w.send("mset {b}" + seat + " sold {c}" + seat + " sold {d}" + seat + " sold")
		w.deliver(w.kept[i])
		w.pass(consensus.TickInterval)
	}
	w.replied(atHome, "[['{b}log' [['1000-1' …")
	w.replied(atLender, "[['{d}log' [['1000-1' …")
	w.endsClean()
}

// B1661.
func TestAnEmbargoOrALoanHoldsUpNoOtherSale(t *testing.T) {
	w := newFedTrio(t)
	w.send("mset {b}seat1 sold {c}seat1 sold {d}seat1 sold")
	w.play("set {b}seat2 sold", "OK", "set {c}seat2 sold", "OK", "set {d}seat2 sold", "OK", "mset {c}seat3 sold {d}seat3 sold {b}seat3 sold", "OK")
	w.endsClean()
}

func TestAWriteUnderEmbargoIsUncertainAtItsDeadlineAndThenRepeated(t *testing.T) {
	for _, fail := range []func(*trio){func(w *trio) { w.pass(Deadline) }, func(w *trio) { w.succeed(w.B); w.pass(Deadline) }} {
		w := newFedTrio(t)
		sale := w.sendBatch(once("incr b; incr {c}seat"))
		fail(w)
		w.B.ended(Uncertain, sale)
		w.endsClean()
		w.replied(w.sendBatch(once("incr b; incr {c}seat")), "[1 1]")
	}
	w := newFedTrio(t)
	sale := w.send("incr b; incr {c}seat")
	w.B.Close()
	w.B.ended(Uncertain, sale)
}

func TestAnEmbargoEndsThoughItsLettersAreLostOrRepeated(t *testing.T) {
	w := newFedTrio(t)
	w.keep(command.Aborted)
	sale := w.send("incr b; incr {c}seat; incr {d}seat")
	w.deliver(w.sent(command.Return)...)
	w.deliver(w.sent(command.Lend)...)
	w.endsClean()
	w.replied(sale, "[1 1 1]")
	w.play("xlen {c}log", "1", "xlen {d}log", "1")
}

// B1980. The script finds its last key as it runs, so the embargo at D has the keys of two Lends, under the name of the first.
func TestALateLendThatMeetsItsOwnEmbargoGetsNoAnswer(t *testing.T) {
	w := newFedTrio(t)
	sale := w.sendBatch(scripted("evalsha sha 3 b {c}seat {d}seat", "incr {c}seat", "incr {d}seat", "incr {d}seat2"))
	grants := len(w.sent(command.Granted))
	w.deliver(w.sent(command.Lend)...)
	w.pass(consensus.TickInterval)
	late := slices.ContainsFunc(w.sent(command.Granted)[grants:], func(l *command.Letter) bool { return l.From == 3 })
	w.D.expect(grants == 3 && !late, "%d loans were granted, and then the embargo: %v", grants, late)
	w.waiting(sale)
	w.endsClean()
	w.replied(sale, "'1'")
	w.play("mget {d}seat {d}seat2 {c}seat", "['1' '1' '1']", "xlen {d}log", "2")
}

func TestAnEmbargoLeavesExpiriesAndLentKeysAlone(t *testing.T) {
	w := newFedTrio(t)
	w.keep(command.Return)
	w.send("mset d 1 {b}unused 1")
	sale := w.sendBatch(scripted("evalsha sha 4 b {b}unused {c}seat {d}seat", "set b 1 px 5000", "set {c}seat 1 px 5000", "set {d}seat 1"))
	w.endsClean()
	w.replied(sale, "'OK'")
	w.play("ttl b", "4", "ttl {c}seat", "4", "get {b}unused", "'1'")
}

func TestTheMessagesOfAWriteWaitForItsEmbargo(t *testing.T) {
	w := newFedTrio(t)
	w.send("incr b; incr {c}seat; publish b own; publish d far")
	w.pass(4 * time.Second)
	w.succeed(w.B)
	w.pass(4 * time.Second)
	w.published(w.B, "")
	w.published(w.D, "")
	w.endsDelivered()
	w.published(w.B, "own")
	w.published(w.D, "far")
}

func TestARestoreEndsEmbargoes(t *testing.T) {
	w := newFedTrio(t)
	w.send("mset {b}seat1 sold {c}seat1 sold {d}seat1 sold")
	for _, r := range w.rigs() {
		var file bytes.Buffer
		_, _ = r.state.Freeze().WriteTo(&file) // A buffer takes everything.
		state, err := kv.Load(&file)
		r.expect(err == nil && len(command.LoansIn(state)) == 1, "the copy has no loan: %v", err)
		command.Settle(state, r.replica.Group(), command.OutcomesIn(w.B.state))
		r.expect(state.Keys() == 2 && len(command.LoansIn(state)) == 0, "the copy has %d keys and the loans %v", state.Keys(), command.LoansIn(state))
	}
}

func TestALooseFeedNeedsNoEmbargo(t *testing.T) {
	w := newFedTrio(t)
	w.play("feed {c}log prefix {c}seat order any", "ERR a feed's ORDER is STRICT or LOOSE",
		"feed {c}log prefix {c}seat order LOOSE", "OK", "feed {c}log prefix {c}seat maxbytes 5000", "OK",
		"mset {b}seat1 sold {c}seat1 sold", "OK", "get {b}seat1", "'sold'")
	tightening := w.send("feed {c}log prefix {c}seat order strict")
	w.waiting(tightening)
	w.release()
	w.replied(tightening, "OK")
	w.play("feed {c}all prefix {c} order loose", "OK")
	w.keep(command.Return)
	w.waiting(w.send("mset {b}seat2 sold {c}seat2 sold"))
	w.play("mset b 1 {c}meal soup", "OK")
	w.endsClean()
}
