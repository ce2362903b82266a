package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// This file decides, from the disks of stopped nodes alone, which log has all that a group has committed.
// It is rules S1 to S3 of spec/README.md.

// Remains are what salvage needs to know of a stored replica.
type Remains struct {
	ID         membership.ID
	Standing   recovery.Standing
	Generation membership.Generation
	Lineage    membership.Generation  // logs of different lineages cannot be compared
	End        Position               // of its log
	Config     membership.Config      // the voters, as of the last change that it knows to be committed
	Recorded   membership.Generations // by the last change in its log, committed or not
	Stages     []Position             // where its snapshot ends, and then where each term of its log does
}

// Remains sums the replica up.
func (s *Stored) Remains() Remains {
	r := Remains{s.id, s.standing, s.generation, 0, s.log.last(), s.config, s.config.Generations, []Position{s.log.base}}
	if s.lineage.After(0) { // format 5 has a flag there
		r.Lineage = s.lineage
	}
	for _, e := range s.log.slice(s.log.base.Index+1, s.log.last().Index+1, noLimit) {
		at := Position{Term: e.GetTerm(), Index: e.GetIndex()}
		if last := len(r.Stages) - 1; last > 0 && r.Stages[last].Term == at.Term {
			r.Stages[last] = at
		} else {
			r.Stages = append(r.Stages, at)
		}
		if !changesMembers(e) {
			continue
		}
		change, _, generations := decodeChange(e)
		r.Recorded = generations
		if e.GetIndex() <= s.commit {
			r.Config = votersAfter(r.Config, change)
		}
	}
	return r
}

func votersAfter(before membership.Config, change *pb.ConfChangeV2) membership.Config {
	after := membership.Config{Voters: slices.Clone(before.Voters), Outgoing: before.Outgoing}
	if _, joint := change.EnterJoint(); joint {
		after.Outgoing = before.Voters
	} else if change.LeaveJoint() {
		after.Outgoing = nil
	}
	for _, step := range change.Changes {
		switch id := membership.ID(step.GetNodeId()); step.GetType() {
		case pb.ConfChangeAddNode:
			after.Voters = append(after.Voters, id)
		case pb.ConfChangeRemoveNode:
			after.Voters = slices.DeleteFunc(after.Voters, func(voter membership.ID) bool { return voter == id })
		}
	}
	return after
}

// CommitAll takes the whole log for committed (S1). A write is acknowledged before any disk has its commit index.
// A replica on which this was called must never run.
func (s *Stored) CommitAll() { s.commit = s.log.last().Index }

// CommitTo is like CommitAll, but stops at a position. It reports false if the log lacks that, or its snapshot is past it.
func (s *Stored) CommitTo(at Position) bool {
	if at.Index < s.log.base.Index || at.Index > s.log.last().Index || s.log.termAt(at.Index) != at.Term {
		return false
	}
	s.commit = at.Index
	return true
}

// Passes reports whether CommitTo would succeed.
func (r Remains) Passes(at Position) bool {
	i := slices.IndexFunc(r.Stages, func(end Position) bool { return end.Index >= at.Index })
	return i >= 0 && r.Stages[i].Term == at.Term && at.Index >= r.Stages[0].Index
}

// Behind reports whether the other has the newer log, as in an election (S1).
func (r Remains) Behind(other Remains) bool { return r.End.behind(other.End) }

// Attests returns what the replica's word is worth that the other's log has all that it has acknowledged (S2).
func (r Remains) Attests(other Remains) recovery.Standing {
	if other.Behind(r) || other.Recorded.Of(r.ID).After(r.Generation) {
		return recovery.Amnesiac
	}
	return r.Standing
}

// A Proof is how well it has been shown that a log has every committed entry.
type Proof uint8

const (
	TooFew  Proof = iota // a majority may have committed something without any of the replicas at hand
	NoSpare              // the log has everything, unless a suspect's disk has gone back
	Proven               // it has, even if one has
)

// Prove judges the replica's log by the replicas of its group that are at hand, which must have different IDs (S3).
func (r Remains) Prove(atHand []Remains) Proof {
	return Proof(r.Config.Agreed(func(voters []membership.ID) uint64 {
		var count [recovery.Amnesiac + 1]int
		for _, other := range atHand {
			if slices.Contains(voters, other.ID) {
				count[other.Attests(r)]++
			}
		}
		attesting, half := count[recovery.Sound]+count[recovery.Suspect], (len(voters)+1)/2
		switch {
		case count[recovery.Sound] >= half || attesting > half:
			return uint64(Proven)
		case attesting == half:
			return uint64(NoSpare)
		}
		return uint64(TooFew)
	}))
}
