package gossip

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// BenchmarkSpread times one node's report until every node has it, with all of
// them in this process and linked over loopback TCP.
func BenchmarkSpread(b *testing.B) {
	for _, size := range []int{100, 300} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			start := time.Now()
			all := startOnLoopback(b, size)
			await := func(holds func(*news.News) bool) {
				for _, g := range all {
					for !holds(g.News()) {
						time.Sleep(time.Millisecond)
					}
				}
			}
			for _, g := range all {
				go func() {
					for ; b.Context().Err() == nil && len(g.News().Up) < size; time.Sleep(100 * time.Millisecond) {
						g.Report(nil)
					}
				}()
			}
			await(func(heard *news.News) bool { return len(heard.Up) == size })
			formed := time.Since(start)
			time.Sleep(2 * spareAfter)

			for term := uint64(1); b.Loop(); term++ {
				from := all[int(term)%size]
				from.Report([]news.Claim{{Term: term}})
				await(func(heard *news.News) bool {
					r := heard.Reports[from.config.Self]
					return r != nil && len(r.Leads) > 0 && r.Leads[0].Term == term
				})
			}
			b.ReportMetric(formed.Seconds(), "s-to-form")
		})
	}
}

func startOnLoopback(b *testing.B, size int) (all []*Gossip) {
	nodes, listeners := make([]placement.Node, size), make([]net.Listener, size)
	for i := range nodes {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { l.Close() })
		nodes[i], listeners[i] = placement.Node{Name: fmt.Sprint(i), Addrs: placement.Addrs{Peer: l.Addr().String()}}, l
	}
	m, err := placement.Found("c", nodes, size)
	if err != nil {
		b.Fatal(err)
	}
	for i, n := range m.Nodes {
		dial := func(_ context.Context, addr string, want placement.NodeID) (net.Conn, placement.NodeID, error) {
			conn, err := net.Dial("tcp", addr)
			if err == nil {
				err = WriteFrame(conn, n.ID)
			}
			return conn, want, err
		}
		g := New(Config{n.ID, n.Addrs, m, nil, dial, nil, slog.New(slog.DiscardHandler)})
		go func() {
			for conn, err := listeners[i].Accept(); err == nil; conn, err = listeners[i].Accept() {
				var from placement.NodeID
				if ReadFrame(conn, &from, 8) == nil {
					go g.Serve(b.Context(), conn, from)
				}
			}
		}()
		all = append(all, g)
	}
	for _, g := range all {
		go g.Run(b.Context())
	}
	return all
}
