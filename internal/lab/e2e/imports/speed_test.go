package imports

import (
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// These scripts write the ith key. Half of the mixed keys are strings, of which a fifth expire.
const (
	fillString = "redis.call('set', 'seat:' .. i, string.rep('v', 64))"
	fillHash   = "redis.call('hset', 'user:' .. i, 'name', i, 'mail', string.rep('v', 30), 'seat', i % 900)"
	fillMixed  = `local r = i % 10
		if r == 0 then redis.call('set', 'hold:' .. i, 'ann', 'ex', 5400) elseif r < 5 then ` + fillString + ` elseif r < 7 then ` + fillHash + `
		elseif r == 7 then redis.call('sadd', 'party:' .. i, 'ann', 'bob', i) elseif r == 8 then redis.call('zadd', 'rank:' .. i, 1, 'ann', i, 'bob')
		else redis.call('rpush', 'queue:' .. i, 'ann', 'bob', i) end`
)

func TestAnImportOfManyPagesAsksFewStringsForTheirType(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.do("EVAL", "for i = 1, 4000 do "+fillMixed+" end", "0")
	var asked atomic.Int64
	mustImport(t, c, e2e.RelayTo(t, addr, func(args []string) {
		if args[0] == "TYPE" {
			asked.Add(1)
		}
	}), "4,000 keys are verified")
	if asked.Load() > 6000 { // Each pass asks about 2,000 collections, and the 500 strings of its first page.
		t.Errorf("the source was asked for %d types", asked.Load())
	}
	// The target is listed in several ranges, and each of its keys must be in exactly one.
	source.run("FLUSHALL\nSET other v")
	mustImport(t, c, addr, "also has 4,000 keys")
	mustImport(t, c, addr, "1 keys are verified", "--prune")
	wantSame(t, source.dump(), target.dump())
}

var copiedIn = regexp.MustCompile(`(?s).*copied [^\n]* in ([0-9.]+) s`)

// BenchmarkImport gives the keys a second of an import's first pass and of all of it, and the CPU time that each process spends on a key. Run it with -benchtime 1x.
func BenchmarkImport(b *testing.B) {
	const keys = 1_000_000
	for _, kind := range []struct{ name, fill string }{{"strings", fillString}, {"hashes", fillHash}, {"mixed", fillMixed}} {
		for _, nodes := range []int{1, 5} {
			b.Run(fmt.Sprint(kind.name, "/nodes=", nodes), func(b *testing.B) {
				addr := e2e.StartRedisAs(b, valkey)
				source, err := resp.Dialer{}.Dial(b.Context(), addr)
				e2e.NoError(b, err)
				defer source.Close()
				_, err = source.Do(b.Context(), "EVAL", "for i = 1, ARGV[1] do "+kind.fill+" end", "0", fmt.Sprint(keys))
				e2e.NoError(b, err)
				c, err := lab.Start(b.Context(), lab.Config{Binary: e2e.Binary, Nodes: nodes, Groups: 20})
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
				if b.Log(string(out[max(0, len(out)-300):])); err != nil || !strings.Contains(string(out), "1,000,000 keys are verified") {
					b.Fatal(err)
				}
				sourceAfter, nodesAfter := used()
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(keys/took.Seconds(), "keys/s")
				copying, err := strconv.ParseFloat(copiedIn.FindStringSubmatch(string(out))[1], 64)
				e2e.NoError(b, err)
				b.ReportMetric(keys/copying, "copied/s")
				for who, cpu := range map[string]time.Duration{
					"source": sourceAfter - sourceBefore, "nodes": nodesAfter - nodesBefore, "importer": cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime(),
				} {
					b.ReportMetric(cpu.Seconds()*1e6/keys, who+"-µs/key")
				}
			})
		}
	}
}

// BenchmarkSwitch gives the time for which writers must stop, with a million keys of which they change and delete some each second. Run it with -benchtime 1x.
func BenchmarkSwitch(b *testing.B) {
	for _, perSecond := range []int{2000, 10_000, 20_000} {
		b.Run(fmt.Sprint("writes=", perSecond), func(b *testing.B) {
			addr := e2e.StartRedisAs(b, valkey)
			source, err := resp.Dialer{}.Dial(b.Context(), addr)
			e2e.NoError(b, err)
			defer source.Close()
			_, err = source.Do(b.Context(), "EVAL", "for i = 1, 1e6 do redis.call('set', 'seat:' .. i, 'free') end", "0")
			e2e.NoError(b, err)
			c, err := lab.Start(b.Context(), lab.Config{Binary: e2e.Binary, Nodes: 3})
			e2e.NoError(b, err)
			defer c.Close()
			f := startFollower(b, c, addr)
			const write = `for i = 1, ARGV[1] do
				local key = 'seat:' .. (ARGV[2] * 7919 + i * 104729) % 1.2e6
				if i % 10 == 0 then redis.call('del', key) else redis.call('set', key, ARGV[2], 'ex', 3600) end
			end`
			for i := 0; strings.Count(f.said(), "s behind") < 8 && !strings.Contains(f.said(), "not complete"); i++ {
				_, err := source.Do(b.Context(), "EVAL", write, "0", fmt.Sprint(perSecond/100), fmt.Sprint(i))
				e2e.NoError(b, err)
				pause.Until(b.Context(), pause.Beat(10*time.Millisecond))
			}
			stopped := time.Now()
			e2e.NoError(b, f.finish())
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(time.Since(stopped).Seconds(), "stop-s")
			b.Log(f.said()[len(f.said())-600:])
			keys, err := source.Do(b.Context(), "DBSIZE")
			if e2e.NoError(b, err); !strings.Contains(f.said(), humanize.Comma(keys.Int)+" keys are verified") {
				b.Errorf("the source has %d keys", keys.Int)
			}
		})
	}
}
