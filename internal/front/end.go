package front

import (
	"bytes"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// This file alone ends connections. Others give it the cause, and it settles what becomes of the client's work. See spec/ends.md.
//
//   - An item whose reply is not written whole is given back.
//   - A client that lacks one reply of a pipeline may resend all of it. So once a write of that has run, the rest is refused, and not hung up on.

type phase uint8

const (
	serving   phase = iota
	finishing       // takes no more commands, but owes replies
	lingering       // owes nothing; closing while input still arrives would reset the last replies away
	closed
)

// A cause is why a connection ends.
type cause uint8

const (
	// After these, the client still gets the replies to the commands that have been taken.
	inputEnded    cause = iota + 1 // The client has sent its last command, or has left.
	sentAway                       // The server wants no more commands from it.
	stoppedMidway                  // The address is stopping, and the client may be in the middle of a pipeline.
	askedForJob                    // It is a worker that is to get no more jobs. It is told once the drain is over, or its pop's answer is due.

	// After these, it gets nothing more.
	broken  // The client has reset it, or a write has failed.
	dropped // The server waits no longer.
)

// A presence is what is known of a client's being there.
type presence uint8

const (
	present        presence = iota
	stoppedSending          // Its input has ended right behind its commands, so it may still read their replies.
	gone
)

// ending is what a connection keeps for its end.
type ending struct {
	phase    phase
	cause    cause // This is why it is no longer serving.
	presence presence
	probe    probe
	ended    bool // All of the client's input has been read.

	// These are about the writes that a forwarder would run again if they were resent.
	pipelineWrote bool          // One may be in the pipeline that the client is sending.
	onlyPopped    bool          // All of those are waits that were served.
	wroteAt       time.Duration // One was last taken or answered then.

	unsentItems unsentItems
}

// end may be called again, with a harsher cause.
func (c *conn) end(why cause) {
	switch {
	case why == broken:
		c.noteLeaving(true)
		c.close()
	case why == dropped:
		c.close()
	case c.phase == serving:
		if why == stoppedMidway {
			c.rule.CutShort()
		}
		c.queueRefusals()
		c.releaseReplies()
		c.phase, c.cause, c.paused, c.shutOut, c.input, c.movedAt = finishing, why, false, 0, input{inAt: c.inAt}, c.loop.ticks
		c.subscriber.End()
		c.loop.enqueue(c)
	}
}

// fail ends the connection with an error, after the replies that it is owed.
func (c *conn) fail(why string) {
	c.loop.warn(c, why)
	c.refuse(why)
	c.end(sentAway)
}

// dismiss is for a connection that may run no more commands. If it is told at once, that error is the reply to its next one.
// A pipeline that has written gets the error for all the rest too. A subscriber must hear no more messages, and so is not kept for that.
func (c *conn) dismiss(why string, isToldAtOnce bool) {
	refusesRest := c.mayResendWrites() && c.subscriber == nil
	if refusesRest && c.waits() {
		c.cutWait(resp.ErrRecalled)
	}
	if refusesRest && c.refusing {
		return
	}
	if isToldAtOnce {
		c.refuse(why)
	}
	if !refusesRest {
		c.end(sentAway)
	} else if c.refuseRest(why); isToldAtOnce {
		c.refused = -1
	}
}

// noteEndOfInput is for as soon as that is known, even if some of the input has yet to be read.
// It asks the kernel for the input's age, since the loop cannot know that after a pause of the process.
func (c *conn) noteEndOfInput(reset bool) {
	if c.presence == present {
		if c.presence = stoppedSending; reset || c.socket.QuietFor() >= retry.FirstChance {
			c.presence = gone
		}
	}
	c.noteLeaving(reset)
}

// hasLeft must be asked before each reply, since a client that has hung up during a long wait stays gone for the quick replies behind that.
func (c *conn) hasLeft(k *call) bool {
	if (c.presence == stoppedSending || k.holdsItems()) && c.loop.now-c.rule.WaitsSince(k.arrived) >= retry.FirstChance &&
		(c.presence == stoppedSending || c.socket.PeerHasEnded()) {
		c.presence = gone
	}
	return c.presence == gone
}

// noteWrite is for a call that is leaving for the store, and again once it is answered. A wait has written only if it was served.
func (c *conn) noteWrite(k *call) {
	if c.server.isPlain() && k.Flags()&(command.Write|command.Publishes) != 0 && !k.HasToken() && (!k.MayWait() || k.tookItem()) {
		c.onlyPopped = k.MayWait() && (c.onlyPopped || !c.pipelineWrote)
		c.pipelineWrote, c.wroteAt = true, c.loop.now
	}
}

// noteRest is for each read. To have caught up with a pipeline is not to have seen its end, which only a silence shows.
func (c *conn) noteRest() {
	if c.afterPause && !c.wasOwed && c.inAt-c.heardAt >= patience.RestWithin {
		c.pipelineWrote = false
	}
}

// noteCall looks for a wait that has come all alone. That is a worker's, which follows the reply to its last write at once, or else the last packet
// of a pipeline. Only a connection that does nothing but pop is taken to be a worker's.
func (c *conn) noteCall(k *call) {
	if c.pipelineWrote && k.MayWait() && c.comesAfterReplies() && len(c.following()) == 0 {
		k.cameAlone, c.pipelineWrote = true, !c.onlyPopped
	}
}

// checkWait abandons the wait if the client has left. If the connection is to be closed, the client is still owed what the wait has taken.
func (c *conn) checkWait() {
	if c.ended || c.phase != serving {
		c.leaving.Store(true)
	}
	switch {
	case !c.waits():
	case c.ended || c.phase == closed:
		c.cutWait(nil)
	case c.phase != serving:
		c.cutWait(resp.ErrRecalled)
	}
}

// endWithout is for a call that has waited, and that the server has given up. The commands that follow it never run.
// Workers exit after an error, but reconnect if they get no reply, which is also what Redis gives them.
func (c *conn) endWithout(k *call) {
	isDraining := c.server.draining.hasBegun.Load()
	sendsAway := c.ended || c.phase != serving || c.refusing || c.loop.stopping || isDraining || k.WaitsOutTrouble() || k.Interest == nil
	mayBeWorker, isUncertain := k.cameAlone && len(c.following())+len(c.ahead) == 0, bytes.HasPrefix(k.text, []byte("-UNCERTAIN"))
	switch {
	case !c.server.isPlain():
	case c.pipelineWrote && !c.ended && !(mayBeWorker && isUncertain):
		if mayBeWorker && sendsAway {
			k.text = resp.AppendError(k.text[:0], errComeBack)
		} else if c.loop.stopping && !isUncertain {
			k.text = resp.AppendError(k.text[:0], errStopping)
		}
		if c.phase == serving {
			c.refuseRest(errBehindWait)
		}
		return
	case sendsAway:
		k.text = k.text[:0]
	}
	if isDraining && k.WaitsForItem() && c.subscriber == nil {
		c.end(askedForJob)
		c.silentUntil = k.due - k.patience + UsualPatience
		c.after(min(c.silentUntil-c.loop.now, checksToFail*checkGapMax), func() { c.loop.enqueue(c) })
	} else {
		c.end(sentAway)
	}
}

const (
	errBehindWait    = "NOTDONE an earlier command of this pipeline was given up, and the connection is closing; nothing was done"
	errRightsChanged = "NOTDONE this user's rights have changed, and the connection is closing; nothing was done"
	// Workers outlast this error, since Redis gives it in each restart. To go-redis it is a reply, after which it resends no earlier command.
	errComeBack = "LOADING this address is stopping or cut off, so connect again; nothing was done"
)

// closeIfDone is for the end of each go. It reports whether the connection is closed.
func (c *conn) closeIfDone() bool {
	if c.phase == serving {
		return false
	}
	c.socket.Recall() // It must not be closed with a part of that unsent.
	switch {
	case c.head != nil || len(c.socket.Unsent()) > 0 || c.subscriber.HasBacklog() || c.mayBeReset:
	case c.ended:
		c.close()
		return true
	case c.cause == askedForJob && !c.loop.stopping && c.loop.now < c.silentUntil: // Celery would reconnect at once, again and again.
	case c.phase == finishing:
		c.phase, c.movedAt = lingering, c.loop.ticks
		if c.isSecure() {
			c.secure.CloseWrite()
		}
		c.socket.CloseWrite()
	}
	return false
}

// close leaves the calls that are not done in every account, and the connection with them, until
// the store has answered them. Otherwise each new connection of its client would start afresh.
func (c *conn) close() {
	l := c.loop
	c.phase, c.input, c.stream, c.shutOut = closed, input{}, nil, 0
	c.secure, c.footprint = security.Conn{}, security.Footprint{}
	c.endTransaction()
	c.subscriber.Close()
	c.checkWait()
	for c.head != nil {
		if k := c.pop(); k.done {
			c.followItems(k, neverSent)
			k.release()
		}
	}
	c.giveBackUnsent()
	c.leaveLoop()
	c.leaveRule()
	l.poller.Discard(c.socket)
	l.server.connections.closed.Add(1)
	c.leaveIfDone()
}

// discard is for an answered call whose reply will never be written whole.
func (k *call) discard() {
	k.giveBack()
	k.release()
}

func (c *conn) leaveIfDone() {
	if c.held[budget.Calls] == 0 {
		c.pipeline.Lift() // This closes its last streams.
		c.hold(budget.Sockets, -1)
		c.server.connections.add(c.origin, -1)
		c.server.connections.closed.Add(-1)
	}
}
