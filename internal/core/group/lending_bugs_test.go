package group

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
)

// These are the bugs of journal/lending-review.md.

func TestAWatchOnAFeedSeesTheEntryThatAReturnAdds(t *testing.T) {
	w := newTrio(t)
	w.play("feed {c}feed prefix {c}s", "OK")
	ticket := w.send("watchticket {c}feed").Reply.First().Bytes
	w.play("mset b 1 {c}seat 1", "OK", fmt.Sprintf("watchsince %s {c}feed; xlen {c}feed", ticket), "nil")
}

func TestAnExpiryThatHappensToEqualThatOfABorrowedCopyIsNotCutShort(t *testing.T) {
	for _, text := range []string{"rename b c", "copy b c replace", "exists b; pexpireat c _", "exists b; set c 1 pxat _", "exists b; getex c pxat _"} {
		for life := 598; life <= 602; life++ { // With one of these, the copy of c will have as long left as b then has.
			w := newTrio(t)
			w.play("set b 1 px 1000", "OK", fmt.Sprint("set c 1 px ", life), "OK")
			end := shown(&w.send("pexpiretime b").Reply)
			w.keep(command.Granted)
			req := w.send(strings.Replace(text, "_", end, 1))
			w.pass(400 * time.Millisecond)
			w.release()
			w.B.ended(Done, req)
			w.pass(500 * time.Millisecond)
			if shown(&w.send("exists c").Reply) != "1" {
				t.Errorf("after %q, the hold ended early", text)
			}
		}
	}
}

func TestAFeedBeginsOnlyWhileItsSlotHasNoLoans(t *testing.T) {
	w, large, keys := newTrio(t), strings.Repeat("x", 1<<20), ""
	for i := range 10 {
		key := fmt.Sprint(" {c}s", i)
		w.play("set"+key+" "+large, "OK")
		keys += key
	}
	w.keep(command.Return)
	w.play("mset b 1 c 1", "OK")
	feed := w.send("feed {c}feed prefix {c}s")
	w.pass(consensus.TickInterval)
	del := w.send("del f" + keys) // Its old values would not fit in one entry.
	w.release()
	w.replied(feed, "OK")
	w.replied(del, "ERR a request across slots may read at most 4 MiB…")
}

func TestAReadOfAFeedAndOfAnotherGroupSeesAllOfAWriteOrNone(t *testing.T) {
	w := newTrio(t)
	w.play("feed {c}feed prefix {c}s order loose", "OK")
	w.keep(command.Peek, command.Return)
	read := w.send("xlen {c}feed; exists b")
	w.pass(consensus.TickInterval)
	w.play("mset b 1 {c}seat 1", "OK")
	w.keep(command.Return)
	w.deliver(w.kept[0])
	w.settle()
	w.release()
	w.replied(read, "[1 1]")
}

// A lookCount is a request's Interest. Its group asks that whenever it looks at a request that waits.
type lookCount int

func (n *lookCount) Err() error {
	*n++
	return nil
}

func (w *trio) sendCounted(r *rig, text string) *lookCount {
	looks := new(lookCount)
	r.Submit(&Request{Batch: batchOf(text), Caller: make(Signal, 1), Interest: looks})
	w.settle()
	return looks
}

func TestALoanWakesNobodyWhoIsBlockedOnAnotherKey(t *testing.T) {
	w := newTrio(t)
	looks := w.sendCounted(w.C, "blpop g 0")
	w.play("mset b 1 c 1", "OK")
	w.C.expect(*looks == 0, "it was woken %d times", *looks)
}

func TestALendThatHasToWaitDoesNotLookAtAllTheOtherWaiters(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("mset b 1 c 1", "OK")
	looks := w.sendCounted(w.C, "get c")
	for range 100 {
		w.send("mset b 2 c 2")
	}
	w.C.expect(*looks == 0, "a waiter was looked at %d times", *looks)
}

func TestAReadThatComesWhileAReturnIsBeingCommittedWaitsForNoTick(t *testing.T) {
	for text, want := range map[string]string{"get c": "'1'", command.Count: "1"} {
		w := newTrio(t)
		w.keep(command.Return)
		w.play("mset b 1 c 1", "OK")
		w.stalled = w.C
		w.release()
		read := w.sendTo(w.C, batchOf(text))
		w.stalled = nil
		w.settle()
		w.replied(read, want)
	}
}

func TestAMoveThatBlocksAcrossGroupsHoldsNoLoanWhileItWaits(t *testing.T) {
	w := newTrio(t)
	first, second := w.send("blmove b c left right 0"), w.send("brpoplpush b d 1")
	w.B.expect(len(w.carried) == 0, "it borrowed, though there was nothing to move")
	w.play("rpush b one", "1")
	w.replied(first, "'one'")
	w.waiting(second)
	w.play("llen b; llen c; llen d", "[0 1 0]")

	w.keep(command.Granted)
	w.play("rpush b two", "1")
	pop := w.send("lpop b")
	w.pass(command.GiveWayMax)
	w.replied(pop, "'two'")
	w.release()
	w.waiting(second)
	w.play("rpush d x", "1", "rpush b three", "1", "lrange d 0 -1", "['three' 'x']")
	w.replied(second, "'three'")

	third := w.send("blmove b c left right 0.5")
	w.endsClean()
	w.replied(third, "nil")
}

func TestMovesThatWaitForOneListDoNotAllBorrow(t *testing.T) {
	w := newTrio(t)
	w.play("set d text", "OK")
	fails, first, second := w.send("brpoplpush b d 0"), w.send("brpoplpush b c 0"), w.send("brpoplpush b c 0")
	var rest []*Request
	for range 20 {
		rest = append(rest, w.send("brpoplpush b c 0"))
	}
	w.play("lpush b one two", "2")
	w.replied(fails, "WRONGTYPE…")
	w.replied(first, "'one'")
	w.replied(second, "'two'")
	w.waiting(rest...)
	w.B.expect(len(w.sent(command.Lend)) <= 6, "there were %d loans", len(w.sent(command.Lend)))
}

func TestTheSizeOfABorrowedCollectionCountsItsElements(t *testing.T) {
	w := newTrio(t)
	w.play("rpush c "+strings.Repeat(strings.Repeat("x", 100)+" ", 100), "100")
	own, items := w.send("memory usage c").Reply.First().Int, w.send("exists b; memory usage c").Reply.Cursor()
	items.Next()
	items.Next()
	borrowed := items.Next().Int
	w.B.expect(own/2 < borrowed && borrowed < 2*own, "it takes %d bytes, but %d when it is borrowed", own, borrowed)
}
