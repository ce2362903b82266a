package front

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harrowgate/tappet/internal/core/patience"
)

// This file tells package patience what happens on each connection of a plain address, so that it can recognise a resent write.
// That cannot be told from another thread's equal write, so it must neither run nor share the reply of the first. UNCERTAIN is true of both.

const (
	// ErrResent is the answer to a write that may be a copy.
	ErrResent = "UNCERTAIN a client may have just given up waiting for the same write, which may or may not take effect; read the key to learn which"

	// hidingBytes of input may have filled a socket, so that the end of its connection has yet to be sent.
	hidingBytes = 16 << 10
	// catchUpTime is how long the loop may need to look at every connection, after it has stood still.
	catchUpTime = 500 * time.Millisecond
	// lagMin is longer than the loop ever sleeps, and shorter than the time that patience.Brief has to spare.
	lagMin = 3 * patience.TickEvery / 2
)

// sharedMarks are those of all the loops that serve one Plain.
type sharedMarks struct {
	mu    sync.Mutex
	marks patience.Marks
	any   atomic.Bool

	late sync.Mutex // See judge.
}

func (s *sharedMarks) IsEmpty() bool { return !s.any.Load() }

func (s *sharedMarks) Lock() *patience.Marks {
	s.mu.Lock()
	return &s.marks
}

func (s *sharedMarks) Unlock() {
	s.any.Store(!s.marks.IsEmpty())
	s.mu.Unlock()
}

// loopPatience is what a loop keeps for the same rule.
type loopPatience struct {
	waiting         map[*conn]bool // These may be stalled.
	pollBegan       time.Duration  // This is for the present turn.
	watchedAt       time.Duration
	stoodAt, wokeAt time.Duration // The loop last stood still between these times.
	lookedAt        time.Duration
	lagFrom, lagTo  time.Duration // It last lagged between these.
	following       []byte        // This has arrived behind the command that is being taken, if one is.
	followed        []*conn       // The rule follows their replies.
	followedAt      time.Duration
	loopWarnings
	troubledTicks int // See checkTrouble.
}

func newLoopPatience() loopPatience { return loopPatience{waiting: map[*conn]bool{}} }

// An arrival describes a connection's latest input.
type arrival struct {
	afterPause, wasOwed bool          // See patience.Input.
	heardAt             time.Duration // when it was read
	missed              time.Duration // It may have lain unread for so long, while the loop stood still.
	lagged              time.Duration // This is the same for a shorter gap.
	missedBytes         int           // So much has been read of such input.
	endIsKnown          bool
	mayBeReset          bool // See awaitReset.
}

func (c *conn) step(e patience.Event) patience.Verdict {
	plain := c.server.config.Plain
	if plain == nil {
		return c.rule.Step(c.loop.now, e, nil) // There is no event but Progress.
	}
	verdict := c.rule.Step(c.loop.now, e, &plain.marks)
	if c.rule.GaveUp() {
		c.gaveUp.Store(true)
	}
	if unheard := c.rule.IsUnheard(); unheard != c.unheard.Load() {
		c.unheard.Store(unheard)
	}
	return verdict
}

// isOwed reports whether a reply has yet to reach the client.
func (c *conn) isOwed() bool {
	return c.head != nil || len(c.socket.Unsent()) > 0 || c.rule.WasSlow(c.loop.now) && c.socket.HasUnacknowledged()
}

// isUnfinished reports whether the client awaits more of its volley: a reply is owed, or the rest of its input has yet to be taken or read.
func (c *conn) isUnfinished() bool {
	return c.isOwed() || c.paused || c.readable && !c.ended && (!c.afterPause || c.wasOwed)
}

// noteArrival is for each read.
func (c *conn) noteArrival() {
	l := c.loop
	l.watchWaiting()
	if goesOn := c.missed > 0 && !c.afterPause; (c.heardAt < l.wokeAt || goesOn) && c.inAt < l.wokeAt+catchUpTime {
		c.missed = max(0, c.inAt-l.stoodAt)
	} else {
		c.missed, c.missedBytes = 0, 0
	}
	if c.lagged = 0; c.heardAt < l.lagTo && c.inAt < l.lagTo+min(catchUpTime, l.lagTo-l.lagFrom) {
		c.lagged = max(0, c.inAt-l.lagFrom)
	}
	if c.heardAt = l.now; c.missed > 0 && !c.endIsKnown && c.socket.PeerHasEnded() { // The poller has yet to look at a new connection.
		c.noteLeaving(false)
	}
}

func (c *conn) noteInput(piece []byte) {
	if len(piece) > 0 && c.server.isPlain() {
		if c.afterPause && c.isFollowed {
			c.follow()
		}
		c.step(patience.Event{Kind: patience.Input, Paused: c.afterPause, Owed: c.wasOwed, Missed: c.missed > 0, Bytes: piece})
		if c.afterPause = false; c.missed > 0 {
			c.missedBytes += len(piece)
		}
	}
}

// following returns what has arrived behind the call that is being taken.
func (c *conn) following() []byte {
	if c.loop.following == nil { // The call has waited.
		return c.in
	}
	return c.loop.following
}

// judge tells the rule of a call, unless that has taken it already.
func (k *call) judge(canPark bool) patience.Verdict {
	c := k.conn
	if k.isJudged {
		return patience.Run
	}
	following := c.following()
	holdsUpRest := len(following) > 0 && (k.MayBlock() || k.watch == getsTicket)
	mayRunAgain := k.Writes() && !k.MayBlock() && !k.HasToken()
	if mayRunAgain || holdsUpRest {
		k.write = xxh3.HashSeed(k.Unwatched(), c.client.loginHash+uint64(unwatchedSlot(&k.Batch))) | 1
	}
	since := k.arrived - max(k.missed, k.lagged)
	if k.write != 0 && c.loop.now-since >= patience.GiveUpAfter { // It may be marked as it is taken, and another loop may have its copy.
		c.server.config.Plain.marks.late.Lock()
		defer c.server.config.Plain.marks.late.Unlock()
	}
	verdict := c.step(patience.Event{
		Kind: patience.Take, Write: k.write, Since: since, Unseen: k.missed >= patience.StalledAfter,
		Backlogged: c.missedBytes >= hidingBytes, CanWait: canPark && !k.wasParked, CanHold: canPark, Bytes: following,
	})
	if mayRunAgain && verdict == patience.Run {
		k.open()
	}
	if k.write != 0 && c.loop.needsOthers {
		c.checkSlowness()
	}
	k.isJudged, k.isCopy = verdict == patience.Run || verdict == patience.Copy, verdict == patience.Copy
	return verdict
}

// mayStillBlock is false once a blocking call's own timeout is well past, so that its silence is a stall.
func (k *call) mayStillBlock() bool {
	return k.MayBlock() && (k.Blocking.InTries || k.conn.loop.now-patience.GiveUpAfter < k.due-k.patience)
}

// noteReply is for a call whose reply is being sent.
func (c *conn) noteReply(k *call) {
	if k.isJudged {
		c.step(patience.Event{Kind: patience.Reply, Write: k.write, Blocks: k.mayStillBlock(), Succeeded: k.succeeded(), WasCopy: bytes.Contains(k.text, []byte(ErrResent))})
		if !c.isFollowed && c.rule.NeedsFollowing() {
			c.isFollowed, c.loop.followed = true, append(c.loop.followed, c)
		}
	} else if k.succeeded() {
		c.step(patience.Event{Kind: patience.Progress})
	}
}

func (c *conn) follow() {
	c.rule.Follow(c.loop.now, c.socket, c.head != nil || c.midInput(), &c.server.config.Plain.marks)
}

// leaveRule is for a connection that is being closed.
func (c *conn) leaveRule() {
	if c.isFollowed {
		c.follow()
	}
	c.rule.Leave(c.loop.now)
}

// followEvery is also how long the loop of a plain address may sleep.
func (l *loop) followEvery() time.Duration {
	if len(l.followed) > 0 && l.server.config.Plain.Tallying != nil {
		return patience.FollowEvery
	}
	return patience.TickEvery
}

// followReplies does so if it is time.
func (l *loop) followReplies() {
	if l.now-l.followedAt < l.followEvery() {
		return
	}
	l.followedAt = l.now
	l.followed = slices.DeleteFunc(l.followed, func(c *conn) bool {
		if c.phase != closed {
			c.follow()
		}
		c.isFollowed = c.phase != closed && c.rule.NeedsFollowing()
		return !c.isFollowed
	})
}

// noteLeaving is for when the client has ended its input or reset the connection. After a reset, it has not read its last reply.
func (c *conn) noteLeaving(reset bool) {
	if c.server.isPlain() && (reset || !c.endIsKnown) {
		c.endIsKnown = true
		owed := c.isUnfinished()
		c.step(patience.Event{Kind: patience.End, Owed: owed, Reset: reset})
		if !owed && !reset && c.phase == serving && c.rule.WasSlow(c.loop.now) {
			c.awaitReset()
		}
	}
}

// awaitReset keeps a connection open a little longer, and sends nothing on it. A client that uses TLS, or that shuts its socket
// down, ends its input before it closes. Only the reset that follows then shows that it has left a reply unread.
func (c *conn) awaitReset() {
	c.mayBeReset = true
	c.after(patience.RestWithin, func() {
		if c.mayBeReset = false; c.phase != closed {
			c.loop.enqueue(c)
		}
	})
}

// watchWaiting gives the connections that may be stalled their ticks, if it is time. It also notices if the loop has stood still.
func (l *loop) watchWaiting() {
	if l.now-l.lookedAt >= lagMin {
		l.lagFrom, l.lagTo = l.lookedAt, l.now
	}
	l.lookedAt = l.now
	l.followReplies()
	gap := l.now - l.watchedAt
	if gap < patience.TickEvery || !l.server.isPlain() {
		return
	}
	if gap >= patience.GiveUpAfter {
		l.stoodAt, l.wokeAt = l.watchedAt, l.now
		maps.Copy(l.waiting, l.conns)
	}
	l.watchedAt = l.now
	for c := range l.waiting {
		switch k := c.head; {
		case k != nil && !k.done && !k.mayStillBlock(), k == nil && c.shutOut > 0:
			c.step(patience.Event{Kind: patience.Tick, Backlogged: c.isBacklogged(), Reach: c.reach()})
		case c.isBacklogged() && c.phase != closed:
			c.step(patience.Event{Kind: patience.Tick, Backlogged: true, Blocks: true})
		default:
			delete(l.waiting, c)
		}
	}
	l.checkActive()
	l.warnOtherNodes()
}

// needsHearing reports whether the call outlasts patience.Brief only because other nodes can be warned of its volley. A wait does so for the writes behind it.
func (k *call) needsHearing() bool { return k.whileHeard || k.MayBlock() && k.write != 0 }

// reach is for a Tick.
func (c *conn) reach() (reach patience.Reach) {
	l, k := c.loop, c.head
	if k == nil || !k.needsHearing() {
		return patience.ToAll
	}
	if ask := l.server.config.Plain.Reach; ask != nil {
		reach = ask()
	}
	if l.wokeAt == l.now {
		return max(reach, patience.ToSome)
	}
	return reach
}

func (c *conn) isBacklogged() bool { return c.paused && c.readable && c.server.isPlain() }

// checkPatience is for each tick of the loop.
func (c *conn) checkPatience() {
	switch k, held := c.head, c.rule.HeldBytes(); {
	case !c.server.isPlain():
	case k != nil && c.loop.now-k.arrived >= patience.GiveUpAfter, c.shutOut > 0:
		c.loop.waiting[c] = true
		c.socket.ProbePatiently() // Its client may send nothing more until it has a reply, and so would never learn of the end (B3626).
	case k == nil && held > 0 && c.loop.now > c.loop.wokeAt+catchUpTime: // Until then, the next piece of its pipeline may lie unread.
		c.rule.Shrink(c.loop.now)
		c.countBuffers()
	}
}

// forgetMarks keeps those that a copy may still meet, if it has lain unread.
func (l *loop) forgetMarks() {
	if plain := l.server.config.Plain; plain != nil && !plain.marks.IsEmpty() && l.now > l.wokeAt+patience.ResendWithin {
		plain.marks.Lock().Forget(l.now - patience.ResendWithin)
		plain.marks.Unlock()
	}
}
