package front

import (
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

func init() {
	commands["unwatch"].local = unwatch
}

var watchTicket, watchSince = command.Lookup([]byte(command.WatchTicket)), command.Lookup([]byte(command.WatchSince))

// watchKeys is WATCH, which asks the store for a ticket. The connection takes nothing more until it has that.
func (c *conn) watchKeys(p *command.Parsed) error {
	slot, err := c.transaction().checkWatch(p, c.database)
	if err != nil {
		return err
	}
	k := c.newCall()
	k.Slot, k.alone, k.watch = slot, true, getsTicket
	k.Add(watchTicket, p.Args)
	k.Reach(p.Keys)
	c.submit(k, len(p.Keys))
	return nil
}

// watchKeysSince is WATCHSINCE, for a ticket that the client holds.
func (c *conn) watchKeysSince(p *command.Parsed) error {
	slot, err := c.transaction().checkWatch(p, c.database)
	if err != nil {
		return err
	}
	c.txn.addWatch(slot, p.Args)
	c.say([]byte(ok))
	return nil
}

func unwatch(c *conn, _ [][]byte, b []byte) []byte {
	c.endTransaction()
	return append(b, ok...)
}

// checkWatch returns the slot of the keys, if the transaction may watch them.
func (t *transaction) checkWatch(p *command.Parsed, in placement.Database) (slot uint16, err error) {
	bytes := t.Bytes()
	for _, arg := range p.Args {
		bytes += len(arg)
	}
	slot, err = t.slotFor(p, in)
	switch {
	case t.keys+len(p.Keys) > command.WatchedKeysMax:
		err = command.ErrWatchesTooMany
	case bytes > transactionBytesMax:
		err = errTransactionSize
	}
	return slot, err
}

// addWatch takes the arguments of a WATCHSINCE.
func (t *transaction) addWatch(slot uint16, args [][]byte) {
	t.Slot = slot
	t.keys += len(args[2:])
	t.arguments += len(args)
	t.Add(watchSince, args)
	t.Reach(args[2:])
}

// A watchRole is what a call has to do with the tickets that its connection holds.
type watchRole uint8

const (
	getsTicket watchRole = iota + 1
	spendsTickets
)

// keepTicket takes the ticket out of the store's answer to a WATCH, and leaves the reply that the client expects.
func (k *call) keepTicket() {
	t, ticket := k.conn.txn, k.Reply.First()
	if k.Outcome != group.Done || ticket.Kind != reply.Bulk {
		if t.failedWatch == nil {
			t.failedWatch = new(slotSet)
		}
		for slot := range k.Slots() {
			t.failedWatch.add(slot)
		}
		return
	}
	for _, args := range k.Commands(new([][]byte)) {
		t.addWatch(k.Slot, slices.Insert(args, 1, ticket.Bytes))
	}
	t.watching = true
	k.Reply.Reset()
	k.Reply.OK()
}

// A client that pipelines may send its transaction before it sees that its WATCH has failed. But pooled connections are often
// reused after that error with no UNWATCH, so it is held only against a transaction that may have the same slot.
const errWatchFailed = "the WATCH before it was turned away"

func (t *transaction) watchFailed() bool {
	return t.failedWatch != nil && (t.keys == 0 || t.Spans() || t.failedWatch.has(t.Slot))
}

// appendAbort answers a watched EXEC that has not run. Its own error could have the client send the transaction again, with no WATCH.
// A null says that it never ran, which is not known if an earlier attempt had the same token.
func (k *call) appendAbort(b []byte, why string) []byte {
	if k.mayHaveRun() {
		return resp.AppendError(b, execAbort(why))
	}
	return k.version.AppendItem(b, reply.Item{Kind: reply.NullArray})
}

func execAbort(why string) string {
	return "EXECABORT Transaction discarded because of: " + strings.TrimPrefix(why, "ERR ")
}
