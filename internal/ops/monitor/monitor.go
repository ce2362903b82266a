// Package monitor is the HTTP port of a node or a proxy: health, readiness, Prometheus metrics and the status page.
//
// It only reads what the node already keeps for itself, and asks nothing of other nodes. So it
// costs requests nothing, works while the cluster does not, and costs the same on every node.
package monitor

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/base/phases"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/traffic"
)

// A Sample is what a node knows at one moment.
type Sample struct {
	Unready         error
	Clients         front.Stats
	Plain           front.Stats // zero without a plain address
	Usage           front.Usage
	MemoryBytesMax  int64
	CertificateEnds time.Time // zero without credentials
	Unreachable     []string  // nodes that are up, but whose addresses for clients do not answer

	// Zero until the node belongs to a cluster and has read its disk.
	Self    placement.NodeID
	Node    engine.Status
	Scrub   disk.ScrubReport
	Phases  []phases.Table
	Cluster cluster.Overview
	HotTags func() []traffic.HotTag // the hottest first; only the page needs them
}

// A Monitor is an http.Handler that changes nothing.
type Monitor struct {
	http.ServeMux
	sample func() Sample
	// HidesTags is for a port that takes no password although the cluster has users, since a tag is part of a key.
	HidesTags bool

	mu    sync.Mutex
	trend trend
}

// New returns a monitor of the node that the functions describe. They may be called concurrently.
func New(sample func() Sample, ready, okToStop func() error) *Monitor {
	m := &Monitor{sample: sample}
	m.Handle("GET /{$}", &document{header: pageHeader, freshFor: pageFreshFor, render: m.renderPage})
	m.Handle("GET /metrics", metricsDocument(func(out sink) { out.node(sample()) }))
	m.HandleFunc("GET /healthz", alive)
	m.Handle("GET /readyz", verdict(ready, "ready"))
	m.Handle("GET /ok-to-stop", verdict(okToStop, "every group would go on without this node"))
	return m
}

// ForProxy returns the paths of a proxy. They take no password, so they name no user.
func ForProxy(server *front.Server) http.Handler {
	paths := http.NewServeMux()
	paths.HandleFunc("GET /healthz", alive)
	paths.Handle("GET /metrics", metricsDocument(func(out sink) { out.server(new(server.Stats()), new(server.Usage())) }))
	return paths
}

func alive(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }

// A document is rendered once for all who ask at about the same time, so a crowd costs little more than one reader.
type document struct {
	header   http.Header
	freshFor time.Duration
	render   func(io.Writer) error

	mu   sync.Mutex
	body []byte
	made time.Time
}

func (d *document) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	body, err := d.fresh()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	maps.Copy(w.Header(), d.header)
	w.Write(body)
}

func (d *document) fresh() ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.made) > d.freshFor {
		var body bytes.Buffer
		if err := d.render(&body); err != nil {
			return nil, err
		}
		d.body, d.made = body.Bytes(), time.Now()
	}
	return d.body, nil
}

// verdict answers 200, or 503 and the reason.
func verdict(judge func() error, yes string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := judge(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, yes)
	}
}

// Run keeps the recent past for the status page's charts, until ctx ends. It runs on
// every node whether or not anyone looks, so it takes only what it needs, and no whole Sample.
func (m *Monitor) Run(ctx context.Context, clients func() front.Stats, clusterLoad func() cluster.Load) {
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
