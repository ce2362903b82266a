package monitor

import (
	"slices"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A health says how a group or a node is doing. It names a metric's label and a class of the page.
type health string

const (
	whole    health = "whole"    // a group serves, and can count on every voter
	degraded health = "degraded" // a group serves without some voter; a node is up, but is such a voter
	stopped  health = "stopped"  // a group would not take a write; a node is down
)

func healthOf(c group.Condition) health {
	switch {
	case !c.Serves():
		return stopped
	case len(c.Lacks) > 0:
		return degraded
	}
	return whole
}

// A census sorts a cluster's nodes and groups by what their leaders say.
type census struct {
	*cluster.Overview
	Groups       []cluster.GroupOverview // but for the retired
	nodes        map[placement.NodeID]cluster.NodeOverview
	lacked       map[placement.NodeID]bool // by some group
	down, ailing []string                  // nodes' names
}

func takeCensus(o *cluster.Overview) *census {
	c := &census{Overview: o, Groups: o.LiveGroups(), nodes: map[placement.NodeID]cluster.NodeOverview{}, lacked: map[placement.NodeID]bool{}}
	for _, g := range o.Groups {
		for _, id := range g.Lacks {
			c.lacked[id] = true
		}
	}
	for _, n := range o.Nodes {
		c.nodes[n.ID] = n
		switch c.healthOf(n) {
		case stopped:
			c.down = append(c.down, n.Name)
		case degraded:
			c.ailing = append(c.ailing, n.Name)
		}
	}
	return c
}

func (c *census) healthOf(n cluster.NodeOverview) health {
	switch {
	case !n.Up:
		return stopped
	case c.lacked[n.ID]:
		return degraded
	}
	return whole
}

// groups returns those that match and are needed, the group of the map included.
func (c *census) groups(matches func(group.Condition) bool) (ids []placement.GroupID) {
	for _, g := range c.Groups {
		if matches(g.Condition) && g.Needed() {
			ids = append(ids, g.ID)
		}
	}
	return ids
}

// exposed counts the groups that the loss of one zone would stop, going by where the map puts them.
func (c *census) exposed() (n int) {
	zones := placement.Zones(func(id placement.NodeID) string { return c.nodes[id].Zone })
	hasZones := slices.ContainsFunc(c.Nodes, func(n cluster.NodeOverview) bool { return n.Zone != c.Nodes[0].Zone })
	for _, g := range c.Groups {
		if hasZones && !zones.Spread(g.Members) {
			n++
		}
	}
	return n
}

// stalledRepairs counts the nodes that are down, and whose replicas the cluster cannot rebuild by itself.
func (c *census) stalledRepairs() (n int) {
	for _, r := range c.Repairs {
		if r.Stage.Stalled() {
			n++
		}
	}
	return n
}

// spare is how many more nodes the cluster could lose, whichever they are; -1 if some group cannot commit.
func (c *census) spare() int {
	least := len(c.Nodes)
	for _, g := range c.Groups {
		if !g.Needed() {
			continue
		}
		if !g.Commits {
			return -1
		}
		least = min(least, g.Spare)
	}
	return least
}
