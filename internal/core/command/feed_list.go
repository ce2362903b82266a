package command

import (
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// ListFeeds takes a run of slots, with the databases whose homes they are. It replies with an array:
// the slot to go on from, and the number of feeds. Each feed's stream, prefix, last id and database follow.
// Then comes the number, the era and the count of declarations of each slot that has ever had a feed.
const ListFeeds = "slots-feeds"

func init() {
	register(Row{Name: ListFeeds, Arity: 2, Flags: Read | WholeGroup | Internal, Run: listFeeds})
}

// listedFeedsMax ends a reply after the slot in which it is reached.
const listedFeedsMax = 128

func listFeeds(c *Call, args [][]byte) error {
	run, err := c.parseRun(args[1])
	if err != nil || !c.requireRun(run) {
		return err
	}
	own := c.Tx
	slots, count, next := slotsWithFeeds(own, run.Last)
	c.Reply.Array(2 + 4*count + 3*len(slots))
	c.Reply.Int(int64(next))
	c.Reply.Count(count)
	for _, c.Tx = range slots {
		for _, f := range c.Declarations().Feeds {
			c.Reply.Bulk(f.Stream)
			c.Reply.Bulk(f.Prefix)
			c.showID(c.openFeed(f).next.previous())
			c.Reply.Int(int64(placement.DatabaseOf(c.Slot())))
		}
	}
	c.Tx = own
	for _, tx := range slots {
		c.Reply.Int(int64(tx.Slot()))
		c.Reply.Int(int64(tx.Declarations().Era))
		c.Reply.Int(int64(tx.Declarations().EraSum))
	}
	return nil
}

// slotsWithFeeds stops before the home of any further database that has had feeds, so that a reply has those of only one.
func slotsWithFeeds(first kv.Tx, last uint16) (slots []kv.Tx, feeds int, next uint16) {
	add := func(tx kv.Tx) {
		if d := tx.Declarations(); d.Era > 0 {
			slots, feeds = append(slots, tx), feeds+len(d.Feeds)
		}
	}
	for d := placement.Database(1); d < placement.Databases; d++ {
		database := first.In(d.Slot(nil))
		if home := placement.Home(database.Slot()); home == first.Slot() {
			add(database)
		} else if home > first.Slot() && database.Declarations().Era > 0 {
			last = min(last, home-1)
		}
	}
	for tx := range first.EverDeclared(last) {
		if max(feeds, len(slots)/8) >= listedFeedsMax && tx.Slot() > first.Slot() {
			return slots, feeds, tx.Slot()
		}
		add(tx)
	}
	return slots, feeds, last + 1
}
