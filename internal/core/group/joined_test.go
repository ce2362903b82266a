package group

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// sendJoined submits a pipeline as a forwarder does.
func (r *rig) sendJoined(lines ...string) *Request {
	var commands []command.Batch
	for _, line := range lines {
		words := strings.Fields(line)
		commands = append(commands, command.New(words[0], words[1:]...))
	}
	commands[0].Slot = slotOfK
	return r.send(lines[0], func(req *Request) {
		req.Batch = command.NewTransaction(commands...)
		req.Joined = true
	}, withToken)
}

func TestBlockedRequestsAreServedBetweenThoseOfAJoinedPipeline(t *testing.T) {
	r := newRig(t, false)
	first, second := r.send("blpop k 0"), r.send("blpop k 0")
	pipeline := []string{"together 2", "lpush k x", "lpop k", "lpush k a", "lpush k b", "lpush k c", "lpop k", "del k"}
	joined := r.sendJoined(pipeline...)
	r.settle()
	r.got(first, "k a")
	r.got(second, "k b")
	r.got(joined, "OK x c")

	third, again := r.send("blpop k 0"), r.sendJoined(pipeline...)
	r.settle()
	r.got(again, "OK x c")
	r.ended(0, third)
}

// B1482. The first push would wake both pops, and the second would end its try with nothing.
func TestAJoinedPipelineDoesNotPassAPopWhoseTryHasJustRunOut(t *testing.T) {
	r := newRig(t, false)
	r.send("blpop k 0", try(time.Second))
	r.send("blpop k 0", try(0))
	r.pass(10*time.Second - time.Millisecond)
	r.settle()
	r.now += time.Millisecond
	joined := r.sendJoined("rpush k a", "rpush k b", "lpop k")
	r.settle()
	r.got(joined, errSendApart)
}

func TestAResentPopEndsOnceItsFirstCopyHasAnItem(t *testing.T) {
	r := newRig(t, false)
	original, between, resent := r.send("blpop k 15", withToken), r.send("blpop k 0"), r.send("blpop k 15", withToken)
	r.send("rpush k a")
	r.settle()
	r.pass(lookEvery)
	r.settle()
	r.got(original, "k a")
	r.got(resent, "k a")
	r.ended(0, between)
}

// The copies find nothing in the first run, which is the one that is held to the limits of a batch.
func TestAJoinedPipelineLogsNoLargerEntryThanOneBatchMay(t *testing.T) {
	r, pipeline := newRig(t, false), []string{"rename {k}big k"}
	for range 4 {
		r.send("rpush {k}big " + strings.Repeat("x", 1e6))
		r.send("blmove k {k}moved left left 0")
	}
	r.tickUntil(r.reign.overlay.Empty)
	for i := range 100 {
		pipeline = append(pipeline, fmt.Sprint("copy {k}moved {k}", i))
	}
	joined := r.sendJoined(pipeline...)
	r.await(joined)
	for _, entry := range r.log {
		r.expect(len(entry.Data) < command.WrittenBytesMax, "an entry has %d MiB", len(entry.Data)>>20)
	}
	items := joined.Reply.Cursor()
	items.Next()
	r.expect(string(items.Next().Bytes) == "OK", "the list was not renamed")
	for i := range 100 {
		answer, exists := items.Next(), r.State().Tx(slotOfK).Elements(fmt.Append(nil, "{k}", i)).Len() > 0
		r.expect(exists == (answer.Int == 1) && exists != (string(answer.Bytes) == errNotApart), "copy %d got %v, and exists: %v", i, answer, exists)
	}
}

func TestThoseThatAJoinedPipelineWakesAreServedBeyondItsEntry(t *testing.T) {
	r := newRig(t, false)
	r.await(r.send("rpush k " + strings.Repeat("x", 1e6)))
	var moves []*Request
	for i := range 25 {
		moves = append(moves, r.send(fmt.Sprintf("blmove {k}%d {k}%d left left 0", i, i+1)))
	}
	joined := r.sendJoined("rename k {k}0", "llen {k}25")
	r.await(moves[24])
	r.ended(Done, moves...)
	r.got(joined, "OK "+errNotApart)
}
