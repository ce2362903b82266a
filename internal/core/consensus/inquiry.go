package consensus

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// M3. A replica that has no leader asks the others what they know of the group's
// members. That is how it joins, how it learns that it has been let go, and how
// it hears of a change that was committed just before the leader failed. Without
// the last, the one replica whose log could win might think itself no voter.

const (
	askTicks      = 5
	askAgainTicks = 20 // after the first few: groups that all asked often would fill a thin link, and keep each other from electing
	rumourTicks   = 25 // a reported leader is believed this long
)

type inquiry struct {
	lostTicks  int           // without a leader
	rumoured   membership.ID // the leader that others report
	rumouredAt int
	dismissed  bool // a configuration that serves the newest target needs no replica of this node
}

func (r *Replica) tickInquiry() {
	if r.leader != 0 {
		r.inquiry = inquiry{}
		return
	}
	if r.lostTicks > r.rumouredAt+rumourTicks {
		r.rumoured = 0
	}
	// One that is to stay gives an election its time first. One that is not has clients to send elsewhere.
	patient := r.lostTicks == 0 && r.target.Has(r.host.Self())
	due := r.lostTicks%askAgainTicks == 0 || r.lostTicks < askAgainTicks && r.lostTicks%askTicks == 0
	if due && !patient {
		for _, node := range r.acquaintances() {
			r.send(Message{Kind: Ask, To: membership.ID(node)})
		}
	}
	r.lostTicks++
}

// acquaintances returns the nodes that may have a replica of the group, this one included.
func (r *Replica) acquaintances() []placement.NodeID {
	nodes := slices.Concat(r.target.Nodes, r.wanted.Former, membership.Nodes(slices.Concat(r.config.Members(), r.config.Former)))
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// noteLeaderless is for a message that no leader sends. If it comes from this replica's, there is no need to wait out its silence.
func (r *Replica) noteLeaderless(m *Message) {
	if m.From == r.leader {
		r.forgetLeader()
	}
}

func (r *Replica) onAsk(m *Message) {
	r.process()
	r.noteLeaderless(m)
	r.report(m.From)
	if change, ok := r.config.Admit(m.From, r.target); ok && r.mayChangeMembers() {
		r.proposeChange(change)
	}
}

func (r *Replica) report(to membership.ID) {
	report := Message{Kind: Report, To: to, Term: r.term, LogTerm: r.log.last().Term, Config: new(r.config), Leader: r.leader}
	report.Config.Generations = r.recorded // so that an outdated replica can tell its operator why nobody counts it
	r.send(report)
}

func (r *Replica) onReport(m *Message) {
	r.process()
	if m.LogTerm >= r.log.last().Term { // what an earlier log records is in this one too, or was never committed (R5)
		r.compareGeneration(m.Config.Generations.Of(r.id))
	}
	if r.leader != 0 {
		return
	}
	if m.Leader != 0 && m.Leader.Node() != r.host.Self() && m.Term >= r.term {
		r.rumoured, r.rumouredAt = m.Leader, r.lostTicks
	}
	r.aimAt(m.Config.Target)
	// Its own ID is not enough: it may stand in for a replica that is out of sight, whose files would go with it.
	if m.Config.Index >= r.config.Index && m.Config.Target.Epoch == r.target.Epoch && !m.Config.NeedsNode(r.host.Self()) {
		r.dismissed = true
	}
	made := Position{m.Config.Term, m.Config.Index}
	if made.Index > r.commit && r.holds(made) {
		r.learnCommit(m.Term, made.Index)
	}
}

// learnCommit takes the informant's term too. The library acknowledges anything up
// to its commit index unseen, and a leader from before the commit may have other entries.
func (r *Replica) learnCommit(term, index uint64) {
	if term > r.term {
		r.term, r.vote = term, 0
	}
	r.commit = index
	r.startRaft()
	r.process()
}

func (r *Replica) aimAt(target membership.Target) {
	if target.Epoch > r.target.Epoch {
		r.target, r.dismissed = target, false
	}
}

// MovedOff reports whether the group has left this node, by the newest target that the replica knows.
func (r *Replica) MovedOff() bool { return r.dismissed && !r.target.Has(r.host.Self()) }

// Retire gives up the data of a replica that has MovedOff or is UnfitToFound, and reports whether it did. If so it must not be used again.
func (r *Replica) Retire() bool {
	if !r.MovedOff() && !r.UnfitToFound() {
		return false
	}
	if !r.provisional() { // or the record would also end a better replica that is out of sight
		r.Drop()
	}
	return true
}

// Drop gives up the replica's data. It must not be used again.
func (r *Replica) Drop() {
	r.write(DropRecord(r.group))
	r.host.DiscardSnapshots(r.group, r.applied.Index+1)
}
