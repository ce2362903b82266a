package loop_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/tcp/tcptest"
	"github.com/harrowgate/tappet/internal/node/loop"
)

const groups = 4

// A cluster is five nodes in this process, on real sockets and files.
type cluster struct {
	*testing.T
	dirs   map[string]string // for "data" and "witness"
	m      *placement.Map
	adjust func(*loop.Config)
	addrs  sync.Map
	nodes  [6]*loop.Loop
	stops  [6]func()
}

type nobody struct{}

func (nobody) Queued() time.Duration         { return 0 }
func (nobody) Limit(int)                     {}
func (nobody) Take() []*group.Request        { return nil }
func (nobody) Answer(ended []*group.Request) { group.DeliverAll(ended) }

func newCluster(t *testing.T) *cluster { return newClusterOf(t, 5, func(*loop.Config) {}) }

func newClusterOf(t *testing.T, size int, adjust func(*loop.Config)) *cluster {
	var nodes []placement.Node
	for i := range size {
		nodes = append(nodes, placement.Node{Name: fmt.Sprint("n", i)})
	}
	m, err := placement.Found("test", nodes, groups)
	if err != nil {
		t.Fatal(err)
	}
	c := &cluster{T: t, dirs: makeDirs(t), m: m, adjust: adjust}
	for _, n := range m.Nodes {
		c.start(n.ID, true)
	}
	return c
}

func makeDirs(t *testing.T) map[string]string {
	memory, err := os.MkdirTemp("/dev/shm", "tappet-test-") // a witness is trusted nowhere else
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { os.RemoveAll(memory) })
	return map[string]string{"data": t.TempDir(), "witness": memory}
}

func (c *cluster) path(kind string, id placement.NodeID) string {
	return filepath.Join(c.dirs[kind], fmt.Sprint(kind, id))
}

func (c *cluster) start(id placement.NodeID, found bool) {
	l := tcptest.Listen(c)
	c.addrs.Store(id, l.Addr().String())
	poller, err := poll.New(loop.TurnPace)
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(poller.Close)
	m := c.m
	config := loop.Config{
		LeadersChanged: func() {},
		LatestMap:      func(context.Context) (*placement.Map, error) { return m, nil },
		Poller:         poller, Clients: nobody{},
		Dir: c.path("data", id), WitnessDir: c.path("witness", id), Self: id, Map: c.m, Found: found, Listener: l,
		Dial: func(ctx context.Context, to placement.NodeID) (net.Conn, error) {
			addr, _ := c.addrs.Load(to)
			return new(net.Dialer).DialContext(ctx, "tcp", fmt.Sprint(addr))
		},
		LogBytesMin: 64 << 10, Log: slog.New(slog.NewTextHandler(c.Output(), nil)).With("node", id),
	}
	c.adjust(&config)
	n, err := loop.Open(config)
	if err != nil {
		c.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- n.Run(ctx) }()
	c.nodes[id], c.stops[id] = n, sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			c.Error(err)
		}
	})
	c.Cleanup(c.stops[id])
}

// do tries node after node until one has done the command.
func (c *cluster) do(g int, cmd command.Batch) *command.Reply {
	for i, end := 0, time.Now().Add(30*time.Second); time.Now().Before(end); i++ {
		w := make(group.Signal, 1)
		req := &group.Request{Group: placement.GroupID(g), Batch: cmd, Caller: w}
		c.nodes[1+i%len(c.m.Nodes)].Submit(req)
		if <-w; req.Outcome == group.Done {
			return &req.Reply
		}
		time.Sleep(time.Duration(i/5) * time.Millisecond)
	}
	c.Fatalf("group %d does not serve", g)
	return nil
}

func key(i int) string   { return fmt.Sprint("seat:", i) }
func value(i int) string { return strings.Repeat(fmt.Sprint(i), 200) }

func (c *cluster) write(from, to int) {
	for i := from; i < to; i++ {
		c.do(1+i%groups, commandtest.Batch("set", key(i), value(i)))
	}
}

func (c *cluster) verify(to int) {
	for i := range to {
		if got := c.do(1+i%groups, commandtest.Batch("get", key(i))).First().Bytes; string(got) != value(i) {
			c.Fatalf("key %d is %q", i, got)
		}
	}
}

func (c *cluster) await(id placement.NodeID, what string, holds func(group.Status) bool) {
	fails := func(s group.Status) bool { return !holds(s) }
	for end := time.Now().Add(30 * time.Second); slices.ContainsFunc(c.nodes[id].Status().Groups, fails); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			c.Fatalf("node %d never %s: %+v", id, what, c.nodes[id].Status())
		}
	}
}

func (c *cluster) remove(kind string, id placement.NodeID) {
	if err := os.RemoveAll(c.path(kind, id)); err != nil {
		c.Fatal(err)
	}
}

func votes(s group.Status) bool { return s.Voting && s.Settled && s.Leader != 0 }

func TestWipedNodesCatchUpAndThenCarryTheMajority(t *testing.T) {
	c := newCluster(t)
	c.write(0, 400)
	for _, id := range []placement.NodeID{1, 2} {
		c.stops[id]()
		c.remove("data", id)
		c.start(id, false)
	}
	c.await(1, "votes", votes)
	c.await(2, "votes", votes)
	c.stops[3]()
	c.stops[4]()
	c.verify(400)
}

func TestLogStaysBoundedAndSurvivesARebootOfAll(t *testing.T) {
	c := newCluster(t)
	for range 6 {
		c.write(0, 200)
	}
	for _, n := range c.m.Nodes {
		c.stops[n.ID]()
		c.remove("witness", n.ID)
	}
	if _, err := os.Stat(filepath.Join(c.path("data", 1), "store", "0000000000000001.log")); err == nil {
		t.Error("the first segment was never released")
	}
	for _, id := range []placement.NodeID{1, 2, 3} {
		c.start(id, false)
	}
	time.Sleep(time.Second) // time enough to go wrong
	c.await(1, "names the way out", func(s group.Status) bool { return !s.Voting && strings.Contains(s.Waiting, "tappet node vouch") })
	c.start(4, false)
	c.verify(200)
}

// Three nodes start without group 1's snapshot. Its later writes are only in the log, which the other groups outgrow.
func TestTheLogIsKeptWhileAFileIsMissing(t *testing.T) {
	c := newCluster(t)
	files := func(id placement.NodeID, pattern string) []string {
		names, _ := filepath.Glob(filepath.Join(c.path("data", id), "store", pattern))
		return names
	}
	rename := func(from, to string) {
		if err := os.Rename(from, to); err != nil {
			c.Fatal(err)
		}
	}
	hit, hidden := []placement.NodeID{1, 2, 3}, map[string]string{}
	c.write(0, 200) // After a slow start, there are snapshots before anything is written.
	for _, id := range hit {
		for len(files(id, "1-*.snapshot")) == 0 {
			c.write(0, 200)
		}
	}
	c.write(200, 204)
	for _, stop := range c.stops[1:] {
		stop()
	}
	for _, id := range hit {
		for _, name := range files(id, "1-*.snapshot") {
			hidden[name] = filepath.Join(t.TempDir(), "hidden")
			rename(name, hidden[name])
		}
	}
	kept := files(1, "*.log")
	for _, n := range c.m.Nodes {
		c.start(n.ID, false)
	}
	for range 10 {
		c.do(2, commandtest.Batch("set", key(-1), make([]byte, 64<<10)))
		time.Sleep(100 * time.Millisecond)
	}
	if now := files(1, "*.log"); !slices.Contains(now, kept[len(kept)-1]) {
		t.Fatalf("the log has gone from %v to %v", kept, now)
	}
	for _, id := range hit {
		c.stops[id]()
	}
	for name, at := range hidden {
		rename(at, name)
	}
	for _, id := range hit {
		c.start(id, false)
	}
	c.verify(204)
}

func TestVouchEndsTheWait(t *testing.T) {
	c := newCluster(t)
	c.write(0, 20)
	for _, id := range []placement.NodeID{3, 4, 5} {
		c.stops[id]()
	}
	c.remove("witness", 3)
	c.start(3, false)
	if before, after, err := c.nodes[3].Vouch(t.Context(), false); err != nil || !before[0].Doubted || after[0].Doubted {
		t.Errorf("it went from %+v to %+v: %v", before, after, err)
	}
	c.verify(20)
}

func TestDrainHandsEveryGroupOver(t *testing.T) {
	c := newCluster(t)
	c.write(0, 20)
	leader := c.m.Groups[1].Leader
	c.await(leader, "leads group 1", func(s group.Status) bool { return s.Group != 1 || s.Serving })
	c.nodes[leader].Drain(t.Context())
	c.await(leader, "follows", func(s group.Status) bool { return s.Leader != leader && s.Leader != 0 })
}

// A directory that forgot that it was node 4 has joined as node 5. Group 1 was leaving it, and may still need its files.
func TestFilesThatAreSetAsideOutlastTheMovesOfTheirFormerNode(t *testing.T) {
	c := newClusterOf(t, 4, func(*loop.Config) {})
	c.write(0, groups)
	c.stops[4]()
	c.m = c.m.Next()
	c.m.Groups[1] = placement.Group{Members: []placement.NodeID{1, 2, 3}, Leader: 1, Epoch: c.m.Version, Former: c.m.Groups[1].Members}
	_ = c.m.Add(*c.m.Node(4))
	c.m.Replace(4, 5)
	for _, n := range c.nodes[1:4] {
		n.SetMap(c.m)
	}
	if err := errors.Join(os.Rename(c.path("data", 4), c.path("data", 5)), os.Remove(filepath.Join(c.path("data", 5), "store", "identity"))); err != nil {
		t.Fatal(err)
	}
	c.start(5, false)
	c.await(5, "its votes", func(s group.Status) bool { return s.Voting && s.Settled })
	time.Sleep(6 * time.Second) // for a round of tidying
	if aside, _ := filepath.Glob(filepath.Join(c.path("data", 5), "store.set-aside-*", "*.log")); len(aside) == 0 {
		t.Error("the old log is gone")
	}
}
