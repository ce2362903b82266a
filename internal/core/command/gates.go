package command

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A gate keeps new loans out of some slots, so that a command which needs there to be none does not wait for ever.
// It is only in its leader's memory, and it lapses. It is older than any batch, so none that may hold loans waits for it.
type gate struct {
	Lock
	slots       placement.SlotRange
	owner       time.Duration // The first run of the batch that hushes.
	from, until time.Duration
	hushes      bool
}

const (
	// drainTime is how long a gate stays closed after a batch has begun to wait at it. That outlasts the batch's deadline, until it comes again.
	drainTime = 2200 * time.Millisecond
	// StuckAfter is the age at which a loan or a pause is past explaining by slow disks and links. No gate is kept closed for the sake of such a loan.
	StuckAfter = 4 * time.Second
)

const (
	// Hush takes a number of milliseconds. For that long, or until a Freeze, the group lends nothing, runs no write across
	// slots, and neither takes nor drops slots. Once it has no loan, it replies with the number that the Freeze is to quote.
	Hush = "group-hush"
	// Crossed replies with kv.Tx.CrossedAt.
	Crossed = "group-crossed"

	hushTimeMax = 10 * time.Second
)

func init() {
	register(
		Row{Name: Hush, Arity: 2, Flags: Read | Watches | Internal | AnySlot, Run: hush},
		Row{Name: Crossed, Arity: 1, Flags: Read | Internal | AnySlot, Run: func(c *Call, _ [][]byte) error {
			c.Reply.Int(int64(c.CrossedAt()))
			return nil
		}},
	)
}

func (ls *loans) lapse(now time.Duration) {
	ls.gates = slices.DeleteFunc(ls.gates, func(g *gate) bool {
		if g.until <= now {
			g.endedAt, ls.unlocked = now, true
		}
		return g.Ended()
	})
}

// ownHush returns the gate that the batch has closed in an earlier run, or else closes one.
func (c *Call) ownHush(length time.Duration) *gate {
	c.Batch.firstRun = cmp.Or(c.Batch.firstRun, c.logTime)
	for _, g := range c.loans.gates {
		if g.hushes && g.owner == c.Batch.firstRun {
			return g
		}
	}
	g := &gate{slots: allSlots, owner: c.Batch.firstRun, from: c.logTime, until: c.logTime + length, hushes: true}
	c.loans.gates = append(c.loans.gates, g)
	return g
}

func (c *Call) openGate(g *gate) {
	g.until = 0
	c.loans.lapse(c.logTime)
}

// drained reports whether the slots have no loans. Otherwise the batch waits for that, and no new loans are made meanwhile.
func (c *Call) drained(slots placement.SlotRange) bool {
	if c.meetsLoans(slots, c.logTime-StuckAfter) {
		return false
	}
	g := c.gateOf(slots)
	if c.meetsLoans(slots, math.MaxInt64) {
		g.until = c.logTime + drainTime
		return false
	}
	c.openGate(g)
	return true
}

// gateOf returns the gate that all batches share which wait for these slots to be drained.
func (c *Call) gateOf(slots placement.SlotRange) *gate {
	for _, g := range c.loans.gates {
		if !g.hushes && !g.brakes && g.slots == slots {
			return g
		}
	}
	g := &gate{slots: slots}
	c.loans.gates = append(c.loans.gates, g)
	return g
}

// awaitUnhushed stops the batch if a backup has hushed the group.
func (c *Call) awaitUnhushed() {
	for _, g := range c.loans.gates {
		if g.hushes {
			c.meet(&g.Lock)
		}
	}
}

func hush(c *Call, args [][]byte) error {
	millis := min(int64(c.integer(args[1])), hushTimeMax.Milliseconds())
	g := c.ownHush(time.Duration(millis) * time.Millisecond)
	c.meetsLoans(allSlots, math.MaxInt64)
	c.Reply.Int(c.numberOf(g))
	return nil
}

// numberOf names a gate among those of all leaderships. The result is positive.
func (c *Call) numberOf(g *gate) int64 { return int64(c.watched.leadership>>2) + int64(g.from) }

// unhush reports whether the hush with this number has lasted until now, and ends it.
func (c *Call) unhush(number int64) bool {
	i := slices.IndexFunc(c.loans.gates, func(g *gate) bool { return g.hushes && c.numberOf(g) == number })
	if i >= 0 {
		c.openGate(c.loans.gates[i])
	}
	return i >= 0
}
