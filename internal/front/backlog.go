package front

import (
	"bytes"

	"github.com/harrowgate/tappet/internal/resp"
)

// This file writes a subscriber's backlog of messages, and keeps its replies in their places among them.

const (
	// replyBehindMax is the longest backlog behind which further replies are queued.
	replyBehindMax = 8 << 20
	// pushBytesMax bounds what each of many subscribers can leave in its socket's buffer.
	pushBytesMax = 32 << 10
)

// writeReplies is the end of conn.reply.
func (c *conn) writeReplies(out []byte) (err error) {
	if c.subscriber.HasBacklog() {
		c.subscriber.QueueReplies(bytes.Clone(out))
	} else if len(out) > 0 {
		err = c.write(out)
	}
	if c.head == nil || !c.head.unshown.More() {
		c.subscriber.Replied()
	}
	return err
}

// canPush leaves messages where they are until the client reads, since there they are no copies.
func (c *conn) canPush() bool { return c.subscriber.HasBacklog() && len(c.socket.Unsent()) == 0 }

// pushBacklog writes one go's worth.
func (c *conn) pushBacklog() error {
	if !c.canPush() {
		return nil
	}
	return c.write(c.subscriber.Take(c.loop.out[:0], pushBytesMax))
}

// subscribed is a connection as package audience sees it.
type subscribed struct{ *conn }

func (c subscribed) Wake() { c.loop.enqueue(c.conn) }

func (c subscribed) Outlet() (_ resp.Version, owesReply bool) {
	return c.version, c.head != nil && (c.head.unshown.More() || c.head.mayPublish() || c.head.done && c.head.holdsItems())
}

// Drop lets a connection that has written first get the replies that it is owed, since its client would write again, or lose an item that it has popped.
func (c subscribed) Drop(why string) {
	if c.loop.warn(c.conn, why); c.sentWrite && c.phase == serving {
		c.end(sentAway)
	} else {
		c.end(dropped)
	}
}
