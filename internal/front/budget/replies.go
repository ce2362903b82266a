package budget

import (
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/core/reply"
)

// A reply's size is not known when its command is taken, so the store asks before it makes a large one. These bound those that have yet to be written.
const (
	ConnReplyBytes = 2 * reply.BytesMax
	ReplyBytes     = 112 << 20
	userReplyBytes = ReplyBytes * 2 / 3 // See poolHasRoom.
	// Each newcomer may take half of what is left of the pool, so a few slow readers leave nothing. Beyond it lies a reserve, of which
	// any client may have enough for a modest reply.
	ReserveBytes, ModestBytes = 16 << 20, 64 << 10
	// A leader undoes a write whose reply has no room. A forwarder cannot, and the reply may be the only copy of a popped item.
	// So it lets the replies of writes pass all the limits above by this much in all, and keeps half for those that are on their way.
	OverdraftBytes = 128 << 20
)

// A user counts the replies of all its clients.
type user struct {
	here       counter
	everywhere *counter
}

// A Client is the account of all the connections that one host has at one address, under one login.
type Client struct {
	Account
	// HeldBack marks a client whose connections are to take no more memory, since they cannot be closed.
	HeldBack atomic.Bool

	address *Address
	user    *user // It is nil where there are no logins.
	replies counter
}

// NewClient takes the name of the client's user, or "" where there are no logins.
func (a *Address) NewClient(name string) *Client {
	c := &Client{address: a}
	if name != "" {
		everywhere, _ := a.process.users.LoadOrStore(name, new(counter))
		u, _ := a.users.LoadOrStore(name, &user{everywhere: everywhere.(*counter)})
		c.user = u.(*user)
	}
	return c
}

// ReplyBytes returns what the client holds of large replies.
func (c *Client) ReplyBytes() int { return c.replies.get() }

// ReplyBytes returns what the address holds of the pool of replies, and beyond it.
func (a *Address) ReplyBytes() int { return a.replies.get() }

// FreeReplyBytes returns what is left of that pool.
func (a *Address) FreeReplyBytes() int {
	beside := -a.replies.get()
	for _, each := range a.all() {
		beside += each.replies.get()
	}
	return ReplyBytes - a.taken(max(0, beside), ReplyBytes) - a.replies.get() + a.overdrawn.get()
}

// WantReplies notes that a client which asks little has been refused a reply.
func (a *Address) WantReplies() { a.process.wants.add(1) }

// RepliesWanted returns how often that has happened, at any address.
func (a *Address) RepliesWanted() int { return a.process.wants.get() }

// IsDire reports whether so many bytes of buffers and the address's replies are more than the two may ever hold together.
// Replies move into the buffers as they are written, so those may pass their own pool. In a node, they may pass it only by what the other pools have left.
func (a *Address) IsDire(bufferBytes int) bool {
	const beyondBuffers = ReplyBytes + ReserveBytes + OverdraftBytes
	held := bufferBytes + min(a.replies.get(), beyondBuffers-reply.BytesMax)
	if len(a.all()) == 1 {
		return held > BufferBytes+beyondBuffers
	}
	for _, each := range a.all() {
		if held += each.Shown(Messages); each != a {
			held += each.Shown(Buffers) + each.replies.get()
		}
	}
	return held > NodeBytes
}

// Replies counts the large replies of one connection. The store changes it, so its methods are for any goroutine unless they say otherwise.
type Replies struct {
	held   counter
	Client *Client
	// OnProbation marks a connection that may have replaced a slow reader. It must leave half of the pool free.
	OnProbation atomic.Bool

	buffered int // So many bytes count among the loop's buffers, and not in the pool.
}

// Bytes returns how much the connection holds.
func (r *Replies) Bytes() int { return r.held.get() }

// HasRoom reports whether the connection may Hold n more bytes.
func (r *Replies) HasRoom(n int) bool {
	a := r.Client.address
	own, client := r.held.get()+n, r.Client.replies.get()+n
	modest := client <= ModestBytes && ReplyBytes-a.replies.get()-n+max(a.overdrawn.get(), a.overdraft.get())+ReserveBytes >= 0
	return own <= ConnReplyBytes && (modest || r.poolHasRoom(n, client, own) && !r.Client.HeldBack.Load())
}

// poolHasRoom reports whether the pool has room for n more bytes, after which the client and the connection would hold so many.
// Hosts are cheap, so all the clients of a user together must also leave half as much free as they hold.
func (r *Replies) poolHasRoom(n, client, own int) bool {
	a, ofUser := r.Client.address, 0
	if u := r.Client.user; u != nil {
		here := u.here.get()
		ofUser = here + a.taken(max(0, u.everywhere.get()-here), ReplyBytes) + n
	}
	free := a.FreeReplyBytes() - n
	return Fits(free, client, own) && Fits(free, ofUser, 0) && (free >= ReplyBytes/2 || own <= ModestBytes || !r.OnProbation.Load())
}

// Hold counts n more bytes, or fewer if it is negative.
func (r *Replies) Hold(n int) {
	if n != 0 {
		r.held.add(n)
		r.Client.replies.add(n)
		r.holdInPool(n)
	}
}

// holdInPool keeps apart what a user holds beyond its share. That is of the overdraft, and so takes nothing of the pool from other users.
func (r *Replies) holdInPool(n int) {
	a := r.Client.address
	a.replies.add(n)
	if u := r.Client.user; u != nil {
		u.everywhere.add(n)
		beyond := u.here.add(n) - userReplyBytes
		if change := max(beyond, 0) - max(beyond-n, 0); change != 0 {
			a.overdrawn.add(change)
		}
	}
}

// MayOverdraw is for the reply to a forwarded write, which has no room. It leaves a part of the overdraft to connections that hold less.
func (r *Replies) MayOverdraw(n int) bool {
	return ReplyBytes-r.Client.address.replies.get()-n+OverdraftBytes > (r.held.get()+n)/8
}

// Overdraw notes that n more of the bytes that the connection holds found no room, or fewer if it is negative.
func (r *Replies) Overdraw(n int) { r.Client.address.overdraft.add(n) }

// MayTake reports whether a request may be begun whose reply can never be refused.
// A connection's own replies do not count against its oldest call, since they wait for that one.
func (r *Replies) MayTake(isOldest bool) bool {
	c, a := r.Client, r.Client.address
	own, left := r.held.get(), ReplyBytes+OverdraftBytes/2-a.replies.get()
	switch {
	case c.HeldBack.Load():
		return false
	case c.replies.get() <= ModestBytes:
		if c.user != nil && c.user.here.get() <= ModestBytes {
			left += a.overdrawn.get() // That is what other users hold beyond their shares.
		}
		return left+OverdraftBytes/4 > 0
	case isOldest:
		return left+own > 0
	}
	return left > own
}

// The reserve for modest replies is lent only until their connection's next go. Those that are unwritten after it count among
// its buffers, where the client that holds the most gives way. So no number of slow readers can keep the reserve.
// The methods below are only for the connection's loop.

// Pooled returns the bytes that still count in the pool.
func (r *Replies) Pooled() int { return r.held.get() - r.buffered }

// HoldsReserve reports whether some of those may have come out of the reserve.
func (r *Replies) HoldsReserve() bool {
	return r.Pooled() > 0 && r.Client.replies.get() <= ModestBytes && !r.poolHasRoom(0, 0, 0)
}

// LeaveReserve returns how many bytes are to count among the connection's buffers from now on.
func (r *Replies) LeaveReserve() (buffered int) {
	if r.Pooled() < 0 || r.HoldsReserve() {
		r.buffer(r.held.get())
	}
	return r.buffered
}

// LeaveBuffers is for a connection that no longer counts any.
func (r *Replies) LeaveBuffers() { r.buffer(0) }

// buffer leaves the bytes in the accounts of the connection and its client, so that those can take no more.
func (r *Replies) buffer(bytes int) {
	if bytes != r.buffered {
		r.holdInPool(r.buffered - bytes)
		r.buffered = bytes
	}
}
