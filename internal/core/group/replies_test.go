package group

import (
	"strings"
	"testing"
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
