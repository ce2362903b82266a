package front

import (
	"slices"

	"github.com/harrowgate/tappet/internal/base/prefetch"
	"github.com/harrowgate/tappet/internal/front/budget"
)

const (
	// keptBytesMax bounds the buffers of a call that nothing counts.
	keptBytesMax  = 2 * callBytesMin
	spareCallsMax = 16 << 10
	spareAhead    = 2 // The processor is asked for a spare call's buffer so many calls before it is used.
)

// A callRoom holds a booking and its reply. It is in one allocation with its call. The collector
// then has a third as many objects to find, and the store has one page of memory to look up.
type callRoom struct {
	args  [192]byte
	reply [80]byte
}

func makeCall() *call {
	roomy := new(struct {
		call
		callRoom
	})
	roomy.room = &roomy.callRoom
	roomy.useRoom()
	return &roomy.call
}

func (k *call) useRoom() {
	k.Batch.Reuse(k.row[:0], k.room.args[:0], nil)
	k.Reply.Reuse(k.room.reply[:0], nil)
}

// spareCalls are a loop's calls that wait to be used again, the latest first.
type spareCalls []*call

func (s *spareCalls) get() *call {
	last := len(*s) - 1
	if last < 0 {
		return makeCall()
	}
	prefetch.Value((*s)[max(0, last-2*spareAhead)])
	(*s)[max(0, last-spareAhead)].Batch.Warm()
	k := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	return k
}

// shrink lets go of an eighth, so that a burst's calls do not stay for ever.
func (s *spareCalls) shrink() { *s = slices.Delete(*s, 0, len(*s)/8) }

// warmNext asks the processor for what the next two replies of the connection will need.
func (k *call) warmNext() {
	if next := k.next; next != nil && next.done {
		next.WarmToReply()
		prefetch.Value(next.next)
	}
}

// release takes a call out of its connection's accounts, and keeps it to be used again.
func (k *call) release() {
	c := k.conn
	if k.done && c.phase == closed { // It has run, although its reply is never written.
		c.loop.meter.count(k, c.loop.now-k.arrived)
	}
	if k.bytes+k.replyBytes > 0 {
		c.hold(budget.Calls, -k.bytes)
		k.Refund()
		c.pipeline.Replied(&k.Request)
	}
	k.empty()
	if len(c.loop.spare) < spareCallsMax {
		c.loop.spare = append(c.loop.spare, k)
	}
}

// empty leaves a call nothing but its buffers, and goes back to its own room if those have grown large.
func (k *call) empty() {
	k.Reply.Reset()
	swollen := k.Batch.HeldBytes()+k.Reply.HeldBytes()+cap(k.text) > keptBytesMax
	rows, args, scripts := k.Batch.TakeBuffers()
	data, shared := k.Reply.Buffers()
	room, text := k.room, k.text[:0]
	*k = call{}
	if k.room = room; swollen {
		k.useRoom()
		return
	}
	k.Batch.Reuse(rows, args, scripts)
	k.Reply.Reuse(data, shared)
	k.text = text
}
