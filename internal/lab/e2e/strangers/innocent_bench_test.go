package strangers

import (
	"bufio"
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// BenchmarkBulk measures heavy but innocent loads on all the groups of one node. Each connection
// sends a batch, and the next once that is answered. Run it with -benchtime 1x, and again with -against.
func BenchmarkBulk(b *testing.B) {
	const lasts, keysPerGroup = 3 * time.Second, 72
	for _, load := range []struct {
		verb                           string
		valueBytes, connections, depth int
	}{
		{"SET", 64, 1, 30_000}, {"SET", 4 << 10, 50, 1}, {"SET", 16 << 10, 50, 1}, {"SET", 1 << 20, 8, 1}, {"GET", 64 << 10, 50, 32},
	} {
		b.Run(fmt.Sprintf("%s-%dB-%dx%d", load.verb, load.valueBytes, load.connections, load.depth), func(b *testing.B) {
			c, err := lab.Start(b.Context(), lab.Config{Binary: e2e.Binary})
			e2e.NoError(b, err)
			defer c.Close()
			e2e.AwaitPreferredLeaders(b, c)
			addr, value := c.Nodes[0].Addr, strings.Repeat("v", load.valueBytes)
			tags := tagsLedBy(b, addr)
			key := func(n int) string { return fmt.Sprintf("{%s}k%d", tags[n%len(tags)], n/len(tags)%keysPerGroup) }
			for n := 0; load.verb == "GET" && n < load.connections+load.depth; n++ {
				e2e.NoError(b, e2e.Attempt(b.Context(), resp.Dialer{}, addr, "SET", key(n), value))
			}

			var done, refused atomic.Int64
			var all sync.WaitGroup
			terms, start := sumOfTerms(b, c), time.Now()
			for i := range load.connections {
				var batch []byte
				for j := range load.depth {
					if load.verb == "GET" {
						batch = resp.AppendCommand(batch, "GET", key(i+j))
					} else {
						batch = resp.AppendCommand(batch, "SET", key(i+j), value)
					}
				}
				conn, err := resp.Dialer{}.Dial(b.Context(), addr)
				e2e.NoError(b, err)
				all.Go(func() {
					defer conn.Close()
					for replies := bufio.NewReaderSize(conn.Conn, 64<<10); time.Since(start) < lasts; {
						go conn.Write(batch)
						errors, err := skipReplies(replies, load.depth)
						if err != nil {
							b.Error(err)
							return
						}
						done.Add(int64(load.depth - errors))
						refused.Add(int64(errors))
					}
				})
			}
			all.Wait()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(done.Load())/time.Since(start).Seconds(), "answers/s")
			b.ReportMetric(float64(refused.Load()), "refused")
			b.ReportMetric(float64(sumOfTerms(b, c)-terms), "elections")
		})
	}
}

// skipReplies allocates nothing, so that the client is not what is measured. No reply may be an array.
func skipReplies(r *bufio.Reader, count int) (errors int, err error) {
	for ; count > 0 && err == nil; count-- {
		var line []byte
		if line, err = r.ReadSlice('\n'); err != nil {
			break
		}
		if size, _ := resp.ParseInt(bytes.TrimSpace(line[1:])); line[0] == '$' && size >= 0 {
			_, err = r.Discard(int(size) + 2)
		} else if line[0] == '-' {
			errors++
		}
	}
	return errors, err
}

// tagsLedBy returns a hash tag for each of a dozen groups that the node leads.
func tagsLedBy(b *testing.B, addr string) (tags []string) {
	const groups = 60
	tried := map[int]bool{}
	for i := 0; len(tags) < groups/5 && len(tried) < groups; i++ {
		tag := fmt.Sprint("t", i)
		group := int(placement.Slot([]byte(tag))) * groups / placement.Slots
		if !tried[group] && e2e.Attempt(b.Context(), resp.Dialer{}, addr, "EXISTS", tag) == nil {
			tags = append(tags, tag)
		}
		tried[group] = true
	}
	return tags
}
