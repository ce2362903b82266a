package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/pause"
)

const removeEvery, removeTimeout = 200 * time.Millisecond, 8 * time.Second

// A removal may be refused for a voter that was late a moment ago. This outlasts its probation.
const removeGrace = 3 * time.Second

// host shows a member to its controller.
type host struct{ *Member }

func (h host) News() *news.News       { return h.gossip.News() }
func (h host) Offer(m *placement.Map) { h.gossip.Offer(m) }
func (h host) Now() time.Duration     { return time.Since(h.opened) }

func (m *Member) control(ctx context.Context) {
	for rest := m.controller.Rest(); pause.Until(ctx, pause.Beat(rest)); {
		m.updating.Lock()
		if u := m.controller.Round(); u != nil {
			if _, err := m.update(ctx, u); err != nil {
				m.config.Log.Debug("cannot update the map", "reason", err)
			}
		}
		rest = m.controller.Rest()
		m.updating.Unlock()
	}
}

// update sees one through. The caller holds m.updating.
func (m *Member) update(ctx context.Context, u *controller.Update) (*placement.Map, error) {
	for req := u.Next(); req != nil; req = u.Next() {
		answered := make(group.Signal, 1)
		req.Caller = answered
		m.store.Submit(req)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-answered:
		}
	}
	if u.Changed {
		m.config.Log.Info("changed the map", "version", u.Map.Version)
	}
	return u.Map, u.Err
}

// A Leaver is the argument of "remove". Names and addresses pass on, so it has what a late copy cannot mistake.
type Leaver struct {
	Cluster string           `json:"cluster"`
	Node    placement.NodeID `json:"node"`
	Name    string           `json:"name"`
}

// A Removal is the answer to "remove". The node is out once a map of this version or later lacks it.
type Removal struct {
	Node    placement.NodeID `json:"node"`
	Version uint64           `json:"version"`
}

// remove begins a node's removal, sitting out an election if the dead node led the meta group.
func (m *Member) remove(ctx context.Context, l Leaver) (Removal, error) {
	if err := m.checkAddressee(Addressee{Cluster: l.Cluster}); err != nil {
		return Removal{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, removeTimeout)
	defer cancel()
	for start := time.Now(); ; {
		leaving, err := m.request(ctx, controller.Change{Remove: fmt.Sprint(l.Name, "@", l.Node)}, true)
		switch {
		case err == nil:
			return Removal{l.Node, leaving.Version}, nil
		case errors.As(err, new(controller.Refusal)) && time.Since(start) > removeGrace:
			return Removal{}, err
		case !pause.For(ctx, removeEvery):
			return Removal{}, fmt.Errorf("the map cannot be changed now; see to group 0 in 'tappet status', and try again: %w", err)
		}
	}
}

// LatestMap reads the map from the meta group.
func (m *Member) LatestMap(ctx context.Context) (*placement.Map, error) {
	return m.request(ctx, controller.Change{Read: true}, true)
}

// request carries out a change, and returns a map that has it. Whoever has it first may
// forward it to the node that is thought to lead the meta group.
func (m *Member) request(ctx context.Context, c controller.Change, mayForward bool) (*placement.Map, error) {
	v := m.View()
	if c == (controller.Change{}) { // only the map is wanted
		return v.Map, nil
	}
	if !closed(m.running) {
		return nil, errStarting
	}
	if leader := v.Leaders[placement.Meta]; leader != v.Self && mayForward {
		changed, err := m.ask(ctx, v.Peer(leader).Peer, leader, c)
		if err == nil {
			m.gossip.Offer(changed)
		}
		return changed, err
	}
	m.updating.Lock()
	defer m.updating.Unlock()
	return m.update(ctx, m.controller.Request(c))
}
