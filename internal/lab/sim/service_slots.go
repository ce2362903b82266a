package sim

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A group may serve while a slot that it is giving or taking does not. So each roaming slot is held to the 5 s by itself.

// slotService is when a slot last served a read and a write, in whichever group.
type slotService struct{ readAt, wroteAt time.Duration }

func (s *simulation) noteSlotServed(a *attempt) {
	switch i := slices.Index(roamingTags, a.group); {
	case s.slotsServed == nil:
	case a.Kind == history.Get:
		s.slotsServed[i].readAt = s.now
	default:
		s.slotsServed[i].wroteAt = s.now
	}
}

// roamedGroups returns those that have a roaming slot, or are taking one.
func (s *simulation) roamedGroups() (groups []placement.GroupID) {
	for slot := range roamingSlots.All() {
		groups = append(groups, s.plan.GroupOf(slot))
	}
	for _, h := range s.plan.Handoffs {
		if h.Started() {
			groups = append(groups, h.To)
		}
	}
	return groups
}

// auditSlots requires, of each slot that has not served during the surveys, that no set of machines was a quorum of all those groups throughout.
func (s *simulation) auditSlots(surveys []*survey, limit time.Duration, slownessMax float64) {
	since := surveys[0].at
	idle := slices.IndexFunc(s.slotsServed, func(last slotService) bool { return min(last.readAt, last.wroteAt) < since })
	if idle < 0 {
		return
	}
	var groups []int
	for _, v := range surveys {
		for _, g := range v.roamed {
			if !slices.Contains(groups, int(g)) {
				groups = append(groups, int(g))
			}
		}
	}
	if set := s.quorumOfAll(groups, slownessMax, surveys...); set != 0 {
		s.violated("a moving slot was not served within %v s: slot %d, whose groups %v had %v since %v; the handoffs are %+v\n%s",
			limit.Seconds(), int(roamingSlots.First)+idle, groups, s.machinesIn(set), since, s.plan.Handoffs, s.describe())
	}
}
