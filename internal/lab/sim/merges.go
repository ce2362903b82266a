package sim

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Some runs also merge the groups that their splits have added. Those hold only roaming slots, and get no load of their own.
// The operator orders each merge, as no cluster here has more groups than it wants. The controller does the rest.

const groupsEverMax = 24

func (s *simulation) startMerging() {
	s.mergesFrom = s.groups
	s.startRoaming()
}

func (s *simulation) mayMerge(g int) bool { return s.mergesFrom > 0 && g >= s.mergesFrom }

func (s *simulation) mayOrderMerge(next *placement.Map) {
	if s.mergesFrom > 0 && len(next.Handoffs) == 0 && s.chance(0.6) {
		next.Settings.MergeAfter = ms
		givers := slices.DeleteFunc(next.InUse(), func(g placement.GroupID) bool { return !s.mayMerge(int(g)) })
		next.Merge(givers, next.InUse(), 1+s.rand.IntN(2), placement.NewView(next, 0), make([]placement.Sighting, len(next.Groups)))
	}
}

// auditRetirement holds a map that retires a group against what that group has really committed. From then on, it needs no replica.
func (s *simulation) auditRetirement(g int) {
	l := &s.ledgers[g]
	for _, m := range s.machines {
		r := m.replica(g)
		if r == nil || r.Replica().Applied().Index != l.top || r.State().Mode() == kv.Mirror { // A mirror may have yet to reach the cut that retires it.
			continue
		}
		if r.State().LedgerLen() > 0 {
			s.violated("a group was retired too soon: group %d has a loan or an outcome", g)
		}
		for slot := range roamingSlots.All() {
			if stage := r.State().Tx(slot).Tenure().Stage; stage == kv.Taken || stage == kv.Paused || stage == kv.Given {
				s.violated("a group was retired too soon: group %d has slot %d", g, slot)
			}
		}
	}
	s.marks["group retired"]++
	l.retired = true
}
