package gossip

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	mendEvery = 500 * time.Millisecond
	// stride is the ratio between the distances, around the ring of nodes, at
	// which a node has links: 10 links at 1,000 nodes, and about 6 hops across.
	stride = 4
	// searchersMax is how many of the nodes that can reach each other look, in
	// each round, for a way to the rest besides their usual links.
	searchersMax = 3
	// spareAfter is how long a link is kept before asking whether it is needed.
	spareAfter = 2 * silenceMax
)

// Run keeps up the node's links until ctx ends. It never gives up on a node
// that is in the map, so a split heals however long it has lasted.
func (g *Gossip) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var m *placement.Map
	var wanted []placement.NodeID
	for {
		heard := g.RecentNews()
		if heard.Map != m {
			m, wanted = heard.Map, neighbours(heard.Map, g.config.Self)
		}
		for _, id := range g.mend(wanted) {
			calls.Go(func() {
				g.call(ctx, heard.Addrs(id).Peer, id)
				g.mu.Lock()
				defer g.mu.Unlock()
				delete(g.dialing, id)
			})
		}
		if rand.IntN(len(heard.Up)) < searchersMax {
			if addr, id := g.search(heard); addr != "" {
				calls.Go(func() { g.call(ctx, addr, id) })
			}
		}
		next := pause.Beat(mendEvery)
		if !pause.Until(ctx, next) {
			return
		}
		g.noteLateness(time.Since(next))
	}
}

func (g *Gossip) call(ctx context.Context, addr string, want placement.NodeID) {
	conn, peer, err := g.config.Dial(ctx, addr, want)
	if err != nil {
		g.config.Log.Debug("no gossip link", "addr", addr, "reason", err)
		return
	}
	g.talk(ctx, conn, peer, true)
}

// neighbours returns the nodes that self keeps links with: its cell, and those
// at 1, 4, 16... places on either side. The relation is symmetric.
func neighbours(m *placement.Map, self placement.NodeID) (ids []placement.NodeID) {
	var ring []placement.NodeID
	for _, n := range m.Nodes {
		if n.State != placement.Removed || n.ID == self {
			ring = append(ring, n.ID)
			if n.Cell != 0 && n.Cell == m.Node(self).Cell {
				ids = append(ids, n.ID)
			}
		}
	}
	at := slices.Index(ring, self)
	for d := 1; d < len(ring); d *= stride {
		ids = append(ids, ring[(at+d)%len(ring)], ring[(at+len(ring)-d)%len(ring)])
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id placement.NodeID) bool { return id == self })
}

// mend closes the links that are spare, and returns the nodes to dial.
func (g *Gossip) mend(wanted []placement.NodeID) (missing []placement.NodeID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for l := range g.links {
		if l.dialled && time.Since(l.since) > spareAfter {
			if g.doubled(l) || !slices.Contains(wanted, l.peer) && g.reachableWithout(l.peer)[l.peer] {
				l.conn.Close()
			}
		}
	}
	linked := g.linked()
	for _, id := range wanted {
		if !slices.Contains(linked, id) && !g.dialing[id] {
			missing, g.dialing[id] = append(missing, id), true
		}
	}
	return missing
}

// doubled reports whether another sound link leads to the same peer, as when both
// dialled at once. The one dialled by the lower ID stays.
func (g *Gossip) doubled(l *link) bool {
	for other := range g.links {
		if other.peer == l.peer && time.Since(other.since) > spareAfter {
			if other.dialled && other.since.Before(l.since) || !other.dialled && l.peer < g.config.Self {
				return true
			}
		}
	}
	return false
}

// search picks an address at which a node that is down might answer. It finds
// one whose neighbours are all gone, or have all moved.
func (g *Gossip) search(heard *news.News) (addr string, id placement.NodeID) {
	var down []placement.NodeID
	var recorded []string
	taken := map[string]bool{}
	for _, n := range heard.Map.Nodes {
		if heard.Up[n.ID] {
			taken[heard.Addrs(n.ID).Peer] = true
		} else if n.State != placement.Removed {
			down = append(down, n.ID)
		}
		if n.State != placement.Removed {
			recorded = append(recorded, n.Peer)
		}
	}
	isTaken := func(addr string) bool { return taken[addr] }
	seeds, vacant := slices.DeleteFunc(slices.Clone(g.config.Seeds), isTaken), slices.DeleteFunc(recorded, isTaken)
	switch {
	case len(down) == 0:
		return "", 0
	case len(seeds) > 0 && rand.IntN(2) == 0:
		return seeds[rand.IntN(len(seeds))], 0
	case len(vacant) > 0 && rand.IntN(2) == 0: // nodes may have taken each other's addresses
		return vacant[rand.IntN(len(vacant))], 0
	}
	id = down[rand.IntN(len(down))]
	return heard.Addrs(id).Peer, id
}
