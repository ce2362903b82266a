package command

import (
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// ListFeeds takes a run of slots, with the databases whose homes they are. It replies with an array:
// the slot to go on from, and then each feed's stream, prefix, last id and database.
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
	c.Reply.Array(1 + 4*count)
	c.Reply.Int(int64(next))
	for _, c.Tx = range slots {
		for _, f := range c.Declarations().Feeds {
			c.Reply.Bulk(f.Stream)
			c.Reply.Bulk(f.Prefix)
			c.showID(c.openFeed(f).next.previous())
			c.Reply.Int(int64(placement.DatabaseOf(c.Slot())))
		}
	}
	c.Tx = own
	return nil
}

// slotsWithFeeds stops before the home of any further database that has feeds, so that a reply has those of only one.
func slotsWithFeeds(first kv.Tx, last uint16) (slots []kv.Tx, feeds int, next uint16) {
	add := func(tx kv.Tx) {
		if n := len(tx.Declarations().Feeds); n > 0 {
			slots, feeds = append(slots, tx), feeds+n
		}
	}
	for d := placement.Database(1); d < placement.Databases; d++ {
		database := first.In(d.Slot(nil))
		if home := placement.Home(database.Slot()); home == first.Slot() {
			add(database)
		} else if home > first.Slot() && len(database.Declarations().Feeds) > 0 {
			last = min(last, home-1)
		}
	}
	for tx := range first.Through(last) {
		if feeds >= listedFeedsMax && tx.Slot() > first.Slot() {
			return slots, feeds, tx.Slot()
		}
		add(tx)
	}
	return slots, feeds, last + 1
}
