package command

import "github.com/harrowgate/tappet/internal/core/kv"

// ListFeeds takes a run of slots. It replies with an array: the slot to go on from, and then each feed's stream, prefix and last id.
const ListFeeds = "slots-feeds"

func init() {
	register(Row{Name: ListFeeds, Arity: 2, Flags: Read | WholeGroup | Internal, Run: listFeeds})
}

// listedFeedsMax ends a reply after the slot in which it is reached.
const listedFeedsMax = 128

func listFeeds(c *Call, args [][]byte) error {
	last := c.integer(args[1])
	if c.failed() || !c.requireRun(int64(last)) {
		return nil
	}
	var feeds []kv.Feed
	var ids []entryID
	own, next := c.Tx, last+1
	for c.Tx = range own.Through(uint16(last)) {
		if len(feeds) >= listedFeedsMax {
			next = int(c.Slot())
			break
		}
		for _, f := range c.Declarations().Feeds {
			feeds, ids = append(feeds, f), append(ids, c.openFeed(f).next.previous())
		}
	}
	c.Tx = own
	c.Reply.Array(1 + 3*len(feeds))
	c.Reply.Int(int64(next))
	for i, f := range feeds {
		c.Reply.Bulk(f.Stream)
		c.Reply.Bulk(f.Prefix)
		c.showID(ids[i])
	}
	return nil
}
