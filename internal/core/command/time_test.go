package command

import "testing"

func TestTransactionsInOneMillisecondSeeDifferentTimes(t *testing.T) {
	s, b := newLeader(), transaction(line("set k v"), line("time"))
	if first, second := do(s, b), do(s, b); first == second {
		t.Errorf("both got %s", first)
	}
}

// B3094.
func TestAResetOfTheTimeCoversTheNumberedDatabases(t *testing.T) {
	s, limiter := newLeader(), inDatabase1(transaction(line("set k v"), line("time")))
	s.Advance(stamp{Wall: today + 3_600_000})
	do(s, limiter)
	s.Advance(stamp{Wall: today})
	expect(t, s, limiter, errTimeWentBack)
	expect(t, s, cmd(ResetTime), 1)
	if got := do(s, limiter); got == string(errTimeWentBack) {
		t.Error(got)
	}
}
