package controller

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Change is what a node or an operator asks of the controller.
type Change struct {
	Join *placement.Node `json:"join,omitempty"`
	// Replaces is the node that bore the joiner's name when it asked, so a request that comes late replaces nobody.
	Replaces placement.NodeID `json:"replaces,omitempty"`
	// Returning says that the joiner has data, of a node that it cannot name, and so must replace one.
	Returning bool   `json:"returning,omitempty"`
	Remove    string `json:"remove,omitempty"` // a name
}

// Request returns the update that carries out the change.
func (c *Controller) Request(change Change) *Update {
	return c.Edit(func(next *placement.Map) error {
		if change.Join == nil {
			return next.Retire(change.Remove, c.host.View())
		}
		return c.join(change, next)
	})
}

// join makes a new node of the joiner. Gossip catches two slips here, and if it is wrong nothing
// is lost: a node that is replaced votes on until each group's log has let it go.
func (c *Controller) join(change Change, next *placement.Map) error {
	v, leads, name := c.host.View(), c.host.News().Leads(), change.Join.Name
	led := func(g placement.GroupID) bool { return !v.Peer(leads[g].Node).Down }
	old := cmp.Or(next.Named(name), &placement.Node{})
	switch groups := next.GroupsOn(old.ID); {
	case old.ID == 0 && change.Returning:
		return fmt.Errorf("the directory holds data, but cluster %s has no node named %q; "+
			"give the --name that it had, or keep this directory and give the node another", next.Cluster, name)
	case old.ID != change.Replaces:
		return fmt.Errorf("the name %q has just changed hands", name)
	case !v.Peer(old.ID).Down:
		return fmt.Errorf("a node named %q is running at %s; give this one its own --name", name, v.Peer(old.ID).Peer)
	case len(groups) > 0 && !slices.ContainsFunc(groups, led):
		return fmt.Errorf("no group of %s has a leader to copy from; bring their nodes back, with their directories", name)
	}
	err := next.Add(*change.Join)
	if err == nil && old.ID != 0 {
		next.Replace(next.Node(old.ID), next.Named(name))
	}
	return err
}
