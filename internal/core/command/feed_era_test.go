package command

import "testing"

// B811. The feed was declared at 7000, by a clock that was ahead.
func TestRestoresOfOneBackupNeverShareAnEra(t *testing.T) {
	seen := map[string]bool{}
	for _, now := range []int64{1000, 1001, 5000, 7000} {
		f := newFollower(t)
		BeginEras(f.State, now)
		if f.news(); seen[f.id] {
			t.Errorf("two restores begin with %s", f.id)
		}
		seen[f.id] = true
	}
}
