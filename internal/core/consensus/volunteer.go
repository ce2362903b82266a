package consensus

import (
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// This file founds a group in a cluster that already serves. Each member first saves an empty replica, and the map then
// names those replicas as the voters. So no map ever makes a replica under an id that exists already (R1), and a founder
// whose disk goes back is in doubt like any other replica. See "Founding the taker" in spec/handoff.md.

// Volunteer saves an empty replica, so that its id outlasts the process. The disk must not hide a replica of the group that has data.
func (r *Replica) Volunteer() {
	if r.provisional() && r.standing == recovery.Sound && r.blank() {
		r.writeBase(r.snapshot, &r.config)
	}
}

func (r *Replica) blank() bool { return r.log.last() == Position{} }

// UnfitToFound reports whether the replica should give way to a new one. It is empty, and would count only after
// catching up from a leader, which a group of such voters could never elect.
func (r *Replica) UnfitToFound() bool {
	return r.wanted.SeeksVoters() && r.blank() && r.standing == recovery.Amnesiac
}

// volunteered returns the replica's id if that is on its disk and the map waits for it, and otherwise 0.
func (r *Replica) volunteered() placement.ReplicaID {
	if r.wanted.SeeksVoters() && r.settled() && !r.provisional() && !r.UnfitToFound() {
		return placement.ReplicaID(r.id)
	}
	return 0
}

// TakeSeat gives a volunteer the group's first configuration, if the map has made it a voter. That is
// like taking in a snapshot, which is how a voter that misses this map gets it.
func (r *Replica) TakeSeat(founding *placement.Founding) {
	at, voters := foundingPosition, convert[membership.ID](founding.Voters)
	target := membership.Target{Epoch: founding.Epoch, Nodes: membership.Nodes(voters)}
	first := membership.Config{Term: at.Term, Index: at.Index, Voters: voters, Target: target}
	if r.provisional() || !r.blank() || !first.Votes(r.id) {
		return
	}
	r.endRun()
	r.applied, r.log = at, log{base: at}
	r.setConfig(first)
	r.learnCommit(at.Term, at.Index)
	r.writeBase(at, &r.config)
	r.settledBy, r.campaignIn = r.written, r.turnToStand()
}
