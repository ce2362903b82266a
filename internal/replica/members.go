package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// The leader moves its group towards the map one member at a time: a replica
// that asks to join becomes a learner, catches up, and then takes a voter's
// place by joint consensus. The same steps serve a move to another node and a
// node that has lost its disk. The library ignores a change proposed while
// another is under way, so each step is simply proposed until it shows.

const (
	learnerQuietTicksMax = 150
	goalTicks            = 50 // a learner has caught up if it is less than this behind
)

func (r *Replica) onJoin(id ID) {
	if !r.serving() || r.config.joint() || r.config.has(id) || !r.wanted.Has(id.Node()) {
		return
	}
	if len(r.config.Learners) == 0 {
		r.proposeChange(change(pb.ConfChangeAddLearnerNode, id))
	} else if learner := r.config.Learners[0]; learner.Node() == id.Node() {
		r.proposeChange(change(pb.ConfChangeRemoveNode, learner)) // it has started over
	}
}

func (r *Replica) changeMembers() {
	if r.config.joint() {
		// The library proposes the way out by itself. If a hand-over makes it drop
		// that, it tries again after the next entry, which settlesAt brings about.
		return
	}
	if len(r.config.Learners) == 0 {
		if surplus := r.unwantedVoter(); surplus != 0 && r.hasWantedVoters() && r.majorityLives(0, surplus) {
			r.proposeChange(change(pb.ConfChangeRemoveNode, surplus))
		}
		return
	}
	switch learner := r.follower(r.config.Learners[0]); {
	case !r.wanted.Has(learner.id.Node()) || learner.quietTicks > learnerQuietTicksMax:
		r.proposeChange(change(pb.ConfChangeRemoveNode, learner.id))
	case r.matched(learner.id) >= learner.goal:
		r.promote(learner.id)
	case r.lead.ticks%goalTicks == 0:
		learner.goal = r.commit
	}
}

func (r *Replica) promote(learner ID) {
	replaced := r.voterOn(learner.Node())
	if replaced == 0 {
		replaced = r.unwantedVoter()
	}
	switch {
	case replaced == r.id || !r.majorityLives(learner, replaced):
	case replaced == 0:
		r.proposeChange(change(pb.ConfChangeAddNode, learner))
	default:
		r.proposeChange(change(pb.ConfChangeAddNode, learner), change(pb.ConfChangeRemoveNode, replaced))
	}
}

func (r *Replica) voterOn(node placement.NodeID) ID {
	for _, id := range r.config.Voters {
		if id.Node() == node {
			return id
		}
	}
	return 0
}

// unwantedVoter returns another voter that the map has no place for, a dead one first.
func (r *Replica) unwantedVoter() (found ID) {
	for _, id := range r.config.Voters {
		if id != r.id && !r.wanted.Has(id.Node()) && (found == 0 || !r.live(id)) {
			found = id
		}
	}
	return found
}

func (r *Replica) hasWantedVoters() bool {
	return !slices.ContainsFunc(r.wanted.Members, func(node placement.NodeID) bool { return r.voterOn(node) == 0 })
}

// majorityLives reports whether the group could go on with one voter added and one removed; 0 is none.
func (r *Replica) majorityLives(added, removed ID) bool {
	voters := slices.DeleteFunc(append(slices.Clone(r.config.Voters), added), func(id ID) bool { return id == 0 || id == removed })
	return majorityValue(voters, func(id ID) uint64 { return wire.Bit(r.live(id)) }) == 1
}

func change(kind pb.ConfChangeType, id ID) *pb.ConfChangeSingle {
	return &pb.ConfChangeSingle{Type: &kind, NodeId: new(uint64(id))}
}

func (r *Replica) changesVoters(c *pb.ConfChangeSingle) bool {
	return c.GetType() == pb.ConfChangeAddNode || r.config.votes(ID(c.GetNodeId()))
}

func (r *Replica) proposeChange(changes ...*pb.ConfChangeSingle) {
	if r.host.MapVersion() < r.config.MapVersion {
		return // it would undo a move that it has yet to hear of
	}
	c := &pb.ConfChangeV2{Changes: changes, Context: wire.AppendUints(nil, r.host.MapVersion())}
	if slices.ContainsFunc(changes, r.changesVoters) {
		// Even one voter comes or goes by joint consensus. A suspect needs two
		// witnesses in every majority, and neighbouring sets may share only one.
		c.Transition = pb.ConfChangeTransitionJointImplicit.Enum()
	}
	_ = r.raft.ProposeConfChange(c) // if dropped, it is proposed again
}
