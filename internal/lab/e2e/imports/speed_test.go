package imports

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// BenchmarkImport gives the keys a second of a whole import, and the CPU time that each process spends on a key. Run it with -benchtime 1x.
func BenchmarkImport(b *testing.B) {
	const keys = 500_000
	for _, kind := range []struct{ name, fill string }{
		{"strings", "redis.call('set', 'seat:' .. i, string.rep('v', 64))"},
		{"hashes", "redis.call('hset', 'user:' .. i, 'name', i, 'mail', string.rep('v', 30), 'seat', i % 900)"},
	} {
		for _, nodes := range []int{1, 5} {
			b.Run(fmt.Sprint(kind.name, "/nodes=", nodes), func(b *testing.B) {
				addr := e2e.StartRedisAs(b, valkey)
				source, err := resp.Dialer{}.Dial(b.Context(), addr)
				e2e.NoError(b, err)
				defer source.Close()
				_, err = source.Do(b.Context(), "EVAL", "for i = 1, ARGV[1] do "+kind.fill+" end", "0", fmt.Sprint(keys))
				e2e.NoError(b, err)
				c, err := lab.Start(b.Context(), lab.Config{Binary: e2e.Binary, Nodes: nodes})
				e2e.NoError(b, err)
				defer c.Close()
				used := func() (ofSource, ofNodes time.Duration) {
					info, err := source.Do(b.Context(), "INFO", "cpu")
					e2e.NoError(b, err)
					var system, user float64
					_, err = fmt.Sscanf(info.Text, "# CPU\nused_cpu_sys:%f\nused_cpu_user:%f", &system, &user)
					e2e.NoError(b, err)
					for _, n := range c.Nodes {
						ofNodes += n.Usage().CPU
					}
					return time.Duration((system + user) * 1e9), ofNodes
				}
				sourceBefore, nodesBefore := used()
				began, cmd := time.Now(), exec.CommandContext(b.Context(), e2e.Binary, "import", addr, c.URL(c.Nodes[0].Addr))
				out, err := cmd.CombinedOutput()
				took := time.Since(began)
				if b.Log(string(out[max(0, len(out)-300):])); err != nil || !strings.Contains(string(out), "500,000 keys are verified") {
					b.Fatal(err)
				}
				sourceAfter, nodesAfter := used()
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(keys/took.Seconds(), "keys/s")
				for who, cpu := range map[string]time.Duration{
					"source": sourceAfter - sourceBefore, "nodes": nodesAfter - nodesBefore, "importer": cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime(),
				} {
					b.ReportMetric(cpu.Seconds()*1e6/keys, who+"-µs/key")
				}
			})
		}
	}
}
