package membership

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Change is one step. A replica joins as a learner, catches up, and takes a
// voter's place by joint consensus: the same steps serve a move and a lost disk.
type Change struct {
	Step        Step
	Add, Remove ID // 0 for none
}

// A Step is a kind of change.
type Step uint8

const (
	AddLearner Step = iota + 1
	RemoveLearner
	// EnterJoint is for any change of voters. Across a swap, two majorities may share nobody.
	EnterJoint
	LeaveJoint
	// Seal changes no member. It records a newer target or generation, and ends the need for Former.
	Seal
)

// Progress is what a leader knows of a member.
type Progress struct {
	Live     bool // it answers promptly, and its word counts
	Lost     bool // it has been silent for long
	CaughtUp bool
}

// Admit returns the next step towards letting in a replica that has asked.
func (c *Config) Admit(id ID, target Target) (change Change, ok bool) {
	if c.Joint() || c.Has(id) || !target.Has(id.Node()) {
		return Change{}, false
	}
	if earlier := on(id.Node(), c.Learners); earlier != 0 {
		return Change{Step: RemoveLearner, Remove: earlier}, true
	}
	return Change{Step: AddLearner, Add: id}, true
}

// Next returns the leader's next step towards the target, if there is one to take now.
// A leader never removes itself: it hands over first.
func (c *Config) Next(leader ID, target Target, progress func(ID) Progress) (change Change, ok bool) {
	switch {
	case c.Joint():
		return Change{Step: LeaveJoint}, true
	case len(c.Former) > 0 || target.Epoch > c.Target.Epoch:
		return Change{Step: Seal}, true
	}
	surplus := c.surplusVoter(leader, target, progress)
	for _, learner := range c.Learners {
		if !target.Has(learner.Node()) || progress(learner).Lost {
			return Change{Step: RemoveLearner, Remove: learner}, true
		}
		swap := Change{Step: EnterJoint, Add: learner, Remove: on(learner.Node(), c.Voters)}
		if swap.Remove == 0 {
			swap.Remove = surplus
		}
		if progress(learner).CaughtUp && swap.Remove != leader && c.survives(swap, progress) {
			return swap, true
		}
	}
	shrink := Change{Step: EnterJoint, Remove: surplus}
	vacant := func(node placement.NodeID) bool { return on(node, c.Voters) == 0 }
	return shrink, surplus != 0 && !slices.ContainsFunc(target.Nodes, vacant) && c.survives(shrink, progress)
}

// surplusVoter returns a voter that the target has no place for, a dead one first; or 0.
func (c *Config) surplusVoter(leader ID, target Target, progress func(ID) Progress) (found ID) {
	for _, id := range c.Voters {
		if id == leader || target.Has(id.Node()) {
			continue
		}
		if found == 0 || !progress(id).Live {
			found = id
		}
	}
	return found
}

// survives reports whether a majority of the voters after the change is live.
func (c *Config) survives(change Change, progress func(ID) Progress) bool {
	gone := func(id ID) bool { return id == 0 || id == change.Remove }
	after := Config{Voters: slices.DeleteFunc(append(slices.Clone(c.Voters), change.Add), gone)}
	return after.Reached(func(id ID) uint64 { return wire.Bit(progress(id).Live) }) == 1
}

// on returns the one of the IDs that is on the node, or 0.
func on(node placement.NodeID, ids []ID) ID {
	for _, id := range ids {
		if id.Node() == node {
			return id
		}
	}
	return 0
}
