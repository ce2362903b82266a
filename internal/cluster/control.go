package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const insistEvery, insistTimeout = 200 * time.Millisecond, 8 * time.Second

// A change may be refused for a voter that was late a moment ago, or for a restore that has just ended. This outlasts both.
const refusalGrace = 3 * time.Second

// host shows a member to its controller.
type host struct{ *Member }

func (h host) News() *news.News       { return h.gossip.News() }
func (h host) Offer(m *placement.Map) { h.gossip.Offer(m) }
func (h host) Now() time.Duration     { return time.Since(h.opened) }

func (m *Member) control(ctx context.Context) {
	var repairs repairLog
	for rest := m.controller.Rest(); pause.Until(ctx, pause.Beat(rest)); {
		m.roundDue.Store(int64(host{m}.Now() + roundTimeMax))
		m.updating.Lock()
		if u := m.controller.Round(); u != nil {
			if _, err := m.update(ctx, u); err != nil {
				m.config.Log.Debug("cannot update the map", "reason", err)
			}
		}
		rest = m.controller.Rest()
		m.updating.Unlock()
		repairs.update(ctx, m.config.Log, m.View())
		m.roundDue.Store(0)
	}
}

// roundTimeMax is far more than the deadlines of a round's requests add up to.
const roundTimeMax = 30 * time.Second

func (m *Member) controllerIsStuck() bool {
	due := time.Duration(m.roundDue.Load())
	return due != 0 && due < host{m}.Now()
}

// withController adds to the store's word on its replicas what only the member knows.
func (m *Member) withController(replicas []group.Status) []group.Status {
	if m.controllerIsStuck() {
		replicas = slices.Clone(replicas)
		for i := range replicas {
			replicas[i].ControllerStuck = replicas[i].Group == placement.Meta
		}
	}
	return replicas
}

// update sees one through. The caller holds m.updating.
func (m *Member) update(ctx context.Context, u *controller.Update) (*placement.Map, error) {
	for req := u.Next(); req != nil; req = u.Next() {
		if err := m.submit(ctx, req); err != nil {
			return nil, err
		}
	}
	if u.Changed {
		m.config.Log.Info("changed the map", "version", u.Map.Version)
	}
	return u.Map, u.Err
}

// submit returns nil once the request has its outcome.
func (m *Member) submit(ctx context.Context, req *group.Request) error {
	answered := make(group.Signal, 1)
	req.Caller = answered
	m.store.Submit(req)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-answered:
		return nil
	}
}

// A Split is the argument of "split".
type Split struct {
	Cluster string `json:"cluster"`
	Groups  int    `json:"groups"`
}

// split begins to raise the number of groups. That is over once a map of the returned version, or a later one, has no handoffs.
func (m *Member) split(ctx context.Context, s Split) (version uint64, _ error) {
	if s.Groups < 1 {
		return 0, fmt.Errorf("the number of groups must be from 1 to %d, not %d", placement.GroupsMax, s.Groups)
	}
	splitting, err := m.insist(ctx, s.Cluster, controller.Change{Groups: s.Groups})
	if err != nil {
		return 0, err
	}
	return splitting.Version, nil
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

// remove begins a node's removal.
func (m *Member) remove(ctx context.Context, l Leaver) (Removal, error) {
	leaving, err := m.insist(ctx, l.Cluster, controller.Change{Remove: fmt.Sprint(l.Name, "@", l.Node)})
	if err != nil {
		return Removal{}, err
	}
	return Removal{l.Node, leaving.Version}, nil
}

// insist carries out an operator's change, sitting out an election in the meta group.
func (m *Member) insist(ctx context.Context, cluster string, change controller.Change) (*placement.Map, error) {
	if err := m.CheckAddressee(Addressee{Cluster: cluster}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, insistTimeout)
	defer cancel()
	for start := time.Now(); ; {
		changed, err := m.request(ctx, change, true)
		switch {
		case err == nil:
			return changed, nil
		case errors.As(err, new(controller.Refusal)) && time.Since(start) > refusalGrace:
			return nil, err
		case !pause.For(ctx, insistEvery):
			return nil, fmt.Errorf("the map cannot be changed now; see to group 0 in 'tappet status', and try again: %w", err)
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
