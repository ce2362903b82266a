package front

import (
	"bytes"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/resp"
)

// input is what a connection has read and not yet taken.
type input struct {
	parser           resp.Parser
	in               []byte
	inAt, readableAt time.Duration // When that was seen to have arrived, and when what is in the socket was.
	inputReadBy      time.Duration // See readBy. It is 0 until that is asked.
	follows          bool          // The next command came together with the one before it.
	dropped          bool          // The next command is being skipped, and is owed errNoRoom.
	hasNoPlace       bool          // The latest command was overdue, and was taken although its window is full.

	ahead      [][]byte // It follows in. See readsAhead.
	aheadBytes int

	refusing bool   // The connection is about to end, so its commands are only counted.
	refused  int    // So many of those are still owed their error,
	refusal  string // which is this.
}

const (
	// Many clients write a whole pipeline before they read any reply. If the node waited for them to read, each would wait for the other.
	// So once a client has read nothing for aheadTicks, the node takes in this much of its input, to run later.
	aheadBytesMax, aheadTicks = 32 << 20, 2

	errUnread = resp.Closing + " whose replies were not read; later commands were not run. Read them after at most 32 MiB of commands"
)

func (c *conn) read(until time.Duration) {
	switch {
	case c.wantsInput():
		if c.receive(until); c.readable && c.server.isPlain() { // The rule on copies takes this for a fact: what comes next is either more of a pipeline, or a new one.
			c.readable = c.isSecure() && !c.secure.IsEmpty() || c.socket.HasInput()
		}
	case c.paused:
		c.take(c.nextAhead(), until)
		c.paused = c.paused || len(c.ahead) > 0
	}
}

func (c *conn) wantsInput() bool {
	return c.readable && (!c.paused || c.awaitsRest() || c.readsAhead())
}

func (c *conn) readsAhead() bool {
	l := c.loop
	stuck := l.ticks-c.movedAt >= aheadTicks && len(c.socket.Unsent()) > 0 && !c.hasRoom()
	return (stuck || c.waits()) && !c.refusing && c.aheadBytes < aheadBytesMax && l.memory.Total(budget.Buffers) < l.limits.Buffers*3/4
}

// nextAhead returns the next piece of what was read ahead, if there is need of one.
func (c *conn) nextAhead() (piece []byte) {
	if len(c.ahead) > 0 && (len(c.in) < readBytesMax || c.parser.Partial()) {
		piece, c.ahead[0], c.ahead = c.ahead[0], nil, c.ahead[1:]
		c.aheadBytes -= max(len(piece), callBytesMin)
	}
	return piece
}

func (c *conn) receive(until time.Duration) {
	l := c.loop
	c.inAt, c.readableAt = c.readableAt, l.now
	if !c.paused { // Otherwise older input is yet to be taken.
		c.noteRest()
		c.noteArrival()
	}
	room := l.in
	if c.client.HeldBack.Load() {
		room = room[:min(max(heldBackReadBytes, len(c.in)), len(room))]
	}
	c.socket.Allow(len(room))
	for {
		n, err := c.stream.Read(room)
		if c.heedUsers(); n > 0 && c.phase == serving {
			l.meter.figures.InputBytes += uint64(n)
			c.inputReadBy = 0
			c.arrive(l.in[:n], until)
		}
		if err != nil {
			if c.ended = !errors.Is(err, unix.EAGAIN); c.ended {
				c.noteEndOfInput(errors.Is(err, unix.ECONNRESET))
			}
			c.readable = !c.ended && !c.socket.Emptied()
			return
		}
		if !c.paused && c.socket.Emptied() && c.isSecure() && c.secure.IsEmpty() { // To be told so by TLS costs an allocation.
			c.readable = false
			return
		}
		// TLS yields one record at a time, and may hold thousands. They keep until the next go.
		// A bare socket is read until it says that it is empty, or a lone command would pass for the start of a pipeline.
		if c.paused || c.isSecure() && l.spent() >= until {
			return
		}
	}
}

func (c *conn) arrive(piece []byte, until time.Duration) {
	if c.cameWhole = c.afterPause; !c.paused || c.awaitsRest() {
		c.take(piece, until)
		return
	}
	c.ahead = append(c.ahead, bytes.Clone(piece))
	c.aheadBytes += max(len(piece), callBytesMin)
}

// take runs as many commands as there is time and room for, and keeps the rest of the input.
func (c *conn) take(arrived []byte, until time.Duration) {
	c.noteInput(arrived)
	in := arrived
	if len(c.in) > 0 {
		if len(c.in)+len(arrived) > cap(c.in) { // Left to itself, a large command would make garbage of four times its size.
			c.in = append(make([]byte, 0, 2*len(c.in)+len(arrived)), c.in...)
		}
		c.in = append(c.in, arrived...)
		in = c.in
	} else {
		c.progress()
	}
	switch rest := c.takeCommands(in, until); {
	case len(rest) == 0 || c.phase != serving:
		c.in = nil
	case len(rest) < len(in):
		c.progress()
		fallthrough
	case len(c.in) == 0:
		c.in = append(c.in[:0], rest...)
	}
}

func (c *conn) takeCommands(in []byte, until time.Duration) (rest []byte) {
	l := c.loop
	rest, owed := in, time.Duration(-1)
	for c.paused, c.shutOut = false, 0; len(rest) > 0 && c.phase == serving; {
		if owed == l.owed {
			l.readClock() // A command that was charged by its size is spared that cost.
		}
		owed = l.owed
		if len(rest) < len(in) && l.now+owed >= until {
			c.paused = true
			break
		}
		used := c.takeCommand(rest)
		if used == 0 {
			break
		}
		rest = rest[used:]
		c.follows = len(rest) > 0
		if c.head != nil {
			c.head.sent += used
		}
		if l.stopping && c.mustStop() {
			c.end(sentAway)
		}
	}
	clear(l.args) // Each would keep all of its input alive.
	l.following = nil
	return rest
}

// takeCommand returns how many bytes it has used. That is none if the command is not all there, or must wait.
func (c *conn) takeCommand(in []byte) int {
	if c.runsAlone() { // Not even the error for a command that is too large, which the parser reports only once, may follow it.
		c.paused = true
		return 0
	}
	if c.dropped {
		c.dropped = false
		c.reject(nil, errNoRoom)
	}
	args, used, err := c.parser.Next(in, c.loop.args)
	c.loop.args, c.loop.following = args, in[used:]
	switch _, malformed := err.(resp.ProtocolError); {
	case malformed:
		c.fail("ERR " + err.Error())
	case err == nil && len(args) == 0:
	case c.refusing:
		c.refused++
	case err != nil:
		c.reject(nil, err)
	case c.loop.stopping && c.stopsBefore(args):
		c.end(sentAway)
	case !c.hasRoom() || !c.accept(args, used):
		c.paused = true
		return 0
	}
	return used
}

// refuseRest gives each further command an error, which takes no memory until the client reads.
// A client that got fewer replies than it expects would not show the error, but send its whole pipeline again.
func (c *conn) refuseRest(why string) {
	c.refusing, c.refusal, c.shutOut, c.movedAt = true, why, 0, c.loop.ticks
	c.loop.enqueue(c)
}

// giveUpOnReader is for a client that does not read.
func (c *conn) giveUpOnReader() {
	c.loop.warn(c, errUnread)
	c.refuse(errUnread)
	c.refuseRest(errUnread)
	c.refused = -1 // The first has just had its error.
}

// answerRefused queues some of those errors, and ends the connection after the last. In a stop, finishAtRest chooses when that is.
func (c *conn) answerRefused() {
	switch {
	case !c.refusing || c.head != nil || len(c.socket.Unsent()) > 0:
	case c.refused > 0:
		c.queueRefusals()
	case !c.midInput() && !c.loop.stopping:
		c.end(sentAway)
	}
}

func (c *conn) queueRefusals() {
	if c.refused > 0 {
		c.refuse(c.refusal)
		c.tail.repeats, c.refused = c.refused-1, 0
	}
}
