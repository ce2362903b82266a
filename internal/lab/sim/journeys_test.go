package sim

import "testing"

func TestRandomRunsWithJourneys(t *testing.T) {
	t.Parallel()
	playShare(t, 20, []string{"journey sold", "transfer made", "script ran", "slots handed over", "backup audited"}, func(s *simulation) {
		if s.chance(0.2) {
			s.startFeeds()
		} else {
			s.roamEvery(oneOf(s.dice, 300*ms, 3*sec))
		}
		s.startJourneys(oneOf(s.dice, callGap/3, callGap), (*simulation).plainCall, (*simulation).plainCall, (*simulation).scriptedCall)
		if s.chance(0.5) {
			s.keepCutting()
		}
	})
}

// The groups' log times are far apart, and their disks are so slow that some key is nearly always lent. Replies are lost, and leaders are killed or paused.
func TestJourneysInARush(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 3, groups: 4, logBytes: 4 << 10, hop: ms, sync: 10 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.lostReplies, s.raging = 0.1, true
		s.startLoad()
		s.wait(10 * sec)
		s.roamEvery(sec)
		s.startJourneys(callGap/3, (*simulation).plainCall)
		s.keepCutting()
		for range 30 {
			s.wait(2 * sec)
			m := s.victim()
			oneOf(s.dice, m.kill, m.pause)()
			s.wait(s.upTo(2 * sec))
			m.resume()
			m.start()
		}
		s.heal()
		s.auditHealed()
		s.auditJourneys()
		s.auditHistory()
	})
	if sold, transfers := s.marks["journey sold"], s.marks["transfer made"]; err != nil || sold < 10 || transfers < 100 {
		t.Fatalf("after %d journeys and %d transfers: %v", sold, transfers, err)
	}
}
