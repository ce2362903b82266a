package salvage

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// Each buyer writes one number to five keys, so whenever the nodes are killed, most have loans open or Returns on their way.
func TestASalvagedClusterHasAllOfEachWriteAcrossGroups(t *testing.T) {
	t.Parallel()
	keysOf := func(buyer int) (keys []string) {
		for train := range 5 {
			keys = append(keys, fmt.Sprint("train:", train, ":buyer:", buyer))
		}
		return keys
	}
	c := start(t, 3)
	s := sellWith(t, c, func(ctx context.Context, store *client.Client, buyer int, n int64) error {
		var words []any
		for _, key := range keysOf(buyer) {
			words = append(words, key, n+1)
		}
		_, err := store.Send(ctx, "MSET", keysOf(buyer)[0], words[1:]...)
		return err
	})
	s.killAll(c)
	store := e2e.DialStore(t, restored(t, salvage(t, c, complete, witnessed(c.Nodes...)...)), client.Options{})
	for buyer := range buyers {
		var values []string
		for _, key := range keysOf(buyer) {
			value, _, err := store.Get(t.Context(), key)
			e2e.NoError(t, err)
			values = append(values, value)
		}
		n, _ := strconv.ParseInt(values[0], 10, 64)
		if sold := s.sold[buyer].Load(); slices.Min(values) != slices.Max(values) || n < sold {
			t.Errorf("after %d acknowledged writes, buyer %d has %v", sold, buyer, values)
		}
	}
}
