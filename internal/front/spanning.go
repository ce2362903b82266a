package front

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/script"
)

// A request across slots reaches most of its keys by way of another group, so no group can keep its place in a pipeline.
// Instead it waits here for the connection's earlier requests on any of its slots, and later ones on those slots wait for it.

// A slotSet has a bit for each slot.
type slotSet [(placement.AllSlots + 63) / 64]uint64

func (s *slotSet) add(slot uint16)      { s[slot/64] |= 1 << (slot % 64) }
func (s *slotSet) has(slot uint16) bool { return s != nil && s[slot/64]&(1<<(slot%64)) != 0 }

func (s *slotSet) isFull() bool { return s != nil && *s == everySlot }

var everySlot = slotSet(slices.Repeat([]uint64{math.MaxUint64}, len(slotSet{})))

// roams reports whether a command runs a script that may turn out to use any slot, and so counts as spanning them all.
func (c *conn) roams(p *command.Parsed) bool {
	switch {
	case c.inMulti() && isExec(p.Row):
		return c.txn.roams
	case p.Row.Flags&command.Scripted == 0 || p.Row.Name == "script" || c.database != 0 || c.unordered:
		return false
	}
	keys := p.Keys
	if string(p.Args[2]) == "0" {
		keys = nil // The key after ONCE is not one of the script's.
	}
	return script.MayRoam(keys, func() *script.Script {
		if p.Row.CallsFunction() { // Only a group has its text.
			return nil
		}
		if strings.HasPrefix(p.Row.Name, "evalsha") {
			return c.server.scripts.get(bytes.ToLower(p.Args[1]))
		}
		s, _ := c.server.scripts.load(p.Args[1], c.server.config.Log) // Taking the command gives the error.
		return s
	})
}

// noteRoaming is for such a command, when it is about to be taken.
func (c *conn) noteRoaming(p *command.Parsed) {
	if c.inMulti() && !isExec(p.Row) {
		c.txn.roams = true
	} else {
		c.spanned = new(everySlot)
	}
}

// keepsPlace reports whether a call that spans slots has to stay in order. If so, it notes the slots.
func (c *conn) keepsPlace(k *call) bool {
	if c.unordered || k.version == resp.Exact {
		return false
	}
	if c.spanned == nil {
		c.spanned = new(slotSet)
	}
	for slot := range k.Slots() {
		c.spanned.add(slot)
	}
	return true
}

// mayOvertake reports whether a command has a slot in common with a call that is unanswered, and one of the two spans slots.
func (c *conn) mayOvertake(p *command.Parsed, roams bool) bool {
	switch {
	case c.head == nil, c.spanned == nil && !roams && !c.wouldSpan(p), c.inMulti() && !isExec(p.Row):
		return false
	case roams:
		return true
	}
	var own slotSet
	for slot := range c.slotsOf(p) {
		if own.add(slot); c.spanned.has(slot) {
			return true
		}
	}
	if !c.wouldSpan(p) {
		return false
	}
	for k := c.head; k != nil; k = k.next {
		if !k.done && own.has(k.Slot) {
			return true
		}
	}
	return false
}

func (c *conn) wouldSpan(p *command.Parsed) (spans bool) {
	switch {
	case c.unordered:
	case c.inMulti():
		spans = isExec(p.Row) && (c.txn.Spans() || c.txn.leftBy(p))
	case len(p.Keys) > 1:
		_, spans = p.Slot(c.database)
	}
	return spans
}

// slotsOf yields those of a command, or of the transaction that it ends.
func (c *conn) slotsOf(p *command.Parsed) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for _, key := range p.Keys {
			if !yield(c.database.Slot(key)) {
				return
			}
		}
		if c.inMulti() {
			c.txn.Slots()(yield)
		}
	}
}
