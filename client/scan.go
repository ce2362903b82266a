package client

import (
	"cmp"
	"context"
	"iter"
	"strconv"

	"github.com/harrowgate/tappet/internal/core/placement"
	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

// cursorSlotShift is where the cursor of CLUSTER SCAN has its slot.
const cursorSlotShift = 20

// Scan yields the keys of the whole cluster that match a Redis pattern, in no particular order. A key that is present
// throughout comes exactly once, even if nodes fail or leaders move meanwhile. If a step gets no answer in time, Scan yields the error and stops.
//
// A pattern with a tag before its first wildcard, such as "{train:12}:seat:*", reads only that tag's slot.
func (c *Client) Scan(ctx context.Context, pattern string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		first, _ := placement.PatternSlots([]byte(pattern))
		for cursor, more := int64(first)<<cursorSlotShift, true; more; more = cursor != 0 {
			keys, next, err := c.scanStep(ctx, cursor, pattern)
			if err != nil {
				yield("", err)
				return
			}
			for _, key := range keys {
				if !yield(key, nil) {
					return
				}
			}
			cursor = next
		}
	}
}

func (c *Client) scanStep(ctx context.Context, cursor int64, pattern string) (keys []string, next int64, _ error) {
	step := &resp.Batch{
		Slot: uint16(cursor >> cursorSlotShift),
		Read: []string{"CLUSTER", "SCAN", strconv.FormatInt(cursor, 10), "MATCH", pattern, "COUNT", "1000"},
	}
	if result := c.await(ctx, &Call{Batch: step}); result.Err != nil {
		return nil, 0, result.Err
	}
	items := step.Reply.Cursor()
	if head := items.Next(); head.Kind != typed.Array {
		return nil, 0, CommandError(cmp.Or(string(head.Bytes), "ERR the reply to a scan is not an array"))
	}
	next, err := strconv.ParseInt(string(items.Next().Bytes), 10, 64)
	for range items.Next().Int {
		keys = append(keys, string(items.Next().Bytes))
	}
	return keys, next, err
}
