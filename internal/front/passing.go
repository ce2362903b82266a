package front

import "github.com/harrowgate/tappet/internal/resp"

// A forwarder sends the requests of many clients on one connection, so that they share packets. None of them should wait for another's
// slow script, write or election. So the reply to a batch that has a number leaves as soon as it is ready. See resp.Batch.

// pass moves such a call, which has just been answered, ahead of all that have not.
func (c *conn) pass(k *call) {
	after := c.lastPassed
	if c.lastPassed = k; k == c.head {
		return
	}
	if after == nil && c.head.done { // Some of its reply may have been written.
		after = c.head
	}
	c.unlink(k)
	c.insert(k, after)
}

// appendNumber appends what goes before the call's reply.
func (k *call) appendNumber(b []byte) []byte {
	if k.number == 0 {
		return b
	}
	return k.appendSeal(resp.AppendNumber(b, k.number))
}

// insert puts a call after another of the connection's, or first if that is nil.
func (c *conn) insert(k, after *call) {
	if k.prev = after; after == nil {
		k.next, c.head = c.head, k
	} else {
		k.next, after.next = after.next, k
	}
	if k.next == nil {
		c.tail = k
	} else {
		k.next.prev = k
	}
}

func (c *conn) unlink(k *call) {
	if k.prev == nil {
		c.head = k.next
	} else {
		k.prev.next = k.next
	}
	if k.next == nil {
		c.tail = k.prev
	} else {
		k.next.prev = k.prev
	}
	k.prev, k.next = nil, nil
}
