package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/harrowgate/tappet/internal/placement"
)

// Status is a replica as people and the cluster's controller see it.
type Status struct {
	Group    placement.GroupID  `json:"group"`
	Leader   placement.NodeID   `json:"leader"`  // 0 if unknown
	Serving  bool               `json:"serving"` // it leads, and takes requests
	Voting   bool               `json:"voting"`  // it counts towards a majority
	Term     uint64             `json:"term"`
	Commit   uint64             `json:"commit"`
	Applied  uint64             `json:"applied"`
	Snapshot uint64             `json:"snapshot"` // the index of its snapshot on disk
	Voters   []placement.NodeID `json:"voters"`
	Learners []placement.NodeID `json:"learners,omitempty"`
	// Changing means that the group may still need a majority of its old voters, as well as of its new ones.
	Changing bool `json:"changing,omitempty"`
	// Settled means that the voters are the map's members, and no change is under way.
	Settled   bool       `json:"settled"`
	Followers []Follower `json:"followers,omitempty"` // known to the leader only
	Keys      int        `json:"keys"`
	Expiring  int        `json:"expiring"` // of those keys
	Bytes     int64      `json:"bytes"`
	// Restoring means that the group is closed to clients until a restore has finished.
	Restoring bool `json:"restoring,omitempty"`
	Counts
	// Waiting says, in words, why the replica takes no part yet.
	Waiting string `json:"waiting,omitempty"`
}

// A Follower is another member as the leader sees it.
type Follower struct {
	Node placement.NodeID `json:"node"`
	Lag  uint64           `json:"lag"` // committed entries that it lacks
	Live bool             `json:"live"`
}

// Status describes the replica. The result shares no memory with it.
func (r *Replica) Status() Status {
	s := Status{
		Group: r.group, Leader: r.leaderNode(), Serving: r.serving(), Voting: !r.silent() && r.config.votes(r.id),
		Term: r.term, Commit: r.commit, Applied: r.applied.Index, Snapshot: r.snapshot.Index,
		Voters: nodesOf(r.config.Voters), Learners: nodesOf(r.config.Learners),
		Changing: r.config.joint() || r.lead != nil && r.applied.Index < r.lead.settlesAt,
		Settled:  len(r.config.members()) == len(r.wanted.Members) && !r.config.joint() && r.hasWantedVoters(),
		Keys:     r.keys, Expiring: r.expiring, Bytes: r.bytes, Restoring: r.restoring, Counts: r.counts, Waiting: r.waitingFor(),
	}
	if r.lead != nil {
		s.Settled = s.Settled && r.settled()
		r.raft.WithProgress(func(member uint64, _ raft.ProgressType, p tracker.Progress) {
			if id := ID(member); id != r.id {
				s.Followers = append(s.Followers, Follower{id.Node(), r.commit - min(p.Match, r.commit), r.live(id)})
			}
		})
	}
	return s
}

func (r *Replica) waitingFor() string {
	switch {
	case r.silent() && r.rumoured != 0:
		return "for the leader to take it in as a learner"
	case r.id == 0:
		return "for a leader to copy from, as it has no data: start a majority of the group's nodes"
	case r.suspect:
		return fmt.Sprintf("for %d more of the group's nodes, to show that this disk was not rolled back: "+
			"start them or, if you are sure of this disk, run 'tappet node vouch' with this node's address", max(1, r.witnessesMissing()))
	case !r.config.votes(r.id):
		return "to catch up and be made a voter"
	}
	return ""
}

// Group returns the group that the replica belongs to.
func (r *Replica) Group() placement.GroupID { return r.group }

// Leads reports whether the replica believes that it is the leader.
func (r *Replica) Leads() bool { return r.lead != nil }

// Applied returns the position of the last entry that State holds.
func (r *Replica) Applied() Position { return r.applied }
