package sim

import "testing"

func TestRandomRunsWithHandoffs(t *testing.T) {
	t.Parallel()
	playAnd(t, []string{"group founded", "slots handed over", "handoff begun again", "handoff resumed after its Give"}, (*simulation).startRoaming)
}

// Slots roam among groups whose log times are far apart, on disks so slow that writes are always in flight. Many replies are lost, and leaders change.
func TestHandoffsInARush(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 3, groups: 3, logBytes: 64 << 10, hop: ms, sync: 20 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.lostReplies, s.raging = 0.2, true
		s.startLoad()
		s.wait(10 * sec)
		s.startRoaming()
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
	if moved := s.marks["slots handed over"]; err != nil || moved < 20 {
		t.Fatalf("after %d handoffs: %v", moved, err)
	}
}
