package plain

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestAScriptUsesAnUndeclaredSlotOnlyIfItsPipelineKeepsOrderThere(t *testing.T) {
	t.Parallel()
	const incr, refused = `EVAL "return redis.call('incr',ARGV[1])" `, "-ERR Script attempted to access keys"
	atBoth(t, lab.Config{}, func(t *testing.T, _ *lab.Cluster, addr string) {
		connect(t, resp.Dialer{}, addr).expect(
			"INCR {b}n", "1",
			incr+"1 a {b}n", "2",
			incr+"0 {b}n", "3",
			incr+"2 {a}x {b}x {b}n", "4",
			incr+"1 {a}x {b}n", refused,
			`EVAL "KEYS[1]=ARGV[1] return redis.call('incr',KEYS[1])" 1 a {b}n`, refused,
			"EVAL x", "-ERR wrong number",
			"INCR {b}n", "5",
		)
	})
}
