package controller

import (
	"fmt"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Change is what a node or an operator asks of the controller.
type Change struct {
	Join *placement.Node `json:"join,omitempty"`
	// Returning says that the node has data, and so must be in the map already.
	Returning bool   `json:"returning,omitempty"`
	Remove    string `json:"remove,omitempty"` // a name
}

// Rejoins reports whether the change is a node coming back to a place that the
// view shows, which needs no controller. Only the controller refuses: the view may be old.
func (c Change) Rejoins(v *placement.View) bool {
	return c.Join != nil && v.Map.Named(c.Join.Name) != nil && c.clash(v, v.Map) == nil
}

// Request returns the update that carries out the change.
func (c *Controller) Request(change Change) *Update {
	return c.Edit(func(next *placement.Map) error { return change.apply(c.host.View(), next) })
}

func (c Change) apply(v *placement.View, next *placement.Map) error {
	switch {
	case c.Join == nil:
		return next.Retire(c.Remove, v)
	case next.Named(c.Join.Name) != nil:
		return c.clash(v, next)
	case c.Returning:
		return fmt.Errorf("the directory holds data, but cluster %s has no node named %q; "+
			"give the --name that it had, or keep this directory and give the node another", next.Cluster, c.Join.Name)
	}
	return next.Add(placement.Node{Name: c.Join.Name, Zone: c.Join.Zone, Addrs: c.Join.Addrs})
}

// clash catches an operator's slip, if gossip shows it. If it does not, nothing is lost: an
// empty directory takes a voter's place only through each group's log, once it has caught up.
func (c Change) clash(v *placement.View, m *placement.Map) error {
	if p := v.Peer(m.Named(c.Join.Name).ID); !p.Down && p.Peer != c.Join.Peer {
		return fmt.Errorf("a node named %q is running at %s; give this one its own --name", c.Join.Name, p.Peer)
	}
	return nil
}
