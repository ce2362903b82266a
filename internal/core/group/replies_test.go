package group

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
)

type noRoom struct{}

func (noRoom) Spend(int) bool { return false }

func TestAPopWhoseReplyHasNoRoomLeavesItsItem(t *testing.T) {
	r, item := newRig(t, false), strings.Repeat("j", 2000)
	r.send("rpush k " + item)
	withoutRoom := func(req *Request) { req.Reply.Budget = noRoom{} }
	plain, once := r.send("lpop k", withoutRoom), r.send("lpop k", withoutRoom, withToken)
	again := r.send("lpop k", withToken)
	r.settle()
	r.ended(Busy, plain, once)
	r.got(again, item)
}

func TestATokenRemembersAPoppedItemOfAnySize(t *testing.T) {
	for _, size := range []int{4080, 8188, 1 << 20} {
		r, item := newRig(t, false), strings.Repeat("j", size)
		r.send("rpush k " + item + " next")
		r.send("lpop k", withToken)
		r.settle()
		again := r.send("lpop k", withToken)
		r.settle()
		r.expect(string(again.Reply.First().Bytes) == item, "the repeat of a pop of %d bytes got %v", size, again.Reply.Err)
	}
}

func TestATokenRemembersAnItemThatWasPoppedInAnotherGroup(t *testing.T) {
	w, item := newTrio(t), strings.Repeat("j", 6000)
	w.play("rpush c "+item+" next", "2")
	for range 2 {
		w.replied(w.sendBatch(once("lmpop 2 b c left")), "['c' ['"+item+"']]")
		w.succeed(w.B)
	}
	w.play("llen c; exists b", "[1 0]")
	w.B.expect(w.B.state.Keys() == 0, "the home is left with a key")
}

func TestAPoppedItemTakesNoMemoryOnceItIsReceived(t *testing.T) {
	w, item, pop := newTrio(t), strings.Repeat("j", 100_000), once("lpop b")
	w.play("rpush b "+item+" next", "2")
	w.sendBatch(pop)
	w.B.expect(w.B.state.Size() > 100_000, "the record is not counted")
	w.replied(w.sendTo(w.B, command.New(command.Received, string(pop.Token[:]))), "OK")
	w.B.expect(w.B.state.Size() < 1000, "the group still holds %d bytes", w.B.state.Size())
	late := w.sendBatch(pop)
	w.B.expect(late.Reply.Err == command.ReplyForgotten, "a late copy got %s", shown(&late.Reply))
	w.play("llen b", "1")
}

// B952. No list of pending entries has them.
func TestATokenRemembersTheEntriesThatWereReadWithNoAck(t *testing.T) {
	w, item := newTrio(t), strings.Repeat("j", 6000)
	w.play("xadd b 1-1 job "+item, "'1-1'", "xgroup create b g 0", "OK")
	first := shown(&w.sendBatch(once("xreadgroup group g ann noack streams b >")).Reply)
	again := shown(&w.sendBatch(once("xreadgroup group g ann noack streams b >")).Reply)
	w.B.expect(strings.Contains(first, item) && again == first, "the repeat got %.100s", again)
}

// A purse is a budget of so many bytes.
type purse struct{ spent, most int }

func (p *purse) Spend(bytes int) bool { p.spent += bytes; return p.spent <= p.most }
func (p *purse) Refund()              { p.spent = 0 }

// B1364. Each runs once to learn that it lacks c, and again when it has that.
func TestARequestThatRunsAgainPaysForOneReply(t *testing.T) {
	w, value := newTrio(t), strings.Repeat("v", 10_000)
	w.play("set b "+value, "OK")
	for _, b := range []command.Batch{batchOf("mget b c"), batchOf("get b; incr c"), once("publish news " + value + "; incr b; incr c")} {
		req := &Request{Batch: b, Caller: make(Signal, 1)}
		req.Reply.Budget = &purse{most: 15_000}
		w.B.Submit(req)
		w.settle()
		w.B.expect(!req.Reply.Withheld, "%.20q found no room for its reply", b.Encoded())
		w.replied(req, "[…")
	}
}
