package survey

import (
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// ListFeeds is `CLUSTER FEEDS slot`, which takes one step through the cluster's feeds. It replies with the
// next slot, or 0, and with the stream, prefix, last id and database of each feed before that. Last come the tallies of client.FeedCensus.
func ListFeeds(h Host, args [][]byte) ([]byte, error) {
	space, slot, err := keysFrom(h, args[2])
	if err != nil {
		return nil, err
	}
	if h.Forwards() {
		return h.Relay(slot, args)
	}
	reply, _, err := space.(localKeys).askRun(command.ListFeeds, slot, placement.Slots-1)
	if err != nil {
		return nil, err
	}
	items := reply.Cursor()
	all, next, feeds := int(items.Next().Int), items.Next().Int, int(items.Next().Int)
	out := resp.AppendArray(resp.AppendInt(resp.AppendArray(nil, 3), next%placement.Slots), feeds)
	for range feeds {
		out = resp.AppendArray(out, 4)
		for range 3 {
			out = resp.AppendBulk(out, items.Next().Bytes)
		}
		out = resp.AppendInt(out, items.Next().Int)
	}
	for out = resp.AppendArray(out, all-2-4*feeds); items.More(); {
		out = resp.AppendInt(out, items.Next().Int)
	}
	return out, nil
}
