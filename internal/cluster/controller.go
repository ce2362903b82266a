package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/gossip"
	"github.com/harrowgate/tappet/internal/pause"
	"github.com/harrowgate/tappet/internal/placement"
)

const (
	// The controller looks again soon while it has work, and seldom otherwise.
	busyRound, idleRound = 200 * time.Millisecond, time.Second
	// newcomersQuiet lets nodes that are started together form cells together,
	// instead of each drawing groups that must then move again.
	newcomersQuiet = 2 * time.Second
	// unevenFor is how long load must stay uneven before a leader is moved. It
	// outlasts two measurements, as nodes do not all take theirs at once.
	unevenFor = 2*loadWindow + time.Second

	removeTimeout = 8 * time.Second
)

// A controller steers the map while its node leads the meta group. All that
// matters is in the map, so a successor simply carries on.
type controller struct {
	newcomers      int
	newcomersSince time.Time
	unevenSince    time.Time // zero while leaders are even
	moving         bool
	content        knowledge // with which the last round found nothing to do or to wait for
}

// knowledge is all that steering goes by, apart from time.
type knowledge struct {
	news *gossip.News
	view *placement.View
}

func (m *Member) control(ctx context.Context) {
	var c controller
	for rest := busyRound; pause.Until(ctx, pause.Beat(rest)); {
		rest = idleRound
		if m.View().Leaders[placement.Meta] != m.admission.Self {
			c = controller{}
			continue
		}
		known := knowledge{m.gossip.News(), m.View()}
		next, changed, err := m.ledger.update(ctx, func(next *placement.Map) error {
			if known == c.content {
				return nil // steering looks at every group
			}
			heard := leadsIn(m.gossip.News())
			seen := make([]placement.Sighting, len(heard))
			for g, l := range heard {
				seen[g] = l.Sighting
			}
			c.steer(next, m.View(), seen, time.Now())
			return nil
		})
		if c.content = known; err != nil || changed || c.newcomers > 0 || !c.unevenSince.IsZero() {
			c.content = knowledge{}
		}
		if err != nil {
			m.config.Log.Debug("cannot update the map", "reason", err)
		} else if changed {
			m.config.Log.Info("changed the map", "version", next.Version)
		}
		if changed || c.moving {
			rest = busyRound
		}
	}
}

func (c *controller) steer(next *placement.Map, v *placement.View, seen []placement.Sighting, now time.Time) {
	for i, n := range next.Nodes {
		if p := v.Peer(n.ID); !p.Down && n.State != placement.Removed {
			next.Nodes[i].Addrs = p.Addrs
		}
	}
	next.FinishMoves(seen)
	if n := next.Newcomers(); n != c.newcomers {
		c.newcomers, c.newcomersSince = n, now
	} else if n > 0 && now.Sub(c.newcomersSince) >= newcomersQuiet {
		next.ArrangeCells()
	}
	next.StartMoves(v)
	c.moving = next.Moving() > 0

	switch {
	case !next.Next().BalanceLeaders(v, seen): // a trial, on a copy
		c.unevenSince = time.Time{}
	case c.unevenSince.IsZero():
		c.unevenSince = now
	case now.Sub(c.unevenSince) >= unevenFor:
		next.BalanceLeaders(v, seen)
	}
}

// A change is what a node or an operator asks of the controller.
type change struct {
	Join *placement.Node `json:"join,omitempty"`
	// Returning says that the node has data, and so must be in the map already.
	Returning bool   `json:"returning,omitempty"`
	Remove    string `json:"remove,omitempty"` // a name
	Forwarded bool   `json:"forwarded,omitempty"`
}

// remove begins a node's removal, sitting out an election if the dead node led the meta group.
func (m *Member) remove(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, removeTimeout)
	defer cancel()
	for {
		_, err := m.request(ctx, change{Remove: name})
		if err == nil || errors.As(err, new(refusal)) {
			return err
		}
		if !pause.For(ctx, busyRound) {
			return fmt.Errorf("the map cannot be changed now; see to group 0 in 'tappet status', and try again: %w", err)
		}
	}
}

// request carries out a change through any member, and returns a map that has it.
func (m *Member) request(ctx context.Context, c change) (*placement.Map, error) {
	v := m.View()
	if c.Join != nil {
		// A node that is only coming back needs no controller.
		if known, err := returning(v, v.Map, c); known || err != nil {
			return v.Map, err
		}
	}
	if !closed(m.running) {
		return nil, errStarting
	}
	if leader := v.Leaders[placement.Meta]; leader != v.Self && !c.Forwarded {
		c.Forwarded = true
		a, err := m.ask(ctx, v.Peer(leader).Peer, hello{Purpose: forChange, To: leader, Change: c})
		if err != nil {
			return nil, err
		}
		changed, err := placement.Decode(a.Map)
		if err == nil {
			m.gossip.Offer(changed)
		}
		return changed, err
	}
	changed, _, err := m.ledger.update(ctx, func(next *placement.Map) error {
		if c.Join == nil {
			return next.Retire(c.Remove, v)
		}
		if known, err := returning(v, next, c); known || err != nil {
			return err
		}
		return next.Add(placement.Node{Name: c.Join.Name, Zone: c.Join.Zone, Addrs: c.Join.Addrs})
	})
	return changed, err
}

// returning reports whether the node that asks to join is in the map already.
func returning(v *placement.View, m *placement.Map, c change) (bool, error) {
	n := m.Named(c.Join.Name)
	if n == nil {
		if c.Returning {
			return false, fmt.Errorf("the directory holds data, but cluster %s has no node named %q; "+
				"give the --name that it had, or an empty directory", m.Cluster, c.Join.Name)
		}
		return false, nil
	}
	if p := v.Peer(n.ID); !p.Down && p.Peer != c.Join.Peer {
		return true, fmt.Errorf("a node named %q is running at %s; give this one its own --name", n.Name, p.Peer)
	}
	return true, nil
}
