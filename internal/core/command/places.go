package command

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Commands reach keys only through the methods below, which take the place of those of the call's Tx. So no command
// needs to know which slot a key is in, whether it is borrowed, or whether it is lent.

func (c *Call) Get(key []byte) (v kv.Value, expiry int64, present bool) {
	if v, expiry, present = c.at(key).Get(key); c.onlyReads && present {
		c.lookups.Hits++
	} else if c.onlyReads {
		c.lookups.Misses++
	}
	if c.tries && present && expiry <= c.logTime.Milliseconds() { // A draft would not have the key.
		c.endTrial()
	}
	return v, expiry, present
}

func (c *Call) Elements(key []byte) kv.Elements { return c.at(key).Elements(key) }
func (c *Call) Create(key []byte, t kv.Type, expiry int64) {
	c.timed(key, expiry).Create(key, t, expiry)
}
func (c *Call) Expire(key []byte, expiry int64) { c.timed(key, expiry).Expire(key, expiry) }

func (c *Call) Put(key, value []byte, expiry int64) {
	if c.mayWriteKey() {
		c.timed(key, expiry).Put(key, value, expiry)
		c.shrunk--
	}
}

// SizeOf has to add up the elements of a borrowed collection, since none of them is committed here.
func (c *Call) SizeOf(key []byte) (size int, present bool) {
	const lengthsBytes = 2
	tx := c.at(key)
	if size, present = tx.SizeOf(key); tx.Slot() == kv.Borrowed {
		size -= tx.Elements(key).Size() // That is of the copy as it came.
		for name, value := range tx.Elements(key).All() {
			if size += lengthsBytes + len(name) + len(value); !c.spend(1, 0) {
				break
			}
		}
	}
	return size, present
}

func (c *Call) Delete(key []byte) (present bool) {
	if present = c.mayWriteKey() && c.at(key).Delete(key); present {
		c.noteRemoval()
	}
	return present
}

// Rename must copy the value if the keys may be in different slots.
func (c *Call) Rename(from, to []byte) bool {
	if tx := c.at(from); string(from) == string(to) || tx.Slot() == c.at(to).Slot() && tx.Slot() != kv.Borrowed {
		return tx.Rename(from, to)
	}
	store, present := c.contentsOf(from)
	if !present {
		return false
	}
	c.Delete(from) // A feed hears of this key first, as it does within a slot.
	if placement.Slot(from) == placement.Slot(to) && len(to) <= len(from) {
		c.WithoutGrowth(func() { store(to) })
	} else {
		store(to)
	}
	return true
}

// borrowed returns nil unless the batch has the key from another group.
func (c *Call) borrowed(key []byte) *wantedKey {
	if b := c.Batch.Borrowing; b != nil {
		if k := b.byName[string(key)]; k != nil && k.part != nil {
			return k
		}
	}
	return nil
}

// at returns the view that has a key.
func (c *Call) at(key []byte) kv.Tx {
	if c.wary {
		return c.find(key)
	}
	return c.Tx
}

// find stops the batch if the key is lent, or has yet to be borrowed. The command may carry on for a while, but it will be undone.
func (c *Call) find(key []byte) kv.Tx {
	if len(c.strays) > 0 && c.outOfReach(key) {
		return c.In(kv.Borrowed)
	}
	tx := c.Tx
	if b := c.Batch.Borrowing; b != nil {
		if k := b.byName[string(key)]; k != nil && k.part == nil {
			tx = c.In(k.slot)
		} else if k != nil {
			if !b.Complete() {
				c.lack()
			}
			return c.In(kv.Borrowed)
		}
		b.noteUsed(key)
	}
	if l := c.loans.byKey[string(key)]; c.binds(l) {
		if c.halt == OK {
			c.reserveOwnKeys(key)
		}
		c.meet(&l.Lock)
	} else if claim := c.claimOn(key); claim != nil {
		c.meet(claim)
	} else if tx.Declarations().Find(key) >= 0 {
		c.awaitEarlierLoans(placement.SlotRange{First: tx.Slot(), Last: tx.Slot()})
	}
	return tx
}

// meetsLoanOf stops the batch if one of the keys is lent. That costs far less than to run a script until it comes to the key.
func (c *Call) meetsLoanOf(keys [][]byte) bool {
	i := slices.IndexFunc(keys, func(key []byte) bool { return c.binds(c.loans.byKey[string(key)]) })
	if i >= 0 {
		c.find(keys[i])
	}
	return c.halt != OK
}

// straysMax bounds the keys that one run of a script finds.
const straysMax = 1 << 10

// noteStrays is for the keys that a script or a pattern of SORT comes to. If one is out of reach, the batch will be undone.
// But the script or the sort first carries on as if the key were absent, so that one round can borrow most of what it needs.
func (c *Call) noteStrays(keys [][]byte) {
	for _, key := range keys {
		if len(c.strays) < straysMax && len(key) <= kv.KeyBytesMax && c.outOfReach(key) { // A longer one is absent everywhere.
			c.strays, c.wary = append(c.strays, bytes.Clone(key)), true
		}
	}
	c.sureStrays = cmp.Or(c.sureStrays, len(c.strays))
}

// Strays returns those of the latest batch, if it was Lacking.
func (x *Runner) Strays() Strays { return Strays{x.call.strays, x.call.sureStrays} }

func (c *Call) lack() {
	if c.halt == OK {
		c.halt = Lacking
	}
}

// outOfReach reports whether a script's key is neither in the batch's slot nor among those that the batch names.
func (c *Call) outOfReach(key []byte) bool {
	b := c.Batch.Borrowing
	return !c.InSlot(key) && (b == nil || b.byName[string(key)] == nil)
}

// declaresSlotsOf reports whether each key shares its slot with one that the batch names.
func (c *Call) declaresSlotsOf(keys [][]byte) bool {
	b := c.Batch.Borrowing
	return !slices.ContainsFunc(keys, func(key []byte) bool {
		return !c.InSlot(key) && (b == nil || !b.declared[placement.Slot(key)])
	})
}
