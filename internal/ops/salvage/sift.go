package salvage

import (
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// sift leaves out the replicas that the cluster has left behind, by a recovery or a merge, unless they may be the last copy of some slots.
func (s *survey) sift() error {
	if err := s.findGivenUp(); err != nil {
		return err
	}
	whole := true
	for _, g := range s.groups {
		g.dropGivenUp()
		whole = whole && (!s.mayHaveSlots(g) || g.proof() == consensus.Proven)
	}
	for _, g := range s.groups {
		if whole && s.isRetired(g) { // Otherwise a restore prefers the taker's copy of each slot, if there is one.
			g.replicas = nil
		}
	}
	return nil
}

func (s *survey) isRetired(g *group) bool {
	return int(g.id) < len(s.layout.Groups) && !s.layout.Lives(g.id)
}

func (s *survey) findGivenUp() error {
	for _, dir := range s.dirs {
		dir.givenUp = dir.isGivenUpIn(s.layout)
		for _, other := range s.dirs {
			if !dir.givenUp && other.layout != nil && other.layout.IsLost(dir.Node) && !dir.isStrangerTo(other.layout) {
				return fmt.Errorf("%s and %s hold different histories, as 'tappet recover' was run on both sides; leave out the side that was given up", dir.path, other.path)
			}
		}
		if dir.givenUp {
			s.Progress(dir.path + " is of a node that 'tappet recover' gave up, so it counts only where no other has the data")
		}
	}
	return nil
}

// isGivenUpIn is also true of a node that had joined only the lost side, so that the map has no such node.
func (d *directory) isGivenUpIn(m *placement.Map) bool {
	if m.IsLost(d.Node) {
		return true
	}
	isSelf := func(id placement.NodeID) bool { return id == d.Node } // A node that is told to end adds its own number.
	return d.isStrangerTo(m) && len(slices.DeleteFunc(slices.Clone(d.layout.Lost), isSelf)) < len(m.Lost)
}

// isStrangerTo reports whether the map has given the node's number to another, or to none.
func (d *directory) isStrangerTo(m *placement.Map) bool {
	if d.layout == nil {
		return false
	}
	was, is := d.layout.Node(d.Node), m.Node(d.Node)
	return was != nil && (is == nil || is.Nonce != was.Nonce)
}

// dropGivenUp keeps the replica of a node that was given up only if no other log shows that the group has gone on without it.
func (g *group) dropGivenUp() {
	current := &group{replicas: slices.DeleteFunc(slices.Clone(g.replicas), func(r *replica) bool { return r.dir.givenUp })}
	if newest := current.newest(); newest != nil {
		proven := current.proof() != consensus.TooFew
		g.replicas = slices.DeleteFunc(g.replicas, func(r *replica) bool { return r.dir.givenUp && (proven || !newest.Config.Has(r.ID)) })
	}
}
