package feeds

import (
	"testing"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// B808.
func TestWatchTakesOnlyAFeedOfTheWholeTrain(t *testing.T) {
	t.Parallel()
	store := e2e.DialStore(t, e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1}), client.Options{})
	_, err := store.Send(t.Context(), "FEED", "{t1}:feed", "PREFIX", "{t1}:seat:")
	e2e.NoError(t, err)
	_, err = store.Send(t.Context(), "XADD", "{t2}:feed", "*", "f", "v")
	e2e.NoError(t, err)
	for seat, covered := range map[string]bool{"{t1}:seat:4": true, "{t1}:4A": false, "{t2}:4A": false, "{t3}:4A": true} {
		for _, err := range booking.NewDesk(store).Watch(t.Context(), booking.Train{Rows: [][]string{{seat}}}) {
			if (err == nil) != covered {
				t.Errorf("%s: %v", seat, err)
			}
			break
		}
	}
}

// B817. A client goes round an unreachable leader by a plain address.
func TestAPlainAddressListsFeeds(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 4, Plain: true})
	options := c.ClientOptions()
	options.Addrs = []string{c.Nodes[0].Plain}
	store, err := client.Dial(t.Context(), options)
	e2e.NoError(t, err)
	defer store.Close()
	for _, tag := range []string{"{a}", "{b}", "{c}"} {
		_, err = store.Send(t.Context(), "FEED", tag+"feed", "PREFIX", tag)
		e2e.NoError(t, err)
	}
	if feeds, err := store.Feeds(t.Context()); err != nil || len(feeds) != 3 {
		t.Errorf("%v, %v", feeds, err)
	}
}
