package front

import (
	"time"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/net/security"
)

// Work is an estimate of the node's time that a command or a reply takes. It is known before
// the time is spent, and bounded in three ways, each of which the connections share evenly:
//
//   - A round bounds what one of the store's turns is given, so that turns stay short.
//   - The window bounds what has been taken in and not yet answered, and so the queue for the log.
//   - The pacer gives a fixed part of the time to whatever is heavier than an ordinary command.
//
// None of them refuses anything: a connection that must wait is not read.
const (
	commandWork    = 2 * time.Microsecond // at least
	readWordWork   = 100 * time.Nanosecond
	writeWordWork  = 250 * time.Nanosecond
	byteWork       = 2 * time.Nanosecond
	loggedByteWork = 12 * time.Nanosecond // it goes to every replica, and to its disk

	// ordinaryWork covers a write of 2 KiB, a read of 200 keys, or a reply of 16 KiB.
	// It is also the least that a connection gets of a round and of the window.
	ordinaryWork = 32 * time.Microsecond

	roundWork      = 2 * time.Millisecond
	connWindowWork = resp.PipelineDepthMax * commandWork
	windowWork     = 2 * connWindowWork
)

// workOf estimates a command of so many bytes. If it is unknown, cmd is nil.
func (c *conn) workOf(cmd *row, args [][]byte, bytes int) time.Duration {
	perWord, perByte := readWordWork, byteWork
	if cmd != nil && cmd.role == security.ReadWrite {
		perWord, perByte = writeWordWork, loggedByteWork
	}
	work := time.Duration(len(args))*perWord + time.Duration(bytes)*perByte
	if cmd != nil && cmd.work != nil {
		work += cmd.work(c.loop.server)
	}
	return max(work, commandWork)
}

func takes(work time.Duration) func(*Server) time.Duration {
	return func(*Server) time.Duration { return work }
}

// mapWork is that of showing the whole cluster.
func mapWork(s *Server) time.Duration {
	member := s.member.Load()
	if member == nil {
		return 0
	}
	m := member.view().Map
	return time.Duration(len(m.Groups))*2*readWordWork + time.Duration(len(m.Nodes))*2*time.Microsecond
}

// shareOf divides work among the connections that are busy.
func (s *Server) shareOf(work time.Duration) time.Duration {
	if busy := s.busy.Load(); busy > 1 {
		return max(work/time.Duration(busy), ordinaryWork)
	}
	return work
}

// inWindow is true of a connection with nothing under way, so one that is not has an answer coming to wake it.
func (c *conn) inWindow() bool {
	return c.work < min(connWindowWork, c.loop.server.shareOf(windowWork))
}

// inRound reports whether the connection may take a command in this round. If not, it is touched in the next.
func (c *conn) inRound() bool {
	l := c.loop
	if c.round != l.round.number {
		c.round, c.roundWork = l.round.number, 0
	}
	if !c.deferred && c.roundWork >= l.server.shareOf(roundWork) {
		c.deferred = true
		l.round.deferred = append(l.round.deferred, c)
	}
	return !c.deferred
}

// begin counts the work of a call that the connection has just taken.
func (c *conn) begin(k *call, work time.Duration) {
	k.work = work
	c.work += work
	c.roundWork += work
}

func (c *conn) end(k *call) {
	c.work -= k.work
	k.work = 0
}

// checkBusy counts the connection among those that divide the work, unless it wants too little to matter.
func (c *conn) checkBusy() {
	busy := c.work >= ordinaryWork || c.deferred && c.phase != closed
	switch {
	case busy && !c.busy:
		c.loop.server.busy.Add(1)
	case !busy && c.busy:
		c.loop.server.busy.Add(-1)
	}
	c.busy = busy
}

// A round lasts until the store has taken in what the loop gave it.
type round struct {
	number    int
	storeTurn uint64 // when it began
	submitted bool
	deferred  []*conn // they have had their share of it
}

func (l *loop) nextRound() {
	r := &l.round
	if member := l.server.member.Load(); member != nil {
		turn := member.store.Turns()
		if r.submitted && turn == r.storeTurn {
			return
		}
		r.storeTurn = turn
	}
	for _, c := range r.deferred {
		c.deferred = false
		l.touch(c)
	}
	clear(r.deferred)
	r.number, r.submitted, r.deferred = r.number+1, false, r.deferred[:0]
}
