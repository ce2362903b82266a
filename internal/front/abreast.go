package front

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/listen"
)

// A client closes its connection before it resends a write, and the copy may come to another loop. This file keeps
// the loops of a plain address abreast, so that the end is always seen first. See "With several loops" in spec/patience.md.

// staleAfter is for how long other loops may go by what a loop has said of its connections. It may have looked at those a tick before.
const staleAfter = patience.GiveUpAfter - patience.SlowAfter - patience.TickEvery

// An atomicTime is a reading of the server's clock, for any goroutine.
type atomicTime struct{ n atomic.Int64 }

func (t *atomicTime) get() time.Duration   { return time.Duration(t.n.Load()) }
func (t *atomicTime) set(to time.Duration) { t.n.Store(int64(to)) }

// raise never moves it back.
func (t *atomicTime) raise(to time.Duration) {
	for was := t.n.Load(); was < int64(to) && !t.n.CompareAndSwap(was, int64(to)); was = t.n.Load() {
	}
}

// abreast is what a loop tells the others of its progress.
type abreast struct {
	turnedAt atomicTime // Its latest turn began then.
	polledAt atomicTime // It has seen the end of every connection that had ended by then.
	wantedAt atomicTime // Another loop waits for polledAt to reach this.

	active     []*conn       // These have had input, and may be slow or come to be.
	putOff     []*conn       // These get a go in the next turn. See putsOff.
	turnBegan  time.Duration // This is turnedAt, for the loop itself.
	isHeldUp   bool          // It takes no turns, because another loop stands still,
	heldUpFrom time.Duration // and has done so since then.
}

// noteActivity is for a connection that has input.
func (c *conn) noteActivity() {
	if l := c.loop; !c.isActive && l.needsOthers {
		c.isActive, l.active = true, append(l.active, c)
	}
}

// checkSlowness tells the other loops whether the end of the connection could soon leave marks, or keep its unread writes from running.
func (c *conn) checkSlowness() {
	now, unreadSince := c.loop.now, c.readableAt
	if c.paused {
		unreadSince = c.inAt
	}
	c.setSlow(c.phase != closed && ((c.paused || c.readable) && now-unreadSince >= patience.SlowAfter || c.rule.IsSlow(now, c.isUnderWay())))
}

func (c *conn) isUnderWay() bool { return c.head != nil || len(c.socket.Unsent()) > 0 || c.midInput() }

func (c *conn) setSlow(isSlow bool) {
	if count := &c.client.slowIn[c.loop.index]; isSlow && !c.isSlow {
		count.Add(1)
	} else if !isSlow && c.isSlow {
		count.Add(-1)
	}
	c.isSlow = isSlow
}

// checkActive is for each patience.TickEvery.
func (l *loop) checkActive() {
	l.active = slices.DeleteFunc(l.active, func(c *conn) bool {
		c.checkSlowness()
		c.isActive = c.isSlow || c.phase != closed && c.isUnderWay()
		return !c.isActive
	})
}

// handOverPatience is for a connection that is leaving for the first loop.
func (c *conn) handOverPatience() {
	l, isIt := c.loop, func(other *conn) bool { return other == c }
	if c.isSlow {
		c.client.slowIn[0].Add(1)
		c.client.slowIn[l.index].Add(-1)
	}
	delete(l.waiting, c)
	l.active, l.writing, l.putOff = slices.DeleteFunc(l.active, isIt), slices.DeleteFunc(l.writing, isIt), slices.DeleteFunc(l.putOff, isIt)
	l.followed = slices.DeleteFunc(l.followed, isIt)
	c.isActive, c.isPutOff = false, false
}

// resume takes that over.
func (c *conn) resume() {
	l := c.loop
	if c.isWatched {
		l.writing = append(l.writing, c)
	}
	if c.isFollowed {
		l.followed = append(l.followed, c)
	}
	if c.noteActivity(); c.mayBeReset {
		c.awaitReset()
	} else if c.isSlow && c.socket.PeerHasEnded() { // No poller has watched it meanwhile.
		c.noteLeaving(false)
	}
}

// putsOff reports whether the connection's next command must wait for another turn. If so, it will get a go in that.
func (c *conn) putsOff(cmd *row) bool {
	l := c.loop
	// Another loop may just have confirmed a message, and the hub hears of that at the start of a turn.
	lacksNews := cmd.subscribes != nil && cmd.Name == listen.Command && l.turnBegan < c.readBy()
	if lacksNews {
		l.poller.Wake()
	} else if !l.needsOthers || !c.awaitsOtherLoops() {
		return false
	}
	if !c.isPutOff {
		c.isPutOff, l.putOff = true, append(l.putOff, c)
	}
	return true
}

// readBy returns a time by which all the connection's present input had been read.
func (c *conn) readBy() time.Duration {
	if c.inputReadBy == 0 {
		c.loop.readClock()
		c.inputReadBy = c.loop.now
	}
	return c.inputReadBy
}

// awaitsOtherLoops reports whether another loop may have a connection of the same client that has ended unseen. That loop will then wake this one.
func (c *conn) awaitsOtherLoops() (awaits bool) {
	for i, other := range c.server.loops {
		mayHideEnd := c.client.slowIn[i].Load() > 0 || c.loop.now-other.turnedAt.get() >= staleAfter
		if other != c.loop && mayHideEnd && !other.hasPolledBy(c.readBy()) {
			awaits = true
		}
	}
	return awaits
}

// hasPolledBy is for another loop. If it reports false, that will be woken once it is true.
func (l *loop) hasPolledBy(t time.Duration) bool {
	if l.polledAt.get() >= t {
		return true
	}
	l.wantedAt.raise(t)
	l.poller.Wake()
	return l.polledAt.get() >= t
}

// retryPutOff is for each turn, before any connection has its go.
func (l *loop) retryPutOff() {
	for _, c := range l.putOff {
		c.isPutOff = false
		l.enqueue(c)
	}
	clear(l.putOff)
	l.putOff = l.putOff[:0]
}

// keepsAbreast reports false while another loop stands still. That may hold writes which nobody has read, and whose
// copies would come here. So this loop stands still too, and afterwards treats the whole gap as its own.
func (l *loop) keepsAbreast() bool {
	wasHeldUp := l.isHeldUp
	l.isHeldUp = false
	for _, other := range l.server.loops {
		if since := other.turnedAt.get(); other != l && l.now-since >= staleAfter && !other.hasPolledBy(since+staleAfter) {
			if l.isHeldUp = true; !wasHeldUp || since < l.heldUpFrom {
				l.heldUpFrom, wasHeldUp = since, true
			}
		}
	}
	if wasHeldUp && !l.isHeldUp {
		l.lookedAt, l.watchedAt = min(l.lookedAt, l.heldUpFrom), min(l.watchedAt, l.heldUpFrom)
	}
	return !l.isHeldUp
}

// showProgress is for the end of a turn whose poll began at the given time. Only Linux tells of an end in the poll itself. Elsewhere the turn must read it.
func (l *loop) showProgress(pollBegan time.Duration) {
	before := l.polledAt.get()
	l.polledAt.set(pollBegan)
	l.turnedAt.set(l.turnBegan)
	if wanted := l.wantedAt.get(); wanted > before {
		l.wakeOthers()
		if wanted > pollBegan {
			l.poller.Wake()
		}
	}
}

func (l *loop) wakeOthers() {
	for _, other := range l.server.loops {
		if other != l {
			other.poller.Wake()
		}
	}
}
