package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// A clock is the time at which a batch runs. It stands still meanwhile.
type clock struct {
	logTime    time.Duration // The leader's, which may be later than that of a committed view.
	wall       int64
	micros     int64 // This is what TIME says, in Unix microseconds.
	told       bool  // The batch has asked for that.
	firstTold  int64 // This is its first answer in this run.
	heldBack   int64 // Its answers are so far behind micros.
	unfollowed int64 // This is the latest TIME that is known to have been given, but was too far ahead to go on from.
	agreed     int64 // See Clocks.
	wallToLog  int64 // Log time less Unix time, in milliseconds.
	disputed   bool  // See Runner.DisputeTime.
	lackedTime bool  // The batch has needed the time, and could not have it.
	whyNoTime  Failure

	lendersTold int64 // This is the latest TIME that the slots of the batch's borrowed keys keep.
}

// DisputeTime says whether the wall clock that the runner is given may be a wrong one. If so, it refuses the batches that go by it.
func (x *Runner) DisputeTime(disputed bool) { x.call.disputed = disputed }

// It is not TRYAGAIN, since clients would then resend the command after the later ones of its pipeline.
const errTimeDisputed Failure = "ERR this needs the time, but the clocks of the nodes that are up disagree; set them right, or start the node that is down; nothing was done"

// needTime is for a command that shows a Unix time, stores one or goes by one. A dispute undoes the whole request, as a limit does.
func (c *Call) needTime() {
	if c.disputed {
		c.lackTime(errTimeDisputed)
	} else if c.tries { // Only the leader's own runner knows of a dispute.
		c.endTrial()
	}
}

func (c *Call) lackTime(why Failure) {
	c.lackedTime, c.whyNoTime = true, why
	c.fail(c.PassedLimit())
}

// UnixMilli returns the time by the leader's wall clock.
func (c *clock) UnixMilli() int64 { return c.wall }

// tick gives a script or a transaction a later TIME than the one before, since rate limiters name each request by it. The wall clock
// is read only once a turn. A script takes over a microsecond, so the count does not outrun the clock.
func (c *clock) tick() { c.micros++ }

// tickedMillisMax is how far TIME stays ahead of a wall clock that has gone back, so as not to repeat itself.
// Two leaders know the middle clock only to within their round trips to it.
const tickedMillisMax = 1000

// isFarAhead reports whether a TIME is too far ahead of the wall clock to go on from.
func (c *clock) isFarAhead(micros int64) bool { return micros/1000-c.wall > tickedMillisMax }

// TellTimeAfter has TIME go on from the end of a Unix millisecond, unless that turns out to be far ahead.
func (x *Runner) TellTimeAfter(wall int64) { x.call.micros = max(x.call.micros, 1000*(wall+1)) }

// advance keeps wallToLog still for as long as the clocks agree with it, so that one Unix time is one log time.
// The wall clock is cut to milliseconds, so steady clocks show a lead of log time over it that wavers within one.
// The true lead is at most that, so rounding up never shortens a hold.
func (c *clock) advance(logTime time.Duration, wall int64) {
	c.logTime, c.wall, c.lendersTold = logTime, max(wall, 0), 0
	if c.micros/1000 < c.wall {
		c.micros = 1000 * c.wall
	} else if c.isFarAhead(c.micros) {
		c.micros, c.unfollowed = 1000*c.wall, max(c.unfollowed, c.micros)
	}
	least, most := logTime.Milliseconds()-c.wall, kv.MillisUp(logTime)+1-c.wall
	if c.wallToLog < least || c.wallToLog > most {
		c.wallToLog = kv.MillisUp(logTime) - c.wall
	}
}
