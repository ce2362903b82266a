package group

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
)

// gather sends requests while a first one waits for its loan of the key c. They travel together once the letters are released.
func (w *trio) gather(batches ...command.Batch) (all []*Request) {
	w.keep(command.Granted)
	w.send("mset b 0 c 0")
	for _, b := range batches {
		all = append(all, w.sendBatch(b))
	}
	w.waiting(all...)
	return all
}

// adding adds one to c, and to a key of its own in each of the two groups.
func adding(i int) command.Batch {
	b := once(fmt.Sprintf("incr {b}%d; incr c; incr {c}%d", i, i))
	binary.BigEndian.PutUint64(b.Token[8:], uint64(i))
	return b
}

func TestRequestsForOneKeyShareALoan(t *testing.T) {
	w := newTrio(t)
	var batches []command.Batch
	for i := range 300 {
		batches = append(batches, adding(i))
	}
	crowd := w.gather(append(batches, adding(7))...)
	w.release()
	for i, req := range crowd[:300] {
		w.replied(req, fmt.Sprintf("[1 %d 1]", i+1))
	}
	w.replied(crowd[300], "[1 8 1]") // It is a copy of a rider.
	w.replied(w.sendBatch(adding(299)), "[1 300 1]")
	w.B.expect(len(w.sent(command.Lend)) == 2, "it sent %d Lends", len(w.sent(command.Lend)))
	w.play("get c", "'300'", "get {c}299", "'1'")
	w.endsClean()
}

func TestAConvoyDoesWhatItsRequestsWouldDoInOneSlot(t *testing.T) {
	forms := strings.Split("mset _ 1 _ 2,set _ 3 keepttl,set _ 4 px 5000,mget _ _,del _,rename _ _,copy _ _ replace,incr _,pexpire _ 7000,persist _,pttl _,"+
		"sadd _ x y,smove _ _ y,sunionstore _ _ _,rpush _ 1 2,lmove _ _ left right,lrange _ 0 -1,zadd _ 1 x 2 y,zpopmin _,hset _ x 1,hdel _ x,hgetall _", ",")
	keys := []string{"b", "f", "{c}1", "{c}2", "g", "d"}
	w, reference, dice := newTrio(t), newTrio(t), rand.New(rand.NewPCG(3, 4))
	for _, r := range append(w.rigs(), reference.rigs()...) {
		r.host = unhurried{r}
	}
	sent := 0
	for range 300 {
		var batches []command.Batch
		together := map[*Request]string{}
		var texts []string
		for range 2 + dice.IntN(12) {
			apart := "incr {b}turn; exists c d;" + forms[dice.IntN(len(forms))] + ";" + forms[dice.IntN(len(forms))]
			same := strings.Replace(apart, "{b}turn; exists c d", "{t}turn; exists {t}c {t}d", 1)
			for strings.Contains(apart, "_") {
				key := keys[dice.IntN(len(keys))]
				apart, same = strings.Replace(apart, "_", key, 1), strings.Replace(same, "_", "{t}"+key, 1)
			}
			batches, texts = append(batches, batchOf(apart)), append(texts, same)
		}
		w.keep(command.Granted)
		var crowd []*Request
		for i, b := range batches {
			crowd = append(crowd, w.sendBatch(b))
			together[crowd[i]] = texts[i]
		}
		w.release()
		w.B.ended(Done, crowd...)
		turn := func(req *Request) int64 { items := req.Reply.Cursor(); items.Next(); return items.Next().Int }
		slices.SortFunc(crowd, func(a, b *Request) int { return cmp.Compare(turn(a), turn(b)) })
		for _, req := range crowd {
			w.replied(req, shown(&reference.send(together[req]).Reply))
		}
		sent += len(crowd)
		w.forgetMessages()
		reference.forgetMessages()
	}
	w.B.expect(len(w.sent(command.Lend)) < 2*sent*3/4, "%d requests sent %d Lends", sent, len(w.sent(command.Lend)))
	w.endsClean()
}

func TestRidersOutliveTheirLeader(t *testing.T) {
	w := newTrio(t)
	crowd := w.gather(adding(0), adding(1), adding(2))
	second := func(l *command.Letter) bool {
		return l.Kind == command.Return && len(w.sent(command.Lend)) > 1 && l.Attempt == w.sent(command.Lend)[1].Attempt
	}
	w.keeps = second
	w.deliver(w.kept...)
	w.settle()
	w.B.ended(Done, crowd...)
	w.keeps, w.kept = nil, nil
	w.succeed(w.B)
	w.endsClean()
	w.play("mget c {c}0 {c}1 {c}2", "['3' '1' '1' '1']")
}

func TestARiderThatWaitsAtItsHomeBorrowsAnew(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("mset d 1 {b}1 5", "OK")
	w.keeps = func(l *command.Letter) bool {
		return l.Kind == command.Granted || l.Kind == command.Return && l.From == 3
	}
	w.send("mset b 0 c 0")
	first, bumped, last := w.sendBatch(adding(0)), w.sendBatch(batchOf("incr f; incr c; incr {b}1")), w.sendBatch(adding(2))
	w.B.expect(len(w.B.reign.held) == 0, "a request has met the lock before borrowing")
	w.keeps = func(l *command.Letter) bool { return l.Kind == command.Return && l.From == 3 }
	w.pass(5 * consensus.TickInterval)
	w.replied(first, "[1 1 1]")
	w.replied(last, "[1 2 1]")
	w.play("incr c", "3")
	w.waiting(bumped)
	w.release()
	w.replied(bumped, "[1 4 6]")
	w.endsClean()
}

func TestARiderWithAnUndeclaredKeyBorrowsByItself(t *testing.T) {
	w := newTrio(t)
	crowd := w.gather(adding(0), scripted("evalsha sha 2 b c", "incr c", "incrby d $"), scripted("evalsha sha 2 b c", "incr c"))
	w.release()
	w.replied(crowd[1], "'3'")
	w.replied(crowd[2], "'2'")
	w.play("mget c d", "['3' '3']")
	w.endsClean()
}

func TestNoRequestGetsTheErrorOfAnotherInItsConvoy(t *testing.T) {
	w := newTrio(t)
	large := "incr f; incr c"
	for i := range 5 {
		w.play(fmt.Sprintf("setrange {c}large%d 999999 x", i), "1000000")
		large += fmt.Sprint("; strlen {c}large", i)
	}
	crowd := w.gather(adding(0), batchOf(large), adding(1))
	w.release()
	w.pass(4 * resendAfter) // The large keys fill the lender's turn.
	w.replied(crowd[0], "[1 1 1]")
	w.replied(crowd[1], "ERR a request across slots may read at most…")
	w.replied(crowd[2], "[1 2 1]")
	w.endsClean()
}

func TestAStuckKeyFailsOnlyTheRequestsThatNeedIt(t *testing.T) {
	w := newTrio(t)
	w.keeps = func(l *command.Letter) bool { return l.Kind == command.Return && l.From == 3 }
	w.play("mset d 1 {c}0 1", "OK")
	stuck, other := w.sendBatch(adding(0)), w.sendBatch(adding(1))
	w.pass(tripTimeMax + command.GiveWayMax + 2*consensus.TickInterval)
	w.replied(other, "[1 1 1]")
	w.waiting(stuck)
	w.endsClean()
}

func TestAKeysOwnRequestsWaitForOnlyOneLoan(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("mset b 1 c 1", "OK")
	queued, own := w.send("mset d 1 c 7"), w.send("incr c")
	w.waiting(queued, own)
	w.deliver(w.kept...)
	w.settle()
	w.replied(own, "2")
	w.replied(queued, "OK")
	w.endsClean()
}

// Each loan of the key f takes a tick, and the next begins as it ends.
func TestAYoungerRequestLingersForAKeyInDemandButNotForLong(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		w := newTrio(t)
		w.keep(command.Return)
		for i := range 10 {
			w.send(fmt.Sprintf("msetex 2 {d}%d 1 f 1 ifne x", i))
		}
		nextLoan := func() {
			w.pass(consensus.TickInterval)
			returns := w.kept
			w.kept = nil
			w.deliver(returns...)
			w.settle()
		}
		for range 4 {
			nextLoan()
		}
		younger := w.send("incr b; incr c; set f 2")
		if w.waiting(younger); stuck {
			w.B.expect(w.B.Due() <= w.B.now+2*consensus.TickInterval, "the home is due at %v", w.B.Due())
			w.B.now = w.B.Due() + time.Microsecond
			w.settle()
		} else {
			nextLoan()
			w.replied(younger, "[1 1 OK]")
		}
		w.B.expect(len(w.sent(command.Aborted)) > 0 == stuck, "it has sent %d Aborteds", len(w.sent(command.Aborted)))
		w.release()
		w.endsClean()
		w.replied(younger, "[1 1 OK]")
	}
}

// B3203. In any order of these requests, the workers that have waited get both jobs.
func TestAConvoyPassesNoBlockedClient(t *testing.T) {
	for _, queue := range []string{"{b}jobs", "{c}jobs"} {
		w := newTrio(t)
		workers := []*Request{w.send("blpop " + queue + " 0"), w.send("blpop " + queue + " 0")}
		w.waiting(workers...)
		push, pop := "incr b; incr c; rpush "+queue+" job", "incr b; incr c; lpop "+queue
		crowd := w.gather(batchOf(push), batchOf(pop), batchOf(push), batchOf(pop))
		w.release()
		w.pass(time.Second)
		for _, worker := range workers {
			w.replied(worker, "['"+queue+"' 'job']")
		}
		w.B.ended(Done, crowd...)
		w.endsClean()
	}
}

// B3760.
func TestARiderWhoseOwnKeyMovesToALenderFollowsOnlyOnce(t *testing.T) {
	w := newTrio(t)
	crowd := w.gather(adding(0), adding(1), batchOf("incr b; incr f; incr c"), batchOf("incr b; incr f; incr c"))
	first := w.kept
	w.kept = nil
	w.deliver(first...)
	w.settle()
	w.move("f", w.B, w.C)
	crowd = append(crowd, w.sendBatch(adding(2)))
	second := w.kept
	w.kept = nil
	w.deliver(second...)
	w.settle()
	crowd = append(crowd, w.sendBatch(adding(3)))
	w.pass(tripTimeMax + 2*consensus.TickInterval)
	w.release()
	w.endsClean()
	w.B.ended(Done, crowd...)
	w.play("mget b f c", "['2' '2' '6']")
}
