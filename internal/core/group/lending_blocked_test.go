package group

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/lab/known"
)

func TestAMoveTakesNothingIfItsClientHasGoneWhileItBorrowed(t *testing.T) {
	w := newTrio(t)
	interest, leave := context.WithCancel(t.Context())
	w.B.Submit(&Request{Batch: batchOf("blmove b c left right 0"), Caller: make(Signal, 1), Interest: interest})
	w.keep(command.Granted)
	w.play("rpush b job", "1")
	leave()
	w.release()
	w.endsClean()
	w.play("llen b; llen c", "[1 0]")
}

func TestTheTimeForWhichItsKeyIsLentCountsTowardsABlockedReadsTimeout(t *testing.T) {
	w := newTrio(t)
	w.play("xadd c 1-1 n 1; expire c 100", "['1-1' 1]")
	read := w.send("xread block 500 streams c $")
	for range 3 {
		w.keep(command.Return)
		w.play("exists b; expire c 100", "[0 1]")
		w.pass(200 * time.Millisecond)
		w.release()
	}
	w.replied(read, "nil")
}

func TestAWokenMoveThatBorrowsGoesBeforeLaterCommands(t *testing.T) {
	for later, want := range map[string]string{"lpop b": "nil", "llen b": "0", "del b": "0", "lmpop 2 d b left": "nil", "lmpop 3 d g b left": "nil", "exists d b": "0"} {
		w := newTrio(t)
		move := w.send("blmove b c left right 0")
		w.keeps = func(l *command.Letter) bool { return l.Kind == command.Granted && l.To == 1 }
		w.play("rpush b job", "1")
		req := w.send(later)
		w.pass(100 * time.Millisecond)
		w.release()
		w.endsClean()
		w.replied(move, "'job'")
		w.replied(req, want)
	}
}

func TestMovesAcrossGroupsAndPopsAreServedOldestFirst(t *testing.T) {
	w := newTrio(t)
	first, second, third, fourth := w.send("brpoplpush b c 0"), w.send("brpop f{b} b 0"), w.send("brpoplpush b d 0"), w.send("brpop b 0")
	w.keep(command.Granted)
	pushes := []*Request{w.send("rpush b 1"), w.send("rpush b 2"), w.send("rpush b 3")}
	w.release()
	for _, push := range pushes {
		w.replied(push, "1")
	}
	w.replied(first, "'1'")
	w.replied(second, "['b' '2']")
	w.replied(third, "'3'")
	w.waiting(fourth)
}

func TestAWokenMoveWhoseTargetIsLentKeepsItsItem(t *testing.T) {
	w := newTrio(t)
	move, younger := w.send("blmove c {c}taken left right 0"), w.send("blpop c 0")
	w.keep(command.Return)
	w.play("incr b; rpush {c}taken old", "[1 1]", "rpush c job", "1")
	later := w.send("lpop c")
	w.release()
	w.replied(move, "'job'")
	w.replied(later, "nil")
	w.waiting(younger)
}

func TestWokenMovesThatBorrowEachOthersSourcesDoNotWaitForEachOther(t *testing.T) {
	w := newTrio(t)
	there, back := w.send("blmove b c left right 0"), w.send("blmove c b left right 0")
	w.keep(command.Lend)
	w.play("rpush b 1", "1", "rpush c 2", "1")
	w.release()
	w.replied(there, "'1'")
	w.replied(back, "'2'")
	w.endsClean()
}

func TestASilentLenderHoldsUpAQueueOnlyForAWhile(t *testing.T) {
	w := newTrio(t)
	for range 10 {
		w.send("blmove b c left right 0")
	}
	w.keep(command.Lend)
	w.play("rpush b 1", "1")
	w.pass(100 * time.Millisecond)
	push := w.send("rpush b 2")
	w.pass(2 * command.GiveWayMax)
	w.replied(push, "2")
}

func TestAJoinedPipelineThatWouldPassAWokenMoveIsSentBackToBeDivided(t *testing.T) {
	w := newTrio(t)
	move, pipeline := w.send("blmove b c left right 0"), once("rpush b job; lpop b")
	pipeline.Joined = true
	w.replied(w.sendBatch(pipeline), "ERR…")
	w.waiting(move)
	w.play("rpush b other", "1")
	w.replied(move, "'other'")
	w.replied(w.sendBatch(pipeline), "ERR…") // A late copy must not run as well as the parts.
}

func TestAPipelineGivesWayOnlyForAWhileInAll(t *testing.T) {
	w := newTrio(t)
	first, second := w.send("blmove b c left right 0"), w.send("blmove b c left right 0")
	w.keep(command.Granted)
	joined, last := once("rpush b 1 2; ltrim b -1 -1"), batchOf("rpush b 3")
	joined.Joined, joined.Blocking.Elapsed, last.Blocking.Elapsed = true, command.GiveWayMax, command.GiveWayMax
	w.replied(w.sendBatch(joined), "[2 OK]")
	w.replied(w.sendBatch(last), "2")
	w.release()
	w.replied(first, "'2'")
	w.replied(second, "'3'")
}

func TestALaterTryOfABlockedPopStillGivesWay(t *testing.T) {
	w := newTrio(t)
	move, pop := w.send("blmove b c left right 0"), batchOf("blpop b 0")
	w.keep(command.Granted)
	w.play("rpush b job", "1")
	pop.Blocking.Elapsed = time.Minute
	try := w.sendBatch(pop)
	w.release()
	w.replied(move, "'job'")
	w.waiting(try)
}

// B1361.
func TestAPopBehindManyMovesWaitsForTheirSilentLenderOnlyOnce(t *testing.T) {
	w := newTrio(t)
	for range 20 {
		w.send("blmove b c left right 0")
	}
	pop := w.send("blpop b 0")
	w.keep(command.Lend)
	w.play("rpush b job", "1")
	w.pass(2 * command.GiveWayMax)
	w.replied(pop, "['b' 'job']")
}

func TestAWokenMoveKeepsItsItemThroughASlowLoan(t *testing.T) {
	known.Bug(t, 1360, "was overtaken")
	w := newTrio(t)
	move, younger := w.send("blmove b c left right 0"), w.send("blpop b 0")
	w.keep(command.Granted)
	w.play("rpush b job", "1")
	w.pass(time.Second)
	w.release()
	w.B.expect(younger.Outcome == 0, "the oldest blocked client was overtaken")
	w.replied(move, "'job'")
}

// B3822. No group is down, and no letter is over a tick late, so nothing may run out of time.
func TestWokenMovesAndTransactionsOnTheirListsDoNotWaitForEachOtherForLong(t *testing.T) {
	for seed := range uint64(10) {
		w, dice := newTrio(t), rand.New(rand.NewPCG(seed, 0))
		w.keeps = func(*command.Letter) bool { return dice.IntN(8) == 0 }
		next := func(client int) string {
			lists := []any{"b", "c", "d"}
			dice.Shuffle(len(lists), func(i, j int) { lists[i], lists[j] = lists[j], lists[i] })
			return fmt.Sprintf([]string{
				"rpush %[1]s job",
				"llen %s; llen %s; llen %s",
				"lrem %s 0 job; lrem %s 0 job; lrem %s 0 job",
				"lrem %[1]s 0 job; lrem %[2]s 0 job",
				"blmove %[1]s %[2]s left right 1",
			}[min(client, 4)], lists...)
		}
		clients := make([]*Request, 12)
		for range 300 {
			for i, req := range clients {
				if req != nil && req.Outcome == 0 {
					continue
				}
				if clients[i] = w.send(next(i)); req != nil {
					w.B.expect(req.Outcome == Done, "seed %d: %q got outcome %d", seed, req.Encoded(), req.Outcome)
				}
			}
			late := w.kept
			w.kept = nil
			w.pass(consensus.TickInterval)
			w.deliver(late...)
			w.forgetMessages()
		}
	}
}
