package front

import (
	"iter"
	"slices"
	"time"
)

// Many callers may share one connection to a plain address. So there a request across a few slots does not stop its connection
// while it waits for earlier ones. It is taken, and only the calls that have a slot in common with it wait for one another.

// fewSlotsMax bounds the queues in which one call stands. A request across more slots waits as spanning.go says.
const fewSlotsMax = 8

// A slotQueue is a connection's unanswered calls on one slot. Those of one slot go side by side, since the forwarder keeps their order.
type slotQueue struct {
	admitted int
	spanning bool // One that is admitted spans slots.
	waiting  []*call
}

// A precedence is a call's place in those queues.
type precedence struct {
	slots   []uint16
	awaited int           // So many of the queues have yet to admit it.
	end     time.Duration // See conn.pipelineEnd.
}

// fewSlots returns each of the slots once, or nil if their request is not for the queues.
func (c *conn) fewSlots(all iter.Seq[uint16]) (slots []uint16) {
	if !c.server.isPlain() {
		return nil
	}
	for slot := range all {
		if slices.Contains(slots, slot) {
			continue
		}
		if slots = append(slots, slot); len(slots) > fewSlotsMax {
			return nil
		}
	}
	return slots
}

// waitsItsTurn is for a call that is about to leave. If it reports true, the call leaves when earlier ones have been answered.
// The queues have either all of the connection's unanswered calls or none, so they cost nothing until a request spans slots.
func (c *conn) waitsItsTurn(k *call) bool {
	if c.slotQueues == nil {
		if k.precedence == nil {
			return false
		}
		c.slotQueues = map[uint16]*slotQueue{}
		for earlier := c.head; earlier != k; earlier = earlier.next {
			if !earlier.done && earlier.Caller != nil {
				c.joinQueues(earlier, true)
			}
		}
	}
	c.joinQueues(k, false)
	return k.precedence.awaited > 0
}

func (c *conn) joinQueues(k *call, hasLeft bool) {
	if k.precedence == nil {
		k.precedence = &precedence{slots: []uint16{k.Slot}}
	}
	p := k.precedence
	p.end, k.inQueues = c.pipelineEnd(c.pipelineWrites()), true
	for _, slot := range p.slots {
		q := c.slotQueues[slot]
		if q == nil {
			q = new(slotQueue)
			c.slotQueues[slot] = q
		}
		if hasLeft {
			q.count(k)
		} else if len(q.waiting) > 0 || !q.admit(k) {
			q.waiting = append(q.waiting, k)
			p.awaited++
		}
	}
	const placeBytes = 96
	k.bytes += len(p.slots) * placeBytes
	c.hold(calls, len(p.slots)*placeBytes)
}

func (q *slotQueue) admit(k *call) bool {
	if q.admitted > 0 && (q.spanning || k.Spans()) {
		return false
	}
	q.count(k)
	return true
}

func (q *slotQueue) count(admitted *call) {
	q.spanning = q.admitted > 0 && q.spanning || admitted.Spans()
	q.admitted++
}

// leaveQueues is for a call that has been answered.
func (c *conn) leaveQueues(k *call) {
	var freed []*call
	for _, slot := range k.precedence.slots {
		q := c.slotQueues[slot]
		for q.admitted--; len(q.waiting) > 0 && q.admit(q.waiting[0]); q.waiting = q.waiting[1:] {
			next := q.waiting[0]
			if next.precedence.awaited--; next.precedence.awaited == 0 {
				freed = append(freed, next)
			}
		}
		if q.admitted == 0 {
			delete(c.slotQueues, slot)
		}
	}
	if len(c.slotQueues) == 0 {
		c.slotQueues = nil
	}
	if succeeded := k.succeeded(); len(freed) > 0 {
		c.loop.soon(func() { c.forwardFreed(freed, succeeded) }) // Answers come while the loop's batch is being traded.
	}
}

// forwardFreed gives calls the time that they would have had if the connection had only now taken them.
func (c *conn) forwardFreed(freed []*call, afterSuccess bool) {
	l := c.loop
	l.readClock()
	servedAt := c.servedAt
	if afterSuccess {
		servedAt = l.now
	}
	for _, k := range freed {
		due := min(servedAt+k.patience, k.precedence.end)
		if !k.Blocking.InTries {
			due += k.Timeout()
		}
		if !l.stopping {
			k.due = max(k.due, due)
		}
		if c.phase == closed || c.gaveUp || k.due-timeLeftMin <= l.now {
			k.Refuse(errOverdue)
			k.Deliver()
		} else {
			l.batch = append(l.batch, &k.Request)
		}
	}
}
