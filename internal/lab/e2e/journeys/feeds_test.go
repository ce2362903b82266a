package journeys

import (
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// B1373. Each journey counts on three trains, and publishes on its home's slot. Whoever hears of it sells a seat on the last train at once.
func TestASaleFollowsTheJourneyThatCausedItInTheFeed(t *testing.T) {
	t.Parallel()
	const journeys = 200
	c := e2e.StartSteadyCluster(t, config)
	ctx, store := t.Context(), redis.NewClient(&redis.Options{Addr: c.Nodes[0].Plain, ReadTimeout: time.Minute, MaxRetries: -1})
	defer store.Close()
	for _, tag := range tags {
		e2e.NoError(t, store.Do(ctx, "FEED", "{"+tag+"}feed", "PREFIX", "{"+tag+"}seat").Err())
	}
	news := store.Subscribe(ctx, keyIn(1, "news"))
	defer news.Close()
	_, err := news.Receive(ctx)
	e2e.NoError(t, err)

	for n := 1; n <= journeys; n++ {
		sold := make(chan error, 1)
		go func() {
			_, err := store.TxPipelined(ctx, func(p redis.Pipeliner) error {
				p.MSet(ctx, keyIn(1, "seat"), n, keyIn(2, "seat"), n, keyIn(3, "seat"), n)
				return p.Publish(ctx, keyIn(1, "news"), n).Err()
			})
			sold <- err
		}()
		heard, err := news.ReceiveTimeout(ctx, 10*time.Second)
		if m, ok := heard.(*redis.Message); err != nil || !ok || m.Payload != strconv.Itoa(n) {
			t.Fatalf("journey %d was announced as %v: %v", n, heard, err)
		}
		e2e.NoError(t, store.Set(ctx, keyIn(3, "seat-after"), n, 0).Err())
		e2e.NoError(t, <-sold)
	}
	entries, err := store.XRange(ctx, keyIn(3, "feed"), "-", "+").Result()
	if err != nil || len(entries) != 2*journeys {
		t.Fatalf("the feed has %d entries: %v", len(entries), err)
	}
	for i, e := range entries {
		if e.Values["key"] != keyIn(3, []string{"seat", "seat-after"}[i%2]) {
			t.Fatalf("entry %d is %v", i, e.Values)
		}
	}
}
