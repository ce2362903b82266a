package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// A command that blocks never waits by itself. It finds nothing, says what it wants, and replies with a null. In a
// transaction or a script that is all. Alone in its batch, it is undone and the batch ends as Blocked, so it has done
// nothing. Its leader runs it afresh when one of its keys changes, and when its time is up. Only the last run counts.

const (
	// tokenWaitMax is the longest timeout of a command that keeps one token, and tokenAgeMax the age of a token at which
	// any wait ends. Both leave time to send the command again, and to learn from the retry record what it did.
	tokenWaitMax = 20 * time.Second
	tokenAgeMax  = 25 * time.Second

	// These bound what a blocked client holds.
	blockedKeysMax  = 1 << 10
	blockedBytesMax = 64 << 10

	errTokenWait    Failure = "ERR a command with a token may block for at most 20 seconds; repeat it with a new token after each null"
	errBlockedSize  Failure = "ERR a command that blocks may have at most 1024 keys and 64 KiB"
	errTimeoutSign  Failure = "ERR timeout is negative"
	errTimeoutRange Failure = "ERR timeout is out of range"
)

// Blocking says how a batch waits, if its command blocks. With the zero value it waits for the whole of its timeout.
type Blocking struct {
	// InTries says that the sender waits in several tries. One that ends before the timeout gets a reply.Pending.
	InTries bool
	// KeepsToken says that the next try will have the same token, so a Pending must not be recorded under it.
	KeepsToken bool
	// Confirms says that the sender is a forwarder, which will send Confirm once it has the reply.
	Confirms bool
	// TellsLife asks a pop to say what it knows of its key, such as how long that had to live, so that its items can be given back. See Popped.
	TellsLife bool
	// Woken says that the batch has been Blocked at this leader.
	Woken bool
	// TryUntil is the value of Elapsed at which this try ends.
	TryUntil time.Duration
	// Elapsed is how long the command has waited so far, here and elsewhere. For one that cannot block, it is its time in a forwarder's queue.
	Elapsed time.Duration
}

func (b Blocking) renewsToken() bool { return b.InTries && !b.KeepsToken }

// HasForwardersToken reports whether the sender is a forwarder that has made the batch's token itself, so that nobody asks for the reply once it has died.
func (b Blocking) HasForwardersToken() bool { return b.Confirms && !b.KeepsToken }

// A Want is something that a blocked command waits for at a key. If one command finds nothing there, so would all that want the same.
type Want struct{ Key, What string }

// A wish is what the running command would wait for.
type wish struct {
	wants    []Want
	timeout  time.Duration
	expiry   int64         // This is when the first key expires that the command cannot wait without.
	patience time.Duration // This is how soon it must run again, even if nothing changes.
}

// MayBlock reports whether the batch is a lone command that blocks.
func (b *Batch) MayBlock() bool { return b.blocks && !b.Transaction }

// MayWait is MayBlock, except for a first attempt, whose try has no length. That shares its connection, and must hold up nothing.
func (b *Batch) MayWait() bool {
	return b.MayBlock() && (!b.Blocking.InTries || b.Blocking.TryUntil > 0)
}

// CheckSlots refuses a batch that would wait across slots, since no leader hears of changes in another group.
// A move waits only for the first of its two keys.
func (b *Batch) CheckSlots() error {
	if b.MayBlock() && b.Spans() && (b.rows[0].Keys != twoKeys || !b.beginsInItsSlot()) {
		return ErrCrossSlot
	}
	return nil
}

// beginsInItsSlot is for a command whose first argument is a key. A forwarded batch may name any slot.
func (b *Batch) beginsInItsSlot() bool {
	return placement.Slot(b.firstArgument()) == b.Slot
}

// CountKeys returns how many keys its commands name.
func (b *Batch) CountKeys() (n int) {
	for row, args := range b.Commands(new([][]byte)) {
		n += len(row.AppendKeys(nil, args))
	}
	return n
}

// Wish returns what the latest batch wants if it was Blocked, and for how long it may wait. The slice is valid until the next batch.
func (x *Runner) Wish() ([]Want, time.Duration) { return x.call.wish.wants, x.call.wish.patience }

func alwaysBlocks([][]byte) bool { return true }

// want is for a command that has found nothing.
func (c *Call) want(key []byte, what string, timeout time.Duration) {
	if c.Batch.MayBlock() && !c.failed() {
		c.wish.wants, c.wish.timeout = append(c.wish.wants, Want{string(key), what}), timeout
	}
}

// needs is for a key whose expiry ends the wait. No write marks that moment.
func (c *Call) needs(key []byte) {
	if _, expiry, present := c.Get(key); present {
		c.wish.expiry = min(c.wish.expiry, expiry)
	}
}

// offers reports whether a key holds the given type. Another type is an error at first, but does not end a wait.
func (c *Call) offers(key []byte, kind kv.Type) bool {
	v, _, present := c.Get(key)
	waits := c.Batch.Blocking.Woken || c.Batch.Blocking.InTries && c.Batch.MayWait()
	c.require(!present || v.Type == kind || waits, ErrWrongType)
	return present && v.Type == kind
}

// block decides what becomes of a batch that wants something: it waits, its try ends, or it has timed out.
func (c *Call) block(start kv.Savepoint, r *Reply) {
	b := c.Batch
	left, inTry := c.timeLeft()
	r.Reset()
	switch {
	case len(c.wish.wants) > blockedKeysMax || len(b.args) > blockedBytesMax:
		r.Fail(string(errBlockedSize))
	case b.HasToken() && !b.Blocking.renewsToken() && c.wish.timeout > tokenWaitMax:
		r.Fail(string(errTokenWait))
	case left <= 0:
		r.NullArray()
		return
	case inTry > 0:
		r.Err, c.wish.patience = Blocked, min(left, inTry, c.timeUntil(c.wish.expiry))
	case b.Writes():
		r.Add(reply.NextTry{Left: left}.Item())
	default: // A read may have pinned its arguments.
		r.Add(reply.NextTry{Left: left, Commands: b.args}.Item())
	}
	c.Rollback(start)
}

// timeLeft returns how much longer the batch may wait in all, and how much longer its try lasts.
func (c *Call) timeLeft() (left, inTry time.Duration) {
	b, forToken := c.Batch, reply.Forever
	if b.HasToken() {
		forToken = tokenAgeMax - time.Duration(c.agreed-b.Token.UnixMilli())*time.Millisecond
	}
	left, inTry = c.wish.timeout-b.Blocking.Elapsed, forToken
	if b.Blocking.InTries {
		inTry = min(inTry, b.Blocking.TryUntil-b.Blocking.Elapsed)
	}
	if !b.Blocking.renewsToken() {
		left = min(left, forToken)
	}
	return left, inTry
}

// timeUntil is for an expiry that is yet to come.
func (c *Call) timeUntil(expiry int64) time.Duration {
	return time.Duration(min(expiry-c.logTime.Milliseconds(), reply.Forever.Milliseconds())) * time.Millisecond
}

// pin gives a read that is about to block the arguments for its later runs. A run that has met a lock may have seen old values.
func (c *Call) pin(args [][]byte) {
	if c.halt != OK {
		return
	}
	var pinned Batch
	pinned.Add(c.Batch.rows[0], args)
	c.Batch.args = pinned.args
}

// needsRecord reports whether a batch with a token must leave a retry record, though it has changed nothing.
func (b *Batch) needsRecord(r *Reply) bool {
	return !b.First && !(b.Blocking.KeepsToken && r.First().Kind == reply.Pending)
}
