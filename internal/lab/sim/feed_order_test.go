package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// B1373. Letters between nodes are held up for longer than any request gives way, and leaders are killed, while the slots move.
func TestFeedsKeepTheirOrderThroughLoans(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 3, groups: 4, logBytes: 64 << 10, hop: ms, sync: 5 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.raging = true
		s.roamEvery(2 * sec)
		s.watchFeedOrder(60 * ms)
		for range 15 {
			s.wait(2 * sec)
			s.within(sec, ms, s.lends)
			s.wait(s.upTo(30 * ms))
			s.withheld = append(s.withheld, kind(consensus.Post))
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
