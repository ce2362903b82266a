package front

import (
	"math"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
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

	errOverdue = "TRYAGAIN this command has waited too long behind others; nothing was done"
)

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

// queueEnd is that limit for a command that is already queued. A write may yet follow it, and go-redis need not give its name.
func (c *conn) queueEnd() time.Duration {
	if c.mayBeGoRedis() {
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
	followsWrite := c.pipelineWrites()
	if k.Writes() {
		c.noteWrite()
	}
	k.due, k.end = c.dueAfter(k.patience, c.pipelineWrites()), c.queueEnd()
	if !k.Blocking.InTries {
		k.due += k.Timeout()
	}
	if k.Writes() && k.MayWait() { // To give it up is of use only if that comes in time to keep its client from resending a write.
		k.awaitsItem = !(followsWrite && c.mayResendPipeline() && k.due < c.resendsAt())
	}
	return c.mayBegin(k.due) && !(k.Writes() && c.wasLeftUnread())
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

// PutOff is part of Sender.
func (k *call) PutOff(deadline, servedAt time.Time) time.Time {
	started := k.conn.server.started
	if k.conn.leaving.Load() { // Its client may have sent it again.
		return deadline
	}
	return started.Add(max(deadline.Sub(started), min(servedAt.Sub(started)+k.patience, k.end)))
}

// WaitsOutTrouble is part of Sender.
func (k *call) WaitsOutTrouble() bool { return k.patience == longPatience }

// WaitsForItem is part of Sender.
func (k *call) WaitsForItem() bool { return k.awaitsItem }

// IsAbandoned is part of Sender.
func (k *call) IsAbandoned(now time.Time) bool {
	return k.conn.leaving.Load() && now.Sub(k.conn.server.started) > k.due-k.patience+min(k.patience, UsualPatience)
}

// StaysPatient is part of Sender. No other address could give a client the item that its pop may have taken.
func (k *call) StaysPatient() bool {
	return !k.conn.leaving.Load() && (k.conn.server.config.Plain.Trouble() == "" || k.awaitsItem && k.OnlyTakes())
}

// connPatience is what a connection keeps for the rules on patience and on copies.
type connPatience struct {
	wrote    bool          // It has had a write forwarded, which its client may resend if the connection is closed.
	servedAt time.Duration // When a command last succeeded, or the client last made room for replies.
	spelling spelling
	volley   volley
	conduct
}

// loopPatience is what a loop keeps for the same rules.
type loopPatience struct {
	givenUp          map[writeID]time.Duration // Until then, a new connection may be for sending it again.
	tickedAt, wokeAt time.Duration             // See hasStoodStill.
	troubledTicks    int                       // See checkTrouble.
}

func newLoopPatience() loopPatience { return loopPatience{givenUp: map[writeID]time.Duration{}} }
