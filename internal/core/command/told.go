package command

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// Each slot keeps the TIME that its last writer was told, if that asked. So the next gets a later one, even from another leader or another group.
// If that time is far ahead of the clocks, no answer is both later and right, and TIME is refused until they catch up or an operator resets it.

// ResetTime has the group's slots forget each TIME that is too far ahead to go on from. It replies with the number of those slots.
const ResetTime = "group-reset-time"

func init() {
	register(Row{Name: ResetTime, Arity: 1, Flags: Write | Internal | WholeGroup | AnySlot | Dated, Run: resetTime})
}

const errTimeWentBack Failure = "ERR an earlier script or transaction on these keys' slots got a TIME that is over a second ahead of this group's clocks; " +
	"set the clocks right, and then wait until that time or run 'tappet time reset'; nothing was done"

// timeTold returns the TIME that a slot keeps, or 0.
func timeTold(tx kv.Tx) int64 {
	micros, _ := binary.Uvarint(tx.Attribute(kv.TimeTold))
	return int64(micros)
}

// timeToldIn returns the latest TIME that the slots of a lender's keys keep.
func (c *Call) timeToldIn(keys []lentKey) (micros int64) {
	for _, k := range keys {
		micros = max(micros, timeTold(c.In(k.slot)))
	}
	return micros
}

// tell returns the batch's TIME. If there is none to give, it fails the whole request.
// A batch that runs again for the keys that it has found gets the same TIME as before, unless one of its slots has since kept a later one.
func (c *Call) tell() (micros int64) {
	if !c.told && (c.state != nil || c.draft != nil) {
		latest := max(c.lendersTold, timeTold(c.Tx))
		if b := c.Batch.Borrowing; b != nil {
			for _, k := range b.keys {
				if k.part == nil {
					latest = max(latest, timeTold(c.In(k.slot)))
				}
			}
		}
		if c.isFarAhead(latest + 1) {
			c.lackTime(errTimeWentBack)
			return 0
		}
		if c.micros = max(c.micros, latest+1); c.mayRepeatTime() {
			c.sidestep()
		}
		if c.firstTold = c.Batch.firstTold; c.firstTold <= latest || c.firstTold > c.micros {
			c.firstTold = c.micros
		}
		c.heldBack = c.micros - c.firstTold
	}
	c.told = true
	return c.latestTold()
}

// keepTimesForRerun is for a run that has come to undeclared keys. It may have named those by the time, or by a new id of a stream.
func (c *Call) keepTimesForRerun() {
	if c.Batch.firstWall = cmp.Or(c.Batch.firstWall, c.wall); c.told {
		c.Batch.firstTold = c.firstTold
	}
}

// millisForID returns the Unix time for a new id of a stream. That is never before a TIME that the run has had.
func (c *Call) millisForID() int64 {
	millis := cmp.Or(c.Batch.firstWall, c.wall)
	if c.told {
		millis = max(millis, c.latestTold()/1000)
	}
	return min(millis, c.wall)
}

func (c *Call) latestTold() int64 { return c.micros - c.heldBack }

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
	if c.told && c.draft != nil {
		c.keepTime(c.latestTold())
	}
}

// keepTime has each slot that the batch has changed keep a TIME, unless it has a later one.
func (c *Call) keepTime(micros int64) {
	var slots []uint16
	for change := range c.draft.Changed() {
		if i, found := slices.BinarySearch(slots, change.Slot); !found && change.Slot != kv.Borrowed {
			slots = slices.Insert(slots, i, change.Slot)
		}
	}
	for _, slot := range slots {
		if tx := c.In(slot); micros > timeTold(tx) {
			tx.SetAttribute(kv.TimeTold, binary.AppendUvarint(nil, uint64(micros)))
		}
	}
}

func resetTime(c *Call, _ [][]byte) error {
	var forgotten int64
	for slot := range uint16(kv.Slots) {
		if tx := c.In(slot); c.isFarAhead(timeTold(tx)+1) && tx.Serves() {
			c.unfollowed = max(c.unfollowed, timeTold(tx))
			tx.SetAttribute(kv.TimeTold, nil)
			forgotten++
		}
	}
	c.Reply.Int(forgotten)
	return nil
}
