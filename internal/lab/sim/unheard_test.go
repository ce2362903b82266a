package sim

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

// A crossing is a handoff of the roaming slots to another cell, from a group whose leader is also the controller.
type crossing struct {
	*simulation
	giver, taker *machine // They lead at its start.
}

const givingGroup, takingGroup = 1, 2

// cross runs a script from the moment at which the map starts the handoff, and then holds the slots to the 5 s.
func cross(t *testing.T, level format.Level, script func(crossing)) {
	s := newSimulation(newDice(*first), settings{nodes: 10, groups: 3, logBytes: 64 << 10, hop: ms, sync: 3 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		plan := s.spreadGroups()
		plan.Groups[placement.Meta] = plan.Groups[givingGroup]
		plan.Level = level
		s.found(plan)
		s.startLoad()
		s.wait(3 * sec)
		s.roamEvery(3600 * sec)
		s.startJudge()
		h := placement.Handoff{SlotRange: roamingSlots, To: takingGroup}
		h.Group = givingGroup
		s.edit(func(next *placement.Map) { next.Handoffs = []placement.Handoff{h} })
		if !s.within(10*sec, 100*µs, func() bool { return slices.ContainsFunc(s.plan.Handoffs, placement.Handoff.Started) }) {
			s.violated("the handoff has not started")
		}
		giver, _ := s.leader(givingGroup)
		taker, _ := s.leader(takingGroup)
		s.raging = true
		script(crossing{s, giver, taker})
		s.wait(10 * sec)
		s.heal()
		s.auditHealed()
		s.auditHistory()
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (c crossing) awaitPause() {
	paused := func() bool {
		return c.giver.replica(givingGroup).State().Tx(roamingSlots.First).Tenure().Stage == kv.Paused
	}
	if !c.within(10*sec, 100*µs, paused) {
		c.violated("the slots were never paused")
	}
}

// B1580.
func TestSlotsServeThoughOnlyTheirGiverHasHeardOfTheHandoff(t *testing.T) {
	t.Parallel()
	cross(t, 0, func(c crossing) { c.giver.shunned = true })
}

// B1580.
func TestAGiverWithoutGossipFindsTheTakersNextLeader(t *testing.T) {
	t.Parallel()
	cross(t, 0, func(c crossing) {
		c.awaitPause()
		c.tellAllBut(c.giver)
		c.giver.shunned = true
		c.taker.kill()
	})
}

func (c crossing) tellAllBut(deaf ...*machine) {
	each(func(m *machine) { m.process.Offer(c.plan) }, c.allBut(deaf...)...)
}

// B1581.
func TestSlotsServeThoughTheTakersNextLeaderHasNoGossip(t *testing.T) {
	t.Parallel()
	cross(t, format.Spoken.Newest, func(c crossing) {
		for _, id := range c.plan.Groups[takingGroup].Members {
			c.machine(id).shunned = id != c.taker.id
		}
		c.awaitPause()
		c.taker.kill()
	})
}
