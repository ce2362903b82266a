package command

import (
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// These commands deal with many slots of a group. Nodes make SCAN and its kin out of them, and backups.
// A run of slots begins at the batch's slot, and the first argument is its last one.
const (
	// Count replies with the number of keys in the group.
	Count = "group-count"
	// CountSlots replies with the number of keys in a run of slots.
	CountSlots = "slots-count"
	// FlushSlots deletes the keys in a run of slots, and replies with their number.
	FlushSlots = "slots-flush"
	// Scan takes a run of slots, a position in the first of them and a count, and finds about so many keys.
	// It replies with an array: the slot and the position to go on from, and then each key with its kv.Type and its kv.Found.Place.
	Scan = "slots-scan"
	// Freeze replies with the committed state, in Reply.Frozen. It may take the number of a Hush, which must have lasted, and which it ends.
	Freeze = "group-freeze"
)

func init() {
	const surveys = Read | WholeGroup | Internal
	register(
		Row{Name: Count, Arity: 1, Flags: surveys | AnySlot, Run: countGroup},
		Row{Name: CountSlots, Arity: 2, Flags: surveys, Run: countSlots},
		Row{Name: FlushSlots, Arity: 2, Flags: Write | Admin | WholeGroup | Internal, Run: flushSlots},
		Row{Name: Scan, Arity: 4, Flags: surveys, Run: scanSlots},
		Row{Name: Freeze, Arity: -1, Flags: surveys | AnySlot, Run: freeze},
	)
}

// is reports whether the batch is the named command about a whole group.
func (b *Batch) is(name string) bool { return b.WholeGroup() && b.rows[0].Name == name }

func countGroup(c *Call, _ [][]byte) error {
	c.awaitEarlierLoans(allSlots)
	c.Reply.Int(int64(c.countGroup()))
	return nil
}

func (c *Call) countGroup() int {
	if c.draft != nil {
		return c.draft.Count()
	}
	return c.state.Count()
}

func countSlots(c *Call, args [][]byte) error {
	run, err := c.parseRun(args[1])
	if err == nil {
		c.tallySlots(run, func(kv.Tx) {})
	}
	return err
}

func flushSlots(c *Call, args [][]byte) error {
	run, err := c.parseRun(args[1])
	if err == nil && c.drained(run) {
		if c.tallySlots(run, kv.Tx.Flush); c.Reply.Err == OK {
			c.noteFlush(run.Last)
		}
	}
	return err
}

const errRun Failure = "ERR a run of slots must end at a slot, and not before it begins"

func (c *Call) parseRun(lastSlot []byte) (placement.SlotRange, error) {
	last, ok := wire.ParseInt(lastSlot)
	if !ok || last < int64(c.Slot()) || last >= kv.Slots {
		return placement.SlotRange{}, errRun
	}
	return placement.SlotRange{First: c.Slot(), Last: uint16(last)}, nil
}

// tallySlots counts the keys of each slot in a run, and then visits it.
func (c *Call) tallySlots(run placement.SlotRange, visit func(kv.Tx)) {
	if !c.requireRun(run) {
		return
	}
	keys := 0
	for slot := range c.Through(run.Last) {
		keys += slot.Count()
		visit(slot)
	}
	c.Reply.Int(int64(keys))
}

// requireRun fails the batch unless the group serves the whole run, which may come from an old table of slots.
// No table has unmoved slots in one range with slots that were taken, so such slots are another group's.
func (c *Call) requireRun(run placement.SlotRange) bool {
	c.awaitEarlierLoans(run)
	if !c.ServesAlike(run) {
		c.Reply.Err = RunDivided
		return false
	}
	return true
}

func scanSlots(c *Call, args [][]byte) error {
	run, err := c.parseRun(args[1])
	if err != nil {
		return err
	}
	position, positionOK := wire.ParseInt(args[2])
	count, countOK := wire.ParseInt(args[3])
	if !positionOK || !countOK {
		return ErrNotInteger
	}
	found := make([]kv.Found, 0, min(max(count, 0), scanMembersMax)+1)
	slot, next := c.ScanOnward(run.Last, uint32(position), int(count), func(f kv.Found) { found = append(found, f) })
	// A run may have thousands of slots, and the reply says nothing of those after the one at which the next call begins.
	if run.Last = min(run.Last, slot); !c.requireRun(run) {
		return nil
	}
	const numbersBytes = 12 // A key's length, its type and its place take about so many.
	bytes := 0
	for i := range found {
		bytes += len(found[i].Key) + numbersBytes
	}
	if need := c.Reply.Outgrows(bytes); need > 0 {
		c.Reply.MoveTo(make([]byte, 0, need))
	}
	c.Reply.Array(2 + 3*len(found))
	c.Reply.Int(int64(slot))
	c.Reply.Int(int64(next))
	for _, f := range found {
		c.Reply.Bulk(f.Key)
		c.Reply.Int(int64(f.Type))
		c.Reply.Int(int64(f.Place()))
	}
	return nil
}

func freeze(c *Call, args [][]byte) error {
	if c.state == nil {
		c.Reply.Err = Malformed
		return nil
	}
	if len(args) > 1 && !c.unhush(int64(c.integer(args[1]))) {
		c.Reply.Err = HushLapsed
		return nil
	}
	c.Reply.Frozen = c.state.Freeze()
	c.Reply.OK()
	return nil
}
