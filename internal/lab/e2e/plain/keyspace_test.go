package plain

import (
	"fmt"
	"maps"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestScansAndTheirKinCoverTheWholeCluster(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, c *lab.Cluster, addr string) {
		s := connect(t, resp.Dialer{}, addr)
		s.expect("DBSIZE", "0", "RANDOMKEY", "nil", "SET {a}only v", "OK", "RANDOMKEY", "{a}only", "SCAN 0 MATCH {a}*", "[0 [{a}only]]",
			"SCAN 0 TYPE hash COUNT 100", "[0 []]")
		want := map[string]bool{}
		var writes []string
		for i := range 3000 {
			want[fmt.Sprint("k", i)] = true
			writes = append(writes, fmt.Sprintf("SET k%d v", i))
		}
		s.pipeline(writes...)
		s.expect("DBSIZE", "3001", "KEYS *2999", "[k2999]")

		found := map[string]bool{}
		for cursor, steps := "0", 0; cursor != "0" || steps == 0; steps++ {
			if steps == 3 {
				c.Nodes[2].Kill()
			}
			page, err := s.Do(t.Context(), "SCAN", cursor, "MATCH", "k*", "COUNT", "100")
			e2e.NoError(t, err)
			cursor = page.Items[0].Text
			for _, key := range page.Items[1].Items {
				found[key.Text] = true
			}
		}
		if !maps.Equal(found, want) || c.Nodes[2].Running() {
			t.Errorf("a scan across a failover found %d keys of %d", len(found), len(want))
		}
		s.expect("FLUSHALL", "OK", "SET after v", "OK", "KEYS *", "[after]")
	})
}
