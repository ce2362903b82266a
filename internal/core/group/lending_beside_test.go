package group

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// These are the rules of spec/lending.md for loans beside the store's other features.

func TestALentKeyDoesNotExpireAndANewLifeCountsFromItsRequest(t *testing.T) {
	for text, left := range map[string]string{
		"exists b; pexpire c 1500":                 "500",
		"exists b; pexpire c 500":                  "-2",
		"exists b; pexpire c 500; persist c":       "-1",
		"exists b; pexpire c 500; del c; sadd c x": "-1",
		"exists b; persist c":                      "-1",
		"exists b; incr c":                         "-2",
		"incr b; exists c":                         "-2",
	} {
		w := newTrio(t)
		w.play("set c 1 px 100", "OK")
		w.keep(command.Return)
		w.play(text, "[…")
		w.pass(time.Second)
		w.play("incr {c}2", "1")
		w.succeed(w.C)
		w.release()
		w.play("pttl c", left)
	}
}

func TestALoanDoesNotLengthenALife(t *testing.T) {
	w := newTrio(t)
	w.play("set c 1 px 1000", "OK")
	w.keep(command.Return)
	w.play("incr b; incr c", "[1 2]")
	w.pass(300 * time.Millisecond)
	w.release()
	w.pass(100 * time.Millisecond)
	w.play("pttl c", "600")
}

func (w *trio) step(at *rig, name, key string, to placement.GroupID) *Request {
	slot := placement.Slot([]byte(key))
	order := placement.Handoff{SlotRange: placement.SlotRange{First: slot, Last: slot, Group: thirds.GroupOf(slot)}, To: to, Version: 3}
	return w.sendTo(at, command.Step{Name: name, Handoff: order, Copy: 1}.Batch())
}

// move hands an empty slot to another group. No table of slots learns of that.
func (w *trio) move(key string, from, to *rig) {
	for _, s := range []struct {
		at   *rig
		name string
	}{{to, command.Begin}, {from, command.Pause}, {from, command.Give}, {to, command.Take}, {from, command.Drop}} {
		w.replied(w.step(s.at, s.name, key, to.replica.Group()), fmt.Sprint(command.Agreed))
	}
}

func TestASlotMovesOnlyWithNoLoansAndNewOnesDoNotKeepItBack(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("incr b; exists c", "[1 0]")
	pause := w.step(w.C, command.Pause, "c", 3)
	later := w.send("mset f 1 {c}2 1")
	w.waiting(pause, later)
	w.release()
	w.B.ended(Done, pause)
	w.move("c", w.C, w.D)
	w.endsClean()
	w.replied(later, "OK")
	w.replied(w.sendTo(w.D, batchOf("get {c}2")), "'1'")
}

func TestASlotThatHasMovedToTheHomeOrAwayFromItIsFound(t *testing.T) {
	w := newTrio(t)
	w.move("c", w.C, w.B)
	w.keep(command.Granted)
	req := w.send("mset b 1 c 2 f 3 d 4")
	w.pass(2 * consensus.TickInterval)
	w.move("f", w.B, w.C)
	w.release()
	w.endsClean()
	w.replied(req, "OK")
	w.replied(w.sendTo(w.B, batchOf("get c")), "'2'")
	w.replied(w.sendTo(w.C, batchOf("get f")), "'3'")
}

func TestAnOutcomeStaysWithItsGroupWhenTheHomeSlotMoves(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("exists b; incr c", "[0 1]")
	w.keep(command.Return, command.Granted)
	late := w.send("exists b; incr {c}2")
	w.move("b", w.B, w.D)
	w.succeed(w.D)
	w.pass(300 * time.Millisecond)
	w.endsClean()
	w.B.ended(Moved, late)
	w.play("mget c {c}2", "['1' nil]")
}

func TestAHushedGroupTakesNoPartInWritesAcrossSlotsUntilItIsFrozen(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("mset c 1 b 1", "OK")
	w.keep(command.Return, command.Granted)
	underWay := w.send("mset {b}1 1 {d}1 1")
	hush := w.sendTo(w.B, batchOf(command.Hush+" 1000"))
	w.waiting(hush)
	w.release()
	w.B.ended(Done, hush)
	w.B.expect(len(w.D.state.Ledger()) == 0, "a request that may not run has kept its loan")
	w.replied(w.step(w.B, command.Begin, "g", 1), "1")
	held := []*Request{underWay, w.send("mset c 2 b 2"), w.send("mset b 3 d 3"), w.send("mset b 4 f 4"), w.step(w.B, command.Take, "g", 1)}
	w.play("incr b", "2", "mget b c", "['2' '1']", "mget c b", "['1' '2']")
	w.waiting(held...)
	w.replied(w.sendTo(w.B, commandtest.Batch(command.Freeze, hush.Reply.First().Int)), "OK")
	w.endsClean()
	w.B.ended(Done, held...)
}

func TestAHushThatHasLapsedFreezesNothing(t *testing.T) {
	for _, lapse := range []func(*trio){func(w *trio) { w.pass(time.Second + consensus.TickInterval) }, func(w *trio) { w.succeed(w.B) }} {
		w := newTrio(t)
		hush := w.sendTo(w.B, batchOf(command.Hush+" 1000"))
		lapse(w)
		w.play("mset b 1 c 1", "OK")
		w.sendTo(w.B, batchOf(command.Hush+" 1000"))
		freeze := w.sendTo(w.B, commandtest.Batch(command.Freeze, hush.Reply.First().Int))
		w.B.expect(freeze.Reply.Err == command.HushLapsed, "got %v", freeze.Reply.Err)
	}
}

func TestACopyOfStoppedGroupsIsSettledAsTheirHomesWouldHave(t *testing.T) {
	w := newTrio(t)
	w.play("set {c}2 old px 5000", "OK")
	w.keep(command.Return)
	w.play("mset b new c new", "OK")
	w.keep(command.Return, command.Granted)
	w.waiting(w.send("mset f new {c}2 new"))
	reload := func(r *rig) *kv.State {
		var file bytes.Buffer
		_, _ = r.state.Freeze().WriteTo(&file)
		state, err := kv.Load(&file)
		r.expect(err == nil && state.Digest() == r.state.Digest(), "the snapshot differs: %v", err)
		return state
	}
	lender := reload(w.C)
	command.Settle(lender, 2, command.OutcomesIn(reload(w.B)))
	var r command.Reply
	commandtest.Run(lender, batchOf("mget c {c}2; ttl {c}2"), 0, &r)
	w.B.expect(shown(&r) == "[['new' 'old'] 5]" && lender.Ledger() == nil, "it has %s", shown(&r))
}

func TestAPipelineKeepsItsOrderBehindARequestThatWaitsForALoan(t *testing.T) {
	for _, overdue := range []bool{false, true} {
		w := newTrio(t)
		w.keep(command.Return)
		w.play("mset b 1 k 1", "OK")
		first := w.C.submit(batchOf("copy k {k}2"))
		w.pass(consensus.TickInterval)
		second, third := w.C.submit(batchOf("get {k}2")), w.C.submit(batchOf("incr {k}2"))
		if w.settle(); overdue {
			w.pass(Deadline - consensus.TickInterval)
			w.B.ended(Contended, first)
			w.B.ended(Busy, second, third)
			continue
		}
		w.waiting(first, second, third)
		w.release()
		w.replied(second, "'1'")
		w.replied(third, "2")
	}
}

func TestARequestAcrossSlotsSharesTheBarsOfEveryStream(t *testing.T) {
	r := newRig(t, false)
	spanning := func() *Request {
		req := &Request{Batch: batchOf("mset b 1 k 1"), Caller: make(Signal, 1)}
		r.pipelines[0].AddSpanning(req)
		return req
	}
	first := spanning()
	first.TurnAway(Busy)
	behind := r.add(1)
	r.ended(Busy, behind)
	r.seen(first, behind)

	r.thin = true
	r.ended(TooLarge, r.submit(batchOf("set k "+strings.Repeat("x", 2000))))
	second := spanning()
	r.Submit(second)
	r.ended(Busy, second)
}

func TestAWatchSeesChangesInEveryGroupButNotLoans(t *testing.T) {
	for meanwhile, want := range map[string]string{
		"get c": "[1]", "incr d; get c": "[1]", "msetnx d 1 c 1": "[1]",
		"incr c": "nil", "incr f": "nil", "mset d 1 c 1": "nil", "mset d 1 f 1": "nil", "pexpire c 9000": "nil",
	} {
		for _, keys := range [][]string{{"b c f"}, {"b", "c", "f"}, {"c", "f"}} {
			w, exec := newTrio(t), ""
			w.play("set c 1 px 5000", "OK")
			for _, watched := range keys {
				exec += fmt.Sprintf("watchsince %s %s;", w.send("watchticket "+watched).Reply.First().Bytes, watched)
			}
			w.keep(command.Return)
			w.B.ended(Done, w.send(meanwhile))
			req := w.send(exec + "incr b")
			w.release()
			w.endsClean()
			w.replied(req, want)
		}
	}
}

func TestWhatDoesNotNameALentKeyStillSeesAWriteThatWasAnswered(t *testing.T) {
	w := newTrio(t)
	w.play("feed {c}feed prefix {c}s order loose", "OK")
	w.keep(command.Return)
	w.play("mset b 1 c 1 {c}seat 1", "OK")
	scan := commandtest.Batch(command.CountSlots, placement.Slot([]byte("c")))
	scan.Slot = placement.Slot([]byte("c"))
	waiters := []*Request{w.sendTo(w.C, batchOf(command.Count)), w.sendBatch(scan), w.send("xlen {c}feed"), w.sendBatch(scripted("evalsha sha 1 {c}other", "get c"))}
	w.waiting(waiters...)
	w.pass(consensus.TickInterval)
	w.play("mset d 1 {c}later 1", "OK")
	w.deliver(w.kept[0])
	w.settle()
	for i, want := range []string{"3", "3", "1", "'1'"} {
		w.replied(waiters[i], want)
	}
}

func TestAFlushWaitsForLoans(t *testing.T) {
	w := newTrio(t)
	w.play("sadd c x", "1")
	w.keep(command.Return)
	w.play("incr b; sadd c y", "[1 1]")
	batch := commandtest.Batch(command.FlushSlots, placement.Slot([]byte("c")))
	batch.Slot = placement.Slot([]byte("c"))
	flush := w.sendBatch(batch)
	w.waiting(flush)
	w.release()
	w.replied(flush, "1")
	w.play("incr b; exists c", "[2 0]")
}

func TestAFeedReportsWhatComesBackAndWhatExpiredWhileItWasLent(t *testing.T) {
	w := newTrio(t)
	w.play("mset {c}s1 old {c}s2 old", "OK", "pexpire {c}s1 100; pexpire {c}s2 100", "[1 1]", "feed {c}feed prefix {c}s", "OK")
	w.keep(command.Return)
	sale := w.send("incr b; set {c}s1 sold; exists {c}s2")
	w.pass(time.Second)
	w.release()
	w.replied(sale, "[1 OK 1]")
	w.play("xrange {c}feed - +", "[['1000-1' ['op' 'set' 'key' '{c}s1' 'value' 'sold' 'old' 'old']] ['1000-2' ['op' 'expired' 'key' '{c}s2' 'old' 'old' 'last' '1']]]",
		"del b {c}feed", "ERR a feed's stream must be…", "incr b; feed {d}feed prefix {b}s", "[2 ERR a feed's stream must be…")
}

func TestAReturnWakesABlockedRequest(t *testing.T) {
	w := newTrio(t)
	pop := w.send("blpop c 0")
	w.play("rpush b job", "1", "lmove b c left right", "'job'")
	w.replied(pop, "['c' 'job']")
	w.play("exists b c", "0")
}

func TestAFullGroupRefusesWhatAddsToItButNeverAReturn(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("mset b 1 c 1", "OK")
	w.C.full = true
	w.release()
	w.B.ended(Full, w.sendBatch(once("mset b 2 c 2")))
	w.play("incr b; get c", "[2 '1']")
	w.B.full = true
	w.play("mget b c", "['2' '1']", "del b c", "2")
	w.B.full, w.C.full = false, false
	w.replied(w.sendBatch(once("mset b 2 c 2")), "OK")
	w.play("get c", "'2'")
	w.endsClean()
}

func TestWhatIsTooLargeToBorrowChangesNothing(t *testing.T) {
	const tooMuch = "ERR a request across slots may read at most 4 MiB…"
	w, large := newTrio(t), strings.Repeat("x", 1<<20)
	for _, key := range []string{"c", "{c}2", "{c}3", "{c}4", "d"} {
		w.play("set "+key+" "+large, "OK")
	}
	members := "sadd {d}set"
	for i := range 40_000 {
		if members += fmt.Sprint(" ", i); i%1000 == 999 {
			w.play(members, "1000")
			members = "sadd {d}set"
		}
	}
	script := []string{"incr b; mget c {c}2 {c}3 {c}4", tooMuch, "incr b; mget c {c}2 {c}3 d", tooMuch, "incr b; scard {d}set", tooMuch,
		"incr b" + strings.Repeat("; copy c g replace", 4), tooMuch, "exists b g", "0",
		"incr b; strlen c; strlen {c}2; strlen d", "[1 1048576 1048576 1048576]", "del b c {c}2 {c}3 {c}4 d {d}set", "7"}
	for step := range slices.Chunk(script, 2) {
		w.pass(consensus.TickInterval) // Each of these fills a turn.
		w.play(step...)
	}
	w.endsClean()
}

func TestAFeedShowsARequestAsOneStepWhateverSlotsComeBetweenItsKeys(t *testing.T) {
	for _, home := range []string{"b", "c"} {
		w := newTrio(t)
		w.play("feed {c}feed prefix {c}s", "OK", "mset "+home+" 1 {c}s1 1 {g}s 1 {c}s2 1", "OK", "feed {g}feed prefix {g}s", "OK", "del "+home+" {c}s1 {g}s {c}s2", "4")
		entries := shown(&w.send("xrange {c}feed - +").Reply)
		w.B.expect(strings.Count(entries, "'op'") == 4 && strings.Count(entries, "'last'") == 2, "the feed has %s", entries)
	}
}

func TestAPopThatWaitsForALoanTakesNothingOnceItsClientHasGone(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("incr b; rpush c job", "[1 1]")
	interest, leave := context.WithCancel(t.Context())
	pop := &Request{Batch: batchOf("blpop c 0"), Caller: make(Signal, 1), Interest: interest}
	w.C.Submit(pop)
	leave()
	w.release()
	w.play("llen c", "1")
}

func TestALenderThatCannotAnswerKeepsOnlySoManyValues(t *testing.T) {
	w := newTrio(t)
	w.play("set c "+strings.Repeat("x", 1<<20), "OK")
	w.stalled = w.C
	var reads []*Request
	for range 40 {
		reads = append(reads, w.send("exists b; strlen c"))
	}
	w.B.expect(w.C.letterBytes < letterBytesMax+2<<20, "it keeps %d MiB", w.C.letterBytes>>20)
	w.endsClean()
	w.B.ended(Done, reads...)
}
