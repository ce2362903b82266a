package placement

import (
	"errors"
	"fmt"
	"slices"
)

// VotersMin is R8 of spec/README.md: a cluster is a single node for life, or it never has fewer nodes than this.
// One voter commits without asking anybody, so a disk from such a time could serve its past beside the cluster that it grew into.
const VotersMin = 3

// ErrTooFewNodes is for a directory that an earlier release wrote, which allowed any number of nodes.
var ErrTooFewNodes = errors.New("this release runs a single node, or at least three, so nothing was changed. " +
	"With the earlier release, add nodes until there are three and no group is moving; or run 'tappet salvage' on every node's directory, " +
	"and restore that into a new cluster. If the cluster has grown since this directory was written, keep it, and start the node on an empty one")

// CheckNodeCount refuses a number of nodes that no cluster may have.
func CheckNodeCount(nodes int) error {
	if nodes != 1 && nodes < VotersMin {
		return fmt.Errorf("a cluster is a single node, or at least %d, and not %d", VotersMin, nodes)
	}
	return nil
}

// TooSmall reports whether an earlier release left the cluster with two nodes, or on its way to or from fewer than three.
func (m *Map) TooSmall() bool {
	small := func(g Group) bool {
		return g.State != Retired && (len(g.Members) < VotersMin || g.Moving() && len(g.Former) < VotersMin)
	}
	staying := slices.DeleteFunc(m.Present(), func(n Node) bool { return n.State != Active })
	return !m.Sole() && (len(staying) < VotersMin || slices.ContainsFunc(m.Groups, small))
}
