package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/wire"
)

// WrittenBytesMax bounds the effects of one batch, which must fit in one log entry. It leaves room for all that the largest command can bring.
const WrittenBytesMax = 9 << 20

// A Runner runs one leader's batches. The zero value is ready.
type Runner struct {
	call  Call
	pause func(took time.Duration) (goOn bool) // See RunInSlices.

	// Every batch reuses these.
	args, keys [][]byte
	reader     kv.Reader
	whole      Reply
	record     []byte
}

// Lead gives the runner a number that no other leadership of any group has, so that it takes no other's tickets for its own.
func (x *Runner) Lead(leadership uint64) {
	x.call.watched, x.call.peeked = watchedKeys{leadership: leadership}, watchedKeys{leadership: leadership}
}

// WriteAt gives the runner its cluster's format level.
func (x *Runner) WriteAt(level format.Level) { x.call.level = level }

// Clocks are wall clocks as the leader knows them, in Unix milliseconds. They are never logged.
type Clocks struct {
	Wall   int64 // This is its own.
	Agreed int64 // This is a voter's that the others do not outvote. Tokens are judged by it.
}

// Read answers a batch that does not write, from what is committed. The leader's log time, now,
// only makes a TTL more exact: a key is gone when a committed entry says so, and not before.
func (x *Runner) Read(s *kv.State, b *Batch, now time.Duration, wall int64, r *Reply) {
	x.call.state, x.call.draft = s, nil
	x.call.advance(max(now, s.Now()), wall)
	switch {
	case b.Writes():
		r.refuse(Malformed)
	case !x.begin(x.reader.Tx(s, b.Slot), b, r):
	default:
		x.run(r)
	}
	r.Lookups = x.call.lookups
}

// Run runs a batch against a leader's draft.
func (x *Runner) Run(d *kv.Draft, b *Batch, clocks Clocks, r *Reply) {
	x.call.state, x.call.draft = nil, d
	x.call.advance(d.Now(), clocks.Wall)
	x.call.agreed, r.NeedsNoCommit = clocks.Agreed, false
	if x.call.level.KeepsAwaited() {
		d.MayVouch()
	}
	switch {
	case !x.begin(d.Tx(b.Slot), b, r): // This is not remembered, so that a token can run once a restore has finished.
	case b.HasToken():
		x.runOnce(d, clocks.Agreed, r)
	default:
		x.run(r)
	}
	r.Lookups = x.call.lookups
	if b.flags&Lends == 0 { // To lend a key takes its expiry away for a while, which is no change to a watcher.
		x.call.forgetWritten()
	}
}

// begin reports whether the batch may run.
func (x *Runner) begin(tx kv.Tx, b *Batch, r *Reply) bool {
	x.call.work, x.call.clearing = work{}, clearing{}
	x.call.Tx, x.call.Batch, x.call.original.large, x.call.unbounded, x.call.clearing.pause = tx, b, nil, b.flags&Lends != 0, x.pause
	tx.TakeEffort(1) // What has been done since the last batch is not this one's.
	x.call.halt, x.call.lackedTime, x.call.strays, x.call.sureStrays = OK, false, nil, 0
	x.call.wary = b.flags&Spans != 0 || len(x.call.loans.all)+len(x.call.claims) > 0 && b.flags&Lends == 0 && b.Database() == 0
	x.call.wish = wish{wants: x.call.wish.wants[:0], expiry: kv.Never}
	x.call.onlyReads, x.call.withdrawal, x.call.lookups = false, 0, Lookups{}
	x.call.outbox, x.call.told = outbox{budget: r.Budget}, false
	if r.Reset(); b.begun { // Nothing is left of the last run's reply, or of its messages.
		if budget, refunds := r.Budget.(reply.Refunder); refunds {
			budget.Refund()
		}
	}
	b.begun, b.embargoes = true, nil
	x.call.loans.runs++
	if b.WellFormed() {
		r.Err = admit(tx.Restoration(), b)
	} else {
		r.Err = Malformed
	}
	return r.Err == OK
}

// run runs the batch, or leaves no trace of it if it has to wait.
func (x *Runner) run(r *Reply) {
	c := &x.call
	x.runGuarded(r)
	x.args, x.keys = emptied(x.args), emptied(x.keys)
	if c.halt == Lacking && len(c.strays) > 0 {
		c.keepTimesForRerun()
	}
	if c.halt != Locked && c.halt != Lacking {
		x.Unreserve(c.Batch)
	}
	if c.halt != OK { // That counts as a limit, so whatever the commands did has been undone.
		r.refuse(c.halt)
	}
}

func (x *Runner) runGuarded(r *Reply) {
	c := &x.call
	defer c.survivePanic(c.Savepoint(), r)
	if c.Batch.Spans() && c.Batch.Borrowing != nil {
		x.runAcross(r)
	} else {
		x.runCommands(r)
	}
}

// runCommands runs the batch's commands in order. One that fails leaves the others standing, but a batch that passes a limit changes nothing.
func (x *Runner) runCommands(r *Reply) {
	c := &x.call
	start := c.Savepoint()
	if c.Batch.Transaction {
		if !x.watchesHold() {
			r.Add(reply.Item{Kind: reply.NullArray})
			return
		}
		r.Array(len(c.Batch.rows[c.Batch.watches:]))
		c.tick()
	}
	left := len(c.Batch.rows[c.Batch.watches:])
	inStep := int64(left) // So many commands are left of what a feed shows as one step: a transaction, or each joined request.
	if c.Batch.Joined {
		inStep = 0
	}
	for row, args := range c.Batch.afterWatches(&x.args) {
		c.tellsLife = row.pops && c.Batch.Blocking.TellsLife && (!c.Batch.Transaction || c.Batch.Joined && inStep <= 0) && c.level.TellsLives()
		if c.command, c.draws = int32(len(c.Batch.rows)-left), 0; x.spendOnKeys(row, args) {
			c.Run(row, args, r)
			c.mayPause()
		}
		if len(c.strays) > 0 {
			c.lack()
		}
		if left, inStep = left-1, inStep-1; c.Batch.Joined && row.Name == Together {
			inStep, _ = wire.ParseInt(args[1])
			c.tick()
		}
		if left == 0 || inStep <= 0 {
			c.reportEdits()
		}
		switch {
		case r.Err != OK:
			r.refuse(r.Err)
		case r.TooLarge():
			r.Reset()
			r.Fail(string(errReplyTooLarge))
		case left == 0 && c.Batch.toBeFetched && !fitsRecord(r):
			r.Reset()
			r.Fail(string(errReplyNotKept))
		case c.PassedLimit() != nil:
			r.Reset()
			r.Fail(c.PassedLimit().Error())
		default:
			continue
		}
		c.Rollback(start)
		return
	}
	c.keepTimeTold()
	r.Messages = c.outbox.messages
	if len(c.wish.wants) > 0 {
		c.block(start, r)
	}
}

// Took estimates how long the latest batch took.
func (x *Runner) Took() time.Duration { return x.call.took() }

// Prefetch names the keys of a batch that is about to run.
func (x *Runner) Prefetch(s *kv.State, b *Batch, p *kv.Prefetcher) {
	if len(b.rows) == 1 && b.rows[0].Keys == oneKey && b.rows[0].FindKeys == nil {
		p.Fetch(s.Tx(b.Slot), b.firstArgument())
		return
	}
	for row, args := range b.Commands(&x.args) {
		x.keys = row.AppendKeys(emptied(x.keys), args)
		for _, key := range x.keys {
			if p.Fetch(s.Tx(b.Slot), key); p.Full() {
				return
			}
		}
	}
}

// Shed lets go of the buffers that batches reuse, and of the batches that those point into.
func (x *Runner) Shed() {
	*x = Runner{call: Call{clock: x.call.clock, chance: x.call.chance, watched: x.call.watched, voters: x.call.voters, standing: x.call.standing, hasRoom: x.call.hasRoom, hasWaiters: x.call.hasWaiters, export: x.call.export, lending: x.call.lending}}
}
