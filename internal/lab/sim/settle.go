package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// awaitSettled requires a healed cluster to mend itself. The operator steps in
// only if some disk is lost or some group has just one or two voters, and only as a node's own message tells them to.
func (s *simulation) awaitSettled() {
	const limit, vouchAfter = 60 * sec, 8 * sec
	start := s.now
	s.settling = true
	defer func() { s.settling = false }()
	if !s.within(limit, 100*ms, func() bool {
		if s.now-start > vouchAfter && s.needsOperator() {
			s.vouch()
		}
		s.review()
		for g := range s.groups {
			if !s.settled(g) {
				return false
			}
		}
		return s.unsound() == 0 && (s.scripted || s.mapSettled(start))
	}) {
		s.violated("a healed cluster did not settle in %v\n%s", limit, s.describe())
	}
	s.smallestGroup = len(s.plan.Groups[0].Members)
}

func (s *simulation) needsOperator() bool {
	small := func(voters []membership.ID) bool { return len(voters) <= 2 }
	return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.lost }) ||
		!s.soleIsOnItsOwn() && slices.ContainsFunc(s.ledgers, func(l ledger) bool { return slices.ContainsFunc(l.voterSets(), small) })
}

func (p *process) asksForVouching() bool {
	return slices.ContainsFunc(p.engine.Status().Groups, func(g group.Status) bool { return strings.Contains(g.Waiting, "tappet node vouch") })
}

// settled reports whether a group is where the map wants it, with every member voting and up to date.
func (s *simulation) settled(group int) bool {
	wanted := s.plan.Groups[group]
	leader, led := s.leader(group)
	return wanted.State == placement.Retired || wanted.State == placement.InUse && leader != nil && !slices.ContainsFunc(wanted.Members, func(id placement.NodeID) bool {
		r := s.machine(id).replica(group)
		if r == nil || r.Replica().Applied().Term != led.Term {
			return true
		}
		status := r.Status()
		return !status.Settled || !status.Voting || status.Leader != leader.id || !slices.Equal(status.Voters, wanted.Members)
	})
}

// mapSettled reports whether the operator and the controller have nothing left to do, every
// node has the map, those that were removed have gone, and none keeps a group that has left it.
func (s *simulation) mapSettled(since time.Duration) bool {
	if s.contentSince < since || len(s.plan.Nodes) < s.nodesWanted || len(s.staying()) < len(s.allBut()) {
		return false
	}
	for _, m := range s.allBut() {
		if m.plan == nil || m.plan.Version < s.plan.Version {
			return false
		}
		for g, wanted := range s.plan.Groups {
			if m.replica(g) != nil && !wanted.Has(m.id) {
				return false
			}
		}
	}
	return s.plan.Newcomers() == 0 && len(s.plan.Handoffs) == 0 && placement.NewView(s.plan, 0).Unsettled() == 0
}
