package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/pause"
)

// A node is its directory. An empty one is always a new node, and its name only says whose groups are
// to move to it. So two machines under one name are two nodes, and each votes wherever a log says so.

const (
	joinEvery = 500 * time.Millisecond
	// lingerRounds of joinEvery is how long a removed node stays, as it may be the only one to have the news.
	lingerRounds = 5
)

// Admission waits until the node belongs to a cluster: by its directory, by
// founding, by joining through a seed, or by being called for by name.
func (m *Member) Admission(ctx context.Context) (Admission, error) {
	if m.stopped != "" {
		m.config.Log.Error("serving nothing", "reason", m.stopped)
		<-ctx.Done()
		return Admission{}, ctx.Err()
	}
	if !closed(m.admitted) && m.config.HasData {
		m.config.Log.Warn("waiting to be let back into a cluster", "reason", m.errNotAdmitted(), "name", m.config.Name, "join", m.config.Seeds)
	} else if !closed(m.admitted) {
		m.config.Log.Info("waiting for 'tappet init', or to be let into a cluster", "name", m.config.Name, "join", m.config.Seeds)
	}
	seeds := slices.DeleteFunc(slices.Clone(m.config.Seeds), func(seed string) bool { return seed == m.config.Addrs.Peer })
	told := map[string]bool{}
	for try, next := 0, time.After(0); !closed(m.admitted); {
		var addr string
		select {
		case <-ctx.Done():
			return Admission{}, ctx.Err()
		case <-m.admitted:
			continue
		case addr = <-m.caller:
		case <-next:
			if len(seeds) == 0 {
				continue
			}
			addr, try, next = seeds[try%len(seeds)], try+1, time.After(joinEvery)
		}
		if err := m.join(ctx, addr); err != nil && !told[err.Error()] && len(told) < 20 {
			told[err.Error()] = true
			m.config.Log.Info("cannot join yet", "through", addr, "reason", err)
		}
	}
	return m.admission, nil
}

// join asks for the map, and then for a place in it, unless the directory has had one.
func (m *Member) join(ctx context.Context, addr string) error {
	offered, err := m.offerFrom(ctx, addr)
	if err != nil {
		return err
	}
	if m.place(offered) != nil {
		return m.admit(offered)
	}
	c := m.joining(offered, 0)
	if m.config.Owner.Node == 0 && (c.Replaces != 0 || !m.config.HasData) {
		if offered, err = m.ask(ctx, addr, 0, c); err != nil {
			return fmt.Errorf("group 0 has not let this node in: %w", err)
		}
	}
	return m.admit(offered)
}

// joining asks for the place of whoever bears this node's name, or else for a new one.
func (m *Member) joining(in *placement.Map, self placement.NodeID) (c controller.Change) {
	c.Join = &placement.Node{ID: self, Name: m.config.Name, Zone: m.config.Zone, Addrs: m.config.Addrs, Nonce: m.nonce, Joined: time.Now().UnixMilli()}
	if bearer := in.Named(m.config.Name); bearer != nil {
		c.Replaces = bearer.ID
	}
	return c
}

// place returns the node that this process asked for, or whose replicas it has; or nil.
func (m *Member) place(in *placement.Map) *placement.Node {
	for _, n := range in.Nodes {
		owns := m.config.Owner == disk.Owner{Cluster: in.Cluster, Node: n.ID}
		if n.Nonce == m.nonce && n.State != placement.Removed || owns && n.Name == m.config.Name {
			return &n
		}
	}
	return nil
}

func (m *Member) admit(offered *placement.Map) error {
	m.admitting.Lock()
	defer m.admitting.Unlock()
	if closed(m.admitted) {
		if ours := m.admission.Map.Cluster; ours != offered.Cluster {
			return fmt.Errorf("%s already belongs to cluster %s", m.config.Name, ours)
		}
		return nil
	}
	me := m.place(offered)
	if me == nil {
		return fmt.Errorf("the map of cluster %s has no node named %q with this directory; check --name and --dir", offered.Cluster, m.config.Name)
	}
	found := offered.Version == 1 && me.Nonce == m.nonce
	if err := m.missedBy.except(offered.Cluster).Outlive(offered.Nodes); found && err != nil { // one may have called since init looked
		return fmt.Errorf("%s %w", m.config.Name, err)
	}
	if err := writeFirstRecord(m.config.FS, m.config.Dir, me.ID, offered); err != nil {
		return err
	}
	m.enter(Admission{me.ID, offered, found})
	return nil
}

// stay returns an error once the node has been removed, or a peer has dismissed it. But a node that
// takes its successor's calls is a directory that has been put back, and asks for its place again.
func (m *Member) stay(ctx context.Context) error {
	for unwanted := 0; pause.Until(ctx, pause.Beat(joinEvery)); unwanted++ {
		v := m.View()
		select {
		case err := <-m.dismissed:
			return err
		case <-m.caller:
			if c := m.joining(v.Map, v.Self); c.Replaces != 0 && c.Replaces != v.Self {
				_, _ = m.request(ctx, c, true) // if that fails, the calls go on
			}
			unwanted = 0
		default:
		}
		if v.Map.Node(v.Self).State != placement.Removed {
			unwanted = 0
		} else if unwanted == lingerRounds {
			return m.errRemoved()
		}
	}
	return nil
}
