package survey

import (
	"iter"
	"math/rand/v2"
	"strconv"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// These commands cover the slots that the node leads, or at a plain address all of them.
var (
	DBSize    Command = survey(dbsize).onNode
	Keys      Command = survey(matchingKeys).onNode
	RandomKey Command = survey(randomKey).onNode
	FlushDB   Command = survey(flushKeyspace).onNode
)

// These are CLUSTER COUNTKEYS and CLUSTER FLUSHKEYS, which cover one group's range of slots.
var (
	CountKeys Command = tally(keyspace.count).bySlot
	FlushKeys Command = tally(keyspace.flush).bySlot
)

// A survey is a command that goes through a whole keyspace. It is not one instant across groups.
type survey func(space keyspace, args [][]byte) ([]byte, error)

// onNode makes a survey cover the slots that this node leads, or on a plain address all of them.
func (s survey) onNode(h Host, args [][]byte) ([]byte, error) {
	space, err := keyspaceOf(h, false)
	if err != nil {
		return nil, err
	}
	return s(space, args)
}

// A tally is keyspace.count or keyspace.flush.
type tally func(space keyspace, from uint16) (keys int64, next uint16, err error)

func (step tally) sum(space keyspace) (total int64, err error) {
	for slot := uint16(0); slot < placement.Slots; {
		keys, next, err := step(space, slot)
		if err != nil {
			return 0, err
		}
		total, slot = total+keys, next
	}
	return total, nil
}

// bySlot is `CLUSTER subcommand slot`, which takes one step. It replies with the next slot, or 0, and the number of keys.
func (step tally) bySlot(h Host, args [][]byte) ([]byte, error) {
	space, slot, err := keysFrom(h, args[2])
	if err != nil {
		return nil, err
	}
	keys, next, err := step(space, slot)
	return resp.AppendInt(resp.AppendInt(resp.AppendArray(nil, 2), int64(next%placement.Slots)), keys), err
}

// keysFrom is for a command that names a slot.
func keysFrom(h Host, arg []byte) (keyspace, uint16, error) {
	slot, err := ParseSlot(arg)
	if err != nil {
		return nil, 0, err
	}
	space, err := keyspaceOf(h, true)
	return space, slot, err
}

// ParseSlot reads an argument that names a slot.
func ParseSlot(arg []byte) (uint16, error) {
	slot, ok := resp.ParseInt(arg)
	if !ok || slot < 0 || slot >= placement.Slots {
		return 0, resp.ServerError("ERR Invalid slot")
	}
	return uint16(slot), nil
}

func dbsize(space keyspace, _ [][]byte) ([]byte, error) {
	keys, err := tally(keyspace.count).sum(space)
	return resp.AppendInt(nil, keys), err
}

// pages yields the matching keys from a cursor on, until it meets an error.
func pages(space keyspace, from cursor, q scanQuery) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		for at := max(from, cursorAt(q.first, 0)); at.slot() <= q.last; {
			page, err := space.scan(at, &q)
			if !yield(page.keys, err) || err != nil {
				return
			}
			if at = page.next; len(page.keys) == 0 { // Few keys may match, or be the user's.
				q.count = min(2*q.count, scanCountMax)
			}
		}
	}
}

// ListBytesMax bounds the reply of a command that lists keys with no cursor.
const ListBytesMax = 4 << 20

// listKeys replies with the first so many keys that match.
func listKeys(space keyspace, q scanQuery, most int64) ([]byte, error) {
	var items []byte
	var n int64
	for keys, err := range pages(space, 0, q) {
		if err != nil {
			return nil, err
		}
		for _, key := range keys[:min(int64(len(keys)), most-n)] {
			items = resp.AppendBulk(items, key)
			n++
		}
		if len(items) > ListBytesMax {
			return nil, resp.ServerError("ERR over 4 MiB of keys match; use SCAN")
		}
		if n == most {
			break
		}
	}
	return append(resp.AppendArray(nil, int(n)), items...), nil
}

// matchingKeys is KEYS.
func matchingKeys(space keyspace, args [][]byte) ([]byte, error) {
	q, err := newScanQuery(args[1], scanCountMax)
	if err != nil {
		return nil, err
	}
	return listKeys(space, q, ListBytesMax)
}

// randomKey picks among the first few keys after a random place. As in Redis, not all keys are equally likely.
func randomKey(space keyspace, _ [][]byte) ([]byte, error) {
	q := scanQuery{pattern: []byte("*"), count: 16, last: placement.Slots - 1}
	for _, from := range []cursor{rand.N[cursor](cursorsEnd), 0} {
		for keys, err := range pages(space, from, q) {
			if err != nil {
				return nil, err
			}
			if len(keys) > 0 {
				return resp.AppendBulk(nil, keys[rand.N(len(keys))]), nil
			}
		}
	}
	return nil, nil
}

// CountKeysInSlot is `CLUSTER COUNTKEYSINSLOT slot`.
func CountKeysInSlot(h Host, args [][]byte) ([]byte, error) {
	space, slot, err := keysFrom(h, args[2])
	if err != nil {
		return nil, err
	}
	if h.Forwards() {
		return h.Relay(slot, args)
	}
	reply, err := space.(localKeys).ask(slot, command.New(command.CountSlots, strconv.Itoa(int(slot))))
	if err != nil {
		return nil, err
	}
	return resp.AppendInt(nil, reply.First().Int), nil
}

// GetKeysInSlot is `CLUSTER GETKEYSINSLOT slot count`.
func GetKeysInSlot(h Host, args [][]byte) ([]byte, error) {
	space, slot, err := keysFrom(h, args[2])
	if err != nil {
		return nil, err
	}
	most, ok := resp.ParseInt(args[3])
	if !ok || most < 0 {
		return nil, resp.ServerError("ERR Invalid number of keys")
	}
	if h.Forwards() {
		return h.Relay(slot, args)
	}
	return listKeys(space, scanQuery{pattern: []byte("*"), count: int(min(most, scanCountMax)), first: slot, last: slot}, most)
}
