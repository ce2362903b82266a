package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Some runs split the cluster, and pass a few roaming slots from group to group throughout. Calls on those slots go
// wherever their node's view says. Each group also keeps a load of its own, by which its service and its log are judged.

// roamingTags are numbers that no group has, and whose tags hash to the slots of roamingSlots.
// They stand in for a group's number when a call is made.
var (
	roamingSlots = placement.SlotRange{First: 100, Last: 102}
	roamingTags  = tagsOf(roamingSlots)
)

const groupsMax = 7

func tagsOf(slots placement.SlotRange) (tags []int) {
	for slot := range slots.All() {
		tag := 1000
		for placement.Slot([]byte(key(tag, ""))) != slot {
			tag++
		}
		tags = append(tags, tag)
	}
	return tags
}

func (c *call) roams() bool { return slices.Contains(roamingTags, c.group) }

// groupAt returns the group to which a machine would give the call.
func (c *call) groupAt(m *machine) placement.GroupID {
	switch {
	case !c.roams():
		return placement.GroupID(c.group)
	case m.process == nil:
		return m.sim.plan.GroupOf(c.batch.Slot)
	}
	return m.process.view.Slots.GroupOf(c.batch.Slot)
}

// handedOver picks out the effects on roaming slots, which only the history and the replicas' digests judge.
func handedOver(e kv.Effect) bool {
	if e.Kind == kv.Remember {
		return roamingSlots.Has(binary.BigEndian.Uint16(e.Value))
	}
	return roamingSlots.Has(e.Slot) || e.Kind == kv.Exhaust || e.Kind == kv.Enter || e.Kind == kv.Announce
}

// startRoaming makes every kind of call on the roaming slots, and keeps them moving.
func (s *simulation) startRoaming() { s.roamEvery(300 * ms) }

func (s *simulation) roamEvery(gap time.Duration) {
	s.roaming, s.slotsServed = roamingTags, slices.Repeat([]slotService{{s.now, s.now}}, len(roamingTags))
	for _, tag := range roamingTags {
		hint := s.machines[0]
		s.every(s.about(callGap), func() {
			if !s.lulled {
				oneOf(s.dice, (*simulation).callOnce, (*simulation).callOnce, (*simulation).watchAndSwap, (*simulation).useCollections)(s, tag, &hint)
			}
		})
	}
	s.every(gap, func() {
		if !s.lulled && !s.settling && len(s.plan.Handoffs) == 0 {
			s.edit(s.orderHandoffs)
		}
	})
}

// orderHandoffs sends each range of roaming slots, or part of it, to another group. That may be a new one, or one that has had them before.
func (s *simulation) orderHandoffs(next *placement.Map) {
	if s.mayOrderMerge(next); len(next.Handoffs) > 0 {
		return
	}
	inUse := next.InUse()
	groups := len(inUse)
	splits := groups == 1 || groups+1 < groupsMax && s.chance(0.2) || groups < s.mergesFrom
	if splits && len(next.Groups) >= groupsEverMax {
		return
	}
	if splits {
		_ = next.Split(groups+1, placement.NewView(next, 0)) // It has no reason to refuse.
		next.Handoffs = nil
	}
	for first := roamingSlots.First; first <= roamingSlots.Last; {
		h := placement.Handoff{SlotRange: next.Slots.RangeOf(first), To: placement.GroupID(len(next.Groups) - 1)}
		h.First, h.Last = first, oneOf(s.dice, first, min(h.Last, roamingSlots.Last), min(h.Last, roamingSlots.Last))
		if !splits {
			h.To = inUse[(1+slices.Index(inUse, h.Group)+s.rand.IntN(groups-1))%groups]
		}
		next.Handoffs, first = append(next.Handoffs, h), h.Last+1
	}
}

// addGroup extends all that is kept for each group. The new one owes no service until it has been founded.
func (s *simulation) addGroup() {
	g := s.groups
	s.groups++
	s.ledgers, s.homes = append(s.ledgers, newLedger()), append(s.homes, nil)
	for _, m := range s.machines {
		m.addGroup()
	}
	var await func()
	await = func() {
		s.ledgers[g].readAt, s.ledgers[g].wroteAt = s.now, s.now
		if s.plan.Groups[g].Founding != nil || s.mayMerge(g) || s.ledgers[g].retired {
			s.after(surveyEvery, await)
			return
		}
		s.marks["group founded"]++
		s.startCallingGroup(g, (*simulation).callOnce)
	}
	s.after(0, await)
}

func (m *machine) addGroup() {
	m.acked, m.copyAcked, m.returnedAt = withOneMore(m.acked), withOneMore(m.copyAcked), withOneMore(m.returnedAt)
	if p := m.process; p != nil {
		p.applied, p.kept, p.shadows = withOneMore(p.applied), withOneMore(p.kept), withOneMore(p.shadows)
	}
}

// withOneMore adds a zero to a list, unless that has yet to be made.
func withOneMore[T any](list []T) []T {
	if list == nil {
		return nil
	}
	return append(list, *new(T))
}

// auditOwner is for a roaming call that has been served. It catches a second owner, or a token that
// ran twice, even if no answer shows it.
func (s *simulation) auditOwner(a *attempt) {
	if _, _, logged := a.Logged(); logged && a.token {
		a.committed++
		if a.committed > 1 {
			s.violated("a token ran twice: %v", a.call)
		}
	}
	tenure := a.to.replica(int(a.Group)).State().Tx(a.Slot).Tenure()
	if tenure.Version < a.slotVersion {
		s.violated("a slot has two owners: group %d served %v at version %d, after another had at %d", a.Group, a.call, tenure.Version, a.slotVersion)
	}
	if tenure.Stage == kv.Taken {
		s.slotVersions[a.Slot] = max(s.slotVersions[a.Slot], tenure.Version)
	}
}

// floodedPartBytes is so small that a flood of few bytes outruns the copy.
const floodedPartBytes = 1 << 10

// floodRoamingSlots writes to them faster than they can be copied, unless commits are very quick.
func (s *simulation) floodRoamingSlots() {
	s.flooded = true
	for _, tag := range roamingTags {
		hint := s.machines[0]
		s.every(max(10*ms, s.hop+s.sync/2), func() {
			if !s.lulled && !s.settling {
				value := fmt.Sprint(s.calls, strings.Repeat("v", 3*floodedPartBytes))
				op := history.Op{Kind: history.Set, Keys: []string{key(tag, "flood")}, Values: []string{value}}
				s.sendByHints(s.newCall(tag, op, false), &hint)
			}
		})
	}
}
