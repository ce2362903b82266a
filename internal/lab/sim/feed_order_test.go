package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// B1373. Letters between nodes are held up for longer than any request gives way, and leaders are killed.
// Each slot has a group of its own at first, so that there are two lenders. Later the slots move.
func TestFeedsKeepTheirOrderThroughLoans(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 3, groups: 4, logBytes: 64 << 10, hop: ms, sync: 5 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.roaming = roamingTags
		s.wait(3 * sec)
		s.edit(func(next *placement.Map) {
			for i := range uint16(2) {
				slot := roamingSlots.Last - i
				next.Handoffs = append(next.Handoffs, placement.Handoff{SlotRange: placement.SlotRange{First: slot, Last: slot, Group: 1}, To: placement.GroupID(2 + i)})
			}
		})
		if !s.within(20*sec, 100*ms, func() bool { return s.plan.GroupOf(roamingSlots.Last-1) == 3 && len(s.plan.Handoffs) == 0 }) {
			s.violated("the script is stuck: the handoffs are %+v", s.plan.Handoffs)
		}
		s.raging = true
		s.watchFeedOrder(60 * ms)
		for round := range 15 {
			if round == 9 {
				s.roamEvery(sec)
			}
			s.wait(2 * sec)
			s.within(sec, ms, s.lends)
			s.wait(s.upTo(30 * ms))
			slow := s.plan.GroupOf(roamingSlots.First + uint16(round%len(roamingTags)))
			returns := letters(func(l *command.Letter) bool { return l.Kind == command.Return && l.To == slow })
			s.withheld = append(s.withheld, oneOf(s.dice, returns, returns, kind(consensus.Post)))
			if s.wait(700 * ms); s.chance(0.5) {
				m := s.victim()
				m.kill()
				m.start()
			}
			s.release()
		}
		s.heal()
		s.auditHealed()
		s.auditFeedOrder()
		s.auditHistory()
	})
	if sales := s.marks["sale found after its cause"]; err != nil || sales < 200 {
		t.Fatalf("after %d sales: %v", sales, err)
	}
}

func letters(match func(*command.Letter) bool) pattern {
	return func(m *consensus.Message) bool {
		l, err := command.DecodeLetter(m.Body)
		return m.Kind == consensus.Post && err == nil && match(l)
	}
}
