package command

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// A lent key's change takes effect at its home, and reaches its feed only with the Return. So a write to another key of the feed
// gives way to the loans that were open when it came. See L22 of spec/lending.md.

// followEarlierLoans stops a batch that is about to append to a feed of the current slot, if such a loan is still fresh.
func (c *Call) followEarlierLoans(f kv.Feed) {
	if b := c.Batch; b == nil || !b.GivesWay || b.Letter != nil || b.Blocking.Woken {
		return
	}
	covered := func(k lentKey) bool { return k.slot == c.Slot() && f.Covers(k.key) }
	for _, l := range slices.Backward(c.loans.all) {
		if l.stamp <= c.logTime-c.Batch.SinceArrival && !l.fresh.Ended() && slices.ContainsFunc(l.keys, covered) {
			c.meet(&l.fresh)
			return
		}
	}
}
