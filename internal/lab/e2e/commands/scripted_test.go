package commands

import (
	"strconv"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestAnAssignmentReadsALocalKeyAfterItsValue(t *testing.T) {
	t.Parallel()
	const script = `local seats, n = setmetatable({}, {}), 0
		local function take() n = n + 1 return 'ann' end
		seats[n] = take()
		return (next(seats))`
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	if got := e2e.AskLeader(t, c, "EVAL", script, "0").Int; got != 1 {
		t.Errorf("the value is under the key %d", got)
	}
}

func TestLeadingZerosAreNoWork(t *testing.T) {
	t.Parallel()
	args := []string{"ZADD", "fares"}
	for i := range 8000 {
		args = append(args, "0.00010000142857142858", strconv.Itoa(i))
	}
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	if got := e2e.AskLeader(t, c, args...); got.Int != 8000 {
		t.Errorf("got %v", got)
	}
}
