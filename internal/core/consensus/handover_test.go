package consensus

import "testing"

// B1383. Node 3 has the longest log, but is unwilling to lead. With node 5 silent, node 2 cannot win without its vote.
func TestALeaderThatResignsNamesAnHeirThatCanWin(t *testing.T) {
	for silent, heir := range map[bool]int{false: 2, true: 3} {
		r := newRig(t, 5)
		r.win()
		r.unfit, r.wanted.Leader = 3, 2
		if silent {
			r.tick(liveTicks)
		}
		r.commitWith(2, 4)
		r.propose()
		r.commitWith(3)
		r.Resign()
		named := r.take(TimeoutNow)
		r.expect(len(named) == 1 && int(named[0].To) == heir, "it should name node %d, and sent %v", heir, named)
	}
}
