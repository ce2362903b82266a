// Package budget counts the memory that clients make a process hold, and says how much more each may have.
//
// A process has one or two addresses, and each address has several loops:
//
//	Process -> Address -> Client -> Replies, of one connection
//
// Every request changes what its client and its address hold. So a loop keeps its own Part of each such Account, and
// shows that to the other loops only in steps and at the end of each turn. Large replies are rare, and are counted at once.
package budget

import (
	"sync"
	"sync/atomic"
)

// A Pool is something that clients hold.
type Pool int

const (
	SmallWindow Pool = iota // This is the weight of the small calls that are unanswered.
	Calls                   // These have been taken and not yet replied to, or for a closed connection not yet answered.
	Buffers                 // This includes the calls.
	Messages                // These wait to be written to subscribers.
	Sockets
	Pools
)

// The sizes of the pools that are the same for a whole process.
const (
	CallBytes    = 64 << 20
	BufferBytes  = 128 << 20
	MessageBytes = 96 << 20
)

// NodeBytes is the most that the clients of both of a node's addresses hold together.
const NodeBytes = BufferBytes + MessageBytes + ReplyBytes + ReserveBytes

// StepBytes bounds how far the other loops' view of a Part can be out of date.
const StepBytes = 256 << 10

// Holdings are so much of each pool.
type Holdings [Pools]int

// Fits is the rule for sharing a pool, for a client that would then hold so many bytes of it, some of them for this work of its own.
// It must leave half as much free as it holds, for other clients. It must leave that much again for its other work, or if that is less, 64 times its own.
func Fits(free, client, own int) bool { return free > client/2+min(client/2, 64*own) }

// An Account is what several loops hold together. The zero value is empty.
type Account struct{ shown [Pools]atomic.Int64 }

// Shown returns what the loops have shown of their parts. Any goroutine may ask.
func (a *Account) Shown(p Pool) int { return int(a.shown[p].Load()) }

// NewPart returns an empty one.
func (a *Account) NewPart() Part { return Part{account: a} }

// A Part is one loop's part of an Account, and is only for that loop.
type Part struct {
	held, shown Holdings
	account     *Account
}

// Add takes a negative amount too.
func (part *Part) Add(p Pool, n int) {
	if part.held[p] += n; uint(part.held[p]-part.shown[p]+StepBytes) >= 2*StepBytes {
		part.Show()
	}
}

// Show brings the account up to date.
func (part *Part) Show() {
	for p, held := range part.held {
		if change := held - part.shown[p]; change != 0 {
			part.account.shown[p].Add(int64(change))
			part.shown[p] = held
		}
	}
}

// Held returns this loop's part.
func (part *Part) Held() *Holdings { return &part.held }

// Total returns what all the loops hold.
func (part *Part) Total(p Pool) int { return part.account.Shown(p) + part.held[p] - part.shown[p] }

// A Process is what its addresses have in common. The zero value has none.
type Process struct {
	mu        sync.Mutex
	addresses atomic.Pointer[[]*Address]
	wants     counter  // See WantReplies.
	users     sync.Map // For each user's name, it has a *counter of the replies at all addresses.
}

// An Address is the account of one client port. Its methods are for any goroutine.
//
// Each address counts what the others hold of a pool as taken, but is sure of an even part of it. So none can
// starve another, and one that has more than its part gives way as the others come to need theirs.
type Address struct {
	Account
	process *Process
	wake    func()

	replies   counter
	overdraft counter  // These replies of writes found no room in the pool, and take nothing of its reserve.
	overdrawn counter  // See Replies.holdInPool.
	users     sync.Map // For each user's name, it has a *user.
}

// NewAddress takes a function that has the address's loops look at their limits.
func (p *Process) NewAddress(wake func()) *Address {
	p.mu.Lock()
	defer p.mu.Unlock()
	a, all := &Address{process: p, wake: wake}, []*Address(nil)
	if known := p.addresses.Load(); known != nil {
		all = *known
	}
	p.addresses.Store(new(append(all[:len(all):len(all)], a)))
	return a
}

// Process returns the one that the address belongs to.
func (a *Address) Process() *Process { return a.process }

func (a *Address) all() []*Address { return *a.process.addresses.Load() }

// taken returns what the other addresses take of a pool, if they hold so much of it.
func (a *Address) taken(held, poolBytes int) int { return min(held, poolBytes-poolBytes/len(a.all())) }

// Limits are what the other addresses leave of the pools.
type Limits struct{ Calls, Buffers, Messages int }

// Limits returns the present ones.
func (a *Address) Limits() Limits {
	var buffers, messages, replies int
	for _, each := range a.all() {
		if replies += each.replies.get(); each != a {
			buffers, messages = buffers+each.Shown(Buffers), messages+each.Shown(Messages)
		}
	}
	if len(a.all()) == 1 {
		return Limits{CallBytes, BufferBytes, MessageBytes}
	}
	// Replies that have passed their pool cannot be taken back. So the pools of buffers and messages each shrink by half of that, before they are shared.
	excess := min(max(0, replies-ReplyBytes-ReserveBytes), OverdraftBytes)
	left := func(held, poolBytes int) int { return poolBytes - a.taken(held, poolBytes) }
	buffers, messages = left(buffers, BufferBytes-excess/2), left(messages, MessageBytes-excess/2)
	return Limits{buffers / 2, buffers, messages} // Calls alone must not fill the buffers.
}

// WakeOverfull wakes the other addresses that must now give way. It is for after a Part of this one has been shown.
func (a *Address) WakeOverfull() {
	for _, other := range a.all() {
		if other == a {
			continue
		}
		if limits := other.Limits(); other.Shown(Buffers) > limits.Buffers || other.Shown(Messages) > limits.Messages {
			other.wake()
		}
	}
}

// A counter is a number of bytes, for any goroutine.
type counter struct{ n atomic.Int64 }

func (c *counter) get() int      { return int(c.n.Load()) }
func (c *counter) add(n int) int { return int(c.n.Add(int64(n))) }
