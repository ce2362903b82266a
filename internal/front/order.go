package front

import (
	"github.com/harrowgate/tappet/internal/core/group"
)

// Package group keeps the order of a connection's requests, and bars a slot once one of them is turned away. All that it
// needs from here is when to lift the bar: once the client has been sent the error, and has paused in its sending.
const (
	movedTicksMax   = 2 // see catchesUp
	catchUpTicksMax = 2 // see catchesUp
	barTicksMax     = 3 // see checkBar; it outlasts the 2 s for which an election may keep the rest of a pipeline unread
)

func (c *conn) liftAtRest() {
	if c.pipeline.Told() && c.atRest() {
		c.pipeline.Lift()
	}
}

// atRest reports a pause in the client's sending. Without one, the rest of a pipeline may still be on its way.
// A call that runs alone may be such a rest, since it has no place in the pipeline until its scripts are compiled.
func (c *conn) atRest() bool { return !c.midInput() && !c.runsAlone() && len(c.socket.Unsent()) == 0 }

// midInput reports whether something has arrived, or may have, that is yet to be taken.
func (c *conn) midInput() bool {
	return len(c.in) > 0 || c.paused || c.parser.Partial() || c.readable || c.isSecure() && c.secure.MidRecord()
}

// catchesUp has replies wait while a bar stands and there is more to take, or a backlog in which its
// error may be. A busy client sends more for each reply, so otherwise it would never come to rest.
// One that has only been sent elsewhere loses nothing by its bars, so it first gets time to pause by itself.
func (c *conn) catchesUp() bool {
	behind := c.pipeline.Barred() && (c.paused || c.readable) || c.pipeline.Told() && len(c.socket.Unsent()) > 0
	urgent := c.pipeline.NeedsLift() || c.pipeline.Told() && c.loop.ticks-c.toldAt >= movedTicksMax
	return behind && urgent && c.phase == serving && !c.mustReply() && c.loop.ticks-c.repliedAt < catchUpTicksMax
}

// checkBar ends a connection that is shut out of a slot because it never rests. To let it in could split a pipeline.
func (c *conn) checkBar(answered *group.Request) {
	if c.phase == serving && c.loop.ticks-c.toldAt >= barTicksMax && c.pipeline.ShutsOut(answered) {
		c.loop.warn(c, "it has not paused since a command was turned away, so its order cannot be kept")
		c.end(sentAway)
	}
}
