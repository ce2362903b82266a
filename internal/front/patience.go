package front

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file gives each command at a plain address its deadline, by the rule of package patience. resend.go has the rest of that rule.

const (
	// UsualPatience is for the forwarder's own questions too.
	UsualPatience = patience.Usual
	// longPatience stands for patience.Unlimited. It is given again and again while the client StaysPatient.
	longPatience = 25 * time.Second

	// timeLeftMin is the least time with which a command is begun. With less, it would probably end as UNCERTAIN.
	timeLeftMin = 100 * time.Millisecond

	// bullSlotsMax keeps what a connection remembers to a few kilobytes.
	bullSlotsMax = 1024

	errOverdue = "TRYAGAIN this command has waited too long behind others; nothing was done"
)

// connPatience is what a connection keeps for the rules on patience and on copies.
type connPatience struct {
	rule                       patience.Conn
	bullSlots                  map[uint16]bool // It has used BullMQ's keys in these.
	isWatched                  bool            // It is in loop.writing.
	isFollowed                 bool            // It is in loop.followed.
	isActive, isSlow, isPutOff bool            // See abreast.go.
	wrote                      bool            // It has had a write forwarded, which its client may resend if the connection is closed.

	leaving atomic.Bool // Its client has left, or is being sent away. Any goroutine may ask.
	gaveUp  atomic.Bool // This is rule.GaveUp, for any goroutine.
	unheard atomic.Bool // This is rule.IsUnheard, likewise.

	arrival
	parked *parked
}

// noteQueue remembers the slot of a command with which BullMQ waits for a job, or adds, takes or finishes one.
func (c *conn) noteQueue(p *command.Parsed) {
	if !c.server.isPlain() || c.database != 0 || p.Row.Flags&command.Scripted == 0 && p.Row.Name != "bzpopmin" {
		return
	}
	if i := slices.IndexFunc(p.Args, isBullKey); i >= 0 && len(c.bullSlots) < bullSlotsMax {
		if c.bullSlots == nil {
			c.bullSlots = map[uint16]bool{}
		}
		c.bullSlots[placement.Slot(p.Args[i])] = true
	}
}

func isBullKey(word []byte) bool {
	return bytes.HasSuffix(word, []byte(":stalled")) || bytes.HasSuffix(word, []byte(":paused")) || bytes.HasSuffix(word, []byte(":marker"))
}

// patience returns how long a batch may take, not counting the timeout of a command that blocks. It is nil for one that has yet to be parsed.
func (c *conn) patience(b *command.Batch) time.Duration {
	plain := c.server.config.Plain
	if plain == nil || c.unordered { // Tappet's own client retries by itself.
		return UsualPatience
	}
	return patience.For(patience.Circumstances{
		Login: c.rights.Patience, Listener: plain.Patience, AtProxy: plain.IsProxy, Tallied: plain.hasTallies(),
		OfQueue: c.database != 0 || b != nil && c.bullSlots[b.Slot], Blocks: b != nil && b.MayBlock(),
		NearWrite: c.rule.HasWrite() || b != nil && len(c.following()) > 0,
	})
}

// dueAfter returns by when the connection's next command is to be answered, wherever that has waited so far.
func (c *conn) dueAfter(given time.Duration) time.Duration {
	arrived := c.inAt
	switch {
	case (given == patience.Brief || given == patience.WhileHeard) && c.rule.IsUnheard():
		return 0
	case given == patience.Brief: // The client's timeout has run on while the loop was held up, and there is no time to spare.
		arrived -= max(c.missed, c.lagged)
	case given >= patience.WhileHeard: // No wait has used any of it up.
		arrived = c.loop.now
	}
	return c.rule.WaitsSince(arrived) + min(given, longPatience)
}

// timeToBegin returns how much longer the connection's next command may wait to be taken.
func (c *conn) timeToBegin() time.Duration {
	return c.dueAfter(c.patience(nil)) - timeLeftMin - c.loop.now
}

// isOverdue reports whether the connection's next command is only to be refused, and so needs no room.
func (c *conn) isOverdue() bool { return c.server.isPlain() && c.timeToBegin() <= 0 }

// admit gives a deadline to a call that is about to go to a plain address's forwarder. It returns why the call must not go, or "".
func (k *call) admit() (refusal string) {
	c := k.conn
	k.judge(false)
	given := c.patience(&k.Batch)
	k.patience, k.waitsOut, k.whileHeard = min(given, longPatience), given >= patience.WhileHeard, given == patience.WhileHeard
	k.due = c.dueAfter(given)
	if !k.Blocking.InTries {
		k.due += k.Timeout()
	}
	k.watchVolley()
	k.awaitsItem = k.Writes() && k.MayWait()
	if k.isDrained() {
		return errOverdue
	}
	return k.refusalBy(k.due)
}

// admitTask is admit for a command that asks the whole cluster, step by step. Once begun, that lasts as long as its steps succeed.
func (k *call) admitTask(cmd *row) bool {
	c := k.conn
	k.patience = min(c.patience(nil), UsualPatience) // This is for each step.
	k.due = c.loop.now + k.patience
	if !c.server.isPlain() || cmd.Row == nil || cmd.ofProcess { // A question about a login has no Row. One about the process is of most use in trouble.
		return true
	}
	return k.refusalBy(c.dueAfter(c.patience(nil))) == ""
}

func (k *call) refusalBy(due time.Duration) string {
	c := k.conn
	switch k.judge(false); {
	case k.isCopy && k.Writes():
		return ErrResent
	case k.isCopy, c.rule.GaveUp(), c.hasNoPlace, due-timeLeftMin <= c.loop.now:
		return errOverdue
	case k.write != 0 && k.missed >= k.patience && !k.waitsOut && !c.server.config.Plain.IsProxy:
		return errOverdue // While this node stood still, the client may have resent the write at another.
	}
	return ""
}

// timeForStep returns how long a task's next step may take. A flush gets no more time once its client has given up,
// since that may have flushed again elsewhere, and written since.
func (t task) timeForStep() time.Duration {
	if t.flushes && t.isAbandoned() {
		return 0
	}
	return t.call.patience
}

// isAbandoned has the loop ask the kernel, since after a pause of the process the loop may not have heard yet.
func (t task) isAbandoned() bool {
	if time.Since(t.started) < t.call.due {
		return t.call.conn.gaveUp.Load()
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
	if later := servedAt.Add(k.patience); later.After(deadline) && !k.conn.leaving.Load() { // One that has left may have sent it again.
		return later
	}
	return deadline
}

// WaitsOutTrouble is part of Sender.
func (k *call) WaitsOutTrouble() bool { return k.waitsOut }

// WaitsForItem is part of Sender.
func (k *call) WaitsForItem() bool { return k.awaitsItem }

// IsAbandoned is part of Sender.
func (k *call) IsAbandoned(now time.Time) bool {
	c := k.conn
	return c.gaveUp.Load() || k.whileHeard && c.unheard.Load() || c.leaving.Load() && now.Sub(c.server.started) > k.due-k.patience+min(k.patience, UsualPatience)
}

// StaysPatient is part of Sender. No other address could give a client the item that its pop may have taken.
func (k *call) StaysPatient() bool {
	return !k.conn.leaving.Load() && (k.waitsOut || k.conn.server.config.Plain.Trouble() == "" || k.awaitsItem && k.OnlyTakes())
}
