package front

import (
	"hash/maphash"
	"maps"
	"time"
)

// A plain address cannot see whether a client that it keeps waiting has been given a timeout. If so, the client may close its connection, and
// send the same writes on a new one. They cannot be told from another thread's, so they must neither run nor share the reply of the first.
// But UNCERTAIN is true of both, and is what the client would have got with UsualPatience.

const (
	// resendWithin covers the pause before redis-py's first retry, which is at most 2 s.
	resendWithin = 3 * time.Second
	// noticeWithin is a tick, which may pass before the end of a connection is read.
	noticeWithin = time.Second

	// answeredMax bounds what a connection remembers of its late replies.
	answeredMax = 1024
	// openingMax is by how many of its writes a volley is known. One is too few: all of Sidekiq's pushes begin alike.
	openingMax = 8

	errResent = "UNCERTAIN a client has just given up waiting for the same write, which may or may not take effect; read the key to learn which"
)

// A volley is the commands that a client sends before it waits for a reply. It is known by its first writes.
type volley struct {
	id      writeID            // This is the very first.
	opening [openingMax]uint64 // Each is a hash of one of those writes, and of all before it.
	opened  int                // So many of them have come.
	matched bool               // They include the whole opening of a volley that was given up.

	writes bool
	resent bool
	late   bool // It has had a reply that took longer than UsualPatience.
	unread bool // Something had come from the client by then, which may be the end of its input.

	answered []writeID // These writes have been answered since then, but the client may not have read that.
}

type writeID struct {
	client origin
	slot   uint16
	hash   uint64
	repeat int // So many equal writes were unanswered before it.
}

var writeSeed = maphash.MakeSeed()

// mayBeCopied reports whether a call would take effect again if its client resent it.
func (k *call) mayBeCopied() bool { return k.Writes() && !k.MayBlock() && !k.HasToken() }

func (k *call) writeID() writeID {
	return writeID{client: k.conn.origin, slot: k.Slot, hash: maphash.Bytes(writeSeed, k.Encoded())}
}

// isResent reports whether a call that is about to be forwarded may be a copy of one that was given up. A read
// counts too, since the client would time out on it again, and resend the writes beside it after a longer pause.
func (k *call) isResent() bool {
	if k.MayBlock() || k.HasToken() {
		return false
	}
	c, v := k.conn, &k.conn.volley
	opens := k.Writes() && (k.patience > UsualPatience || c.mayResendPipeline()) && v.opened < openingMax
	if !opens && len(c.loop.givenUp) == 0 {
		return v.resent
	}
	id := k.writeID()
	isCopy := c.takeCopy(id)
	if opens {
		c.extendOpening(id, isCopy)
	}
	return isCopy || v.resent
}

// extendOpening takes one of a volley's first writes. The volley counts as resent until it differs from all that were given up.
func (c *conn) extendOpening(id writeID, isCopy bool) {
	v := &c.volley
	if v.opened == 0 { // ioredis resends only what is unanswered. Other libraries resend the whole volley.
		v.id, v.opening[0], v.resent = id, id.hash, isCopy && !c.uses("ioredis")
	} else {
		v.opening[v.opened] = chain(v.opening[v.opened-1], id.hash)
		v.resent = v.matched || v.resent && c.wasGivenUp(v.opening[v.opened])
	}
	v.opened++
	v.matched = v.matched || v.resent && c.wasGivenUp(v.endOfOpening())
}

func chain(before, next uint64) uint64 { return maphash.Comparable(writeSeed, [2]uint64{before, next}) }

func (v *volley) endOfOpening() uint64 { return chain(v.opening[v.opened-1], 0) }

func (c *conn) wasGivenUp(opening uint64) bool {
	_, found := c.loop.givenUp[writeID{client: c.origin, hash: opening}]
	return found
}

// A copyCount says how often a connection has resent a write, whose copies were expected until the given time.
type copyCount struct {
	count int
	until time.Duration
}

// takeCopy reports whether the connection may be the one for a resend, and has yet to resend as many such writes as were given up.
func (c *conn) takeCopy(id writeID) bool {
	next := id
	if seen := c.copies[id]; c.loop.now <= seen.until || c.loop.givenUp[id] == seen.until {
		next.repeat = seen.count
	}
	until, givenUp := c.loop.givenUp[next]
	isOld := c.wrote && c.openedAt < until-resendWithin-noticeWithin
	if !givenUp || c.openedAt >= until || isOld && !c.resendsOnAnyConnection() {
		return false
	}
	if c.copies == nil {
		c.copies = map[writeID]copyCount{}
	}
	c.copies[id] = copyCount{next.repeat + 1, c.loop.givenUp[id]}
	return true
}

func (k *call) hasWaited(long time.Duration) bool {
	return k.patience > UsualPatience && !k.MayBlock() && k.conn.loop.now-(k.due-k.patience) > long
}

// isLate reports whether a client that leaves now has probably timed out. A pop counts for the sake of the writes before it.
func (k *call) isLate() bool {
	if k.awaitsItem && k.conn.volley.opened > 0 {
		return k.conn.loop.now > k.due-k.patience+shortPatience
	}
	return k.hasWaited(UsualPatience)
}

// mayGiveUp reports whether the connection must be read even if it can take no command, to notice in time that its client has left.
func (c *conn) mayGiveUp() bool {
	k := c.head
	return k != nil && (k.hasWaited(UsualPatience-noticeWithin) || k.isTask && c.loop.now > k.due-noticeWithin)
}

// noteReply is for a call whose reply is being sent.
func (c *conn) noteReply(k *call) {
	v := &c.volley
	if k.isLate() {
		v.late, v.unread = true, c.readable
	}
	if v.late && k.mayBeCopied() && len(v.answered) < answeredMax {
		v.answered = append(v.answered, k.writeID())
	}
}

// noteLeaving is for when the client has ended its input or reset the connection. After a reset, it has not read its last reply.
func (c *conn) noteLeaving(reset bool) {
	if c.gaveUp {
		return
	}
	v, until := &c.volley, c.loop.now+resendWithin
	c.gaveUp = v.late && (reset || v.unread)
	for k := c.head; k != nil && !c.gaveUp; k = k.next {
		c.gaveUp = k.isLate()
	}
	if !c.gaveUp {
		return
	}
	if v.opened > 0 {
		c.loop.givenUp[v.id] = until
		for _, hash := range append([]uint64{v.endOfOpening()}, v.opening[1:v.opened]...) {
			c.loop.givenUp[writeID{client: c.origin, hash: hash}] = until
		}
	}
	ids, writes := v.answered, len(v.answered) > 0 || v.opened > 0
	for k := c.head; k != nil; k = k.next {
		if k.patience > 0 && !k.isTask { // It was for the forwarder.
			ids, writes = append(ids, k.writeID()), writes || k.mayBeCopied()
		}
	}
	if !writes {
		return
	}
	repeats := map[writeID]int{}
	for _, id := range ids {
		repeats[id]++
		id.repeat = repeats[id] - 1
		c.loop.givenUp[id] = until
	}
}

// wasLeftUnread reports whether the client may have sent its next command, timed out and resent it, all while the loop stood still.
func (c *conn) wasLeftUnread() bool {
	l := c.loop
	return (l.hasStoodStill() || l.wokeAt > 0 && l.now < l.wokeAt+UsualPatience) && c.socket.PeerHasEnded()
}

// hasStoodStill reports whether the next tick is so late that some library would time out.
func (l *loop) hasStoodStill() bool { return l.now-l.tickedAt > l.server.config.tick+shortPatience }

func (l *loop) noteTick() {
	if l.hasStoodStill() {
		l.wokeAt = l.now
	}
	l.tickedAt = l.now
}

func (l *loop) forgetGivenUp() {
	maps.DeleteFunc(l.givenUp, func(_ writeID, until time.Duration) bool { return l.now > until+UsualPatience })
}
