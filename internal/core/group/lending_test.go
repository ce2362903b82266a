package group

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
)

// These are the rules of spec/lending.md by which loans begin and end.

func TestCommandsAcrossGroupsDoWhatTheyDoInOneSlot(t *testing.T) {
	forms := strings.Split("mset _ 1 _ 2 _ 3,msetnx _ 1 _ 2,msetex 2 _ 4 _ 5 xx keepttl,msetex 2 _ 1 _ 1 px 5000,msetex 2 _ 6 _ 6 ifne 1,"+
		"mget _ _ _,del _ _,del _ _ _,exists _ _ _,rename _ _,renamenx _ _,copy _ _ replace,incr _,append _ 0,pexpire _ 7000,persist _,pttl _,"+
		"type _,sadd _ x y,sadd _ y z,smove _ _ y,sunionstore _ _ _,sinter _ _,rpush _ 1 2,lmove _ _ left right,lrange _ 0 -1,lmpop 2 _ _ left,"+
		"zadd _ 1 x 2 y,zunionstore _ 2 _ _,zrange _ 0 -1 withscores,hset _ x 1,hgetall _,bitop xor _ _ _,sort _ store _,xadd _ 5-* x 1,xlen _", ",")
	w, reference, dice := newTrio(t), newTrio(t), rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		var commands []string
		for range 1 + dice.IntN(2)*dice.IntN(6) {
			commands = append(commands, forms[dice.IntN(len(forms))])
		}
		apart := strings.Join(commands, ";")
		together := apart
		for strings.Contains(apart, "_") {
			key := []string{"b", "f", "c", "{c}2", "g", "d"}[dice.IntN(6)]
			apart, together = strings.Replace(apart, "_", key, 1), strings.Replace(together, "_", "{t}"+key, 1)
		}
		want := strings.ReplaceAll(shown(&reference.send(together).Reply), "{t}", "")
		got := shown(&w.send(apart).Reply)
		if got != want {
			t.Fatalf("%s: got %s, want %s", apart, got, want)
		}
		w.forgetMessages()
		reference.forgetMessages()
	}
	w.endsClean()
}

func TestSlotsOfOneGroupNeedNoLetters(t *testing.T) {
	w := newTrio(t)
	w.play("mset b 1 f 2", "OK", "get f", "'2'", "mget b f", "['1' '2']", "rename b f", "OK", "mget b f", "[nil '1']")
	w.B.expect(len(w.carried) == 0, "it sent %d letters", len(w.carried))
}

func TestRefusalsAndReadsLogNothing(t *testing.T) {
	w := newTrio(t)
	w.play("set c taken", "OK", "set f taken", "OK")
	entries := len(w.B.log) + len(w.C.log)
	w.play("msetnx f 1 c 1", "0")
	w.B.expect(len(w.carried) == 0, "it asked another group, though its own key refused")
	first := once("msetnx b 1 c 1")
	first.First = true
	w.replied(w.sendBatch(first), "0")
	w.play("msetnx b 1 c 1", "0", "mget b c", "[nil 'taken']")
	w.B.expect(len(w.B.log)+len(w.C.log) == entries, "something was logged")
}

func TestTwoCommandsThatBorrowEachOthersKeysBothFinish(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Lend)
	older := w.send("mset b 1 c 1")
	w.pass(consensus.TickInterval)
	younger := w.send("mset c 2 b 2")
	w.release()
	w.replied(older, "OK")
	w.replied(younger, "OK")
	w.play("mget b c", "['2' '2']")
	w.endsClean()
}

func TestTheYoungerOfTwoCommandsGivesUpWhatTheOlderNeeds(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Lend)
	older := w.send("mset b 1 c 1 d 1")
	w.pass(consensus.TickInterval)
	younger := w.send("msetex 3 f 2 c 2 d 2 ifne x") // Its condition keeps it out of the other's convoy.
	w.kept[1], w.kept[3] = w.kept[3], w.kept[1]      // Each gets one of the two keys.
	w.release()
	w.replied(older, "OK")
	w.pass(consensus.TickInterval)
	w.replied(younger, "1")
	w.play("mget c d", "['2' '2']")
	w.endsClean()
}

func TestADeclinedCommandTriesAgainLongBeforeTheNextTick(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	older := w.send("mset b 1 c 1 d 1")
	w.pass(consensus.TickInterval)
	younger := []*Request{w.send("msetex 3 f 2 c 2 d 2 ifne x"), w.send("msetex 3 f 3 c 3 d 3 ifne x")} // These join no convoy.
	w.release()
	w.replied(older, "OK")
	for i, next := range younger {
		w.waiting(younger[i:]...)
		w.B.expect(w.B.Due() == w.B.now+retryEvery, "the home is due at %v", w.B.Due())
		w.B.now += retryEvery
		w.settle()
		w.replied(next, "1")
	}
	w.play("mget c d", "['3' '3']")
	w.endsClean()
	w.B.expect(w.B.Due() == never, "the home is still due")
}

func TestLateCopiesOfLettersOverwriteNothingAndLockNothingForLong(t *testing.T) {
	w := newTrio(t)
	w.play("mset b 1 c 1", "OK", "set c later", "OK")
	w.deliver(w.sent(command.Lend)[0], w.sent(command.Return)[0])
	w.endsClean()
	w.play("get c", "'later'")

	w.keep(command.Return)
	w.play("mset b 2 c 2", "OK")
	w.deliver(w.sent(command.Aborted)...)
	w.release()
	w.play("get c", "'2'")
}

func TestEveryKindOfLetterMayBeLost(t *testing.T) {
	for kind := command.Peek; kind <= command.Overdue; kind++ {
		w := newTrio(t)
		for _, step := range [][2]string{{"incr b; incr c", "[1 1]"}, {"mget b c", "['1' '1']"}, {"msetnx f 1 d 1 c 1", "0"}} {
			w.keep(kind)
			req := w.send(step[0])
			w.endsClean()
			w.replied(req, step[1])
		}
	}
}

func TestANewHomeLeaderEndsTheLoansOfTheOldOneAsItsLogSays(t *testing.T) {
	for survives, want := range map[bool]string{true: "['1' '1']", false: "[nil nil]"} {
		w := newTrio(t)
		w.stalled = w.B
		req := w.send("mset b 1 c 1")
		read := w.send("get c")
		w.pass(300 * time.Millisecond)
		w.B.now += Deadline
		w.B.tick()
		w.B.ended(Uncertain, req)
		if !survives {
			w.B.overwrite(false)
		}
		w.succeed(w.B)
		w.pass(300 * time.Millisecond)
		w.waiting(read)
		w.B.expect(len(w.sent(command.Aborted))+len(w.sent(command.Return)) == 0, "it spoke before anything was committed")
		w.endsClean()
		w.play("mget b c", want)
	}
}

func TestALeaderThatIsNotConfirmedDisownsNoAttempt(t *testing.T) {
	w := newTrio(t)
	w.stalled = w.B
	w.deliver(&command.Letter{Kind: command.Overdue, From: 2, To: 1, Attempt: command.Attempt{Home: 1, Leadership: 99, Number: 1}})
	w.settle()
	w.B.expect(len(w.carried) == 0, "it answered, though the attempt may be a later leader's")
	w.stalled = nil
	w.settle()
	w.B.expect(len(w.sent(command.Aborted)) == 1, "it did not answer once it was confirmed")
}

func TestALenderAnswersOnlyWhatIsCommitted(t *testing.T) {
	w := newTrio(t)
	loseEntry := func(answer command.LetterKind) {
		w.B.expect(len(w.sent(answer)) == 0, "it sent letter %d too soon", answer)
		w.C.overwrite(false)
		w.stalled = nil
		w.succeed(w.C)
		w.pass(300 * time.Millisecond)
	}
	w.stalled = w.C
	w.keep(command.Return)
	req := w.send("mset b 1 c 1")
	loseEntry(command.Granted)
	w.replied(req, "OK")
	w.stalled = w.C
	w.release()
	loseEntry(command.Returned)
	w.play("get c", "'1'")

	w.stalled, w.carried = w.C, w.sent(command.Return)
	w.deliver(w.carried[0])
	w.settle()
	w.B.expect(len(w.sent(command.Returned)) == 0, "it said that there is no such loan without being confirmed")
	w.endsClean()
}

func TestCopiesOfATokenThatBorrowAtOnceRunOnceAndGetOneReply(t *testing.T) {
	for text, want := range map[string]string{"get b; incr c": "[nil 1]", "msetex 2 b 1 c 1 nx": "1"} {
		w := newTrio(t)
		w.keep(command.Lend)
		marked := once(text)
		marked.First = true
		first, second := w.sendBatch(marked), w.sendBatch(once(text))
		w.release()
		w.replied(first, want)
		w.replied(second, want)
		w.replied(w.sendBatch(once(text)), want)
		w.B.expect(len(w.sent(command.Lend)) == 2, "a repeat that has a record borrowed keys")
		w.play("get c", "'1'")
		w.endsClean()
	}
}

func TestALendersRefusalIsRecordedUnderTheToken(t *testing.T) {
	w := newTrio(t)
	w.play("set c taken", "OK")
	w.replied(w.sendBatch(once("msetnx b 1 c 1")), "0")
	w.play("del c", "1")
	w.replied(w.sendBatch(once("msetnx b 1 c 1")), "0")
}

func TestARecordRepeatsALargeValueThatWasBorrowed(t *testing.T) {
	w, large := newTrio(t), strings.Repeat("x", 2000)
	w.play("set c "+large, "OK")
	for range 2 {
		w.replied(w.sendBatch(once("exists b; getdel c")), "[0 '"+large+"']")
	}
}

func TestALoanNeverTimesOutAndHoldsUpNoOtherKey(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("mset b 1 c 1", "OK")
	read, write := w.send("get c"), w.send("incr c")
	w.play("incr {c}2", "1")
	w.pass(Deadline)
	w.B.ended(Contended, read, write)
	w.succeed(w.C)
	read = w.send("get c")
	w.waiting(read)
	w.release()
	w.replied(read, "'1'")
}

func TestARequestWhoseLenderIsSilentIsTurnedAwayAndLeavesNothing(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Granted, command.Aborted)
	req := w.send("mset b 1 c 1")
	w.pass(Deadline)
	w.B.ended(Contended, req)
	w.endsClean()
	w.play("mget b c", "[nil nil]")
}

func TestAHomeThatIsCutOffBorrowsNothing(t *testing.T) {
	w := newTrio(t)
	w.B.unlinked = [5]bool{2: true, 3: true}
	w.waiting(w.send("mset b 1 c 1"))
	w.B.expect(len(w.carried) == 0, "it borrowed")
}

func TestThoseThatWaitedForAKeyGoFirstAndNoLimitKeepsItsReturnOut(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("mset b 1 c 1", "OK")
	read, write := w.send("get c"), w.send("incr c")
	w.keep(command.Lend)
	later := w.send("incr d; incr c")
	w.C.unanswered += requestsMax
	w.deliver(w.kept[0])
	w.C.unanswered -= requestsMax
	w.kept = w.kept[1:]
	w.release()
	w.replied(read, "'1'")
	w.replied(write, "2")
	w.replied(later, "[1 3]")
}

func TestAReadShowsOneInstant(t *testing.T) {
	for name, meanwhile := range map[string]func(*trio){
		"both keys are written":                    func(w *trio) {},
		"a key changes back":                       func(w *trio) { w.play("set b 0", "OK", "set c 0", "OK") },
		"the lender's leader changes":              func(w *trio) { w.succeed(w.C) },
		"another read has noted the key once more": func(w *trio) { w.keep(); w.play("mget d c", "[nil '1']") },
	} {
		w := newTrio(t)
		w.play("mset b 0 c 0", "OK")
		w.keep(command.Shown)
		read := w.send("mget b c")
		w.play("mset b 1 c 1", "OK")
		w.keep(command.Peek)
		w.deliver(w.kept...)
		w.settle()
		w.waiting(read)
		meanwhile(w)
		w.release()
		if got := shown(&read.Reply); read.Outcome != Done || got != "['1' '1']" && got != "['0' '0']" {
			t.Errorf("when %s, it read %s", name, got)
		}
	}
}

func TestAReadDoesNotPassOverALoanThatCameAfterItsFirstLook(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Shown, command.Return)
	read := w.send("mget b c")
	w.play("mset b 1 c 1", "OK")
	w.keep(command.Return)
	w.deliver(w.kept[0])
	w.settle()
	w.waiting(read)
	w.release()
	w.replied(read, "['1' '1']")
}

func TestAReadOfKeysThatKeepChangingBorrowsThem(t *testing.T) {
	w := newTrio(t)
	w.keeps = func(l *command.Letter) bool {
		if l.Kind == command.Shown {
			w.C.Submit(&Request{Batch: batchOf("incr c"), Caller: make(Signal, 1)})
		}
		return false
	}
	w.play("mget b c", fmt.Sprintf("[nil '%d']", 2*peeksMax))
	w.endsClean()
}

func TestAHomeThatWasRebuiltWithNothingEndsItsLoans(t *testing.T) {
	w := newTrio(t)
	w.succeed(w.B) // The rebuilt group will have a lower term.
	w.keep(command.Return)
	w.play("mset b 1 c 1", "OK")
	w.B = newTrio(t).B
	w.endsClean()
	w.play("incr c", "1")
}

func TestAHomeForgetsItsOutcomeWhenTheLenderWasRebuiltWithNothing(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("mset b 1 c 1", "OK")
	w.C = newTrio(t).C
	w.endsClean()
}
