package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/tally"
	"github.com/harrowgate/tappet/internal/format"
)

// A Call is all that a running command may use. Its Tx shows the batch's slot, either as it is committed
// or as a leader's draft has it. One batch never sees both.
type Call struct {
	kv.Tx
	Batch *Batch
	Reply *Reply

	clock
	watched    watchedKeys
	voters     func() int
	standing   func() Standing
	hasRoom    func(bytes int64) bool
	hasWaiters func(key []byte) bool
	export     export
	original   original
	buffer     []byte   // A command may build a value here.
	name       [64]byte // The name of an element is built here, if it fits.
	named      lastName // That of a dictionary's member is built here instead.
	eval       *Eval    // Every script reuses this.

	tries      bool // See Runner.Try.
	withdrawal withdrawal
	tellsLife  bool // The running command is a request of its own, and a pop that has been asked for its Popped.
	onlyReads  bool // The running command does, so its lookups count.
	lookups    Lookups

	chance
	work
	clearing
	wish   wish
	outbox outbox

	lending
	wary       bool  // Some key may be lent, or lie outside the batch's slot.
	halt       Error // If this is not OK, the batch cannot run yet.
	met        *Lock // This goes with Locked.
	strays     [][]byte
	sureStrays int   // See Strays.
	giving     int64 // See gives.

	// One of these lies behind the Tx. Only commands about the whole group use it.
	state *kv.State
	draft *kv.Draft

	tally tally.Record // See loadTally.
}

// lending is what a leader keeps as a lender.
type lending struct {
	loans    loans
	claims   map[string]*Lock // The latest of each key.
	peeked   watchedKeys      // These are apart from those of WATCH, which a flood of reads would otherwise crowd out.
	peekedAt time.Duration
	level    format.Level // The cluster's, which says what entries and letters may hold.
}

// An original is a large string that a batch found before it had changed anything. A retry record can refer to it by its key.
type original struct {
	key   []byte
	large *kv.Large
}

// Run runs a command, and adds its reply to out. If it fails, its own changes are undone, and its reply is the error.
// The arguments must have been Parsed, and their keys must be of the call's slot, or among those that the batch names.
func (c *Call) Run(row *Row, args [][]byte, out *Reply) {
	caller, callerFailure, savepoint, mark := c.Reply, c.failure, c.Savepoint(), out.Mark()
	published := len(c.outbox.messages)
	c.Reply, c.failure, c.giving = out, c.passed, 0
	if row.Flags&Scripted != 0 {
		c.tick()
	}
	if row.Flags&Dated != 0 {
		c.needTime()
	}
	c.onlyReads = row.Flags&(Read|Write|Scripted|Internal) == Read
	c.fail(row.Run(c, args))
	c.onlyReads = false
	if edits := c.EditsSince(savepoint); len(edits) > 0 {
		c.guardFeeds(row, edits)
	}
	if c.failed() {
		copied := c.Written() + out.StringBytes()
		c.Rollback(savepoint)
		out.Cut(mark)
		c.outbox.messages = c.outbox.messages[:published]
		c.steps += (copied - c.Written() - out.StringBytes()) / bytesPerStep // No limit on size sees these bytes any more.
		out.Fail(c.failure.Error())
	}
	c.Reply, c.failure = caller, callerFailure
}

// GetString is Get for a command that works only on strings.
func (c *Call) GetString(key []byte) (v kv.Value, expiry int64, present bool, err error) {
	v, expiry, present = c.Get(key)
	if v.Type != kv.String {
		return kv.Value{}, expiry, present, ErrWrongType
	}
	if v.Large != nil && c.original.large == nil && c.Batch.HasToken() && c.Written() == 0 && c.at(key).Slot() == c.Slot() {
		c.original = original{append(c.original.key[:0], key...), v.Large}
	}
	return v, expiry, present, nil
}
