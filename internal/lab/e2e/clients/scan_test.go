package clients

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestNoScanMissesKeysSilentlyWhileLeadersMove(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 12})
	store := e2e.DialStore(t, c, client.Options{})
	var spread, train []string
	for i := range 300 {
		spread = append(spread, fmt.Sprint("seat:", i))
		_, err := store.Send(t.Context(), "SET", spread[i], "v")
		e2e.NoError(t, err)
	}
	for i := range 2500 {
		train = append(train, fmt.Sprint("{train}:", i))
	}
	e2e.NoError(t, store.Do(t.Context(), client.Command{Kind: client.Set, Keys: train, Values: train}).Err)

	scan := func(pattern string, want []string, meanwhile func()) {
		var found []string
		for key, err := range store.Scan(t.Context(), pattern) {
			e2e.NoError(t, err)
			found = append(found, key)
			if len(found) == 1 {
				meanwhile()
			}
		}
		slices.Sort(found)
		if !slices.Equal(found, slices.Sorted(slices.Values(want))) {
			t.Errorf("a scan for %s found %d keys, and there are %d", pattern, len(found), len(want))
		}
	}
	leader := e2e.LeaderOf(t, c, train[0])
	scan("{train}:*", train, func() { leader.Kill() })

	// This node has taken over some groups, and gives them back in the middle of its own scan.
	heir := e2e.LeaderOf(t, c, train[0])
	var cursor string
	e2e.Eventually(t, func() error {
		page, err := e2e.AskNode(t, heir.Addr, "SCAN", "0")
		if err == nil {
			cursor = page.Items[0].Text
		}
		return err
	})
	scan("seat:*", spread, func() {
		e2e.NoError(t, leader.Start())
		e2e.AwaitPreferredLeaders(t, c)
	})
	_, err := e2e.AskNode(t, heir.Addr, "SCAN", cursor)
	e2e.FailWith(t, err, "slots have changed")
}
