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
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/placement"
)

// A Report is what one node says of itself. It is immutable.
type Report struct {
	sealed `json:"-"`
	Addrs  placement.Addrs    `json:"addrs"`
	Hears  []placement.NodeID `json:"hears,omitempty"` // the nodes it has links with
	Leads  []Claim            `json:"leads,omitempty"`
}

// A Claim says that the reporting node leads a group. The highest term wins.
type Claim struct {
	Group placement.GroupID `json:"group"`
	Term  uint64            `json:"term"`
	placement.Sighting
}

// News is all that a node has heard. It is immutable.
type News struct {
	Map     *placement.Map
	Reports map[placement.NodeID]*Report // the last of each node, up or not
	Up      map[placement.NodeID]bool
}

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
	Log  *slog.Logger
}

// Gossip is one node's part. Its methods may be called from any goroutine.
type Gossip struct {
	config Config

	mu      sync.Mutex
	m       *placement.Map
	encoded []byte // of m
	reports map[placement.NodeID]*Report
	seqSeen uint64 // the highest of this node's own, from any of its lives
	share   *rate.Limiter
	links   map[*link]bool
	dialing map[placement.NodeID]bool
	changes uint64 // to the map and the reports, so far
	news    *News  // nil once out of date
}

// New returns a Gossip that is silent until Run.
func New(config Config) *Gossip {
	g := &Gossip{
		config: config, m: config.Map, encoded: config.Map.Encode(),
		reports: map[placement.NodeID]*Report{}, links: map[*link]bool{}, dialing: map[placement.NodeID]bool{},
		share: rate.NewLimiter(0, reportBurst),
		// The clock is only a guess at being ahead of the last life; receive corrects it.
		seqSeen: uint64(max(0, time.Now().UnixMicro())),
	}
	g.Report(nil)
	return g
}

// News returns what has been heard: the same pointer, until there is more.
func (g *Gossip) News() *News {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.news == nil {
		g.news = &News{g.m, maps.Clone(g.reports), g.reachable(0)}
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
	return g.m.Version
}

func (g *Gossip) adopt(m *placement.Map, encoded []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if m.Cluster == g.m.Cluster && m.Version > g.m.Version {
		g.m, g.encoded = m, encoded
		g.changed()
	}
}

// Every report makes every node work, and nodes that are short of time lose links and
// leaders, and so report more. So each has only its share of what the cluster may say.
const (
	clusterReportsPerSecond = 1000
	reportBurst             = 3
)

// Report publishes the node's claims and links if they have changed, unless it has
// used up its share. It is to be called again and again.
func (g *Gossip) Report(claims []Claim) {
	g.mu.Lock()
	defer g.mu.Unlock()
	self, hears := g.config.Self, g.linked()
	last := g.reports[self]
	if last != nil && last.seq == g.seqSeen && slices.Equal(last.Hears, hears) && slices.Equal(last.Leads, claims) {
		return
	}
	g.share.SetLimit(clusterReportsPerSecond / rate.Limit(len(g.m.Nodes)))
	if !g.share.Allow() {
		return
	}
	g.seqSeen++
	g.reports[self] = (&Report{Addrs: g.config.Addrs, Hears: hears, Leads: claims}).seal(self, g.seqSeen)
	g.changed()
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

// reachable follows links outwards from this node, leaving out its own with
// except. The last report of a dead node is never consulted: nobody hears it.
func (g *Gossip) reachable(except placement.NodeID) map[placement.NodeID]bool {
	up := make(map[placement.NodeID]bool, len(g.reports))
	up[g.config.Self] = true
	todo := slices.DeleteFunc(g.linked(), func(id placement.NodeID) bool { return id == except })
	for ; len(todo) > 0; todo = todo[1:] {
		if id := todo[0]; !up[id] {
			up[id] = true
			if r := g.reports[id]; r != nil {
				todo = append(todo, r.Hears...)
			}
		}
	}
	return up
}
