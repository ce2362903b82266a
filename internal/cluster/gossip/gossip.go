// Package gossip tells every node which others are up, where they listen, what
// they lead, and the newest map.
//
// It works like link-state routing. Each node keeps a few standing links, and
// floods over them a report about itself whenever that changes. A node is up if
// a chain of links leads to it. So news crosses 1,000 nodes in a few hops, a
// quiet cluster sends only heartbeats, and nobody ever speaks for another node.
//
// Everything here is a hint. No answer to a client depends on it being right.
package gossip

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Config describes the node that gossips.
type Config struct {
	Self  placement.NodeID
	Addrs placement.Addrs
	Map   *placement.Map
	// Seeds are peer addresses to try when nodes cannot be found where they were.
	Seeds []string
	// Dial connects to a member of this cluster, and says which it reached.
	// If want is not 0, it must be that one.
	Dial func(ctx context.Context, addr string, want placement.NodeID) (net.Conn, placement.NodeID, error)
	// Outbid, if set, is told of each later report of this node than its own: that of an earlier life, or of a twin. It must not block.
	Outbid func(by placement.Addrs)
	Log    *slog.Logger
}

// Gossip is one node's part. Its methods may be called from any goroutine.
type Gossip struct {
	config   Config
	decoding sync.Mutex // See receiveMap. It is taken before mu.

	mu      sync.Mutex
	board   *news.Board
	encoded []byte         // the board's map, as it travels
	reports byNode[sealed] // and its reports
	share   *rate.Limiter
	routine *rate.Limiter // the part of that for what is not urgent
	links   map[*link]bool
	dialing map[placement.NodeID]bool
	changes uint64     // to the map and the reports, so far
	news    *news.News // nil once out of date

	recent   *news.News // See pace.go.
	recentAt time.Time
	lateness time.Duration // This is a moving average.
}

// New returns a Gossip that is silent until Run.
func New(config Config) *Gossip {
	g := &Gossip{
		config: config, encoded: config.Map.Encode(),
		links: map[*link]bool{}, dialing: map[placement.NodeID]bool{},
		share: rate.NewLimiter(0, reportBurst), routine: rate.NewLimiter(0, reportBurst),
		board: news.NewBoard(config.Self, config.Addrs, config.Map, uint64(max(0, time.Now().UnixMicro()))),
	}
	g.Report(nil)
	return g
}

// News returns what has been heard: the same pointer, until there is more.
func (g *Gossip) News() *news.News {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.latestNews()
}

func (g *Gossip) latestNews() *news.News {
	if g.news == nil {
		g.news = g.board.News(g.linked())
	}
	return g.news
}

// Offer spreads the map, if it is newer than any heard of.
func (g *Gossip) Offer(m *placement.Map) {
	if m.Version > g.version() {
		g.adopt(m, m.Encode())
	}
}

func (g *Gossip) version() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.board.Map().Version
}

func (g *Gossip) adopt(m *placement.Map, encoded []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.board.Adopt(m) {
		g.encoded = encoded
		g.changed()
	}
}

// Every report makes every node work, and nodes that are short of time lose links and
// leaders, and so report more. So each has only its share of what the cluster may say.
// A group that keeps falling behind and recovering has urgent news only after its last recovery was told, so it gets the smaller share.
const (
	clusterReportsPerSecond = 1000
	routineReportsPerSecond = 100
	reportBurst             = 3
)

// Report publishes the node's claims and links if they have changed, unless it has
// used up its share. It is to be called again and again.
func (g *Gossip) Report(claims []news.Claim) {
	g.mu.Lock()
	defer g.mu.Unlock()
	linked := g.linked()
	if g.board.Said(linked, claims) {
		return
	}
	shares := rate.Limit(len(g.board.Map().Nodes) * g.slowdown())
	g.share.SetLimit(clusterReportsPerSecond / shares)
	g.routine.SetLimit(routineReportsPerSecond / shares)
	if g.share.Tokens() < 1 || !g.board.Urgent(linked, claims) && !g.routine.Allow() || !g.share.Allow() {
		return
	}
	*g.reports.at(g.config.Self) = seal(g.board.Say(linked, claims))
	g.changed()
}

// SetRoom sets what the node's next reports say of its memory and its disk.
func (g *Gossip) SetRoom(memory placement.Memory, diskFull bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.board.Memory, g.board.DiskFull = memory, diskFull
}

// SetHotTags sets those of the node's next reports.
func (g *Gossip) SetHotTags(hot []news.HotTag) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.board.Hot = hot
}

func (g *Gossip) changed() {
	g.news, g.changes = nil, g.changes+1
	for l := range g.links {
		l.wake()
	}
}

// linked returns the nodes that this one has a link with, ascending.
func (g *Gossip) linked() (nodes []placement.NodeID) {
	for l := range g.links {
		nodes = append(nodes, l.peer)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// reachableWithout returns the nodes that would be up if this one had no link with the given one.
func (g *Gossip) reachableWithout(peer placement.NodeID) map[placement.NodeID]bool {
	return g.board.Reachable(slices.DeleteFunc(g.linked(), func(id placement.NodeID) bool { return id == peer }))
}
