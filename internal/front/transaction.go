package front

import (
	"fmt"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

func init() {
	commands["multi"].local = multi
	commands["discard"].local = discard
}

// A transaction gathers watches, and then the commands between MULTI and EXEC, into one batch. None reaches the store before EXEC, so only
// EXEC can be redirected or turned away, and a client that then resends the whole transaction repeats nothing.
//
// Its memory counts among the connection's buffers and not in its windows. Otherwise it could fill those, and EXEC would never be read.
type transaction struct {
	command.Batch
	keys, arguments int  // How many its commands have in all.
	open            bool // MULTI has come.
	doomed          bool // A command was refused, so EXEC will run none.
	roams           bool // See conn.roams.

	known []int32 // For each command about scripts, how many were attached once it was queued.

	watching    bool     // WATCH was used, so the client cannot send the watches again.
	failedWatch *slotSet // The slots of the WATCHes that the store turned away, if any.
}

// A transaction runs in one piece on the leader's loop and goes into one log entry, as a single command does.
const (
	transactionBytesMax     = resp.CommandBytesMax
	transactionArgumentsMax = resp.ArgumentsMax
)

const (
	errTransactionSize  command.Failure = "ERR a transaction may have at most 8 MiB and 131072 arguments"
	errTransactionToken command.Failure = "ERR a command in a transaction cannot have a token; end the transaction with ONCE key token EXEC"
	errDoomed           command.Failure = "EXECABORT Transaction discarded because of previous errors."
)

func isExec(row *command.Row) bool { return row != nil && row.Name == "exec" }

// transaction returns the connection's, which begins with its first WATCH or its MULTI.
func (c *conn) transaction() *transaction {
	if c.txn == nil {
		c.txn = &transaction{Batch: command.Batch{Transaction: true}}
	}
	return c.txn
}

func (c *conn) inMulti() bool { return c.txn != nil && c.txn.open }

func (c *conn) endTransaction() { c.txn, c.caching = nil, false }

func multi(c *conn, _ [][]byte, b []byte) []byte {
	c.transaction().open = true
	return append(b, ok...)
}

func discard(c *conn, _ [][]byte, b []byte) []byte {
	if !c.inMulti() {
		return resp.AppendError(b, "ERR DISCARD without MULTI")
	}
	c.endTransaction()
	return append(b, ok...)
}

// queue adds a command to the open transaction.
func (c *conn) queue(p *command.Parsed) error {
	t := c.txn
	switch {
	case p.Row.Run == nil || p.Row.Flags&command.Watches != 0:
		return fmt.Errorf("ERR Command '%s' not allowed inside a transaction", p.Row.Name)
	case p.Token != kv.Token{}:
		return errTransactionToken
	case c.leavesDatabase(p):
		return command.ErrOtherDatabase
	}
	if err := t.addKeys(p, c.database); err != nil {
		return err
	}
	if !t.doomed {
		if err := c.loop.add(&t.Batch, p.Row, p.Args); err != nil {
			return err
		}
		t.arguments += len(p.Args)
		if p.Row.Flags&command.Scripted != 0 {
			t.known = append(t.known, int32(len(t.Scripts())))
		}
	}
	if t.Bytes() > transactionBytesMax || t.arguments > transactionArgumentsMax {
		return errTransactionSize
	}
	c.say([]byte("+QUEUED\r\n"))
	return nil
}

// slotFor returns the slot that the transaction has with one more command, which is that of its first key. That may have been watched before a SELECT.
func (t *transaction) slotFor(p *command.Parsed, in placement.Database) (uint16, error) {
	switch {
	case t.keys > 0 && t.Database() != in:
		return 0, command.ErrOtherDatabase
	case t.keys > 0 || len(p.Keys) == 0 && in == 0:
		return t.Slot, nil
	}
	slot, _ := p.Slot(in)
	return slot, nil
}

func (t *transaction) addKeys(p *command.Parsed, in placement.Database) error {
	slot, err := t.slotFor(p, in)
	if err == nil {
		t.Slot, t.keys = slot, t.keys+len(p.Keys)
		t.Reach(p.Keys)
	}
	return err
}

// leftBy reports whether the key of an ONCE around the EXEC is in another slot than the transaction's first.
func (t *transaction) leftBy(exec *command.Parsed) bool {
	return t.keys > 0 && len(exec.Keys) > 0 && t.Database().Slot(exec.Keys[0]) != t.Slot
}

// unwatchedSlot returns the slot that a batch would have without its watches.
func unwatchedSlot(b *command.Batch) uint16 {
	if !b.Transaction || !b.Watches() || !b.Spans() {
		return b.Slot
	}
	for row, args := range b.Commands(new([][]byte)) {
		if keys := row.AppendKeys(nil, args); len(keys) > 0 && row != watchSince {
			return placement.Slot(keys[0])
		}
	}
	return b.Slot
}

// exec submits the open transaction, under the token of its EXEC if that has one.
func (c *conn) exec(p *command.Parsed) error {
	t := c.txn
	if !c.inMulti() {
		return command.Failure("ERR EXEC without MULTI")
	}
	defer c.endTransaction()
	if t.doomed {
		return errDoomed
	}
	if err := t.addKeys(p, c.database); err != nil {
		return err
	}
	if t.leftBy(p) { // That key says where the retry record is. A resend may have no watches, and so another first key.
		t.Slot = placement.Slot(p.Keys[0])
	} else if len(p.Keys) == 0 && c.server.isPlain() && c.server.config.Plain.hasTallies() { // Likewise, a copy must meet its original's tally.
		t.Slot = unwatchedSlot(&t.Batch)
	}
	k := c.newCall()
	k.Batch = t.Batch
	k.Token, k.First = p.Token, p.First
	if t.watchFailed() {
		c.say(k.appendAbort(c.loop.out[:0], errWatchFailed))
		k.release()
		return nil
	}
	k.noteScriptsAsked(t.known)
	if k.needsStandIns() {
		if err := k.standInForScripts(); err != nil {
			k.release()
			return err
		}
	}
	if t.watching {
		k.watch = spendsTickets
	}
	c.submit(k, t.keys)
	return nil
}

// flagsAt returns the flags of the commands that a row would set off, since a user's role may fall between queueing them and EXEC.
func (t *transaction) flagsAt(row *command.Row) command.Flags {
	if t == nil || !isExec(row) {
		return 0
	}
	return t.Flags()
}

// reject answers a command that will not run. Its row is nil if it is unknown. In a transaction that dooms all the others,
// and if the command is the EXEC, the transaction is over, as its client will assume.
func (c *conn) reject(row *command.Row, err error) {
	why := err.Error()
	switch {
	case !c.inMulti() && row == watchSince: // Its transaction is already on its way, and must not run unguarded.
		c.transaction().doomed = true
	case !c.inMulti():
	case !isExec(row):
		*c.txn = transaction{open: true, doomed: true}
	case err == errNotFirst: // The original of this copy may have run, so the error must stay uncertain.
		c.endTransaction()
	default:
		c.endTransaction()
		why = "EXECABORT Transaction discarded because of: " + strings.TrimPrefix(why, "ERR ")
	}
	c.refuse(why)
}
