package command

import (
	"encoding/binary"
	"slices"

	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// Each slot keeps the TIME that its last writer was told, if that asked. So the next gets a later one, even from another leader or another group.

// timeTold returns the TIME that a slot keeps, or 0.
func timeTold(tx kv.Tx) int64 {
	micros, _ := binary.Uvarint(tx.Attribute(kv.TimeTold))
	return int64(micros)
}

// tell returns the batch's TIME.
func (c *Call) tell() (micros int64) {
	if !c.told && (c.state != nil || c.draft != nil) {
		c.catchUp(timeTold(c.Tx) + 1)
		if b := c.Batch.Borrowing; b != nil {
			for _, k := range b.keys {
				if k.part == nil { // A lender has sent the time of its own slots.
					c.catchUp(timeTold(c.In(k.slot)) + 1)
				}
			}
		}
		if c.mayRepeatTime() {
			c.sidestep()
		}
	}
	c.told = true
	return c.micros
}

// mayRepeatTime reports whether a TIME in this millisecond may have been given that the count has not gone on from.
func (c *Call) mayRepeatTime() bool { return c.micros <= c.unfollowed }

// sidestep moves TIME into the second half of its millisecond, which a count that begins at 0 hardly ever reaches.
// The place is as good as random, so two leaders that both do this meet only by chance.
func (c *Call) sidestep() {
	const half, places = 500, 250
	if within := c.micros % 1000; within < half {
		c.micros += half - within + int64(siphash.Hash(c.watched.leadership, uint64(c.logTime), nil)%places)
	}
}

// keepTimeTold is for a batch that has run.
func (c *Call) keepTimeTold() {
	if !c.told || c.draft == nil {
		return
	}
	var slots []uint16
	for change := range c.draft.Changed() {
		if i, found := slices.BinarySearch(slots, change.Slot); !found && change.Slot != kv.Borrowed {
			slots = slices.Insert(slots, i, change.Slot)
		}
	}
	for _, slot := range slots {
		c.In(slot).SetAttribute(kv.TimeTold, binary.AppendUvarint(nil, uint64(c.micros)))
	}
}
