package client

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/placement"
	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/front/resp"
)

// A Feed is one that FEED has declared. Package [github.com/harrowgate/tappet/client/feed] reads it.
type Feed struct {
	Stream, Prefix, LastID string
	Database               uint8
}

// listingsMax bounds the groups that are asked at a time.
const listingsMax = 256

// Feeds lists the feeds of every database, and misses none that exists throughout the call.
// If some groups do not answer, it returns an error together with the feeds of the others.
func (c *Client) Feeds(ctx context.Context) (all []Feed, _ error) {
	var bounds []int64 // The routes only say how to share the work out. They may be stale.
	for slot := range uint16(placement.Slots) {
		if slot == 0 || c.routes.group(slot) == slot {
			bounds = append(bounds, int64(slot))
		}
	}
	lists := make([][]Feed, len(bounds))
	bounds = append(bounds, placement.Slots)
	var listers errgroup.Group
	listers.SetLimit(listingsMax)
	for i := range lists {
		listers.Go(func() (err error) {
			lists[i], err = c.feedsOf(ctx, bounds[i], bounds[i+1])
			return err
		})
	}
	err := listers.Wait()
	seen := map[Feed]bool{}
	for _, f := range slices.Concat(lists...) {
		if name := (Feed{Stream: f.Stream, Database: f.Database}); !seen[name] {
			seen[name], all = true, append(all, f)
		}
	}
	return all, err
}

// feedsOf lists the feeds from one slot up to another, and perhaps some beyond it.
func (c *Client) feedsOf(ctx context.Context, first, end int64) (all []Feed, _ error) {
	for slot := first; slot < end; {
		step := &resp.Batch{Slot: uint16(slot), Read: []string{"CLUSTER", "FEEDS", strconv.FormatInt(slot, 10)}}
		if result := c.await(ctx, &Call{Batch: step}); result.Err != nil {
			return all, result.Err
		}
		items := step.Reply.Cursor()
		if head := items.Next(); head.Kind != typed.Array {
			return all, CommandError(cmp.Or(string(head.Bytes), "ERR the list of feeds is not an array"))
		}
		slot = cmp.Or(items.Next().Int, placement.Slots)
		for range items.Next().Int {
			items.Next()
			all = append(all, Feed{string(items.Next().Bytes), string(items.Next().Bytes), string(items.Next().Bytes), uint8(items.Next().Int)})
		}
	}
	return all, nil
}
