package survey

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

// clusterKeys is the keyspace of a plain address. It covers every slot, and asks each one's leader.
type clusterKeys struct{ Host }

// AskLeader has a plain address ask the leader of a slot, and returns the items of a reply that is an array.
func AskLeader(h Host, slot uint16, words ...string) (reply.Cursor, error) {
	b := &resp.Batch{Slot: slot, Read: words, CameRound: h.CameRound()}
	if err := h.Forward(b); err != nil {
		return new(reply.Values).Cursor(), err
	}
	items := b.Reply.Cursor()
	items.Next()
	return items, nil
}

func (c clusterKeys) scan(from cursor, q *scanQuery) (scanPage, error) {
	words := []string{"CLUSTER", "SCAN", fmt.Sprint(from), "MATCH", string(q.pattern), "COUNT", strconv.Itoa(q.count)}
	if q.typeName != "" {
		words = append(words, "TYPE", q.typeName)
	}
	items, err := AskLeader(c, from.slot(), words...)
	if err != nil {
		return scanPage{}, err
	}
	page := scanPage{next: cursorsEnd}
	if next, _ := resp.ParseInt(items.Next().Bytes); next != 0 {
		page.next = cursor(next)
	}
	for range items.Next().Int {
		key := items.Next().Bytes
		page.keys, page.seenBytes = append(page.keys, key), page.seenBytes+len(key)
	}
	// The leader does not say how many keys it passed over. Each step counts for one at least, which bounds their number.
	page.seen, page.full = max(1, len(page.keys)), page.next.position() != 0
	return page, nil
}

func (c clusterKeys) count(from uint16) (keys int64, next uint16, err error) {
	items, err := AskLeader(c, from, "CLUSTER", "COUNTKEYS", fmt.Sprint(from))
	next, keys = uint16(items.Next().Int), items.Next().Int
	if next == 0 {
		next = placement.Slots
	}
	return keys, next, err
}

// flush goes as a batch, so that it has a token. Otherwise a late attempt could delete what was written after the reply.
func (c clusterKeys) flush(from uint16) (keys int64, next uint16, err error) {
	return c.flushUpTo(from, placement.Slots-1)
}

func (c clusterKeys) flushUpTo(from, limit uint16) (keys int64, next uint16, err error) {
	_, next, err = c.count(from)
	if err != nil {
		return 0, 0, err
	}
	return c.flushRun(from, min(next, limit+1))
}

// flushRun makes do with the first slot if the others are no longer all in its group.
func (c clusterKeys) flushRun(from, next uint16) (_ int64, _ uint16, err error) {
	flush := command.New(command.FlushSlots, fmt.Sprint(next-1))
	b := &resp.Batch{Slot: from, Commands: flush.Encoded(), Writes: true, CameRound: c.CameRound()}
	err = c.Forward(b)
	if errors.Is(err, errRunDivided) && next > from+1 {
		return c.flushRun(from, from+1)
	}
	if err != nil {
		return 0, 0, err
	}
	return b.Reply.First().Int, next, nil
}
