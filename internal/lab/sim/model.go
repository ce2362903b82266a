package sim

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// The fault model. Any machine may be killed, paused, cut off or lose power at
// any moment, all of them together too. Only harm to what a disk had synced is limited:
//
//   - In each group, at most one disk at a time deceives: it is old or damaged, and
//     its node cannot tell. It counts until that replica is sound again, or deleted.
//     So does one that is left on another machine, to which the node may go back.
//     Safety rests on this.
//   - A disk is lost only while a majority of every group is sound without it. It
//     counts until its node votes again, up to date, in all of its groups. Only
//     progress rests on this, so some runs end by breaking it.
//
// Monotonic clocks keep within settings.drift; wall clocks do as they like.

// A groupSet has a bit for each group.
type groupSet uint32

const everyGroup = ^groupSet(0)

// health is what the simulator knows about a machine, and the machine may not.
type health struct {
	suspect     bool     // it lost its witness, and has yet to show that its disk is current
	lost        bool     // its disk may lack what it had synced
	scarred     bool     // its last start found damage that it was dealt, and so may the next
	forgetful   groupSet // where a replica may have forgotten what it promised
	deceives    groupSet // those of them in which it has not been found out
	unwanted    bool     // the operator is to remove it
	replacing   bool     // an empty machine asks to join under its name
	dead        bool     // it will never start again
	gone        bool     // removed from the cluster
	syncedBatch uint64
	homeBatch   uint64 // where its log ended when it went back to a machine that it had left; 0 once it is tampered with again

	forked     bool     // it has moved, and the log has yet to disown the directory that it left
	returnedAt []uint64 // what each group had committed when it last went back to that, or got a part back
	disownings int      // how often it may yet hear of the copy that ran meanwhile: once in each group
	disownedIn []uint64 // the batches in which the present process notes that it has
}

// tamper stops the process so that something can be done to its disk, which may then forget in the groups.
func (m *machine) tamper(what string, forgets groupSet) {
	m.homeBatch = 0
	m.kill()
	m.mark(what)
	m.rollbacks++
	m.lost, m.forgetful, m.deceives = true, m.forgetful|forgets, m.deceives|forgets
}

// unsound counts the machines that their groups may have to do without.
func (s *simulation) unsound() (n int) {
	for _, m := range s.machines {
		if m.suspect || m.lost {
			n++
		}
	}
	return n
}

func (m *machine) mayLoseDisk() bool {
	s := m.sim
	unsound := s.unsound()
	if !m.suspect && !m.lost {
		unsound++
	}
	return !m.dead && (s.reckless || 2*unsound < min(s.smallestGroup, len(s.staying())))
}

// deceivedByOthers returns the groups in which this machine may not deceive now.
func (m *machine) deceivedByOthers() (groups groupSet) {
	for _, other := range m.sim.allBut(m) {
		if !other.dead {
			groups |= other.deceives
		}
		if !other.dead && other.forked {
			groups = everyGroup
		}
	}
	return groups
}

// reviewMemory takes a replica's own word that it is sound, or knows that it is not.
// If that comes too soon, the next rollback comes too soon as well, and shows it.
func (p *process) reviewMemory() {
	left := groupSet(0)
	for g := range p.sim.groups {
		switch r := p.replica(g); {
		case r == nil && !p.appending: // its deletion is on disk
		case r == nil || r.Replica().Standing() == recovery.Suspect:
			left |= 1 << g
		case r.Replica().Standing() == recovery.Amnesiac:
			left |= 1 << g
			p.deceives &^= 1 << g
		}
	}
	p.forgetful, p.deceives = p.forgetful&left, p.deceives&left
}

// review notes the machines that have recovered.
func (s *simulation) review() {
	for _, m := range s.machines {
		if (m.suspect || m.lost) && m.recovered() {
			m.mark("recovered")
			m.suspect, m.lost, m.forked = false, false, false
		}
	}
}

// recovered reports whether the machine has caught up, and has since synced all that it had written by then.
func (m *machine) recovered() bool {
	p := m.process
	switch {
	case p == nil:
		return false
	case !m.caughtUp():
		p.caughtUpBy = nil
		return false
	case p.caughtUpBy == nil:
		p.caughtUpBy = new(p.batch)
	}
	return !p.appending || m.syncedBatch >= *p.caughtUpBy
}

func (m *machine) caughtUp() bool {
	for g, wanted := range m.sim.plan.Groups {
		r, config := m.replica(g), &m.sim.ledgers[g].config
		if m.sim.ledgers[g].retired && r == nil {
			continue
		}
		if !config.Arrived() || config.Target.Epoch != wanted.Epoch || len(config.Learners) > 0 {
			return false
		}
		if r == nil && !wanted.Has(m.id) {
			continue
		}
		// Its own word is not enough: a directory that has been replaced still thinks that it votes.
		if r == nil || !config.Votes(r.Replica().ID()) {
			return false
		}
		if status := r.Status(); !status.Voting || !status.Settled || r.Replica().Applied().Term != status.Term {
			return false
		}
		if m.returnedAt != nil && (r.Replica().Applied().Index <= m.returnedAt[g] || m.sim.ledgers[g].hasChangeBeyond(r.Replica())) {
			return false
		}
	}
	return true
}

// hasChangeBeyond reports whether the replica lacks a change of its own term. That may record its copy, and so disown it though it is not committed (R5).
func (l *ledger) hasChangeBeyond(r *consensus.Replica) bool {
	return slices.ContainsFunc(l.proposals, func(p proposal) bool { return p.term == r.Term() && p.index > r.LogEnd().Index })
}
