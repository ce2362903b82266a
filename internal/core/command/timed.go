package command

import (
	"iter"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// This file is what a dictionary does for a hash whose fields may expire, and how their expiries reach other keys and groups.

func (x collection) fields() kv.Fields { return x.c.at(x.key).Fields(x.key) }

// hasLapsed reports whether a stored field has expired.
func (x collection) hasLapsed(name []byte) bool {
	if !x.timed || !x.c.spend(lookupSteps, len(name)) {
		return false
	}
	_, lapsed := x.fields().Expiry(name)
	return lapsed
}

// lapsedRanks returns those of the stored fields that have expired, in order. It is not for a hash that is mostly lapsed.
func (x collection) lapsedRanks() (ranks []int) {
	if !x.timed || x.c.failed() {
		return nil
	}
	for name := range x.fields().Soonest(x.fields().Lapsed()) {
		if ranks = append(ranks, x.rank(name)); x.c.failed() {
			return nil
		}
	}
	slices.Sort(ranks)
	return ranks
}

func (x collection) isMostlyLapsed() bool {
	return x.timed && !x.c.failed() && x.fields().MostlyLapsed()
}

// survivors returns the other fields of a hash that is mostly lapsed.
func (x collection) survivors() []kv.Field {
	return x.fields().Live(func() bool { return x.c.spend(lookupSteps, 0) })
}

// storedFields yields every field that has not lapsed, and perhaps as many that have.
func (x collection) storedFields() iter.Seq[kv.Field] {
	if x.isMostlyLapsed() {
		return slices.Values(x.survivors())
	}
	return x.fields().All()
}

// expiryOf is for a field that is present.
func (d dictionary) expiryOf(field []byte) int64 {
	if !d.timed || !d.c.spend(lookupSteps, len(field)) {
		return kv.Never
	}
	expiry, _ := d.fields().Expiry(d.nameOf(field))
	return expiry
}

// expire gives a field that is present an expiry, and reports whether it is still there.
func (d *dictionary) expire(field []byte, expiry int64) (stays bool) {
	if d.c.hasPassed(expiry) {
		d.discard(field, nil)
		return false
	}
	d.timed = d.timed || expiry != kv.Never
	d.setExpiry(d.nameOf(field), expiry)
	return true
}

// setExpiry counts only the work that it does, since most writes find no expiry to take away.
func (x collection) setExpiry(name []byte, expiry int64) {
	if before := x.c.Written(); x.timed && x.c.spend(lookupSteps, len(name)) {
		if x.fields().Expire(name, expiry); x.c.Written() > before {
			x.c.spend(2*changeSteps, len(x.key)+2*len(name))
		}
	}
}

// putField stores a field that is copied from elsewhere. Its expiry is yet to come.
func (x collection) putField(f kv.Field) {
	x.timed = true
	x.put(f.Name, f.Value)
	x.setExpiry(f.Name, f.Expiry)
}

// liveFields returns the fields of a hash for a copy of it.
func (x collection) liveFields() (all []kv.Field) {
	var doubt int64 // See borrowedExpiry.
	if k := x.c.borrowed(x.key); k != nil {
		doubt = k.expiry.fieldDoubt
	}
	for f := range x.storedFields() {
		if !x.c.spend(lookupSteps+keepSteps, len(f.Name)+len(f.Value)) {
			break
		}
		if f.Expiry != kv.Never {
			f.Expiry = min(f.Expiry, kv.Never-1-doubt) + doubt
		}
		if !f.Lapsed {
			all = append(all, f)
		}
	}
	return all
}

// appendFields shows a hash as any collection, and then counts the fields that expire, and gives each with its life.
func (c *Call) appendFields(body []byte, s *showing, fields kv.Fields) []byte {
	var lives []byte
	count, stored := fields.Len(), fields.All()
	if s.weight+count*lentItemBytes > lentBytesMax {
		s.weight += count * lentItemBytes
		return body
	}
	if fields.MostlyLapsed() {
		stored = slices.Values(fields.Live(func() bool {
			c.upkeep += lookupSteps
			s.tooSlow = c.upkeep > stepsMax
			return !s.tooSlow
		}))
	}
	body, timed := wire.AppendUints(body, uint64(count)), 0
	for f := range stored {
		if f.Lapsed {
			c.upkeep += lookupSteps
			continue
		}
		if s.weight += lentItemBytes + len(f.Name) + len(f.Value); f.Expiry != kv.Never {
			s.weight += lentItemBytes + len(f.Name)
			lives, timed = wire.AppendUints(wire.AppendBytes(lives, f.Name), uint64(c.lifeOf(f.Expiry))), timed+1
		}
		if body = wire.AppendBytes(wire.AppendBytes(body, f.Name), f.Value); s.weight > lentBytesMax {
			break
		}
	}
	return append(wire.AppendUints(body, uint64(timed)), lives...)
}

// A fieldLife is one of those, as the home has it.
type fieldLife struct {
	name []byte
	life life
}

func decodeFieldLives(d *wire.Decoder) (all []fieldLife) {
	for range d.Count() {
		all = append(all, fieldLife{d.Bytes(), life(d.Uint())})
	}
	return all
}

// lentReapMax is how many lapsed fields a lender reaps for one attempt.
const lentReapMax = 4096

// lagsInReaping reports whether some hash among the keys owes a feed more lapsed fields than one attempt can reap.
func (c *Call) lagsInReaping(keys []lentKey) bool {
	return slices.ContainsFunc(keys, func(k lentKey) bool {
		v, _, _ := c.In(k.slot).Get(k.key)
		return v.Timed && c.In(k.slot).Declarations().Covering(k.key) > 0 && c.In(k.slot).Fields(k.key).Lapsed() > lentReapMax
	})
}

// reapFields comes before a hash is lent. It reports whether the Return will owe nothing to a feed, and the entry has room for the loan.
func (c *Call) reapFields(tx kv.Tx, key []byte) (all bool) {
	reaped := tx.Fields(key).Reap(lentReapMax)
	if reaped == 0 {
		return true
	}
	c.steps += reaped * 3 * changeSteps
	c.watched.forget(tx.Slot(), key) // A ticket counts the lapsed fields, and would now pass for one from before they lapsed.
	c.peeked.forget(tx.Slot(), key)
	return (tx.Declarations().Covering(key) == 0 || tx.Fields(key).Lapsed() == 0) && c.Written() < lentBytesMax/2
}

// forgetLapsed is for a field that a Return stores. If it had lapsed when it was lent, the home took it for a new one, with no expiry.
func forgetLapsed(fields kv.Fields, name []byte, lentAt time.Duration) {
	if expiry, _ := fields.Expiry(name); expiry <= lentAt.Milliseconds() {
		fields.Expire(name, kv.Never)
	}
}

// fillFields is fillCollection for a hash whose fields have lives.
func fillFields(c *Call, args [][]byte) error {
	key, expiry := args[1], c.restoredExpiry(args[2])
	c.require(len(args)%3 == 0, ErrSyntax)
	c.require(c.level.ExpiresFields(), errFieldsLevel)
	for i := 3; i < len(args) && !c.failed() && !c.hasPassed(expiry); i += 3 {
		f := kv.Field{Name: args[i], Value: args[i+1], Expiry: c.restoredExpiry(args[i+2])}
		if c.hasPassed(f.Expiry) {
			continue
		}
		if !c.has(key) {
			c.Create(key, kv.Hash, expiry)
		}
		c.collection(key, kv.Hash).putField(f)
	}
	c.Reply.OK()
	return nil
}
