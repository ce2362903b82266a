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

	errResent = "UNCERTAIN a client has just given up waiting for the same write, which may or may not take effect; read the key to learn which"
)

// A volley is the commands that a client sends before it waits for a reply. It is known by its first write.
type volley struct {
	id     volleyID
	writes bool
	resent bool
	late   bool // It has had a reply that took longer than UsualPatience.
	unread bool // Something had come from the client by then, which may be the end of its input.
}

type volleyID struct {
	client origin
	slot   uint16
	hash   uint64
}

var volleySeed = maphash.MakeSeed()

// isResent reports whether a call that is about to be forwarded is a write that may be a copy of one that was given up.
func (k *call) isResent() bool {
	c, v := k.conn, &k.conn.volley
	if !k.Writes() || k.MayBlock() || k.HasToken() || k.patience <= UsualPatience {
		return false
	}
	if v.id == (volleyID{}) {
		v.id = volleyID{c.origin, k.Slot, maphash.Bytes(volleySeed, k.Encoded())}
		until, givenUp := c.loop.givenUp[v.id]
		v.resent = givenUp && !c.wrote && c.openedAt < until
	}
	return v.resent
}

func (k *call) isLate() bool {
	return k.patience > UsualPatience && !k.MayBlock() && k.conn.loop.now-(k.due-k.patience) > UsualPatience
}

// noteLeaving is for when the client has ended its input or reset the connection. After a reset, it has not read its last reply.
func (c *conn) noteLeaving(reset bool) {
	v := &c.volley
	gaveUp := v.late && (reset || v.unread)
	for k := c.head; k != nil && !gaveUp; k = k.next {
		gaveUp = k.isLate()
	}
	if gaveUp && v.id != (volleyID{}) {
		c.loop.givenUp[v.id] = c.loop.now + resendWithin
	}
}

func (l *loop) forgetGivenUp() {
	maps.DeleteFunc(l.givenUp, func(_ volleyID, until time.Duration) bool { return l.now > until+UsualPatience })
}
