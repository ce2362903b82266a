package sim

import "testing"

// Round trips jump to over 300 ms just as a bare majority is left. Its leader steps down, but only it has the log to win.
func TestALeaderThatStepsDownIsTheOnlyOneThatCanWin(t *testing.T) {
	t.Parallel()
	if _, err := Run(8510010284, audience()); err != nil {
		t.Errorf("%.100v", err)
	}
}

// A split adds a group of four, and two of those lose their disks before it has had a leader.
func TestANewGroupLosesHalfOfItsFounders(t *testing.T) {
	t.Parallel()
	_, err := runWith(8520017185, audience(), func(s *simulation) {
		if s.startMerging(); s.chance(0.5) {
			s.startJourneys(callGap/2, (*simulation).plainCall)
		}
	})
	if err != nil {
		t.Errorf("%.100v", err)
	}
}
