package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/peer"
)

// An empty node cannot tell whether it is new or has been wiped. So it founds no cluster
// once it has heard of one that may be its own: by a call to its address, or from a seed.

const (
	// calledWithin is how soon a node that starts hears from those that miss it. They call twice a second.
	calledWithin = 1500 * time.Millisecond
	seedPatience = 2 * time.Second
	formersMax   = 16
)

// A Former is a cluster to which an empty node may have belonged.
type Former struct {
	Cluster string           `json:"cluster"`
	Nodes   []placement.Node `json:"nodes,omitempty"` // none, if it has only called
}

// Formers are in the order in which they were first heard of.
type Formers []Former

// Outlive returns an error if one of them may live on beside a cluster that these empty nodes found.
func (formers Formers) Outlive(founders []placement.Node) error {
	for _, f := range formers {
		survivor := "nodes"
		if len(f.Nodes) > 0 {
			i := slices.IndexFunc(f.Nodes, func(n placement.Node) bool {
				return !slices.ContainsFunc(founders, func(founder placement.Node) bool { return founder.Peer == n.Peer })
			})
			if i < 0 {
				continue
			}
			survivor = "node " + f.Nodes[i].Name
		}
		return fmt.Errorf("already belongs to cluster %s, whose %s may still have its data; "+
			"if that is gone for good, or has since removed the nodes that it had here, restart the empty nodes", f.Cluster, survivor)
	}
	return nil
}

// recollection holds a node's Formers.
type recollection struct {
	mu      sync.Mutex
	formers Formers
}

// note adds a cluster. If that is known already, it replaces what was known only if it is told to.
func (r *recollection) note(f Former, replace bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.formers, func(known Former) bool { return known.Cluster == f.Cluster })
	if i >= 0 && replace {
		r.formers[i] = f
	} else if i < 0 && len(r.formers) < formersMax {
		r.formers = append(r.formers, f)
	}
}

func (r *recollection) except(cluster string) Formers {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.formers), func(f Former) bool { return f.Cluster == cluster })
}

func (r *recollection) all() Formers { return r.except("") }

// called takes in a call that came before the node was admitted. Only a call by its own name makes it
// ask for a place, and so for the map. After any other, the map that it has may lack the caller.
func (m *Member) called(h *hello) {
	if h.ToName == "" {
		return
	}
	namesake := h.ToName == m.config.Name
	if m.missedBy.note(Former{Cluster: h.Cluster}, !namesake); namesake {
		offer(m.caller, h.FromAddr)
	}
}

// offerFrom asks a node for its map. A cluster of another build cannot be joined, but keeps this node from founding one all the same.
func (m *Member) offerFrom(ctx context.Context, addr string) (*placement.Map, error) {
	conn, a, err := m.dial(ctx, addr, hello{Purpose: forChange})
	if err != nil {
		return nil, err
	}
	conn.Close()
	offered, err := placement.Decode(a.Map)
	if err == nil && m.place(offered) == nil {
		m.missedBy.note(Former{offered.Cluster, offered.Present()}, true)
	}
	if err == nil && a.Streams != peer.Version {
		return nil, errOtherBuild
	}
	return offered, err
}

// askSeeds asks all at once, as Admission takes them in turn, and may be held up by one that is silent.
func (m *Member) askSeeds(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, seedPatience)
	defer cancel()
	var asking sync.WaitGroup
	for _, seed := range m.config.Seeds {
		asking.Go(func() { _, _ = m.offerFrom(ctx, seed) })
	}
	asking.Wait()
}
