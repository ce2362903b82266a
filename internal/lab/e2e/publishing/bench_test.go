package publishing

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func eachServer(b *testing.B, run func(b *testing.B, addr string)) {
	b.Run("valkey", func(b *testing.B) { run(b, e2e.StartRedisAs(b, "/opt/valkey/bin/valkey-server")) })
	b.Run("node", func(b *testing.B) { run(b, startSite(b, lab.Config{}).Nodes[0].Addr) })
	b.Run("proxy", func(b *testing.B) { run(b, startSite(b, lab.Config{}).proxy.Addr) })
}

var benchPayload = strings.Repeat("x", 64)

func subscribeCrowd(b *testing.B, addr string, n int) (crowd []session) {
	for range n {
		crowd = append(crowd, connect(b, addr).send("SUBSCRIBE c"))
	}
	for _, sub := range crowd {
		sub.expect("subscribe c 1")
	}
	return crowd
}

// BenchmarkRate has publishers send on one channel, each a pipeline at a time. It ends when every subscriber has every message.
func BenchmarkRate(b *testing.B) {
	for _, load := range []struct{ publishers, depth, subscribers int }{{50, 1, 1}, {16, 100, 1}, {16, 100, 100}, {16, 100, 1000}} {
		b.Run(fmt.Sprintf("%+v", load), func(b *testing.B) {
			eachServer(b, func(b *testing.B, addr string) {
				rounds := 1 + b.N/(load.publishers*load.depth)
				messages := rounds * load.publishers * load.depth
				pipeline := []byte(strings.Repeat(string(resp.AppendCommand(nil, "PUBLISH", "c", benchPayload)), load.depth))
				var all sync.WaitGroup
				read := func(s session, bytes int) {
					if _, err := io.CopyN(io.Discard, s.Conn, int64(bytes)); err != nil {
						b.Error(err)
					}
				}
				for _, sub := range subscribeCrowd(b, addr, load.subscribers) {
					all.Go(func() { read(sub, messages*len(resp.AppendCommand(nil, "message", "c", benchPayload))) })
				}
				b.ResetTimer()
				for range load.publishers {
					pub, replies := connect(b, addr), make([]byte, load.depth*len(fmt.Sprintf(":%d\r\n", load.subscribers)))
					all.Go(func() {
						for range rounds {
							pub.Write(pipeline)
							io.ReadFull(pub.Conn, replies)
						}
					})
				}
				all.Wait()
				rate := float64(messages) / b.Elapsed().Seconds()
				b.ReportMetric(rate, "published/s")
				b.ReportMetric(rate*float64(load.subscribers), "delivered/s")
			})
		})
	}
}

// BenchmarkFanOut times one PUBLISH until the last subscriber has it. One goroutine reads them all, which is part of the time.
func BenchmarkFanOut(b *testing.B) {
	for _, n := range []int{1, 5000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			eachServer(b, func(b *testing.B, addr string) {
				crowd, pub := subscribeCrowd(b, addr, n), connect(b, addr)
				var waits []time.Duration
				for b.Loop() {
					began := time.Now()
					pub.send("PUBLISH c " + benchPayload)
					for _, sub := range crowd {
						sub.read()
					}
					waits = append(waits, time.Since(began))
					pub.read()
				}
				slices.Sort(waits)
				b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "median-ms")
			})
		})
	}
}
