package front

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/resp"
)

// Once its loop is stopping, a plain address looks for a good moment to end each connection, and settles for a worse one as time passes. See spec/ends.md.
const (
	// Before that, each client that is logging in has until so long after its arrival. A load balancer sends a refused connection elsewhere, but not an accepted one.
	loginGrace = time.Second

	// At first, a connection in a numbered database must have been quiet, or be about to run a script. Sidekiq takes
	// each scheduled job with a script, and loses it if it is cut off before it has queued that.
	quietTime, quietTicks = 300 * time.Millisecond, int(750 * time.Millisecond / tickStopping)
	// A connection that has not written is then ended after any command,
	pauseTicks = int(time.Second / tickStopping)
	// though at first not within a transaction. ioredis calls a part of one aborted.
	transactionTicks = int(1250 * time.Millisecond / tickStopping)

	// A connection that has written gets no reply for up to so long, which is well within any timeout.
	holdTimeMax = 500 * time.Millisecond
	// If its pipeline has still not ended after so long, the rest of that is refused.
	pipelineTicks = int(3 * time.Second / tickStopping)
	// Its client has so long to read the reply to its last write. Node drops replies that have arrived if it writes to a socket that is closed.
	lastReplyTime = 2 * time.Second

	errStopping = "NOTDONE this address is stopping; nothing was done"
)

// connStop is what a connection keeps for the drain and the stop.
type connStop struct {
	tookJobAt   time.Duration // It is 0 if its last pop took none.
	silentUntil time.Duration // See askedForJob.
	heldFrom    time.Duration // The client has been waiting since then for replies that are held, or it is 0.
	cameWhole   bool          // Its latest input came after a pause, and in one piece.
	hasSpoken   bool          // It has sent something else than a login.
	seemsCheck  bool          // That was one PING.
	heldJob     *call         // The reply to this waits for the end of a lull.
}

// finishAtRest takes no more commands if the loop is stopping, and this is such a moment.
func (c *conn) finishAtRest() {
	l := c.loop
	if !l.stopping || c.phase != serving {
		return
	}
	mayBeWorker := c.database != 0 || !c.wrote && l.now-c.openedAt < quietTime // A new connection may be about to select a database.
	isQuiet := !mayBeWorker || l.ticks >= quietTicks || c.head == nil && l.now-c.rule.WaitsSince(max(c.heardAt, c.openedAt)) >= quietTime
	switch blocks := c.waits() || c.parked != nil && c.parked.call.MayWait(); {
	case c.mayResendWrites():
		if blocks || isQuiet || c.refusing {
			c.finishAfterPipeline()
		}
	case c.mustStop(), blocks, isQuiet && !c.midInput() && !c.inMulti():
		c.end(sentAway)
	}
}

// mayResendWrites reports whether the client may be in a pipeline of which some writes have run.
func (c *conn) mayResendWrites() bool {
	return c.socket.IsCorked() || c.pipelineWrote && (c.isUnderWay() || c.refusing || c.loop.now-c.heardAt < patience.RestWithin)
}

// finishAfterPipeline is for such a client. A pause may lie within its pipeline, so it is kept waiting for its replies, and shows
// the end of that by sending nothing more. One that goes on sending whole commands has many callers, and resends only what is unanswered.
func (c *conn) finishAfterPipeline() {
	l := c.loop
	isPause := !c.midInput() && (!c.inMulti() || c.refusing)
	hasWaited := c.heldFrom > 0 && l.now-c.heldFrom >= holdTimeMax
	switch {
	case c.waits():
		c.cutWait(resp.ErrRecalled)
	case isPause && l.now-c.heardAt >= patience.RestWithin:
		c.end(sentAway)
		return
	case isPause && c.cameWhole && (hasWaited || l.ticks >= transactionTicks):
		c.end(stoppedMidway)
		return
	case l.ticks >= pipelineTicks && !c.refusing:
		c.refuseRest(errStopping)
	}
	unsent := len(c.socket.Unsent())
	if hasWaited || unsent >= writeBytesMax {
		c.releaseReplies()
	} else if unsent == 0 {
		c.socket.Cork(true)
	}
	if c.socket.IsCorked() && c.heldFrom == 0 && (c.head != nil || unsent > 0) {
		c.heldFrom = c.rule.WaitsSince(c.inAt)
	}
}

// releaseReplies sends those that are held.
func (c *conn) releaseReplies() {
	if c.socket.IsCorked() {
		c.socket.Cork(false)
		c.heldFrom, c.writable = 0, true
		c.loop.enqueue(c)
	}
}

// isSparedByStop reports whether a slow client is waited for, although a stop has shortened every tick.
func (c *conn) isSparedByStop() bool {
	return c.loop.stopping && c.wroteAt > 0 && (c.loop.now-c.wroteAt < lastReplyTime || c.phase != lingering && (c.pipelineWrote || c.socket.IsCorked()))
}

// stopsBefore reports whether a stopping loop ends the connection rather than take its next command.
func (c *conn) stopsBefore(args [][]byte) bool {
	cmd := rowOf(args)
	return c.database != 0 && c.comesAfterReplies() && !c.inMulti() && cmd != nil && cmd.Flags&command.Scripted != 0 &&
		!slices.ContainsFunc(args, isBullKey) // On node-redis, BullMQ would record the job as failed.
}

// comesAfterReplies reports whether the connection's next command has come after all the replies were sent.
func (c *conn) comesAfterReplies() bool {
	return c.head == nil && !c.follows && !c.refusing && len(c.socket.Unsent()) == 0
}

// mustStop reports whether a stopping loop will wait no longer for a pause.
func (c *conn) mustStop() bool {
	ticks := c.loop.ticks
	return !c.server.isPlain() || !c.mayResendWrites() && (ticks >= transactionTicks || ticks >= pauseTicks && !c.inMulti())
}
