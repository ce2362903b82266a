package sim

import "testing"

func TestRandomRunsWithFeeds(t *testing.T) {
	t.Parallel()
	playShare(t, 25, []string{
		"feed reported set", "feed reported del", "feed reported expired", "feed's reader started again",
		"feed compared with the store", "write looked for in a feed", "slots handed over",
	}, (*simulation).startFeeds)
}

// The disks are so slow that expiries are often owed when a key is written, when its slot moves, and when a leader is killed.
func TestFeedsInARush(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 3, groups: 3, logBytes: 1 << 10, hop: ms, sync: 40 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.lostReplies, s.raging = 0.1, true
		s.startLoad()
		s.startFeeds()
		for range 20 {
			s.wait(3 * sec)
			m := s.victim()
			m.kill()
			m.start()
		}
		s.heal()
		s.auditHealed()
		s.auditFeeds()
		s.auditHistory()
	})
	if expired := s.marks["feed reported expired"]; err != nil || expired < 50 {
		t.Fatalf("after %d expiries: %v", expired, err)
	}
}
