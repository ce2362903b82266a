package front

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// A busy worker of RQ exits if it loses its server in the middle of a job, but reconnects if that happens while it asks for the next.
// So a proxy that is told to stop first holds back its workers' new pops, while it goes on serving all else.

const (
	// lastJobTime is how long a worker is served after it has taken its last job.
	lastJobTime = time.Second
	// drainTimeMax bounds that, since a pop that was already waiting may still get a job.
	drainTimeMax = 2 * time.Second
)

// draining is the state of that. Any goroutine may use it.
type draining struct {
	hasBegun atomic.Bool
	poppedAt atomic.Int64 // It is when a blocking pop last succeeded, as a time.Duration since the server's start.
}

// Drain returns a context for Serve. That ends after the given one, once the workers of job queues have had time to finish their jobs.
func (s *Server) Drain(ctx context.Context) context.Context {
	drained, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		d := &s.draining
		d.hasBegun.Store(true)
		isBusy := func() bool {
			poppedAt := time.Duration(d.poppedAt.Load())
			return poppedAt > 0 && time.Since(s.started) < poppedAt+lastJobTime
		}
		for end := time.Now().Add(drainTimeMax); isBusy() && time.Now().Before(end); {
			time.Sleep(tickStopping)
		}
	})
	return drained
}

// asksForJobInDrain is false of a pop in a pipeline, whose other writes the client would resend if it were hung up on.
func (k *call) asksForJobInDrain() bool {
	return k.conn.server.draining.hasBegun.Load() && k.Writes() && k.MayWait() && k.opens && !k.follows
}

// hangsUpInstead ends the connection of such a pop, which has been parked until now, and reports whether it did.
func (k *call) hangsUpInstead() bool {
	if !k.asksForJobInDrain() {
		return false
	}
	k.conn.finish()
	k.conn.checkWait()
	return true
}

// notePop is for a call whose reply is being sent.
func (k *call) notePop() {
	if k.awaitsItem && k.succeeded() {
		k.conn.server.draining.poppedAt.Store(int64(k.conn.loop.now))
	}
}

// Once its loop is stopping, a plain address looks for a good moment to end each connection, and settles for a worse one as time passes.
const (
	// At first, a connection in a numbered database must have been quiet, or be about to run a script. Sidekiq takes
	// each scheduled job with a script, and loses it if it is cut off before it has queued that.
	quietTime, quietTicks = 300 * time.Millisecond, int(750 * time.Millisecond / tickStopping)
	// A connection that has written gets no reply for up to so long, which is well within any timeout.
	holdTimeMax = 500 * time.Millisecond
	// Then any pause will do. go-redis resends all of a pipeline that is cut.
	pauseTicks = int(time.Second / tickStopping)
	// Then the end of a transaction will. ioredis calls a part of one aborted.
	transactionTicks = int(1250 * time.Millisecond / tickStopping)
)

// finishAtRest takes no more commands if the loop is stopping, and this is such a moment.
func (c *conn) finishAtRest() {
	l := c.loop
	if !l.stopping {
		return
	}
	if c.holdsReplies && c.canReply() {
		l.enqueue(c)
	}
	isQuiet := c.database == 0 || l.ticks >= quietTicks || c.head == nil && l.now-c.rule.WaitsSince(c.heardAt) >= quietTime
	if !c.mustStop() && !c.waits() && (c.parked == nil || !c.parked.call.MayWait()) && (!isQuiet || c.midInput() || c.inMulti()) {
		return
	}
	// A pause may lie within a pipeline, all of which its client would resend. One that waits for a reply shows that by sending nothing more.
	if c.phase == serving && c.rule.MayBeBetweenPieces(l.now) {
		if c.holdsReplies = !c.mustStop() && (c.head == nil || l.now-c.head.arrived < holdTimeMax); c.holdsReplies {
			return
		}
		c.rule.CutShort()
	}
	c.holdsReplies = false
	c.finish()
}

// isHeld reports whether the connection's replies wait for that.
func (c *conn) isHeld() bool {
	return c.holdsReplies && c.phase == serving && c.head != nil && c.loop.now-c.head.arrived < holdTimeMax
}

// stopsBefore reports whether a stopping loop ends the connection rather than take its next command.
func (c *conn) stopsBefore(args [][]byte) bool {
	cmd := rowOf(args)
	return c.database != 0 && c.head == nil && !c.follows && !c.inMulti() && cmd != nil && cmd.Flags&command.Scripted != 0 &&
		!slices.ContainsFunc(args, isBullKey) // On node-redis, BullMQ would record the job as failed.
}

// mustStop reports whether a stopping loop will wait no longer for a pause.
func (c *conn) mustStop() bool {
	ticks := c.loop.ticks
	return !c.server.isPlain() || ticks >= transactionTicks || ticks >= pauseTicks && !c.inMulti()
}
