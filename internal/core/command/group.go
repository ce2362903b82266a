package command

import (
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// These commands read a group as a whole. Nodes make DBSIZE, SCAN and backups out of them.
const (
	// Count replies with the number of keys.
	Count = "group-count"
	// Scan takes a position and a count, and finds about so many keys, from that position in the batch's slot on through
	// later slots. It replies with an array: the slot and the position to go on from, and then each key and its kv.Type.
	// The slot is -1 at the end of the group.
	Scan = "group-scan"
	// Freeze replies with the committed state, in Reply.Frozen.
	Freeze = "group-freeze"
)

func init() {
	const surveys = Read | WholeGroup | Internal
	register(
		Row{Name: Count, Arity: 1, Flags: surveys, Run: countGroup},
		Row{Name: Scan, Arity: 3, Flags: surveys, Run: scanGroup},
		Row{Name: Freeze, Arity: 1, Flags: surveys, Run: freeze},
	)
}

// is reports whether the batch is the named command about a whole group.
func (b *Batch) is(name string) bool { return b.WholeGroup() && b.rows[0].Name == name }

func countGroup(c *Call, _ [][]byte) error {
	c.Reply.Int(int64(c.countGroup()))
	return nil
}

func (c *Call) countGroup() int {
	if c.draft != nil {
		return c.draft.Count()
	}
	return c.state.Count()
}

func scanGroup(c *Call, args [][]byte) error {
	position, positionOK := wire.ParseInt(args[1])
	count, countOK := wire.ParseInt(args[2])
	if !positionOK || !countOK {
		return ErrNotInteger
	}
	var keys [][]byte
	var types []kv.Type
	slot, next := c.ScanOnward(uint32(position), int(count), func(key []byte, t kv.Type) {
		keys, types = append(keys, key), append(types, t)
	})
	c.Reply.Array(2 + 2*len(keys))
	c.Reply.Int(int64(slot))
	c.Reply.Int(int64(next))
	for i, key := range keys {
		c.Reply.Bulk(key)
		c.Reply.Int(int64(types[i]))
	}
	return nil
}

func freeze(c *Call, _ [][]byte) error {
	if c.state == nil {
		c.Reply.Err = Malformed
		return nil
	}
	c.Reply.Frozen = c.state.Freeze()
	c.Reply.OK()
	return nil
}
