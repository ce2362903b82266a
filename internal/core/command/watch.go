package command

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strconv"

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
	c.Reply.Bulk(c.ticket(c.watched.note(c.Slot(), keys), keys))
	return nil
}

// watchesHold reports whether all the tickets at the start of the batch are still good.
func (x *Runner) watchesHold() bool {
	b := x.call.Batch
	for d := wire.NewDecoder(b.args[:b.watchBytes]); d.More(); {
		x.args = decodeArgs(&d, x.args[:0])
		if !x.call.unchangedSince(x.args[1], x.args[2:]) {
			return false
		}
	}
	return true
}

func (c *Call) unchangedSince(ticket []byte, keys [][]byte) bool {
	digits, _, _ := bytes.Cut(ticket, []byte("-"))
	number, _ := wire.ParseInt(digits)
	return c.watched.unwrittenSince(number, c.Slot(), keys) && bytes.Equal(ticket, c.ticket(number, keys))
}

// ticket returns a number, and a hash of all that can change with no write by this leader: the leadership, the slot's
// version, and which of the keys have not expired. The result is valid until the next command.
func (c *Call) ticket(number int64, keys [][]byte) []byte {
	facts := wire.AppendBytes(c.buffer[:0], c.Attribute(kv.Ownership))
	for _, key := range keys {
		_, _, present := c.Get(key)
		facts = append(binary.BigEndian.AppendUint64(facts, watchHash(c.Slot(), key)), byte(wire.Bit(present)))
	}
	var sum [8]byte
	binary.BigEndian.PutUint64(sum[:], siphash.Hash(c.watched.leadership, uint64(number), facts))
	c.buffer = hex.AppendEncode(append(strconv.AppendInt(facts[:0], number, 10), '-'), sum[:])
	return c.buffer
}

// notesMax is the size of each generation of notes. A watch outlasts at least so many others, and a leader's notes take about 2 MB at most.
const notesMax = 4 * WatchedKeysMax

// watchedKeys are the keys that a leader has not written since someone watched them. Each is noted with the number of
// the first such ticket. To forget one is always safe, and so is to take two keys for one: both can only abort a transaction.
type watchedKeys struct {
	leadership    uint64
	issued        int64            // The number of the latest ticket.
	recent, older map[uint64]int64 // The keys are by watchHash.
}

func watchHash(slot uint16, key []byte) uint64 { return siphash.Hash(uint64(slot), 0, key) }

// note returns the number of a new ticket.
func (w *watchedKeys) note(slot uint16, keys [][]byte) int64 {
	w.issued++
	for _, key := range keys {
		hash := watchHash(slot, key)
		since := w.since(hash)
		if since == 0 {
			since = w.issued
		}
		if w.recent == nil || len(w.recent) == notesMax {
			w.recent, w.older = map[uint64]int64{}, w.recent
		}
		w.recent[hash] = since
	}
	return w.issued
}

// since returns the number of a key's note, or 0.
func (w *watchedKeys) since(hash uint64) int64 { return max(w.recent[hash], w.older[hash]) }

func (w *watchedKeys) unwrittenSince(number int64, slot uint16, keys [][]byte) bool {
	for _, key := range keys {
		if since := w.since(watchHash(slot, key)); since == 0 || since > number {
			return false
		}
	}
	return true
}

// forgetWritten is for a draft that is complete. A flush names no keys, but a ticket shows that its keys have gone.
func (w *watchedKeys) forgetWritten(d *kv.Draft) {
	if len(w.recent)+len(w.older) == 0 {
		return
	}
	for change := range d.Changed() {
		hash := watchHash(change.Slot, change.Key)
		delete(w.recent, hash)
		delete(w.older, hash)
	}
}
