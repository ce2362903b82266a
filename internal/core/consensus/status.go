package consensus

import (
	"fmt"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// Status is a replica as people and the cluster's controller see it.
type Status struct {
	Group    placement.GroupID  `json:"group"`
	Leader   placement.NodeID   `json:"leader"`             // 0 if unknown
	Serving  bool               `json:"serving"`            // it leads, and takes requests
	Voting   bool               `json:"voting"`             // it counts towards a majority
	Doubted  bool               `json:"doubted,omitempty"`  // its disk is, or may be, old
	Amnesiac bool               `json:"amnesiac,omitempty"` // it is known to be, or to be damaged
	Copied   bool               `json:"copied,omitempty"`   // it is a copy of another directory, so no vouch helps
	Term     uint64             `json:"term"`
	Commit   uint64             `json:"commit"`
	Applied  uint64             `json:"applied"`
	Snapshot uint64             `json:"snapshot"` // the index of its snapshot on disk
	Rounds   uint64             `json:"rounds"`   // of confirmation, begun by this process
	Voters   []placement.NodeID `json:"voters"`
	Learners []placement.NodeID `json:"learners,omitempty"`
	// Changing means that the group may still need a majority of its old voters, as well as of its new ones.
	Changing bool `json:"changing,omitempty"`
	// Arrived is the epoch of the move that the group's log shows to be over; 0 while one is under way.
	Arrived uint64 `json:"arrived,omitempty"`
	// Settled means that the group is where this node's map wants it, and has no learners.
	Settled   bool       `json:"settled"`
	Followers []Follower `json:"followers,omitempty"` // known to the leader only
	Margin    Margin     `json:"margin,omitzero"`     // likewise
	// Volunteer is the replica's id, while the map has yet to choose the first voters of its group.
	Volunteer placement.ReplicaID `json:"volunteer,omitempty"`
	// Waiting says, in words, why the replica does not count yet.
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
	c, sound := &r.config, r.standing == recovery.Sound
	s := Status{
		Group: r.group, Leader: r.Leader(), Serving: r.Serving(), Voting: sound && c.Votes(r.id), Doubted: !sound,
		Amnesiac: r.standing == recovery.Amnesiac, Copied: r.copied,
		Term: r.term, Commit: r.commit, Applied: r.applied.Index, Snapshot: r.snapshot.Index, Rounds: r.rounds,
		Voters: membership.Nodes(c.Voters), Learners: membership.Nodes(c.Learners), Changing: c.Changing(), Waiting: r.waitingFor(),
		Margin: r.margin(), Volunteer: r.volunteered(),
	}
	if c.Arrived() {
		s.Arrived = c.Target.Epoch
		s.Settled = s.Arrived == r.wanted.Epoch && len(c.Learners) == 0
	}
	if r.lead != nil {
		for _, f := range r.lead.followers {
			s.Followers = append(s.Followers, Follower{f.id.Node(), r.commit - min(r.tracked(f.id).Match, r.commit), r.live(&f)})
		}
	}
	return s
}

const vouchAdvice = "if you are sure of this disk, run 'tappet node vouch' with this node's address"

// leaderAdvice covers both cases, because a replica cannot tell a node that is down from one that is up and cannot vote.
const leaderAdvice = "start any of the group's nodes that are down or, if none is, see 'A lost majority' in docs/recovery.md"

func (r *Replica) waitingFor() string {
	led, voters := r.Leader() != 0, len(r.config.Voters)
	switch {
	case r.standing == recovery.Sound && r.config.Votes(r.id):
		return ""
	case r.overlong:
		return "for a snapshot of its own to be saved, as its log is long"
	case led && r.standing != recovery.Sound:
		return "to catch up, as its disk may be old"
	case led:
		return "to catch up and be made a voter"
	case r.wanted.SeeksVoters():
		return "for all the nodes of this new group to be up, so that it can be founded"
	case r.copied:
		return "for a leader to catch up from, as its directory is a copy: start the group's other nodes on their own directories, or see 'Moving to other machines' in docs/nodes.md"
	case voters == 0:
		return "for a leader to copy from, as it has no data: " + leaderAdvice
	case r.standing == recovery.Suspect && voters == 1:
		return "for an operator, as a single node cannot show that its disk was not rolled back: " + vouchAdvice
	case r.standing == recovery.Suspect:
		return r.suspectWaitsFor()
	case r.standing == recovery.Amnesiac:
		return "for a leader to catch up from, as its disk is damaged, or not the one that it last ran on: " + leaderAdvice
	}
	return "for a leader to make it a voter: " + leaderAdvice
}

// suspectWaitsFor goes by R4, in which an amnesiac counts for nothing though its node is up.
func (r *Replica) suspectWaitsFor() string {
	const why = "to show that this disk was not rolled back"
	voters, amnesiacs := len(r.config.Voters), 0
	for _, id := range r.config.Voters {
		if r.roll.Latest(id) == recovery.Amnesiac {
			amnesiacs++
		}
	}
	switch needed := recovery.Quorum(voters); {
	case amnesiacs == 0:
		return fmt.Sprintf("for %d of the group's %d nodes to be up, %s: start them or, %s", needed, voters, why, vouchAdvice)
	case voters-amnesiacs >= needed:
		return fmt.Sprintf("for %d of the group's %d nodes to be up, not counting %d with a copied, old or damaged disk, %s: start the others or, %s",
			needed, voters, amnesiacs, why, vouchAdvice)
	}
	return fmt.Sprintf("for an operator, as the group's %d nodes, not counting %d with a copied, old or damaged disk, are too few %s: see 'A lost majority' in docs/recovery.md and, %s",
		voters, amnesiacs, why, vouchAdvice)
}
