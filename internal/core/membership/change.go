package membership

import (
	"cmp"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Change is one step. A replica joins as a learner, catches up, and takes a
// voter's place by joint consensus: the same steps serve a move and a lost disk.
type Change struct {
	Step        Step
	Add, Remove ID // 0 for none
	AddToo      ID // a second new voter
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
	Live     bool // it answers promptly, its disk takes writes, and its word counts
	Lost     bool // it has been silent for long
	CaughtUp bool
}

// Admit returns the next step towards letting in a replica that has asked.
func (c *Config) Admit(id ID, target Target) (change Change, ok bool) {
	if c.Joint() || c.Has(id) || !c.welcomes(id, target) {
		return Change{}, false
	}
	if earlier := on(id.Node(), c.Learners); earlier != 0 {
		return Change{Step: RemoveLearner, Remove: earlier}, true
	}
	return Change{Step: AddLearner, Add: id}, true
}

// welcomes reports whether the ID may be a learner. That includes one on the node of a voter that is to leave,
// because the move may wait for long, and the group needs that vote meanwhile.
func (c *Config) welcomes(id ID, target Target) bool {
	return target.Has(id.Node()) || on(id.Node(), c.Voters) != 0
}

// Next returns the leader's next step towards the target, if there is one to take now.
// A leader never removes itself: it hands over first.
func (c *Config) Next(leader ID, target Target, zones placement.Zones, progress func(ID) Progress) (change Change, ok bool) {
	switch {
	case c.Joint():
		return Change{Step: LeaveJoint}, true
	case len(c.Former) > 0 || target.Epoch > c.Target.Epoch:
		return Change{Step: Seal}, true
	}
	safe := func(change Change) bool {
		return c.survives(change, progress) && !c.exposes(change, target, zones, progress)
	}
	growth := len(target.Nodes) - len(c.Voters)
	// An even number of voters needs one more for a majority, and can spare no more. Nor can three zones spread four.
	inPairs := growth >= 2 && len(c.Voters)%2 == 1
	var ready []ID // have caught up, on nodes that have no voter
	for _, learner := range c.Learners {
		if !c.welcomes(learner, target) || progress(learner).Lost {
			return Change{Step: RemoveLearner, Remove: learner}, true
		}
		if !progress(learner).CaughtUp {
			continue
		}
		places := []ID{on(learner.Node(), c.Voters)}
		if places[0] == 0 {
			places = c.surplusVoters(leader, learner, target, zones, progress)
			ready = append(ready, learner)
			if growth > 0 {
				places = append(places, 0) // a new place, if no swap will do
			}
		}
		for _, place := range places {
			swap := Change{Step: EnterJoint, Add: learner, Remove: place}
			if place != leader && (place != 0 || !inPairs) && safe(swap) {
				return swap, true
			}
		}
	}
	for i, learner := range ready {
		for _, other := range ready[:i] {
			if both := (Change{Step: EnterJoint, Add: other, AddToo: learner}); growth >= 2 && safe(both) {
				return both, true
			}
		}
	}
	shrink := Change{Step: EnterJoint, Remove: c.surplusVoters(leader, 0, target, zones, progress)[0]}
	vacant := func(node placement.NodeID) bool { return on(node, c.Voters) == 0 }
	return shrink, shrink.Remove != 0 && !slices.ContainsFunc(target.Nodes, vacant) && c.survives(shrink, progress)
}

// surplusVoters lists the voters that the target has no place for, or else just 0. The dead
// come first, and then those whose zones would be fullest once the newcomer, if any, has joined.
func (c *Config) surplusVoters(leader, newcomer ID, target Target, zones placement.Zones, progress func(ID) Progress) []ID {
	surplus := slices.DeleteFunc(slices.Clone(c.Voters), func(id ID) bool { return id == leader || target.Has(id.Node()) })
	if len(surplus) == 0 {
		return []ID{0}
	}
	all := Nodes(c.votersAfter(Change{Add: newcomer}))
	slices.SortStableFunc(surplus, func(a, b ID) int {
		return cmp.Or(cmp.Compare(wire.Bit(progress(a).Live), wire.Bit(progress(b).Live)), zones.Beside(all, b.Node())-zones.Beside(all, a.Node()))
	})
	return surplus
}

// survives reports whether a majority of the voters after the change is live.
func (c *Config) survives(change Change, progress func(ID) Progress) bool {
	after := Config{Voters: c.votersAfter(change)}
	return after.Reached(func(id ID) uint64 { return wire.Bit(progress(id).Live) }) == 1
}

// exposes reports whether a change would needlessly let the loss of one zone stop the group. Another learner can go first
// or go with it, or the leader hand over and give up its own place. But a voter that is lost is no help in any zone.
func (c *Config) exposes(change Change, target Target, zones placement.Zones, progress func(ID) Progress) bool {
	if change.Remove != 0 && progress(change.Remove).Lost {
		return false
	}
	return zones.Spread(Nodes(c.Voters)) && zones.Spread(target.Nodes) && !zones.Spread(Nodes(c.votersAfter(change)))
}

func (c *Config) votersAfter(change Change) []ID {
	return slices.DeleteFunc(append(slices.Clone(c.Voters), change.Add, change.AddToo), func(id ID) bool { return id == 0 || id == change.Remove })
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
