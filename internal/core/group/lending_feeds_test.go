package group

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
)

func TestAFeedIsTheSameWhicheverGroupIsTheHome(t *testing.T) {
	for name, batch := range map[string]func(home string) command.Batch{
		"a transaction writes keys twice": func(home string) command.Batch {
			return batchOf("incr " + home + "; set {c}s1 held; set {c}s1 sold; set {c}s2 held; del {c}s2; del {c}s1; sadd {c}s1 x y; sadd {c}s1 z")
		},
		"a command fails between two writes": func(home string) command.Batch {
			return batchOf("incr " + home + "; set {c}s1 held; incr {c}s1; mset {c}s1 sold {c}s1 again")
		},
		"a script writes a key twice": func(home string) command.Batch {
			return scripted("evalsha sha 2 "+home+" {c}s1", "set {c}s1 held", "set {c}s1 sold")
		},
		"a script writes an undeclared key first": func(home string) command.Batch {
			return scripted("evalsha sha 2 "+home+" {c}s1", "set {c}s2 sold", "set {c}s1 sold")
		},
		"keys are renamed": func(home string) command.Batch {
			return batchOf("incr " + home + "; set {c}s1 held; rename {c}s1 {c}s2; sadd {c}s3 x y; rename {c}s3 {c}s2")
		},
	} {
		feedAfter := func(home string) string {
			w := newTrio(t)
			w.play("feed {c}feed prefix {c}s", "OK")
			w.B.ended(Done, w.sendBatch(batch(home)))
			w.endsClean()
			return shown(&w.send("xrange {c}feed - +").Reply)
		}
		if across, within := feedAfter("b"), feedAfter("c"); across != within {
			t.Errorf("when %s, the feed has\n%s, and not\n%s", name, across, within)
		}
	}
}

func TestOneReturnEndsAllTheLoansThatAScriptHasFromAGroup(t *testing.T) {
	w := newTrio(t)
	w.play("set {c}1 1 px 5000; set {c}2 1 px 5000; set {c}3 1 px 5000", "[OK OK OK]")
	w.keep(command.Return)
	w.replied(w.sendBatch(scripted("evalsha sha 2 b {c}1", "persist {c}2", "incr {c}3", "incr {c}1")), "'2'")
	w.B.expect(len(w.kept) == 1, "there are %d Returns", len(w.kept))
	w.succeed(w.B)
	w.succeed(w.C)
	w.pass(time.Second)
	w.endsClean()
	w.play("mget {c}1 {c}3; ttl {c}1; ttl {c}2; ttl {c}3", "[['2' '2'] 3 -1 3]")
}

func TestExpiriesThatAreOwedDoNotSwellAReturn(t *testing.T) {
	w, large, mset := newTrio(t), strings.Repeat("x", 1<<20), "mset b 1"
	w.play("feed {c}feed prefix {c}s maxbytes 100000000", "OK")
	for i := range 20 {
		w.play(fmt.Sprint("set {c}s", i, " ", large, " px 10"), "OK")
		mset += fmt.Sprint(" {c}s", i, " new")
	}
	w.C.now += consensus.TickInterval
	req := w.send(mset)
	w.endsClean()
	for _, entry := range w.C.log {
		w.C.expect(len(entry.Data) <= command.WrittenBytesMax, "an entry has %d MiB", len(entry.Data)>>20)
	}
	w.replied(req, "OK")
	w.play("xlen {c}feed; get {c}s19", "[60 'new']") // Each key was set, expired and was set again.
}

func TestAReadFromTheEndOfALentStreamGetsNoEarlierEntry(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Return)
	w.play("incr b; xadd c 1-1 n 1", "[1 '1-1']")
	read := w.send("xread block 0 streams c $")
	w.release()
	w.waiting(read)
	w.play("xadd c 2-2 n 2", "'2-2'")
	w.replied(read, "[['c' [['2-2' ['n' '2']]]]]")
}

func TestAFeedHasEachValueThatAnMSETGivesAKey(t *testing.T) {
	for _, between := range []string{"{c}s2 1", "{c}other 1 {c}s2 1", "d 1 {c}s1 2"} {
		w := newTrio(t)
		w.play("feed {c}feed prefix {c}s", "OK", "mset b 1 {c}s1 1 "+between+" {c}s1 3", "OK", "xlen {c}feed", "3")
	}
}

// B1374.
func TestAWriteAcrossGroupsIsInItsFeedsBeforeItIsAnswered(t *testing.T) {
	w := newTrio(t)
	w.play("feed {c}log prefix {c}seat", "OK")
	w.keep(command.Return)
	w.play("mset b 1 {c}unreported 1", "OK")
	journey := w.send("mset b 1 {c}seat1 sold")
	w.pass(100 * time.Millisecond)
	w.waiting(journey)
	w.release()
	w.replied(journey, "OK")
	w.endsClean()
}

func TestAFeedReportsAHoldThatEndedBeforeItsReturn(t *testing.T) {
	w := newTrio(t)
	w.play("feed {c}feed prefix {c}s", "OK")
	w.keep(command.Return)
	hold := w.send("incr b; set {c}s1 held px 100")
	w.pass(time.Second)
	w.release()
	w.replied(hold, "[1 OK]")
	w.endsClean()
	w.play("xrange {c}feed - +", "[['1000-1' ['op' 'set' 'key' '{c}s1' 'value' 'held']] ['1000-2' ['op' 'expired' 'key' '{c}s1' 'old' 'held' 'last' '1']]]")
}

// B1660.
func TestSlicesAreNotUndoneForALoanInTheirFeed(t *testing.T) {
	w := newTrio(t)
	var removals []string
	for range 10 {
		args := []string{"{c}jobs"}
		for range 2000 {
			member := strconv.Itoa(len(removals))
			args, removals = append(args, member, member), append(removals, "zrem {c}jobs "+member)
		}
		w.send("zadd " + strings.Join(args, " "))
		w.settle()
	}
	w.play("feed {c}log prefix {c}", "OK")
	w.pass(consensus.TickInterval)
	w.keep(command.Return)
	w.send("mset b 1 {c}seat1 sold")
	w.C.now += time.Millisecond
	clearing := w.sendBatch(scripted("evalsha sha 1 {c}jobs", removals...))
	w.C.now += time.Millisecond
	w.send("mset d 1 {c}seat2 sold")
	w.deliver(w.kept[0])
	w.pass(consensus.TickInterval)
	w.C.expect(w.C.slicing(), "it needs no slices: %.99s", shown(&clearing.Reply))
	w.pass(time.Second)
	w.C.ended(Done, clearing)
	w.play("zcard {c}jobs", "0")
}

// B3200. The hash expires, with its only field, while the entry that lends it is uncommitted.
func TestALentHashIsNotReaped(t *testing.T) {
	for _, reaper := range []string{"time", "a write to its neighbour"} {
		w := newTrio(t)
		w.play("feed {c}feed prefix {c}s", "OK", "hsetex {c}s1 px 100 fields 1 4A held; pexpire {c}s1 100; set {c}s2 held px 100", "[1 1 OK]")
		w.stalled = w.C
		sale := w.send("incr b; persist {c}s1; hset {c}s1 4A sold")
		if reaper == "time" {
			w.pass(200 * time.Millisecond)
		} else {
			w.C.now += 200 * time.Millisecond
			w.send("set {c}s2 held")
		}
		w.endsClean()
		w.replied(sale, "[1 1 0]")
		w.play("hget {c}s1 4A", "'sold'")
	}
}

// B3201.
func TestAHashWhoseFieldsLapseTogetherIsReadAtTheCostOfTheRest(t *testing.T) {
	w := newTrio(t)
	w.play("hset c lasting 1", "1", "hsetex c px 900000 fields 1 later 2", "1")
	w.addLapsedFields()
	w.play("hlen c", "2", "hgetall c", "…", "hrandfield c", "'la…", "copy c {c}2", "1", "hmget {c}2 lasting later", "['1' '2']", "hlen {c}2", "2")
	w.replied(w.send("hgetall c"), shown(&w.send("hgetall {c}2").Reply))

	before := w.C.overran
	w.play("get b; hget c lasting; hlen c", "[nil '1' 2]")
	w.C.expect(w.C.overran-before < 10*time.Millisecond, "the lender worked for %v", w.C.overran-before)
}

// B3762.
func TestAHashIsLentBeforeItsLapsedFieldsAreReaped(t *testing.T) {
	w := newTrio(t)
	w.play("hset c lasting 1", "1", "hsetex c px 400 fields 1 later 2", "1")
	w.addLapsedFields()

	w.keep(command.Granted)
	write := w.send("incr b; hlen c; hdel c lasting; hincrby c 99999 5; hincrby c later 1; hsetex c px 90000 fields 1 99998 new")
	w.B.expect(len(w.sent(command.Declined)) == 0, "the lender declined")
	w.kept = nil // The home must ask again, and be shown the fields that were there when the loan began.
	w.pass(400 * time.Millisecond)
	w.kept = w.kept[len(w.kept)-1:]
	w.release()
	w.replied(write, "[1 2 1 5 3 1]")
	w.pass(300 * time.Millisecond)
	w.play("hgetall c", "…", "hmget c lasting later 99999 99998 99997", "[nil nil '5' 'new' nil]", "hlen c", "2", "httl c fields 1 99999", "[-1]")
}

// addLapsedFields gives the hash c more of them than can be reaped for a while.
func (w *trio) addLapsedFields() {
	for from := 0; from < 140_000; from += 2000 {
		text := []byte("hsetex c px 100 fields 2000")
		for i := range 2000 {
			text = fmt.Appendf(text, " %d 1", from+i)
		}
		w.play(string(text), "1")
		w.forgetMessages()
	}
	w.pass(140 * time.Millisecond)
}
