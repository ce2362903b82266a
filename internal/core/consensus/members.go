package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

// Package membership chooses each change; this file takes it through the log.

const (
	learnerQuietTicksMax = 150
	goalTicks            = 50 // a learner has caught up if it is less than this behind
)

func changesMembers(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal }

// mayChangeMembers reports whether the library would take a change. It allows one at a time.
func (r *Replica) mayChangeMembers() bool { return r.Serving() && r.lastChange <= r.applied.Index }

func (r *Replica) changeMembers() {
	if !r.mayChangeMembers() {
		return
	}
	if change, ok := r.config.Next(r.id, r.target, r.host.Zone, r.progress); ok && !r.strandsArchive(change) {
		r.proposeChange(change)
	} else if !slices.Equal(r.generations(), r.recorded) || slices.ContainsFunc(r.lead.followers, r.awaitsEntry) {
		r.proposeChange(membership.Change{Step: membership.Seal})
	} else if r.lead.ticks%goalTicks == 0 {
		for i := range r.lead.followers {
			r.lead.followers[i].goal = r.commit
		}
	}
}

// awaitsCommit reports whether a follower is an amnesiac, and the group has yet to show that it can commit without it.
// Its generation and its acknowledgements are ignored meanwhile, for either would disown a file that is put back.
func (r *Replica) awaitsCommit(f follower) bool { return f.recordAfter > r.commit }

func (r *Replica) awaitsEntry(f follower) bool { return f.recordAfter > r.log.last().Index }

func (r *Replica) hearGeneration(f *follower, mark recovery.Mark) {
	if mark.Standing != recovery.Amnesiac {
		f.recordAfter = 0
	} else if mark.Generation != f.generation {
		f.recordAfter = r.log.last().Index + 1
	}
	f.generation = mark.Generation
}

// generations returns what the leader's next change is to record (R5).
func (r *Replica) generations() membership.Generations {
	generations := r.recorded.With(r.id, r.mark().Generation)
	for _, f := range r.lead.followers {
		if !r.awaitsCommit(f) {
			generations = generations.With(f.id, f.generation)
		}
	}
	return generations
}

func (r *Replica) progress(id membership.ID) membership.Progress {
	f, stores := r.follower(id), r.host.Health(id.Node()).Stores
	if f == nil {
		return membership.Progress{Live: stores} // the leader itself
	}
	return membership.Progress{Live: r.live(f) && stores, Lost: f.quietTicks > learnerQuietTicksMax, CaughtUp: r.flowedTo(id) >= f.goal}
}

func (r *Replica) proposeChange(change membership.Change) {
	c := &pb.ConfChangeV2{Context: r.generations().Append(r.target.Append(nil))}
	add := func(kind pb.ConfChangeType, id membership.ID) {
		if id != 0 {
			c.Changes = append(c.Changes, &pb.ConfChangeSingle{Type: &kind, NodeId: new(uint64(id))})
		}
	}
	switch change.Step {
	case membership.AddLearner:
		add(pb.ConfChangeAddLearnerNode, change.Add)
	case membership.RemoveLearner:
		add(pb.ConfChangeRemoveNode, change.Remove)
	case membership.EnterJoint:
		c.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
		add(pb.ConfChangeAddNode, change.Add)
		add(pb.ConfChangeAddNode, change.AddToo)
		add(pb.ConfChangeRemoveNode, change.Remove)
	case membership.LeaveJoint: // to the library, a change with nothing in it
	case membership.Seal:
		add(pb.ConfChangeUpdateNode, r.id)
	}
	must(r.stir().ProposeConfChange(c))
	r.process()
}

func decodeChange(e *pb.Entry) (*pb.ConfChangeV2, membership.Target, membership.Generations) {
	change := &pb.ConfChangeV2{}
	must(proto.Unmarshal(e.Data, change))
	context := wire.NewDecoder(change.Context)
	return change, membership.DecodeTarget(&context), membership.DecodeGenerations(&context)
}

// findRecorded does not wait for a commit, which whoever holds the change may never hear of (R5).
func (r *Replica) findRecorded() {
	r.recorded = r.config.Generations
	for _, e := range r.log.slice(r.applied.Index+1, r.log.last().Index+1, noLimit) {
		if changesMembers(e) {
			_, _, r.recorded = decodeChange(e)
		}
	}
}

func (r *Replica) applyChange(e *pb.Entry) {
	change, target, generations := decodeChange(e)
	members := r.stir().ApplyConfChange(change)
	r.setConfig(membership.Config{
		Term: e.GetTerm(), Index: e.GetIndex(),
		Voters:      convert[membership.ID](members.Voters),
		Outgoing:    convert[membership.ID](members.VotersOutgoing),
		Learners:    convert[membership.ID](members.Learners),
		Former:      r.config.Outgoing,
		Target:      target,
		Generations: generations,
	})
	r.writeEntries(nil) // the commit index, or a restart could bring back voters that are gone
	r.settledBy = r.written
}

func (r *Replica) setConfig(c membership.Config) {
	r.config = c
	r.aimAt(c.Target)
	r.trackFollowers()
}

// confState shows a configuration to the library. No change of ours demotes a voter.
func confState(c *membership.Config) *pb.ConfState {
	return &pb.ConfState{
		Voters: convert[uint64](c.Voters), VotersOutgoing: convert[uint64](c.Outgoing), Learners: convert[uint64](c.Learners),
		AutoLeave: new(false),
	}
}

func convert[To, From ~uint64](from []From) (to []To) {
	for _, id := range from {
		to = append(to, To(id))
	}
	return to
}

// LatestVoters returns the voters as they will be if all of the log is committed.
func (s *Stored) LatestVoters() []membership.ID {
	voters := slices.Clone(s.config.Voters)
	for _, kept := range s.log.entries {
		e := s.log.pieces.open(kept)
		if e.kind == pb.EntryNormal {
			continue
		}
		change, _, _ := decodeChange(&pb.Entry{Data: e.data})
		for _, c := range change.Changes {
			switch id := membership.ID(c.GetNodeId()); c.GetType() {
			case pb.ConfChangeAddNode:
				voters = append(voters, id)
			case pb.ConfChangeRemoveNode:
				voters = slices.DeleteFunc(voters, func(voter membership.ID) bool { return voter == id })
			}
		}
	}
	return voters
}
