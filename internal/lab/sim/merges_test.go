package sim

import "testing"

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
