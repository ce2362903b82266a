package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/format"
)

// A node is its directory. An empty one is a new node, and its name only says whose groups are to move to it.
// So two machines under one name are two nodes, and each votes wherever a log says so. But see twin.go.

const (
	joinEvery = 500 * time.Millisecond
	// lingerRounds of joinEvery is how long a removed node stays, as it may be the only one to have the news.
	lingerRounds = 5
	// vacantRounds is how long a successor must be down to lose its place to the node that it replaced. A restart takes less.
	vacantRounds = 24
)

// Admission waits until the node belongs to a cluster: by its directory, by
// founding, by joining through a seed, or by being called for by name.
func (m *Member) Admission(ctx context.Context) (Admission, error) {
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
	if err := m.awaitMuster(ctx, seeds); err != nil {
		return Admission{}, err
	}
	m.callRoll(ctx, seeds)
	return m.admission, m.checkStillAlone(ctx, seeds)
}

// called takes in a member's call that came before this node was admitted. The node calls back only if
// the call was for its own name, because its address may once have been that of a node of any cluster.
func (m *Member) called(h *hello) {
	if h.ToName == m.config.Name {
		offer(m.caller, h.FromAddr)
	} else if h.ToName != "" {
		m.waitFor("cluster %s misses a node at this address; to take its place, this one needs its --name, and must reach the others", h.Cluster)
	}
}

// waitFor notes what to tell an operator who asks why the node has no cluster.
func (m *Member) waitFor(format string, args ...any) {
	m.obstacle.Store(new(fmt.Errorf(format, args...)))
}

// offerFrom asks a node for its map.
func (m *Member) offerFrom(ctx context.Context, addr string) (*placement.Map, error) {
	conn, a, err := m.dial(ctx, addr, hello{Purpose: forChange})
	if err != nil {
		return nil, err
	}
	conn.Close()
	if _, ok := format.Spoken.Shared(a.Levels); !ok {
		return nil, errOtherBuild
	}
	return placement.Decode(a.Map)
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
	if err := placement.CheckZoneSpelling(m.config.Zone, offered.Present()); err != nil {
		m.waitFor("%w", err)
		return err
	}
	c := m.joining(offered, 0)
	if m.config.Owner.Node == 0 && (c.Replaces != 0 || !m.config.HasData) {
		changed, err := m.ask(ctx, addr, 0, c)
		switch {
		case err == nil:
			offered = changed
		case m.keepNumber(ctx, addr, c, err):
			if was := offered.Zone(c.Replaces); m.checkZone(offered.Node(c.Replaces)) != nil {
				return fmt.Errorf("group 0 is down, and only it can give a place in zone %q to a node in %q; bring its nodes back", was, m.config.Zone)
			}
			m.config.Log.Warn("group 0 is down, so this node keeps the number of the one that it replaces", "id", c.Replaces)
			return m.admitAs(offered.Node(c.Replaces), offered)
		default:
			m.waitFor("the node waits for group 0 of cluster %s to let it in; its log says more", offered.Cluster)
			return fmt.Errorf("group 0 has not let this node in: %w", err)
		}
	}
	return m.admit(offered)
}

// joining asks for the place of whoever bears this node's name, or else for a new one.
func (m *Member) joining(in *placement.Map, self placement.NodeID) (c controller.Change) {
	c.Join = &placement.Node{ID: self, Name: m.config.Name, Zone: m.config.Zone, Addrs: m.config.Addrs, Nonce: m.nonce}
	if bearer := in.Named(m.config.Name); bearer != nil {
		c.Replaces = bearer.ID
	}
	return c
}

// place returns the node that this process asked for, or whose replicas or reservation it has; or nil.
func (m *Member) place(in *placement.Map) *placement.Node {
	for _, n := range in.Nodes {
		owns := m.config.Owner == disk.Owner{Cluster: in.Cluster, Node: n.ID}
		if n.Nonce == m.nonce && n.State != placement.Removed || owns && n.Name == m.config.Name || m.reserved.Load().has(in, &n) {
			return &n
		}
	}
	return nil
}

func (m *Member) admit(offered *placement.Map) error { return m.admitAs(m.place(offered), offered) }

func (m *Member) admitAs(me *placement.Node, offered *placement.Map) error {
	m.admitting.Lock()
	defer m.admitting.Unlock()
	if closed(m.admitted) {
		if m.admission.Map.Cluster != offered.Cluster {
			return m.errBelongs()
		}
		return nil
	}
	if me == nil {
		return fmt.Errorf("the map of cluster %s has no node named %q with this directory; check --name and --dir", offered.Cluster, m.config.Name)
	}
	if err := m.checkZone(me); err != nil {
		return err
	}
	if err := writeFirstRecord(m.config.FS, m.config.Dir, me.ID, offered); err != nil {
		return err
	}
	m.enter(m.admissionAs(me, offered))
	return nil
}

// checkZone keeps a process from being a node of another zone: groups are spread by the zone that the map has for a number.
func (m *Member) checkZone(me *placement.Node) error {
	if zone := m.config.Zone; zone != "" && zone != me.Zone {
		return fmt.Errorf("%s is in zone %q, not %q; to change zones, remove the node and let it join again", me.Name, me.Zone, zone)
	}
	return nil
}

func (m *Member) admissionAs(me *placement.Node, in *placement.Map) Admission {
	seenEmpty := in.Version == 1 && me.Nonce == m.nonce
	late := !seenEmpty && m.reserved.Load().has(in, me)
	return Admission{Self: me.ID, Map: in, Found: seenEmpty || late, Late: late}
}

func (m *Member) errBelongs() error {
	return fmt.Errorf("%s already belongs to cluster %s", m.config.Name, m.admission.Map.Cluster)
}

// successor returns the node that has this one's place, or nil. A namesake that is leaving has none to give back.
func (m *Member) successor(v *placement.View) *placement.Node {
	if n := v.Map.Named(m.config.Name); n != nil && n.ID != v.Self && n.State == placement.Active && !v.Map.Node(v.Self).Retired {
		return n
	}
	return nil
}

// stay returns an error once the node has been removed, or a peer has dismissed it. But a node that has been
// replaced may be a directory that is put back. So it stays while its successor is down, and asks
// for its place again if that lasts, or at once if the successor's calls come here.
func (m *Member) stay(ctx context.Context) error {
	for unwanted, vacant := 0, 0; pause.Until(ctx, pause.Beat(joinEvery)); {
		v := m.View()
		successor := m.successor(v)
		missed := successor != nil && v.Peer(successor.ID).Down
		if vacant++; !missed || v.Peer(v.Leaders[placement.Meta]).Down { // one that is cut off misses everybody
			vacant = 0
		}
		called := false
		select {
		case err := <-m.dismissed:
			return err
		case addr := <-m.twin:
			if err := m.heedTwin(ctx, addr); err != nil {
				return err
			}
		case <-m.caller:
			called = successor != nil
		default:
		}
		if called || vacant >= vacantRounds {
			_, _ = m.request(ctx, m.joining(v.Map, v.Self), true) // if that fails, it asks again
		}
		if unwanted++; missed || called || v.Map.Node(v.Self).State != placement.Removed {
			unwanted = 0
		} else if unwanted > lingerRounds {
			return m.errRemoved()
		}
	}
	return nil
}
