package front

import (
	"container/list"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/budget"
)

// stallTime is how long a group's large calls may take before other groups get past them.
const stallTime = 25 * time.Millisecond

// A largeWindow is the one window that all the loops of a server have for large calls. A connection that finds no room waits in line.
// Room is set aside for it before it is woken. Otherwise the loop that has made room would always be the first to take it again.
type largeWindow struct {
	hasLines atomic.Bool

	mu      sync.Mutex
	weight  int
	lanes   map[placement.GroupID]lane
	lines   map[lineKey]*line
	blocked []*line // The one that has gone unserved for longest is first.
}

// A lane is one group's large calls.
type lane struct {
	weight  int
	takenAt time.Duration // the latest
}

// A line is one client's connections that wait with a large command for one group, in the order in which they were shut out.
// If there is no room for the first, there is none for the rest, so a crowd costs a turn no more than one connection.
type line struct {
	lineKey
	waiters list.List
}

type lineKey struct {
	client *client
	group  placement.GroupID
}

// A claim is what one command needs of the window.
type claim struct {
	lineKey
	weight int
}

// A waiter is a connection's claim from when it is shut out until its command has been taken. The window's lock guards it.
type waiter struct {
	claim
	conn   *conn
	loop   *loop
	inLine *list.Element // It is nil once the claim counts in the window.
}

// hasRoom lets another group try one call if all the calls that fill the window have stalled, since the
// fault may be only theirs. That needs room in the pool of calls. l is the loop that asks.
func (w *largeWindow) hasRoom(c claim, l *loop) bool {
	if budget.Fits(windowPoolBytes-w.weight, c.client.largeWeight, w.lanes[c.group].weight) || w.fitsBesideOverfull(c) {
		return true
	}
	for group, lane := range w.lanes {
		if group == c.group || l.now-lane.takenAt < stallTime {
			return false
		}
	}
	return l.memory.Total(budget.Calls) < l.limits.Calls
}

// fitsBesideOverfull is for when one group's calls outweigh the whole pool, as a single command can.
// The other groups then share one window, which no command may overfill.
func (w *largeWindow) fitsBesideOverfull(c claim) bool {
	others := w.weight
	for group, lane := range w.lanes {
		if group != c.group && lane.weight > windowPoolBytes {
			others -= lane.weight
		}
	}
	return others < w.weight && others+c.weight <= windowBytes
}

// count enters a claim, or with the opposite sign takes it out.
func (w *largeWindow) count(c claim, sign int, now time.Duration) {
	w.weight += sign * c.weight
	c.client.largeWeight += sign * c.weight
	lane := w.lanes[c.group]
	if lane.weight += sign * c.weight; sign > 0 {
		lane.takenAt = now
	}
	if w.lanes[c.group] = lane; lane.weight == 0 {
		delete(w.lanes, c.group)
	}
}

// remove takes a waiter, which may be nil, out of its line or out of the window.
func (w *largeWindow) remove(gone *waiter) {
	switch {
	case gone == nil:
	case gone.inLine != nil:
		w.lines[gone.lineKey].waiters.Remove(gone.inLine)
	default:
		w.count(gone.claim, -1, 0)
	}
}

// claimRoom reports whether the window has set aside so much for the connection's next command, until it calls leaveWindow.
func (c *conn) claimRoom(weight int) bool {
	w, wanted := &c.server.large, claim{lineKey{c.client.client, c.group}, weight}
	w.mu.Lock()
	defer w.mu.Unlock()
	if own := c.waiter; own != nil && own.inLine == nil {
		if own.claim == wanted {
			return true
		}
		w.remove(own)
		c.waiter = nil
	}
	if ahead := w.lines[wanted.lineKey]; ahead != nil && ahead.waiters.Len() > 0 || !w.hasRoom(wanted, c.loop) {
		return false
	}
	w.remove(c.waiter) // It may be in the line for another group.
	w.count(wanted, +1, c.loop.now)
	c.waiter = &waiter{claim: wanted}
	return true
}

// block puts a connection in line, unless it is in the right one already or has been given room.
func (c *conn) block() {
	if c.server.isPlain() {
		c.wakeIn(c.timeToBegin())
	}
	w, wanted := &c.server.large, claim{lineKey{c.client.client, c.group}, c.shutOut}
	w.mu.Lock()
	defer w.mu.Unlock()
	if own := c.waiter; own != nil && own.claim == wanted {
		if own.inLine == nil {
			c.loop.enqueue(c)
		}
		return
	}
	w.remove(c.waiter)
	right := w.lines[wanted.lineKey]
	if right == nil {
		right = &line{lineKey: wanted.lineKey}
		w.lines[right.lineKey], w.blocked = right, append(w.blocked, right)
		w.hasLines.Store(true)
	}
	c.waiter = &waiter{claim: wanted, conn: c, loop: c.loop}
	c.waiter.inLine = right.waiters.PushBack(c.waiter)
}

// wakeIn gives a connection that is in line a go after so long, in which to refuse its command.
func (c *conn) wakeIn(wait time.Duration) {
	if c.expiry == nil {
		c.expiry = c.after(wait, func() { c.loop.enqueue(c) })
	} else {
		c.expiry.Reset(wait)
	}
}

// leaveWindow gives up the connection's place in line, or the room that has been set aside for it.
func (c *conn) leaveWindow() {
	if c.waiter == nil {
		return
	}
	if c.expiry != nil {
		c.expiry.Stop()
		c.expiry = nil
	}
	w := &c.server.large
	w.mu.Lock()
	defer w.mu.Unlock()
	w.remove(c.waiter)
	c.waiter = nil
}

// unblock wakes as many connections as there is room for, in any loop. The lines take turns.
func (l *loop) unblock() {
	w := &l.server.large
	if !w.hasLines.Load() {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	waiting := 0
	for i := 0; i < len(w.blocked); i++ {
		next := w.blocked[i]
		if next.waiters.Len() == 0 {
			delete(w.lines, next.lineKey)
		} else if first := next.waiters.Front().Value.(*waiter); !w.hasRoom(first.claim, l) {
			w.blocked[waiting] = next
			waiting++
		} else {
			next.waiters.Remove(first.inLine)
			first.inLine = nil
			w.count(first.claim, +1, l.now)
			first.wake(l)
			w.blocked = append(w.blocked, next)
		}
	}
	w.blocked = slices.Delete(w.blocked, waiting, len(w.blocked))
	w.hasLines.Store(waiting > 0)
}

func (w *waiter) wake(from *loop) {
	if w.loop == from {
		from.enqueue(w.conn)
	} else {
		w.loop.soonFor(w.conn, func() { w.loop.enqueue(w.conn) })
	}
}

// groupOf is 0 for a command that is for no one group.
func (c *conn) groupOf(p *command.Parsed) placement.GroupID {
	switch member := c.server.member.Load(); {
	case member == nil:
	case c.inMulti():
		return member.view().Slots.GroupOf(c.txn.Slot)
	case len(p.Keys) > 0:
		return member.view().Slots.GroupOf(placement.Slot(p.Keys[0]))
	}
	return 0
}
