package command

import (
	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/tally"
	"github.com/harrowgate/tappet/internal/wire"
)

// An item that is given back finds no key, whether other workers have emptied its list or a client has deleted that. So for a while
// after a pop, the group keeps a trail of its key and one of its slot, in which deletions leave their marks. See spec/giving_back.md.

// A trail is stored as the record of an owed tally is, and so lasts as long, is in snapshots, and moves with its slot.
type trail struct {
	writtenAt int64  // It is by the wall clock, since only a batch with a token is given Clocks.Agreed.
	latest    uint64 // This is for a slot's. It numbers the changes to all of that slot's trails.
	deleted   uint64 // This is the number of the latest deletion, or for a slot of the latest flush.
	timed     uint64 // This is that of the latest change to the key's expiry,
	life      int64  // which gave it so many milliseconds, or 0 for no end.
}

const trailLife = tally.OpenFor

func slotsTrail(slot uint16) kv.Token { return kv.TallyToken(slot, 0) } // A tally's hash is odd.

func keysTrail(slot uint16, key []byte) kv.Token {
	return kv.TallyToken(slot, siphash.Hash(uint64(slot), 1, key)&^1)
}

func (c *Call) loadTrail(token kv.Token) (t trail, found bool) {
	stored, found := c.draft.Recall(token)
	if found {
		d := wire.NewDecoder(stored.Small[1:])
		t = trail{int64(d.Uint()), d.Uint(), d.Uint(), d.Uint(), int64(d.Uint())}
	}
	return t, found
}

func (c *Call) storeTrail(slot uint16, token kv.Token, t trail) {
	c.Batch.leftTrail = true
	stored := wire.AppendUints([]byte{byte(tally.Owed)}, uint64(c.wall), t.latest, t.deleted, t.timed, uint64(t.life))
	c.draft.Remember(kv.Record{Token: token, Slot: slot, Expiry: kv.MillisUp(c.draft.Now() + trailLife), Reply: kv.Value{Small: stored}})
}

// RecordsOnlyTrails reports whether the batch has run, and has made no records but those, or the count of a pop's repeats.
func (b *Batch) RecordsOnlyTrails() bool { return b.leftTrail && !b.HasToken() || b.isCounted }

// beginTrail is for a pop whose items may be given back. It returns a number that all later changes exceed, or 0 for a borrowed key, which has no trail here.
// A busy queue logs its trail only once in half of trailLife.
func (c *Call) beginTrail(key []byte) (poppedAt uint64) {
	slot := c.at(key).Slot()
	if slot == kv.Borrowed {
		return 0
	}
	token := keysTrail(slot, key)
	all, hasSlot := c.loadTrail(slotsTrail(slot))
	if !hasSlot { // Pops from before it expired have lower numbers.
		all.latest = 1 + uint64(c.wall)*1000
	}
	own, hasKey := c.loadTrail(token)
	if age := c.wall - own.writtenAt; !hasSlot || !hasKey || max(age, -age) > trailLife.Milliseconds()/2 {
		c.storeTrail(slot, slotsTrail(slot), all)
		c.storeTrail(slot, token, own)
	}
	return all.latest
}

// markTrail changes a key's trail, if it has one.
func (c *Call) markTrail(key []byte, change func(t *trail, number uint64)) {
	slot := c.at(key).Slot()
	if slot == kv.Borrowed || c.failed() {
		return
	}
	all, found := c.loadTrail(slotsTrail(slot))
	if !found {
		return
	}
	token := keysTrail(slot, key)
	if own, found := c.loadTrail(token); found {
		all.latest++
		change(&own, all.latest)
		c.storeTrail(slot, slotsTrail(slot), all)
		c.storeTrail(slot, token, own)
	}
}

// deleteForGood is Delete for a client that asks for just that. It counts even if the key is absent, since a pop may have emptied that.
func (c *Call) deleteForGood(key []byte) bool {
	present := c.Delete(key)
	c.noteDeletion(key)
	return present
}

// noteDeletion is for a command that is meant to discard all that a key has.
func (c *Call) noteDeletion(key []byte) {
	c.markTrail(key, func(t *trail, number uint64) { t.deleted = number })
}

// expireForGood is the same for Expire. An expiry that has passed is a deletion.
func (c *Call) expireForGood(key []byte, expiry int64) {
	c.Expire(key, expiry)
	c.markTrail(key, func(t *trail, number uint64) {
		switch {
		case !c.has(key):
			t.deleted = number
		case expiry == kv.Never:
			t.timed, t.life = number, 0
		default:
			t.timed, t.life = number, max(1, c.showExpiry(expiry, milliseconds))
		}
	})
}

// noteFlush is for the slots from the batch's own up to the given one, including those that a pop has left with no keys.
func (c *Call) noteFlush(last uint16) {
	for slot := c.Slot(); slot <= last; slot++ {
		if all, found := c.loadTrail(slotsTrail(slot)); found {
			all.latest++
			all.deleted = all.latest
			c.storeTrail(slot, slotsTrail(slot), all)
		}
	}
}

// sincePop takes a pop's number, and the life that its key had. It reports whether that has been deleted since, and returns the life that it was given last.
func (c *Call) sincePop(key []byte, poppedAt uint64, life int64) (isDeleted bool, _ int64) {
	if poppedAt == 0 {
		return false, life
	}
	all, _ := c.loadTrail(slotsTrail(c.Slot()))
	own, _ := c.loadTrail(keysTrail(c.Slot(), key))
	if own.timed > poppedAt {
		life = own.life
	}
	return max(all.deleted, own.deleted) > poppedAt, life
}
