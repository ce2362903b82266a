package front

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/script"
)

// What clients may make a node hold. A connection at one of these limits is not
// read until it has room again.
const (
	// One group's election holds up a connection's replies for up to 2 s, and
	// its commands for other groups should go on meanwhile.
	connCallBytesMax = 8 << 20
	callBytesMin     = 256

	connUnsentBytesMax = 16 << 20
)

// A conn is one client's connection.
type conn struct {
	server             *Server
	loop               *loop // nil until it has logged in
	socket             *poll.Socket
	stream             io.ReadWriter // the socket, or TLS over it
	secure             security.Conn // It is that TLS, or else empty.
	footprint          security.Footprint
	readable, writable bool // the socket is, or may be
	awaitsTail         bool // its next command runs alone
	paused             bool // in starts with a command for which there was no time or no room
	shutOut            int  // the weight of that command, if it waits for other large ones
	movedAt            int  // the tick at which the client last made progress, or began to owe some

	input
	ending
	connStop
	head, tail *call                // taken and not yet replied to, oldest first
	lastPassed *call                // the latest of those that is out of that order: see pass
	oldest     atomic.Pointer[call] // It is the head as of the last go, for other threads.

	cutWait context.CancelCauseFunc // It is set while the tail may be blocked.
	connPatience

	pipeline          group.Pipeline
	repliedAt, toldAt int // the ticks of the last reply, and of the first barring error since a pause

	share
	inAnswered share // See branch.answered.

	origin  origin
	client  *clientPart
	held    budget.Holdings
	replies budget.Replies

	needsFirstLoop bool // Its next command does. See move.
	hasMoved       atomic.Bool

	group  placement.GroupID // of its latest large command
	waiter *waiter           // It is set while that waits for the large window, or has room there.
	expiry *time.Timer       // At a plain address, it ends the wait in line, or for room.

	profile
	session uint64
	ticket  string   // for FIRST; no other connection ever has the same
	first   kv.Token // of the last FIRST
	version resp.Version
	name    string
	txn     *transaction // It is nil until WATCH or MULTI.
	caching bool         // See wouldCache.

	pace      readingPace
	sentWrite bool // Unlike wrote, this counts one that was not forwarded too.

	connPublishing

	database  placement.Database
	spanned   *slotSet // These are the slots of its requests across slots, since it last owed no reply.
	unordered bool     // It has sent CLIENT UNORDERED.

	connLogin
}

// start is for a connection that has just logged in.
func (c *conn) start() {
	l := c.loop
	c.inAt, c.readableAt, c.openedAt, c.afterPause = l.now, l.now, l.now, true
	if len(c.in) > 0 { // Otherwise its first read is yet to come.
		c.noteArrival()
		c.noteInput(c.in)
	}
	c.paused, c.readable = len(c.in) > 0, true // what came with the login, and what TLS has read beyond that
	c.noteActivity()
	c.checkProbation()
}

func (c *conn) isSecure() bool { return c.secure.Conn != nil }

// heedUsers is for each tick, and for input that has just been read. So once one connection has met a change of the users, all do, in any loop.
func (c *conn) heedUsers() {
	if users := c.server.config.Users; users != nil && users() != c.checkedAgainst {
		c.checkLogin()
	}
}

// checkLogin holds an open connection to the users as they are now.
func (c *conn) checkLogin() {
	users := c.server.config.Users
	if users == nil || c.phase != serving {
		return
	}
	before := c.rights
	c.checkedAgainst = users()
	if rights := c.checkedAgainst.RightsOf(c.login); !rights.Equal(before) {
		c.setRights(rights)
	}
	if c.rights.Role == security.Nobody || !c.mayKeepTopics(c.checkedAgainst) {
		c.loop.warn(c, errNoAuth)
		c.dismiss(errNoAuth, true)
	} else if c.waits() && !c.refusing && (roleFor(c.tail.Flags()) > c.rights.Role || c.rights.Limits != nil && !c.rights.Limits.Equal(before.Limits)) {
		c.dismiss(errRightsChanged, false) // That ends the wait.
	}
}

// ready only queues the connection: it is read when it has its share.
func (c *conn) ready(is poll.Readiness) {
	switch {
	case is&poll.Broken != 0 && (c.phase != lingering || c.ended):
		c.noteLeaving(!c.ended || c.mayBeReset)
		c.end(dropped)
		return
	case is&poll.Writable != 0:
		c.writable = true
	}
	if is&poll.Ended != 0 { // A copy of its write may be read in this very turn.
		c.noteEndOfInput(false)
	}
	if is != poll.Writable {
		c.expectInput()
	}
	if c.place > 0 {
		c.watch() // it was told before, and need not be in every turn until it is served
	}
	c.loop.enqueue(c)
}

func (c *conn) expectInput() {
	if !c.readable {
		c.afterPause, c.wasOwed = c.server.isPlain() && !c.midInput(), c.isOwed()
		c.readable, c.readableAt = true, c.loop.now
		c.noteActivity()
	}
}

// serve gives the connection one go: it writes, and then takes commands, until about the given time.
func (c *conn) serve(until time.Duration) {
	defer c.closeIfPanicked()
	barred := c.pipeline.Barred()
	if barred { // what has arrived before an error leaves is no answer to it
		c.expectInput()
		c.read(until + goTimeMax - goTime) // A pause shows only if one go takes all that has come since the last.
	}
	if c.drain() != nil {
		c.end(dropped)
		return
	}
	c.liftAtRest() // before more replies make a new backlog
	if c.reply() != nil || c.pushBacklog() != nil {
		c.end(broken)
		return
	}
	if barred {
		c.liftAtRest()
	} else if !c.loop.onlyReplies {
		c.read(until)
	}
	c.settle()
}

func (c *conn) drain() error {
	if !c.writable {
		return nil
	}
	c.writable = false
	sent, err := c.socket.Drain()
	if c.pace.bytes += sent; sent > 0 {
		c.movedAt = c.loop.ticks
		c.step(patience.Event{Kind: patience.Progress})
	}
	return err
}

// progress notes progress in sending commands, which counts for nothing while
// the client has to read.
func (c *conn) progress() {
	if len(c.socket.Unsent()) == 0 {
		c.movedAt = c.loop.ticks
	}
}

// hasRoom is false only while the connection has calls or a backlog, whose
// progress will queue it again.
func (c *conn) hasRoom() bool {
	if c.client.HeldBack.Load() {
		return c.head == nil && len(c.socket.Unsent()) == 0
	}
	return !c.mustReply() && c.hasRoomInWindow() && len(c.socket.Unsent()) < connUnsentBytesMax
}

// runsAlone reports whether the latest call is one that no other may follow yet.
func (c *conn) runsAlone() bool { return c.tail != nil && c.tail.alone }

// mustReply reports whether only writing replies can make room for more commands.
func (c *conn) mustReply() bool {
	return c.runsAlone() || c.awaitsTail && c.head != nil ||
		!c.hasRoomForCall() || c.held[budget.Calls] >= connCallBytesMax || c.replies.Bytes() >= budget.ConnReplyBytes/2
}

// settle ends the connection's go, and queues it for another if it has more to do.
func (c *conn) settle() {
	if c.isBacklogged() {
		c.loop.waiting[c] = true
	}
	c.answerRefused()
	if c.ended && !c.paused {
		c.end(inputEnded)
	}
	c.finishAtRest()
	c.checkParked()
	c.checkWait()
	if c.wrote && c.oldest.Load() != c.head {
		c.oldest.Store(c.head)
	}
	if c.closeIfDone() {
		return
	}

	if c.shutOut == 0 {
		c.leaveWindow()
	}
	if c.canReply() && !c.catchesUp() {
		c.loop.enqueueAnswered(c)
	}
	switch {
	case c.wantsInput(), c.canPush():
		c.loop.enqueue(c)
	case c.paused && c.shutOut > 0:
		c.block()
	case c.paused && !c.isPutOff && (c.refusing || c.hasRoom()):
		c.loop.enqueue(c)
	}
	c.countBuffers()
	if !c.isQueued() || len(c.socket.Unsent()) > 0 {
		c.watch()
	}
	c.loop.shed()
}

// countBuffers counts all that the connection keeps alive, in use or not.
func (c *conn) countBuffers() {
	bytes := cap(c.in) + c.aheadBytes + c.rule.HeldBytes() + c.socket.HeldBytes() + c.pipeline.HeldBytes() + c.held[budget.Calls] + c.replies.LeaveReserve()
	if c.txn != nil {
		bytes += c.txn.HeldBytes() + script.HeldBytes(c.txn.Scripts()...)
	}
	bytes += c.subscriber.HeldBytes() + c.unsentItems.dropUntil(c.socket.Taken())
	if c.isSecure() {
		bytes += c.secure.Shed()
	}
	c.hold(budget.Buffers, bytes-c.held[budget.Buffers])
}

// watch asks the poller for what the connection does not know already.
func (c *conn) watch() {
	watched := poll.Broken | poll.Once
	if !c.readable && !c.ended {
		watched |= poll.Readable
	}
	if !c.endIsKnown && c.server.isPlain() {
		watched |= poll.Ended
	}
	if !c.writable && len(c.socket.Unsent()) > 0 {
		watched |= poll.Writable
	}
	if c.loop.poller.Watch(c.socket, watched) != nil {
		c.end(dropped)
	}
}

// reply writes one go's worth of the replies that are ready and have none before them that is not.
func (c *conn) reply() error {
	if !c.canReply() || c.catchesUp() {
		return nil
	}
	l := c.loop
	out, told := l.out[:0], c.pipeline.Told()
	var room [4]poppedReply
	popped, sentBytes := room[:0], 0
	if c.probe == probeAnswered {
		c.probe, sentBytes = probeOver, 1
	}
	for c.canReply() && len(out) < writeBytesMax {
		k := c.head
		k.warmNext()
		begins := !k.unshown.More()
		if c.withholdItems(k, begins && len(out) >= sentBytes); begins && c.beginsProbe(k) {
			out = append(out, k.firstByte())
			break
		}
		if begins {
			out = k.appendNumber(out)
		}
		start, repeats := len(out), k.repeats
		if repeats > 0 {
			out = k.appendRepeats(out)
			l.meter.countErrors(out[start:], repeats-k.repeats)
			continue
		}
		if out = k.appendReply(out); begins {
			l.meter.countErrors(out[start:], 1)
		}
		if !k.unshown.More() {
			c.noteReply(k)
			l.observe(k)
			l.inspect(k)
			if c.pop(); k.holdsItems() {
				popped = append(popped, poppedReply{k, len(out) - sentBytes})
			} else {
				k.release()
			}
		}
	}
	if cap(out) <= 2*command.ValueBytesMax {
		l.out = out
	}
	if c.repliedAt = l.ticks; !told {
		c.toldAt = l.ticks
	}
	unsent := out[sentBytes:]
	if len(popped) > 0 || c.probe == probeSent {
		return c.writeItems(unsent, popped)
	}
	if c.mayPost() {
		return l.poller.Post(c.socket, func() error { return c.writeReplies(unsent) })
	}
	return c.writeReplies(unsent)
}

// mayPost reports whether another thread may send the replies. Others must be waiting, and nothing may depend on just when these leave.
func (c *conn) mayPost() bool {
	const waitingMin = 4
	return c.parent.len()+c.loop.len() > waitingMin && c.subscriber == nil && !c.pipeline.Told() && !c.server.isPlain()
}

func (c *conn) write(out []byte) error {
	c.loop.chargeBytes(len(out))
	c.noteOutput(len(out))
	return c.transmit(out)
}

func (c *conn) noteOutput(bytes int) {
	c.progress()
	c.loop.meter.figures.OutputBytes += uint64(bytes)
}

// transmit touches nothing of the loop's, so another may do it for a fanOut.
func (c *conn) transmit(out []byte) error {
	unsent := len(c.socket.Unsent())
	_, err := c.stream.Write(out)
	c.pace.bytes += unsent + len(out) - len(c.socket.Unsent())
	return err
}

// canReply leaves a large reply where it is until the client reads: there it is no copy.
// A pop's reply never joins a subscriber's backlog, from where it could not be given back.
func (c *conn) canReply() bool {
	if c.head == nil || !c.head.done || c.head == c.heldJob || c.probe == probeSent || c.subscriber.HasBacklog() && (c.subscriber.Behind() > replyBehindMax || c.head.holdsItems()) {
		return false
	}
	if c.head.replyBytes > 0 || c.head.repeats > 0 {
		return len(c.socket.Unsent()) < writeBytesMax
	}
	return len(c.socket.Unsent()) < connUnsentBytesMax
}

// checkProgress ends a connection whose client has kept it waiting too long.
// One that is merely idle may stay for ever.
func (c *conn) checkProgress() {
	if len(c.socket.Unsent()) > 0 { // the kernel tells of room only once it has much, which a slow reader takes long to make
		c.writable = true
	}
	mayHaveGrown := c.txn != nil && len(c.txn.Scripts()) > 0 // Another connection may have had those compiled.
	if c.writable || c.canReply() || mayHaveGrown || c.replies.HoldsReserve() {
		c.loop.enqueue(c)
	}
	if c.loop.ticks-c.movedAt <= patienceTicks || c.isSparedByStop() {
		return
	}
	switch unread := len(c.socket.Unsent()) > 0; {
	case c.phase == lingering, (c.phase == finishing || c.refusing) && unread:
		c.end(dropped)
	case unread && c.subscriber != nil:
		c.subscriber.DropAsBehind()
	case c.phase == finishing: // waits for the store
	case unread:
		c.giveUpOnReader()
	case (len(c.in) > 0 || c.parser.Partial()) && !c.paused:
		c.fail(resp.Closing + " that was too slow to finish its command")
	}
}

func (c *conn) push(k *call) {
	c.noteCall(k)
	k.opens = c.tail == nil
	c.insert(k, c.tail)
	c.sentWrite = c.sentWrite || k.Flags()&(command.Write|command.Publishes) != 0
	k.bytes = max(k.bytes+k.Bytes()+len(k.text), callBytesMin)
	c.hold(budget.Calls, k.bytes)
}

func (c *conn) pop() *call {
	k := c.head
	if c.unlink(k); c.head == nil {
		c.spanned = nil
	}
	if k == c.lastPassed {
		c.lastPassed = nil
	}
	return k
}
