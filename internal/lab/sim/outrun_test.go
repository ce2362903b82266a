package sim

import "testing"

// B1370. Each part waits for a slow commit, so the writes are several times as fast as the copy.
func TestSlotsServeThoughWritesOutrunTheirCopy(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 3, groups: 3, logBytes: 64 << 10, hop: ms, sync: 100 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.startLoad()
		s.startRoaming()
		s.floodRoamingSlots()
		s.startJudge()
		s.wait(40 * sec)
		s.heal()
		s.auditHealed()
		s.auditHistory()
	})
	if paced := s.marks["writes braked"]; err != nil || paced == 0 {
		t.Fatalf("after %d parts that braked the writes: %v", paced, err)
	}
}

func TestRandomRunsWithBrakedWrites(t *testing.T) {
	t.Parallel()
	playShare(t, 30, []string{"writes braked", "journey sold"}, func(s *simulation) {
		s.startRoaming()
		s.floodRoamingSlots()
		s.startJourneys(callGap, (*simulation).plainCall, (*simulation).scriptedCall)
	})
}
