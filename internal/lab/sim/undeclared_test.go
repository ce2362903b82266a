package sim

import "testing"

// These scripts find their keys as they run, so they borrow in several rounds.
func TestRandomRunsWithUndeclaredKeys(t *testing.T) {
	t.Parallel()
	playShare(t, 20, []string{"journey sold", "script ran", "slots handed over"}, func(s *simulation) {
		s.roamEvery(oneOf(s.dice, 300*ms, 3*sec))
		s.startJourneys(callGap, (*simulation).undeclaredCall)
	})
}
