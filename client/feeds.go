package client

import (
	"cmp"
	"context"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/placement"
	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/resp"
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
func (c *Client) Feeds(ctx context.Context) ([]Feed, error) {
	census, err := c.FeedCensus(ctx)
	return census.Feeds, err
}

// A FeedCensus also has a tally for each slot that has ever had a feed, taken at the same instant as that slot's feeds.
// By two of them, `tappet changes` can tell that a feed has come and gone in between.
type FeedCensus struct {
	Feeds   []Feed
	Tallies map[uint16]FeedTally
	// Unlisted has the slots that an error may have kept out, in order.
	Unlisted []uint16
}

// A FeedTally stands for the feeds that have been declared in a slot. Declared is the sum of their first eras, and the ids of any later one begin with more than Era.
type FeedTally struct {
	Era      uint64 `json:"era"`
	Declared uint64 `json:"declared"`
}

// FeedCensus is like [Client.Feeds].
func (c *Client) FeedCensus(ctx context.Context) (FeedCensus, error) {
	var bounds []int64 // The routes only say how to share the work out. They may be stale.
	for slot := range uint16(placement.Slots) {
		if slot == 0 || c.core().Group(slot) == slot {
			bounds = append(bounds, int64(slot))
		}
	}
	lists := make([]FeedCensus, len(bounds))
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
	all, seen := FeedCensus{Tallies: map[uint16]FeedTally{}}, map[Feed]bool{}
	for _, list := range lists {
		for _, f := range list.Feeds {
			if name := (Feed{Stream: f.Stream, Database: f.Database}); !seen[name] {
				seen[name], all.Feeds = true, append(all.Feeds, f)
			}
		}
		all.Unlisted = append(all.Unlisted, list.Unlisted...)
		for slot, tally := range list.Tallies {
			all.Tallies[slot] = cmp.Or(all.Tallies[slot], tally)
		}
	}
	return all, err
}

// feedsOf lists the feeds from one slot up to another, and perhaps some beyond it.
func (c *Client) feedsOf(ctx context.Context, first, end int64) (all FeedCensus, _ error) {
	all.Tallies = map[uint16]FeedTally{}
	slot := first
	defer func() {
		for ; slot < end; slot++ {
			all.Unlisted = append(all.Unlisted, uint16(slot))
		}
	}()
	for slot < end {
		step := &resp.Batch{Slot: uint16(slot), Read: []string{"CLUSTER", "FEEDS", strconv.FormatInt(slot, 10)}}
		if result := c.core().Await(ctx, &dispatch.Call{Batch: step}); result.Err != nil {
			return all, result.Err
		}
		items := step.Reply.Cursor()
		if head := items.Next(); head.Kind != typed.Array {
			return all, CommandError(cmp.Or(string(head.Bytes), "ERR the list of feeds is not an array"))
		}
		slot = cmp.Or(items.Next().Int, placement.Slots)
		for range items.Next().Int {
			items.Next()
			all.Feeds = append(all.Feeds, Feed{string(items.Next().Bytes), string(items.Next().Bytes), string(items.Next().Bytes), uint8(items.Next().Int)})
		}
		for range items.Next().Int / 3 {
			number := uint16(items.Next().Int)
			all.Tallies[number] = FeedTally{uint64(items.Next().Int), uint64(items.Next().Int)}
		}
	}
	return all, nil
}
