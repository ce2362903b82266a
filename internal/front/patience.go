package front

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/resp"
)

// This file says by when a plain address answers each command. No one limit suits all clients: some send a write again if
// its reply is late, and others never time out but take any error as fatal. See journal/forwarder-patience.md.

const (
	// UsualPatience leaves time to notice a deadline and to write the error, within the promised 1.8 s.
	UsualPatience = group.Deadline - 100*time.Millisecond
	// shortPatience is for redis-rb, which resends after 1 s.
	shortPatience = 850 * time.Millisecond
	// pipelinePatience leaves time to refuse the rest of a long pipeline, before go-redis resends it after 3 s.
	pipelinePatience = 2600 * time.Millisecond
	// longPatience is for job queues. It is given again and again while the client StaysPatient.
	longPatience = 25 * time.Second

	// timeLeftMin is the least time with which a command is begun. With less, it would probably end as UNCERTAIN.
	timeLeftMin = 100 * time.Millisecond

	// bullSlotsMax keeps what a connection remembers to a few kilobytes.
	bullSlotsMax = 1024

	errOverdue = "TRYAGAIN this command has waited too long behind others; nothing was done"
)

// A spelling tells apart the libraries that do not give their names.
type spelling uint8

const (
	undecided  spelling = iota + 1 // The first command showed nothing, and none has used data yet.
	upperCase                      // This is redis-py's, and that of most others.
	lowerCase                      // Old releases of go-redis, ioredis and redis-rb use it even to log in, or to select a database.
	lowerHello                     // go-redis 9 greets like that, and no Ruby library does.
	rubyCase                       // redis-rb 5 sets up a connection in upper case, and goes on in lower case.
)

// A conduct is what a connection has shown of how its client waits.
type conduct struct {
	isSidekiq bool            // Its latest command moves a job as Sidekiq does.
	bullSlots map[uint16]bool // It has run BullMQ's scripts on these.
	wroteAt   time.Duration   // When its latest write was taken.
	gaveUp    bool            // It left while a write was late, so it may send again all that is unanswered.
	leaving   atomic.Bool     // Its client has left, or is being sent away. Any goroutine may ask.
	copies    map[writeID]int // It has resent so many of each write that was given up.
}

// after returns the spelling of a connection that has sent one more command. A program that uses redis-rb 5 may
// begin with any command of its own, such as info, so only those that a library needs to connect are a sign of another.
func (s spelling) after(cmd *row, name []byte) spelling {
	usesData, lower := cmd.Flags&(command.Read|command.Write) != 0, name[0] >= 'a'
	switch {
	case s > undecided:
		return s
	case usesData && lower:
		return rubyCase
	case usesData:
		return upperCase
	case s == 0 && lower && cmd.Name == "hello":
		return lowerHello
	case s == 0 && lower && (cmd.Name == "auth" || cmd.Name == "select"):
		return lowerCase
	}
	return undecided
}

// noteConduct is for each command.
func (c *conn) noteConduct(cmd *row, args [][]byte) {
	c.spelling = c.spelling.after(cmd, args[0])
	c.isSidekiq = c.database != 0 && c.library == "" && c.spelling != lowerHello && (movesSidekiqJob(cmd.Name, args) || c.isSidekiq && endsSidekiqMove(cmd.Name))
	if cmd.Flags&command.Scripted == 0 || c.database != 0 || !c.uses("ioredis") {
		return
	}
	if i := slices.IndexFunc(args, isBullKey); i >= 0 && len(c.bullSlots) < bullSlotsMax {
		if c.bullSlots == nil {
			c.bullSlots = map[uint16]bool{}
		}
		c.bullSlots[placement.Slot(args[i])] = true
	}
}

// isBullKey knows a key of each script with which BullMQ adds, takes or finishes a job.
func isBullKey(word []byte) bool {
	return bytes.HasSuffix(word, []byte(":stalled")) || bytes.HasSuffix(word, []byte(":paused")) || bytes.HasSuffix(word, []byte(":marker"))
}

// movesSidekiqJob knows the commands with which Sidekiq takes a job that is due, queues one, or puts one aside. An error can lose that job.
func movesSidekiqJob(name string, args [][]byte) bool {
	names := func(place int, keys ...string) bool {
		return place < len(args) && slices.Contains(keys, string(args[place]))
	}
	return name == "evalsha" && names(3, "schedule", "retry") || name == "sadd" && names(1, "queues") || name == "zadd" && names(1, "schedule", "retry", "dead")
}

// endsSidekiqMove knows the commands that follow those in one pipeline or transaction.
func endsSidekiqMove(name string) bool {
	return name == "lpush" || name == "zremrangebyscore" || name == "zremrangebyrank" || name == "exec"
}

// patience returns how long a batch may take, not counting the timeout of a command that blocks.
func (c *conn) patience(b *command.Batch) time.Duration {
	switch {
	case c.unordered: // Tappet's own client retries by itself.
		return UsualPatience
	case c.database != 0 && (b.MayBlock() || c.neverTimesOut()):
		return longPatience
	case c.uses("ioredis") && (b.MayBlock() || c.bullSlots[b.Slot]): // This is BullMQ with a tag for its prefix.
		return longPatience
	case c.library == "" && c.spelling == rubyCase && c.version == resp.V2 && !b.MayBlock():
		return shortPatience
	case c.isSidekiq:
		return longPatience
	}
	return UsualPatience
}

func (c *conn) uses(library string) bool { return strings.HasPrefix(c.library, library) }

// neverTimesOut reports whether the client's library waits for a reply without end, by default.
func (c *conn) neverTimesOut() bool {
	if c.uses("redis-py") {
		major, _, _ := strings.Cut(c.libraryVersion, ".")
		release, err := strconv.Atoi(major)
		return err == nil && release < 8
	}
	return c.uses("ioredis") || c.library == "" && c.spelling == upperCase
}

// dueAfter returns by when the connection's next command is to be answered, wherever that has waited so far. A pipeline may last while its commands succeed.
func (c *conn) dueAfter(patience time.Duration, writes bool) time.Duration {
	if !c.uses("go-redis") {
		return max(c.inAt, c.servedAt) + patience
	}
	due := max(c.pipelineAt, c.servedAt) + patience
	if writes {
		due = min(due, max(c.pipelineAt+patience, c.pipelineEnd(true)))
	}
	return due
}

const never time.Duration = math.MaxInt64

// pipelineEnd returns the limit that no success puts off. go-redis has one timeout for a whole pipeline, after which it sends the writes again.
func (c *conn) pipelineEnd(writes bool) time.Duration {
	if writes && c.uses("go-redis") {
		return c.pipelineAt + pipelinePatience
	}
	return never
}

// timeToBegin returns how much longer the connection's next command may wait to be taken.
func (c *conn) timeToBegin() time.Duration {
	return c.dueAfter(c.patience(new(command.Batch)), true) - timeLeftMin - c.loop.now
}

// isOverdue reports whether the connection's next command is only to be refused, and so needs no room.
func (c *conn) isOverdue() bool { return c.server.isPlain() && c.timeToBegin() <= 0 }

// setDeadline is for a call that is about to go to a plain address's forwarder. It reports whether there is time to begin it.
func (k *call) setDeadline() bool {
	c := k.conn
	k.patience = c.patience(&k.Batch)
	if k.Writes() {
		k.awaitsItem = k.MayWait() && c.pipelineEnd(c.pipelineWrites()) == never
		c.noteWrite()
	}
	k.due = c.dueAfter(k.patience, c.pipelineWrites())
	if !k.Blocking.InTries {
		k.due += k.Timeout()
	}
	return c.mayBegin(k.due)
}

func (c *conn) noteWrite() { c.volley.writes, c.wroteAt = true, c.loop.now }

// pipelineWrites does not go by the volley alone, which also ends where a read happens to end between two commands.
func (c *conn) pipelineWrites() bool { return c.volley.writes || c.wroteAt >= c.pipelineAt }

func (c *conn) mayBegin(due time.Duration) bool {
	return due-timeLeftMin > c.loop.now && !c.hasNoPlace && !c.gaveUp
}

// cutAt returns when the connection's next reply must leave, because its client would otherwise resend a write.
// All work that has no deadline from setDeadline obeys it: tasks, scripts that wait for a core, and replies that wait for their messages.
func (c *conn) cutAt() time.Duration {
	switch {
	case !c.server.isPlain() || !c.pipelineWrites():
		return never
	case c.patience(new(command.Batch)) == shortPatience:
		return c.dueAfter(shortPatience, true)
	}
	return c.pipelineEnd(true)
}

// isCut reports whether it is too late to begin such work.
func (c *conn) isCut() bool { return c.server.until(c.cutAt()) < timeLeftMin }

// until takes a time by the loop's clock. Any goroutine may ask.
func (s *Server) until(at time.Duration) time.Duration { return at - time.Since(s.started) }

// admitTask is setDeadline for a command that asks the whole cluster, step by step. Once begun, that may take until cutAt, as long as its steps succeed.
func (k *call) admitTask(cmd *row) bool {
	c := k.conn
	patience := c.patience(new(command.Batch))
	k.patience = min(patience, UsualPatience) // This is for each step.
	k.due = c.loop.now + k.patience
	switch {
	case !c.server.isPlain() || cmd.Row == nil: // A question about a login has no Row.
		return true
	case cmd.ofProcess: // It is of most use when the cluster is in trouble.
		return !c.isCut()
	}
	return c.mayBegin(c.dueAfter(patience, c.pipelineWrites()))
}

// timeForStep returns how long a task's next step may take. A flush gets no more time once its client has given up,
// since that may have flushed again elsewhere, and written since.
func (t task) timeForStep() time.Duration {
	if t.flushes && t.isAbandoned() {
		return 0
	}
	return min(t.call.patience, t.until(t.cutAt))
}

// isAbandoned has the loop ask the kernel, since the end of the connection may be unread, as it is behind a pipeline or after a stall.
func (t task) isAbandoned() bool {
	if t.until(t.call.due) > 0 {
		return false
	}
	c, left := t.call.conn, make(chan bool, 1)
	c.loop.soon(func() { left <- c.leaving.Load() || c.socket.PeerHasEnded() })
	select {
	case hasLeft := <-left:
		return hasLeft
	case <-time.After(t.call.patience): // The loop may have stopped.
		return true
	}
}

func (c *conn) refuseAsOverdue(k *call) {
	k.Refuse(errOverdue)
	k.done = true
	c.push(k)
}

func flushes(cmd *row) bool { return cmd == commands["flushall"] || cmd == commands["flushdb"] }

// Deadline is part of Sender. What a cluster address relays has the usual time from now.
func (k *call) Deadline() (_ time.Time, patience time.Duration) {
	if k.patience == 0 {
		return time.Now().Add(UsualPatience), UsualPatience
	}
	return k.conn.server.started.Add(k.due), k.patience
}

// WaitsOutTrouble is part of Sender.
func (k *call) WaitsOutTrouble() bool { return k.patience == longPatience }

// WaitsForItem is part of Sender.
func (k *call) WaitsForItem() bool { return k.awaitsItem }

// IsAbandoned is part of Sender.
func (k *call) IsAbandoned(now time.Time) bool {
	return k.conn.leaving.Load() && now.Sub(k.conn.server.started) > k.due-k.patience+min(k.patience, UsualPatience)
}

// StaysPatient is part of Sender.
func (k *call) StaysPatient() bool {
	return !k.conn.leaving.Load() && k.conn.server.config.Plain.Trouble() == ""
}
