package plain

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// B1865.
func TestALimitedUserCountsNoHiddenKeysThroughAForwarder(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{Secure: true}, func(t *testing.T, c *lab.Cluster, addr string) {
		editUsers(t, c, "user", "crm", "read-write", "--keys", "*crm:*")
		crm, root := connect(t, awaitLogin(t, c, "crm"), addr), connect(t, resp.Dialer(c.Login), addr)
		do := func(s session, words ...string) resp.Value {
			v, err := s.Do(t.Context(), words...)
			e2e.NoError(t, err)
			return v
		}
		fill := func(prefix, keys string) {
			do(root, "EVAL", "for i = 1, ARGV[1] do redis.call('set', KEYS[1] .. i, 1) end", "1", prefix, keys)
		}
		scan := func(count string) (pages []string) {
			for cursor := "0"; cursor != "0" || pages == nil; {
				page := do(crm, "SCAN", cursor, "COUNT", count)
				cursor, pages = page.Items[0].Text, append(pages, fmt.Sprint(page))
			}
			return pages
		}
		for _, db := range []string{"0", "1"} {
			do(root, "SELECT", db)
			do(crm, "SELECT", db)
			fill("{t}crm:", "20")
			before := slices.Concat(scan("1"), scan("7"), scan("100"))
			fill("{t}hr:", "2500")
			if after := slices.Concat(scan("1"), scan("7"), scan("100")); !slices.Equal(before, after) || strings.Count(fmt.Sprint(after), "crm:") != 3*20 {
				t.Errorf("database %s had %d pages, and beside the hidden keys it has %d", db, len(before), len(after))
			}
			crm.expect("DBSIZE", "-NOPERM")
			if keys := do(crm, "KEYS", "*").Items; len(keys) != 20 {
				t.Errorf("KEYS finds %d in database %s", len(keys), db)
			}
		}
		e2e.Eventually(t, func() error {
			if hidden, all := do(crm, "INFO", "keyspace").Text, do(root, "INFO", "keyspace").Text; strings.Contains(hidden, "keys=") || !strings.Contains(all, "db1:keys=2520") {
				return fmt.Errorf("the limited user got %q, and the admin %q", hidden, all)
			}
			return nil
		})
	})
}
