package feed

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/client"
)

// largeEntries is an endless feed of 20 kB entries. Like a node, it refuses a reply of over 16 MiB.
type largeEntries struct{ refusals int }

func (s *largeEntries) Do(_ context.Context, c client.Command) client.Result {
	value := strings.Repeat("v", 20_000)
	count, _ := strconv.Atoi(c.Args[2])
	if count*len(value) > 16<<20 {
		s.refusals++
		return client.Result{Reply: client.Reply{Err: client.CommandError("ERR the reply is too large")}}
	}
	var at ID
	err := at.UnmarshalText([]byte(c.Args[len(c.Args)-1]))
	entries := make([]client.Reply, count)
	for i := range entries {
		at.N++
		entries[i].Items = []client.Reply{{Text: at.String()}, {Items: []client.Reply{{Text: "value"}, {Text: value}, {Text: "last"}, {Text: "1"}}}}
	}
	return client.Result{Err: err, Reply: client.Reply{Items: []client.Reply{{Items: []client.Reply{{}, {Items: entries}}}}}}
}

// B816.
func TestAReaderOfLargeEntriesLearnsHowManyFit(t *testing.T) {
	var store largeEntries
	reads := 0
	for r := NewReader(&store, "feed"); r.At.N < 2000; reads++ {
		if _, err := r.Next(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
	}
	if store.refusals > 1 || reads > 20 {
		t.Errorf("2,000 entries took %d reads and %d refusals", reads, store.refusals)
	}
}
