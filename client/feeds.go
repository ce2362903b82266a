package client

import (
	"cmp"
	"context"
	"strconv"

	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/front/resp"
)

// A Feed is one that FEED has declared. Package [github.com/harrowgate/tappet/client/feed] reads it.
type Feed struct {
	Stream, Prefix, LastID string
	Database               uint8
}

// Feeds lists the feeds of every database, and misses none that exists throughout the call.
// It needs the cluster's own addresses, and not plain ones.
func (c *Client) Feeds(ctx context.Context) (all []Feed, _ error) {
	for slot, more := int64(0), true; more; more = slot != 0 {
		step := &resp.Batch{Slot: uint16(slot), Read: []string{"CLUSTER", "FEEDS", strconv.FormatInt(slot, 10)}}
		if result := c.await(ctx, &Call{Batch: step}); result.Err != nil {
			return nil, result.Err
		}
		items := step.Reply.Cursor()
		if head := items.Next(); head.Kind != typed.Array {
			return nil, CommandError(cmp.Or(string(head.Bytes), "ERR the list of feeds is not an array"))
		}
		slot = items.Next().Int
		for range items.Next().Int {
			items.Next()
			all = append(all, Feed{string(items.Next().Bytes), string(items.Next().Bytes), string(items.Next().Bytes), uint8(items.Next().Int)})
		}
	}
	return all, nil
}
