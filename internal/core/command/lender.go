package command

import (
	"encoding/binary"

	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// lentBytesMax bounds what a batch reads from other groups, and also what it writes there. With what feeds add, a Return still fits in one entry.
const (
	lentBytesMax   = 4 << 20
	lentItemBytes  = 128 // Each key, element and effect counts this much more, for the time that it takes.
	feedEntryBytes = 512
)

const (
	errLendsTooMuch Failure = "ERR a request across slots may read at most 4 MiB from other groups and write as much there, " +
		"counting 128 bytes more for each key and element; give large keys one {tag}, or put a job queue in a numbered database, with a URL that ends in /1; nothing was done"
	errLendsFeed Failure = "ERR a feed's stream must be in the slot of the request's first key; nothing was done"
)

// terms begin the body of a Peek or a Lend. Each key follows, and whether its value is wanted.
type terms struct {
	age       Age
	sole      bool  // The batch asks no other group, so it holds nothing while it waits here.
	watches   bool  // The batch asks for a ticket.
	reserved  int64 // About so many bytes may come back.
	condition       // If a key fails this, the batch does nothing.
}

func (t terms) append(b []byte) []byte {
	b = wire.AppendUints(b, uint64(t.age), wire.Bit(t.sole), wire.Bit(t.watches), uint64(t.reserved), uint64(t.test))
	return wire.AppendBytes(b, t.expected)
}

func decodeTerms(d *wire.Decoder) terms {
	return terms{Age(d.Uint()), d.Bool(), d.Bool(), int64(d.Uint()), condition{test(d.Uint()), d.Bytes()}}
}

// lend answers a Peek or a Lend. If the attempt has its loan already, it shows the keys again.
func lend(c *Call, _ [][]byte) error {
	letter, d := c.Batch.Letter, wire.NewDecoder(c.Batch.Letter.Body)
	t := decodeTerms(&d)
	l := &loan{Lock: Lock{age: t.age}, attempt: letter.Attempt, stamp: c.logTime, reserved: t.reserved, askAt: c.logTime + overdueAfter}
	var whole []bool
	for d.More() {
		key := d.Bytes()
		l.keys, whole = append(l.keys, lentKey{key: key, slot: placement.Slot(key)}), append(whole, d.Bool())
	}
	made := c.loans.open[l.attempt]
	if made != nil && made.isEmbargo() { // The attempt has ended, so this is a late copy. The embargo may have the keys of other rounds too.
		return nil
	} else if made != nil {
		l = made
	} else if c.Reply.Letter = c.objection(letter, l, t); c.Reply.Letter != nil || c.halt != OK {
		return nil
	}
	if made == nil && letter.Kind == Lend && c.lagsInReaping(l.keys) { // It would be declined below, after all the work of showing it.
		c.reapOwed(l.keys)
		c.Reply.Letter = letter.Answer(Declined, nil)
		return nil
	}
	var body []byte
	var s showing
	show := func() { body, s = c.show(l.keys, whole, t) }
	if made != nil && c.Writable() {
		c.HoldingFields(made.stamp, show)
	} else {
		show()
	}
	switch {
	case s.tooSlow:
		if made == nil && letter.Kind == Lend { // The next attempt then has less to search.
			c.reapOwed(l.keys)
		}
		c.Reply.Letter = letter.Answer(Declined, nil)
	case s.weight > lentBytesMax:
		c.Reply.Letter = letter.Answer(Refused, []byte(errLendsTooMuch))
	case letter.Kind == Peek:
		c.Reply.Letter = letter.Answer(Shown, body)
	case made == nil && !c.reapOwed(l.keys):
		c.Reply.Letter = letter.Answer(Declined, nil)
	default:
		if made == nil {
			c.lock(l)
		}
		c.Reply.Letter = letter.Answer(Granted, body)
		c.Reply.Letter.Stamp = l.stamp
	}
	return nil
}

// objection returns the answer if the keys cannot be had, or stops the batch if they may be later. It notes their expiries.
func (c *Call) objection(letter *Letter, l *loan, t terms) *Letter {
	if moved, served := c.movedSlots(l.keys); !served {
		return letter.Answer(Declined, moved)
	}
	if lock := c.oldestLock(l, letter.Kind == Lend); lock != nil {
		switch {
		case letter.Kind != Lend:
		case lock.crowded():
			return letter.Answer(Crowded, nil)
		case !t.sole && !lock.Admits(t.age):
			return letter.Answer(Declined, nil)
		default:
			lock.lends++
		}
		c.reserve(t.age, l.names)
		c.meet(lock)
		return nil
	}
	for i, k := range l.keys {
		c.Tx = c.In(k.slot)
		if c.Declarations().Find(k.key) >= 0 {
			return letter.Answer(Refused, []byte(errLendsFeed))
		}
		if holds, err := c.holds(t.condition, [][]byte{k.key}, 1); err != nil {
			return letter.Answer(Refused, []byte(err.Error()))
		} else if !holds {
			return letter.Answer(Refused, nil)
		}
		_, l.keys[i].expiry, _ = c.Get(k.key)
	}
	return nil
}

// movedSlots reports whether the group serves the slots of all the keys, and lists those that it knows to be another's.
func (c *Call) movedSlots(keys []lentKey) (moved []byte, served bool) {
	served = true
	for _, k := range keys {
		tx := c.In(k.slot)
		if tx.Serves() {
			continue
		}
		served = false
		if taker := takerOf(tx); taker != 0 {
			moved = wire.AppendUints(moved, uint64(k.slot), uint64(taker))
		}
	}
	return moved, served
}

// takerOf returns the group that is known to have taken a slot from this one, or 0.
func takerOf(tx kv.Tx) placement.GroupID {
	if t := tx.Tenure(); t.Stage == kv.Dropped || t.Stage == kv.Staged {
		return t.Partner
	}
	return 0
}

// oldestLock returns the oldest that is in the way of a loan, or nil.
func (c *Call) oldestLock(wanted *loan, mindsGates bool) (oldest *Lock) {
	for _, g := range c.loans.gates {
		if mindsGates && wanted.touches(g.slots) {
			return &g.Lock
		}
	}
	for _, k := range wanted.keys {
		if claim := c.claimOn(k.key); claim != nil && wanted.age.givesWay(c.wall) {
			return claim
		}
		if l := c.loans.byKey[string(k.key)]; c.binds(l) && (oldest == nil || l.age < oldest.age) {
			oldest = &l.Lock
		}
	}
	for i := 0; mindsGates && oldest == nil && i < len(wanted.keys); i++ {
		oldest = c.loans.reservations.before(wanted.keys[i].key, wanted.age)
	}
	return oldest
}

// A showing begins the body of a Shown or a Granted. For each key there follow its mark, its
// coverage, and 0 if it is absent. Otherwise there follow its type + 1, its life, and its string or its counted elements.
// For a kv.TimedHash, see appendFields.
// The body ends with the Unix millisecond from which the lives count, and the latest TIME that the keys' slots keep.
// See Letter.NoteHeld for what may follow.
type showing struct {
	version uint64 // After a Peek, this stays the same for as long as none of the keys changes.
	full    bool
	weight  int  // This much counts towards lentBytesMax.
	tooSlow bool // A hash has so many lapsed fields that the others could not be found in time. It is not sent.
}

func (c *Call) show(keys []lentKey, whole []bool, t terms) (body []byte, s showing) {
	for i, k := range keys {
		tx := c.In(k.slot)
		v, _, present := tx.Get(k.key)
		covered := coverageOf(tx.Declarations(), k.key)
		covered.awaited = c.hasWaiters != nil && c.level.SharesLoans() && c.hasWaiters(k.key)
		s.weight += lentItemBytes + len(k.key) + covered.feeds*(feedEntryBytes+len(k.key)+len(v.Bytes()))
		if t.watches {
			c.watched.note(k.slot, k.key)
		}
		if c.Batch.Letter.Kind == Peek {
			c.peeked.note(k.slot, k.key)
			c.peekedAt, s.version = c.logTime, siphash.Hash(s.version, c.peeked.mark(tx, k.key), nil)
		}
		kind := v.Type
		if v.Timed && whole[i] {
			kind = kv.TimedHash
		}
		body = wire.AppendUints(body, c.watched.mark(tx, k.key), covered.encode(), wire.Bit(present)+uint64(kind))
		if present {
			body = binary.AppendUvarint(body, uint64(c.lifeOf(k.expiry)))
		}
		if kind == kv.TimedHash {
			body = c.appendFields(body, &s, tx.Fields(k.key))
		} else if present {
			body = s.appendContent(body, tx, k.key, whole[i])
		}
		if s.weight > lentBytesMax || s.tooSlow {
			break
		}
	}
	body = wire.AppendUints(body, uint64(kv.MillisUp(c.logTime)-c.wallToLog), uint64(c.timeToldIn(keys)))
	c.upkeep += s.weight / bytesPerStep
	s.full = t.reserved > 0 && c.hasRoom != nil && !c.hasRoom(c.loans.reserved+t.reserved)
	return append(wire.AppendUints(nil, s.version, wire.Bit(s.full), uint64(s.weight)), body...), s
}

func decodeShowing(d *wire.Decoder) showing {
	return showing{version: d.Uint(), full: d.Bool(), weight: int(d.Uint())}
}

// appendContent shows a string or a collection as empty, unless the whole of it is wanted.
func (s *showing) appendContent(body []byte, tx kv.Tx, key []byte, whole bool) []byte {
	if !whole {
		return append(body, 0)
	}
	if v, _, _ := tx.Get(key); v.Type == kv.String {
		s.weight += len(v.Bytes())
		return wire.AppendBytes(body, v.Bytes())
	}
	body = binary.AppendUvarint(body, uint64(tx.Elements(key).Len()))
	for name, value := range tx.Elements(key).All() {
		if s.weight += lentItemBytes + len(name) + len(value); s.weight > lentBytesMax {
			break
		}
		body = wire.AppendBytes(wire.AppendBytes(body, name), value)
	}
	return body
}

// reapOwed reports the expiries that the keys owe to their feeds, which would otherwise fall to the Return, and be weighed by nobody.
// If they are too many for one entry, it does some and returns false, so the home's next attempt gets further.
func (c *Call) reapOwed(keys []lentKey) (all bool) {
	weight := 0
	for _, k := range keys {
		if weight > lentBytesMax || c.allSteps() > stepsMax {
			return false
		}
		tx, before := c.In(k.slot), c.Savepoint()
		if tx.ReapOwed(k.key); !c.reapFields(tx, k.key) {
			return false
		}
		for _, e := range c.EditsSince(before) {
			weight += tx.Declarations().Covering(e.Key) * (feedEntryBytes + len(e.Key) + len(e.Old.Bytes))
		}
	}
	return true
}

// lock makes a loan. No limit can undo a letter's command, so the index stays true to the overlay.
func (c *Call) lock(l *loan) {
	for _, k := range l.keys {
		if k.expiry != kv.Never {
			c.In(k.slot).Expire(k.key, kv.Never)
		}
	}
	c.draft.Cross(l.item())
	c.loans.add(l)
}
