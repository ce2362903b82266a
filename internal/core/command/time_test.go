package command

import "testing"

func TestTransactionsInOneMillisecondSeeDifferentTimes(t *testing.T) {
	s, b := newLeader(), transaction(line("set k v"), line("time"))
	if first, second := do(s, b), do(s, b); first == second {
		t.Errorf("both got %s", first)
	}
}
