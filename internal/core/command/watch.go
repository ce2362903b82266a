package command

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"

	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// A watch is a value. WATCHTICKET gives the client a ticket for some keys, and a transaction that begins with WATCHSINCE
// and that ticket runs only if they have not changed since. So a leader keeps nothing for a connection, and a watch can
// pass through a forwarder. WATCH is the two together, with the connection holding the ticket. See spec/watch.murphi.
const (
	WatchTicket = "watchticket"
	WatchSince  = "watchsince"

	// WatchedKeysMax is how many keys one transaction may watch.
	WatchedKeysMax = 8 << 10
	// ErrWatchesTooMany is the error beyond that.
	ErrWatchesTooMany Failure = "ERR a transaction may watch at most 8192 keys"
)

func init() {
	register(
		Row{Name: "watch", Arity: -2, Flags: Read | NoScript | Watches, Keys: allKeys},
		Row{Name: "unwatch", Arity: 1, Flags: NoScript, Run: unwatchInTransaction},
		Row{Name: WatchTicket, Arity: -2, Flags: Read | NoScript | Watches, Keys: allKeys, Run: watchTicket},
		Row{Name: WatchSince, Arity: -3, Flags: Read | NoScript | Watches, Keys: KeyRange{2, -1, 1}, Run: misplacedWatch},
	)
}

// unwatchInTransaction has nothing to do, since the watches were checked before the transaction began.
func unwatchInTransaction(c *Call, _ [][]byte) error {
	c.Reply.OK()
	return nil
}

func misplacedWatch(*Call, [][]byte) error { return Failure("ERR WATCHSINCE must come before MULTI") }

func watchTicket(c *Call, args [][]byte) error {
	keys := args[1:]
	if len(keys) > WatchedKeysMax {
		return ErrWatchesTooMany
	}
	for _, key := range keys {
		if slot := c.at(key).Slot(); slot != kv.Borrowed {
			c.watched.note(slot, key)
		}
	}
	c.Reply.Bulk(c.ticket(keys))
	return nil
}

// watchesHold reports whether all the tickets at the start of the batch are still good.
func (x *Runner) watchesHold() bool {
	b := x.call.Batch
	for rest := b.args[:b.watchBytes]; len(rest) > 0; {
		x.args, rest = cutArgs(rest, emptied(x.args))
		if !bytes.Equal(x.args[1], x.call.ticket(x.args[2:])) {
			return false
		}
	}
	return true
}

// ticket returns a hash of the keys' marks, which is valid until the next command.
func (c *Call) ticket(keys [][]byte) []byte {
	var sum uint64
	for _, key := range keys {
		if tx := c.at(key); tx.Slot() == kv.Borrowed {
			sum = siphash.Hash(sum, c.Batch.Borrowing.byName[string(key)].mark, nil)
		} else {
			sum = siphash.Hash(sum, c.watched.mark(tx, key), nil)
		}
	}
	c.buffer = hex.AppendEncode(c.buffer[:0], binary.BigEndian.AppendUint64(c.name[:0], sum))
	return c.buffer
}

// notesMax is the size of each generation of notes. A watch outlasts at least so many others, and a leader's notes take about 2 MB at most.
const notesMax = 4 * WatchedKeysMax

// watchedKeys are the keys that a leader has not written since someone watched them. Each is noted with a number
// of its own. To forget one is always safe, and so is to take two keys for one: both can only abort a transaction.
type watchedKeys struct {
	leadership    uint64
	issued        int64            // The number of the latest note.
	recent, older map[uint64]int64 // The keys are by watchHash.
}

func watchHash(slot uint16, key []byte) uint64 { return siphash.Hash(uint64(slot), 0, key) }

func (w *watchedKeys) note(slot uint16, key []byte) {
	hash := watchHash(slot, key)
	since := w.since(hash)
	if since == 0 {
		w.issued++
		since = w.issued
	}
	if w.recent == nil || len(w.recent) == notesMax {
		w.recent, w.older = map[uint64]int64{}, w.recent
	}
	w.recent[hash] = since
}

// since returns the number of a key's note, or 0.
func (w *watchedKeys) since(hash uint64) int64 { return max(w.recent[hash], w.older[hash]) }

// mark is 0 for a key that has no note. Otherwise it is a hash of the note, and of all that can change
// with no write by this leader: the leadership, the slot's version, and whether the key or more of its fields have expired.
func (w *watchedKeys) mark(tx kv.Tx, key []byte) uint64 {
	since := w.since(watchHash(tx.Slot(), key))
	if since == 0 {
		return 0
	}
	v, _, present := tx.Get(key)
	mark := siphash.Hash(w.leadership, uint64(since)<<1|wire.Bit(present), tx.Attribute(kv.Ownership))
	if v.Timed {
		mark += uint64(tx.Fields(key).Lapsed())
	}
	return mark
}

func (c *Call) forgetWritten() {
	c.watched.forgetWritten(c.draft)
	c.peeked.forgetWritten(c.draft)
}

// forgetWritten is for a draft that is complete. A flush names no keys, but a ticket shows that its keys have gone.
func (w *watchedKeys) forgetWritten(d *kv.Draft) {
	if len(w.recent)+len(w.older) == 0 {
		return
	}
	for change := range d.Changed() {
		w.forget(change.Slot, change.Key)
	}
}

func (w *watchedKeys) forget(slot uint16, key []byte) {
	hash := watchHash(slot, key)
	delete(w.recent, hash)
	delete(w.older, hash)
}
