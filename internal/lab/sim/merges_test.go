package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestRandomRunsWithMerges(t *testing.T) {
	t.Parallel()
	playShare(t, 25, []string{"group retired", "handoff begun again", "transfer made"}, func(s *simulation) {
		if s.startMerging(); s.chance(0.5) {
			s.startJourneys(callGap/2, (*simulation).plainCall)
		}
	})
}

// Groups come and go all the time, on disks so slow that writes are always in flight.
func TestMergesInARush(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 3, groups: 2, logBytes: 64 << 10, hop: ms, sync: 20 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.lostReplies, s.raging = 0.2, true
		s.startLoad()
		s.startMerging()
		for range 20 {
			s.wait(3 * sec)
			m := s.victim()
			m.kill()
			m.start()
		}
		s.heal()
		s.auditHealed()
		s.auditHistory()
	})
	if retired := s.marks["group retired"]; err != nil || retired < 5 {
		t.Fatalf("after %d groups were retired: %v", retired, err)
	}
}

// Each time, the link fails between the leaders of a giver and its taker, just as the slots are paused. Neither has a reason to give way.
func TestSlotsThatMoveOrMergeAreServedInAPartialSplit(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 5, groups: 3, logBytes: 64 << 10, hop: ms, sync: 3 * ms, drift: 0.001}, audience())
	cuts := map[placement.GroupState]int{} // by the giver's state
	cutIfPaused := func() bool {
		for _, h := range s.plan.Handoffs {
			giver, _ := s.leader(int(h.Group))
			taker, _ := s.leader(int(h.To))
			state := s.plan.Groups[h.Group].State
			if giver != nil && taker != nil && giver != taker && cuts[state] < 2 && giver.replica(int(h.Group)).State().Tx(h.First).Undecided() {
				s.sever(giver, taker)
				cuts[state]++
				return true
			}
		}
		return false
	}
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.startLoad()
		s.startMerging()
		s.startJudge()
		for range 4 {
			if !s.within(60*sec, ms, cutIfPaused) {
				s.violated("the script is stuck, after the cuts %v", cuts)
			}
			s.raging = true // A paused slot's holds end late while its link is cut, as in any outage.
			s.wait(serviceLimit + sec)
			s.mend()
			s.raging, s.healedAt = false, s.now
		}
		s.heal()
		s.auditHealed()
		s.auditHistory()
	})
	if round := s.marks["step went round"]; err != nil || round == 0 {
		t.Fatalf("after %d steps had gone round: %v", round, err)
	}
}
