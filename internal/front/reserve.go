package front

// The reserve for modest replies is lent only until their connection's next go. Those that are unwritten after it count
// among its buffers, where the client that holds the most gives way. So no number of slow readers can keep the reserve.

// holdsReserve reports whether the connection has replies that may have come out of the reserve, and still count there.
func (c *conn) holdsReserve() bool {
	return c.replies.bytes() > c.bufferedReplies && c.parent.replies.bytes() <= replyFloorBytes && !c.poolHasRoom(0, 0, 0)
}

// leaveReserve brings bufferedReplies up to date.
func (c *conn) leaveReserve() {
	if bytes := c.replies.bytes(); bytes < c.bufferedReplies || c.holdsReserve() {
		c.bufferReplies(bytes)
	}
}

// bufferReplies leaves them in the accounts of the connection and its client, so that those can take no more.
func (c *conn) bufferReplies(bytes int) {
	c.loop.replies.Add(int64(c.bufferedReplies - bytes))
	c.holdForUser(c.bufferedReplies - bytes)
	c.bufferedReplies = bytes
}
