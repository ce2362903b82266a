// Package monitor is a node's HTTP port: health, readiness, Prometheus metrics and the status page.
//
// It only reads what the node already keeps for itself, and asks nothing of other nodes. So it
// costs requests nothing, works while the cluster does not, and costs the same on every node.
package monitor

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/engine"
	"github.com/harrowgate/tappet/internal/pause"
	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/server"
)

// A Sample is what a node knows at one moment.
type Sample struct {
	Unready        error
	Clients        server.Stats
	MemoryBytesMax int64

	// Zero until the node belongs to a cluster and has read its disk.
	Self    placement.NodeID
	Node    engine.Status
	Cluster cluster.Overview
}

// restoring returns those of the node's groups that are closed until a restore has finished.
func (s *Sample) restoring() map[placement.GroupID]bool {
	closed := map[placement.GroupID]bool{}
	for _, r := range s.Node.Groups {
		if r.Restoring {
			closed[r.Group] = true
		}
	}
	return closed
}

// A Monitor is an http.Handler that changes nothing.
type Monitor struct {
	http.ServeMux
	sample func() Sample

	mu       sync.Mutex
	trend    trend
	page     []byte
	pageMade time.Time
}

// New returns a monitor of the node that the functions describe. They may be called concurrently.
func New(sample func() Sample, ready func() error) *Monitor {
	m := &Monitor{sample: sample}
	m.HandleFunc("GET /{$}", m.servePage)
	m.Handle("GET /metrics", metricsHandler(sample))
	m.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	m.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return m
}

// Run keeps the recent past for the status page's charts, until ctx ends. It runs on
// every node whether or not anyone looks, so it takes only what it needs, and no whole Sample.
func (m *Monitor) Run(ctx context.Context, clients func() server.Stats, clusterLoad func() int) {
	for {
		stats, load := clients(), clusterLoad()
		m.mu.Lock()
		m.trend.add(time.Now(), stats, load)
		m.mu.Unlock()
		if !pause.Until(ctx, pause.Beat(pointEvery)) {
			return
		}
	}
}

// A health says how a group or a node is doing. It names a metric's label and a class of the page.
type health string

const (
	whole    health = "whole"    // a group is led, with every member up
	degraded health = "degraded" // a group is led, with some member down
	stopped  health = "stopped"  // a group has no leader, or no majority; a node is down
)

// A census sorts a cluster's nodes and groups by health.
type census struct {
	nodes  map[placement.NodeID]cluster.NodeOverview
	down   []string                       // nodes' names
	groups map[health][]placement.GroupID // the group of the map included
	health []health                       // by group
	brink  []placement.GroupID            // the degraded groups that one more failure would stop
}

func takeCensus(o *cluster.Overview) *census {
	c := &census{nodes: map[placement.NodeID]cluster.NodeOverview{}, groups: map[health][]placement.GroupID{}}
	for _, n := range o.Nodes {
		if c.nodes[n.ID] = n; !n.Up {
			c.down = append(c.down, n.Name)
		}
	}
	for _, g := range o.Groups {
		up, majority, h := 0, len(g.Members)/2+1, whole
		for _, id := range g.Members {
			if c.nodes[id].Up {
				up++
			}
		}
		switch {
		case g.Leader == 0 || up < majority && !g.Moving: // a moving group may not depend on its members yet
			h = stopped
		case up < len(g.Members):
			if h = degraded; up == majority {
				c.brink = append(c.brink, g.ID)
			}
		}
		c.groups[h], c.health = append(c.groups[h], g.ID), append(c.health, h)
	}
	return c
}
