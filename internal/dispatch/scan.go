package dispatch

import (
	"cmp"
	"context"
	"iter"
	"strconv"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

// cursorSlotShift is where the cursor of CLUSTER SCAN has its slot.
const cursorSlotShift = 20

// Scan yields the keys that match a pattern in the slots from first to last, a page at a time. It ends after an error.
func (c *Client) Scan(ctx context.Context, pattern string, first, last uint16) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		for cursor, more := int64(first)<<cursorSlotShift, true; more; {
			step := &resp.Batch{
				Slot: uint16(cursor >> cursorSlotShift),
				Read: []string{"CLUSTER", "SCAN", strconv.FormatInt(cursor, 10), "MATCH", pattern, "COUNT", "1000"},
			}
			var keys []string
			err := c.Await(ctx, &Call{Batch: step}).Err
			if err == nil {
				keys, cursor, err = readPage(step.Reply.Cursor(), last)
			}
			more = yield(keys, err) && err == nil && cursor != 0 && cursor>>cursorSlotShift <= int64(last)
		}
	}
}

// readPage leaves out the keys of slots after last, since a node fills its page from any that it leads.
func readPage(items reply.Cursor, last uint16) (keys []string, next int64, _ error) {
	if head := items.Next(); head.Kind != reply.Array {
		return nil, 0, resp.ServerError(cmp.Or(string(head.Bytes), "ERR the reply to a scan is not an array"))
	}
	next, err := strconv.ParseInt(string(items.Next().Bytes), 10, 64)
	for range items.Next().Int {
		if key := items.Next().Bytes; placement.Slot(key) <= last {
			keys = append(keys, string(key))
		}
	}
	return keys, next, err
}
