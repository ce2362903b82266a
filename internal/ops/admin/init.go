package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/net/clusterid"
)

// A Founding describes the cluster that Init is to found.
type Founding struct {
	// Groups is the least that the cluster will ever have, or 0 to begin with the fastest number.
	Groups int
	// Dev makes it a cluster on loopback that also serves clients which do not name it.
	Dev bool
	// Record, if set, is given the id when all nodes are ready, before any is founded. If it fails, none is.
	Record func(id string) error
}

// FoundedError is Init's refusal of nodes that all belong to one cluster already, as when it is run again.
type FoundedError struct{ Cluster string }

func (e FoundedError) Error() string { return "every node already belongs to cluster " + e.Cluster }

// Init founds a cluster on empty nodes, and returns once every group can commit.
// It returns the map if the cluster was founded, even if that wait then fails.
func (a Admin) Init(ctx context.Context, addrs []string, f Founding) (*placement.Map, error) {
	nodes, err := a.founders(ctx, addrs)
	if err != nil {
		return nil, fmt.Errorf("%w (nothing was changed)", err)
	}
	id := clusterid.New()
	if f.Dev {
		id = clusterid.NewDev()
	}
	m, err := placement.Found(id, nodes, cmp.Or(f.Groups, placement.GroupsFor(len(nodes))))
	if err != nil {
		return nil, err
	}
	m.Settings.GroupsMin = f.Groups
	if err := a.found(ctx, addrs, m, f.Record); err != nil {
		return nil, err
	}
	if err := a.awaitGroups(ctx, id, addrs); err != nil {
		return m, err
	}
	a.awaitNews(ctx, addrs)
	return m, nil
}

// awaitNews gives each node a moment to hear that all its groups count on it, so that it is ready when init ends.
func (a Admin) awaitNews(ctx context.Context, addrs []string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second) // A node may have failed since it was reserved.
	defer cancel()
	unsettled := func(g cluster.GroupOverview) bool { return !g.Commits || len(g.Lacks) > 0 }
	_ = each(len(addrs), func(i int) error {
		o, err := a.Overview(ctx, addrs[i])
		for err == nil && slices.ContainsFunc(o.Groups, unsettled) && pause.For(ctx, pollEvery) {
			o, err = a.Overview(ctx, addrs[i])
		}
		return err
	})
}

// Confirm is Init for a cluster that has been founded already. It changes nothing. If one of the nodes belongs to
// the cluster, it waits until every group can commit, and returns the client address which that node advertises.
func (a Admin) Confirm(ctx context.Context, addrs []string, id string) (advertised string, _ error) {
	ids, err := a.identify(ctx, addrs)
	i := slices.IndexFunc(ids, func(node cluster.Identity) bool { return node.Cluster == id })
	if i < 0 {
		return "", cmp.Or(err, fmt.Errorf("none of these nodes belongs to cluster %s", id))
	}
	return ids[i].Client, a.awaitGroups(ctx, id, addrs)
}

func (a Admin) awaitGroups(ctx context.Context, id string, addrs []string) error {
	return a.await(ctx, id, addrs, func(o *cluster.Overview) (string, bool) {
		groups := len(o.LiveGroups()) - 1
		up := count(o.Nodes, func(n cluster.NodeOverview) bool { return n.Up })
		led := count(o.Groups[1:], func(g cluster.GroupOverview) bool { return g.Commits })
		return fmt.Sprintf("%d of %d nodes are up, and %d of %d groups can commit", up, len(o.Nodes), led, groups),
			led == groups && o.Groups[placement.Meta].Commits
	})
}

// found reserves every node, and only then founds. One node goes first at both steps, to decide between two
// inits, and it is the same in whatever order each was given the addresses.
func (a Admin) found(ctx context.Context, addrs []string, m *placement.Map, record func(id string) error) error {
	decider := addrs[slices.MinFunc(m.Nodes, func(a, b placement.Node) int { return strings.Compare(a.Nonce, b.Nonce) }).ID-1]
	others := slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return addr == decider })
	encoded := m.Encode()

	reserving, cancel := context.WithTimeout(ctx, cluster.ReservedFor-callTimeout)
	defer cancel()
	err := a.Call(reserving, decider, "reserve", encoded, nil)
	if err == nil {
		err = each(len(others), func(i int) error { return a.Call(reserving, others[i], "reserve", encoded, nil) })
	}
	if err == nil && record != nil {
		err = record(m.Cluster)
	}
	if err != nil {
		releasing, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseMax)
		defer cancel()
		_ = each(len(addrs), func(i int) error { return a.Call(releasing, addrs[i], "release", m.Cluster, nil) }) // or they lapse
		return fmt.Errorf("%w (nothing was changed)", err)
	}

	if err := a.Call(ctx, decider, "found", encoded, nil); err != nil {
		return err
	}
	// From now on the map spreads by itself, so the others are told only to save time.
	_ = each(len(others), func(i int) error { return a.Call(ctx, others[i], "found", encoded, nil) })
	return nil
}

// founders returns the nodes at the addresses, if they are all empty.
func (a Admin) founders(ctx context.Context, addrs []string) (nodes []placement.Node, _ error) {
	ids, err := a.identify(ctx, addrs)
	if err != nil {
		return nil, err
	}
	first := ids[0].Cluster
	if first != "" && !slices.ContainsFunc(ids, func(id cluster.Identity) bool { return id.Cluster != first }) {
		return nil, FoundedError{first}
	}
	for i, id := range ids {
		if nodes = append(nodes, id.Node); id.ID != 0 {
			return nil, fmt.Errorf("%s already belongs to cluster %s; to add a node to that, start it with --join", addrs[i], id.Cluster)
		} else if id.Nonce == "" {
			return nil, fmt.Errorf("%s has data in its directory; a cluster is founded on empty ones", addrs[i])
		} else if !id.Levels.Has(format.Spoken.Newest) {
			return nil, fmt.Errorf("%s speaks %v, and a new cluster has level %d; run one version of Tappet on all nodes and here",
				addrs[i], id.Levels, format.Spoken.Newest)
		}
	}
	return nodes, nil
}

// identify asks each node who it is, and waits for those that have only just been started.
func (a Admin) identify(ctx context.Context, addrs []string) ([]cluster.Identity, error) {
	ids := make([]cluster.Identity, len(addrs))
	err := each(len(addrs), func(i int) error {
		err := a.Call(ctx, addrs[i], "identify", nil, &ids[i])
		for start := time.Now(); errors.Is(err, syscall.ECONNREFUSED) && time.Since(start) < startupMax && pause.For(ctx, pollEvery); {
			err = a.Call(ctx, addrs[i], "identify", nil, &ids[i])
		}
		return err
	})
	return ids, err
}
