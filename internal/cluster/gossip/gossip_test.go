package gossip

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A world is nodes that gossip over pipes, in the fake time of a synctest bubble.
type world struct {
	t     *testing.T
	m     *placement.Map
	bytes atomic.Int64

	mu    sync.Mutex
	nodes map[placement.NodeID]*life
	apart func(a, b placement.NodeID) bool
}

type life struct {
	*Gossip
	ctx    context.Context
	stop   func()
	claims atomic.Pointer[[]news.Claim]
}

func newWorld(t *testing.T, size int) *world {
	// Go 1.26's race detector crashes when a bubble fires timers on several threads.
	threads := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(threads) })
	nodes := make([]placement.Node, size)
	for i := range nodes {
		nodes[i] = placement.Node{Name: fmt.Sprint(i + 1), Addrs: placement.Addrs{Peer: fmt.Sprint("addr", i+1)}}
	}
	m, err := placement.Found("c", nodes, size)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{t: t, m: m, nodes: map[placement.NodeID]*life{}, apart: func(_, _ placement.NodeID) bool { return false }}
	for _, n := range m.Nodes {
		w.start(n.ID, n.Peer)
	}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the goroutines to end
	time.Sleep(2 * time.Second)
	return w
}

func (w *world) start(id placement.NodeID, addr string, seeds ...string) *life {
	l := new(life)
	l.ctx, l.stop = context.WithCancel(w.t.Context())
	l.claims.Store(new([]news.Claim))
	dial := func(_ context.Context, addr string, want placement.NodeID) (net.Conn, placement.NodeID, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		for peer, other := range w.nodes {
			if other.config.Addrs.Peer == addr && other.ctx.Err() == nil && !w.apart(id, peer) && (want == 0 || want == peer) {
				near, far := net.Pipe()
				go other.Serve(other.ctx, cable{far, w, id, peer}, id)
				return cable{near, w, id, peer}, peer, nil
			}
		}
		return nil, 0, errors.New("nobody there")
	}
	l.Gossip = New(Config{id, placement.Addrs{Peer: addr}, w.m, seeds, dial, nil, slog.New(slog.DiscardHandler)})
	w.mu.Lock()
	w.nodes[id] = l
	w.mu.Unlock()
	go l.Run(l.ctx)
	go func() {
		for ; l.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			l.Report(*l.claims.Load())
		}
	}()
	return l
}

// A cable silently loses what is sent across a split.
type cable struct {
	net.Conn
	w    *world
	a, b placement.NodeID
}

func (c cable) Write(b []byte) (int, error) {
	c.w.mu.Lock()
	lost := c.w.apart(c.a, c.b)
	c.w.mu.Unlock()
	if c.w.bytes.Add(int64(len(b))); lost {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (w *world) split(apart func(a, b placement.NodeID) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.apart = apart
}

// after lets time pass, then requires something of every running node.
func (w *world) after(d time.Duration, what string, holds func(placement.NodeID, *news.News) bool) {
	w.t.Helper()
	time.Sleep(d)
	for id, l := range w.nodes {
		if l.ctx.Err() == nil && !holds(id, l.News()) {
			w.t.Fatalf("after %v, node %d does not know that %s", d, id, what)
		}
	}
}

func up(n int) func(placement.NodeID, *news.News) bool {
	return func(_ placement.NodeID, heard *news.News) bool { return len(heard.Up) == n }
}

func TestNewsSpreadsAndThenItIsQuiet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 50)
		w.after(0, "all are up", up(50))
		w.nodes[7].claims.Store(&[]news.Claim{{Group: 3, Term: 9}})
		w.nodes[50].Offer(w.m.Next())
		w.after(300*time.Millisecond, "there is a new leader and map", func(_ placement.NodeID, heard *news.News) bool {
			return len(heard.Reports[7].Leads) == 1 && heard.Map.Version == 2
		})
		time.Sleep(20 * time.Second)
		w.bytes.Store(0)
		w.after(10*time.Second, "all are up", up(50))
		if perNode := w.bytes.Load() / 50 / 10; perNode > 250 {
			t.Errorf("an idle node sends %d bytes a second", perNode)
		}
	})
}

func TestANodeOfALargeClusterReportsOnlyItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Config{Self: 1, Map: &placement.Map{Nodes: make([]placement.Node, clusterReportsPerSecond)}})
		first := g.News().Reports[1].Seq
		for term := range uint64(100) {
			time.Sleep(100 * time.Millisecond)
			g.Report([]news.Claim{{Term: term}})
		}
		if reports := g.News().Reports[1].Seq - first; reports > 10+reportBurst {
			t.Errorf("%d reports in 10 s", reports)
		}
		time.Sleep(time.Second)
		if g.Report([]news.Claim{{Term: 100}}); g.News().Reports[1].Leads[0].Term != 100 {
			t.Error("news was held back for over a second")
		}
	})
}

func TestLongSplitHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 20)
		w.split(func(a, b placement.NodeID) bool { return (a <= 10) != (b <= 10) })
		w.after(5*time.Second, "the other side is down", up(10))
		w.nodes[1].Offer(w.m.Next())
		time.Sleep(5 * time.Minute)
		w.split(func(_, _ placement.NodeID) bool { return false })
		w.after(2*time.Second, "the split is over", func(_ placement.NodeID, heard *news.News) bool {
			return len(heard.Up) == 20 && heard.Map.Version == 2
		})
	})
}

func TestNodeWhoseNeighboursDiedIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 50)
		gone := neighbours(w.m, 1)
		for _, id := range gone {
			w.nodes[id].stop()
		}
		time.Sleep(30 * time.Second)
		for range 30 {
			w.after(time.Second, "all the others are up", up(50-len(gone)))
		}
	})
}

func TestEveryAddressChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 10)
		for _, n := range w.m.Nodes {
			w.nodes[n.ID].stop()
		}
		for _, n := range w.m.Nodes {
			w.start(n.ID, fmt.Sprint("new", n.ID), "new1")
		}
		w.after(20*time.Second, "all have moved", func(_ placement.NodeID, heard *news.News) bool {
			return len(heard.Up) == 10 && heard.Addrs(9).Peer == "new9"
		})
	})
}

// Two of three come back, each at an address that was another's, with no seed.
func TestNodesFindEachOtherAtEachOthersAddresses(t *testing.T) {
	for _, takes := range [][2]placement.NodeID{{2, 1}, {2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 3)
			for _, n := range w.m.Nodes {
				w.nodes[n.ID].stop()
			}
			first := w.start(1, w.m.Node(takes[0]).Peer)
			w.start(2, w.m.Node(takes[1]).Peer)
			if time.Sleep(time.Minute); !first.News().Up[2] {
				t.Errorf("at the addresses of %v, they have not met", takes)
			}
		})
	}
}

func TestRestartWithClockSetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 10)
		old := w.nodes[4]
		old.mu.Lock()
		old.board.Offered(4, uint64(time.Now().Add(time.Hour).UnixMicro()))
		old.mu.Unlock()
		time.Sleep(time.Second)
		old.stop()
		w.start(4, "elsewhere")
		w.after(time.Second, "it is back", func(_ placement.NodeID, heard *news.News) bool { return heard.Addrs(4).Peer == "elsewhere" })
	})
}
