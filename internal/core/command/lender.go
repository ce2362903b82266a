package command

import (
	"encoding/binary"
	"slices"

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
		"counting 128 bytes more for each key and element; give large keys one {tag}; nothing was done"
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

// A life is how an expiry travels between groups, whose log times are unrelated.
type life uint64

const (
	endless  life = iota
	asItWas       // The key keeps the expiry that it had when it was lent.
	shortest      // The rest are this, and a number of milliseconds.
)

func (c *Call) lifeOf(expiry int64) life {
	if expiry == kv.Never {
		return endless
	}
	return shortest + life(max(0, expiry-kv.MillisUp(c.logTime)))
}

// expiryOf returns one that is yet to come.
func (c *Call) expiryOf(l life) int64 {
	if l < shortest {
		return kv.Never
	}
	return max(expiryAfter(kv.MillisUp(c.logTime), int64(l-shortest)), c.logTime.Milliseconds()+1)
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
	if made != nil {
		l = made
	} else if c.Reply.Letter = c.objection(letter, l, t); c.Reply.Letter != nil || c.halt != OK {
		return nil
	}
	body, fits := c.show(l.keys, whole, t)
	switch {
	case !fits:
		c.Reply.Letter = letter.Answer(Refused, []byte(errLendsTooMuch))
	case letter.Kind == Peek:
		c.Reply.Letter = letter.Answer(Shown, body)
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
		if letter.Kind == Lend && !t.sole && !lock.Admits(t.age) {
			return letter.Answer(Declined, nil)
		}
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
		if l := c.loans.byKey[string(k.key)]; c.binds(l) && (oldest == nil || l.age < oldest.age) {
			oldest = &l.Lock
		}
	}
	return oldest
}

// A showing begins the body of a Shown or a Granted. For each key there follow its mark, the number of its
// feeds, and 0 if it is absent. Otherwise there follow its type + 1, its life, and its string or its counted elements.
type showing struct {
	version uint64 // After a Peek, this stays the same for as long as none of the keys changes.
	full    bool
	weight  int // This much counts towards lentBytesMax.
}

func (c *Call) show(keys []lentKey, whole []bool, t terms) (body []byte, fits bool) {
	var s showing
	for i, k := range keys {
		tx := c.In(k.slot)
		v, _, present := tx.Get(k.key)
		feeds := tx.Declarations().Covering(k.key)
		s.weight += lentItemBytes + len(k.key) + feeds*(feedEntryBytes+len(k.key)+len(v.Bytes()))
		if t.watches {
			c.watched.note(k.slot, k.key)
		}
		if c.Batch.Letter.Kind == Peek {
			c.peeked.note(k.slot, k.key)
			c.peekedAt, s.version = c.logTime, siphash.Hash(s.version, c.peeked.mark(tx, k.key), nil)
		}
		body = wire.AppendUints(body, c.watched.mark(tx, k.key), uint64(feeds), wire.Bit(present)+uint64(v.Type))
		if present {
			body = s.appendContent(binary.AppendUvarint(body, uint64(c.lifeOf(k.expiry))), tx, k.key, whole[i])
		}
		if s.weight > lentBytesMax {
			break
		}
	}
	c.upkeep += s.weight / bytesPerStep
	s.full = t.reserved > 0 && c.hasRoom != nil && !c.hasRoom(c.loans.reserved+t.reserved)
	return append(wire.AppendUints(nil, s.version, wire.Bit(s.full), uint64(s.weight)), body...), s.weight <= lentBytesMax
}

func decodeShowing(d *wire.Decoder) showing { return showing{d.Uint(), d.Bool(), int(d.Uint())} }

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

// takeBack answers a Return or an Aborted. It is never refused, and does nothing unless it matches the loan.
func takeBack(c *Call, _ [][]byte) error {
	letter := c.Batch.Letter
	if letter.Kind == Return {
		c.Reply.Letter = letter.Answer(Returned, nil)
	}
	l := c.loans.open[letter.Attempt]
	if l == nil || letter.Kind == Return && letter.Stamp != l.stamp {
		return nil
	}
	retimed := map[string]bool{}
	c.WithoutGrowth(func() {
		for d := wire.NewDecoder(letter.Body); d.More(); c.upkeep += changeSteps {
			c.replay(decodeReturned(&d), retimed)
		}
	})
	c.forgetWritten()
	for _, k := range l.keys {
		if tx := c.In(k.slot); k.expiry != kv.Never && !retimed[string(k.key)] && tx.Serves() {
			tx.Reinstate(k.key, k.expiry)
		}
	}
	c.draft.Strike(l.attempt.nameOf(loanItem))
	c.loans.end(l, c.logTime)
	return nil
}

// The body of a Return is a series of effects, each with a life as its N.
func appendReturned(b []byte, e kv.Effect) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(wire.AppendUints(b, uint64(e.Kind), e.N), e.Key), e.Name), e.Value)
}

func decodeReturned(d *wire.Decoder) kv.Effect {
	return kv.Effect{Kind: kv.Kind(d.Uint()), N: d.Uint(), Key: d.Bytes(), Name: d.Bytes(), Value: d.Bytes()}
}

// replay makes one of the home's writes again, and notes whether that has given the key another expiry.
func (c *Call) replay(e kv.Effect, retimed map[string]bool) {
	tx, expiry := c.In(placement.Slot(e.Key)), c.expiryOf(life(e.N))
	if !tx.Serves() || (e.Kind == kv.PutElement || e.Kind == kv.RemoveElement) && !isCollection(tx, e.Key) {
		return // The group has been rebuilt from an old state, and the slot has moved since.
	}
	if e.Kind.HasLife() {
		retimed[string(e.Key)] = life(e.N) != asItWas
	}
	switch e.Kind {
	case kv.Put:
		tx.Put(e.Key, e.Value, expiry)
	case kv.Create:
		tx.Create(e.Key, kv.Type(e.Value[0]), expiry)
	case kv.Renew:
		tx.Expire(e.Key, expiry)
	case kv.Remove:
		tx.Delete(e.Key)
	case kv.PutElement:
		tx.Elements(e.Key).Put(e.Name, e.Value)
	case kv.RemoveElement:
		tx.Elements(e.Key).Remove(e.Name)
	}
}

func isCollection(tx kv.Tx, key []byte) bool {
	v, _, _ := tx.Get(key)
	return v.Type.IsCollection()
}

// Settle ends the loans in a copy of a group's state, as its homes would. The outcomes are those in the copies of all the groups.
func Settle(s *kv.State, group placement.GroupID, outcomes []*Outcome) {
	var x Runner
	x.Inherit(s)
	for _, l := range x.call.loans.all {
		letter := &Letter{Kind: Aborted, Attempt: l.attempt}
		for _, o := range outcomes {
			matches := func(r *Letter) bool { return r.Attempt == l.attempt && r.To == group && r.Stamp == l.stamp }
			if i := slices.IndexFunc(o.Returns, matches); i >= 0 {
				letter = o.Returns[i]
			}
		}
		overlay := kv.NewOverlay(s)
		draft := overlay.Draft(s.Now())
		x.Run(draft, new(letter.Batch()), Clocks{}, new(Reply))
		draft.Admit()
		s.Apply(overlay.Seal())
	}
}
