package membership

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestAdmit(t *testing.T) {
	target, newcomer := Target{Nodes: nodes{1, 2}}, NewID(2, 9)
	for name, tc := range map[string]struct {
		Config
		id   ID
		want Change
	}{
		"a newcomer":               {Config{Voters: []ID{1}}, newcomer, Change{Step: AddLearner, Add: newcomer}},
		"on a voter's node":        {Config{Voters: []ID{1, 2}}, newcomer, Change{Step: AddLearner, Add: newcomer}},
		"beside another learner":   {Config{Voters: []ID{1}, Learners: []ID{3}}, newcomer, Change{Step: AddLearner, Add: newcomer}},
		"on a learner's node":      {Config{Voters: []ID{1}, Learners: []ID{2}}, newcomer, Change{Step: RemoveLearner, Remove: 2}},
		"a member":                 {Config{Voters: []ID{1, 2}}, 2, Change{}},
		"not in the target":        {Config{Voters: []ID{1}}, 3, Change{}},
		"in the midst of a change": {Config{Voters: []ID{1}, Outgoing: []ID{1, 3}}, newcomer, Change{}},
	} {
		if got, ok := tc.Admit(tc.id, target); ok != (tc.want != Change{}) || ok && got != tc.want {
			t.Errorf("%s: got %+v, %v", name, got, ok)
		}
	}
}

// The leader is 1.
func TestNext(t *testing.T) {
	three, five := []ID{1, 2, 3}, []ID{1, 2, 3, 4, 5}
	again := func(id ID) ID { return NewID(id.Node(), 9) }
	swap := func(add, remove ID) Change { return Change{Step: EnterJoint, Add: add, Remove: remove} }
	for name, tc := range map[string]struct {
		voters, outgoing, learners, former []ID
		epoch                              uint64
		target                             nodes
		dead, lost, behind                 []ID
		want                               Change
	}{
		"at the target":       {voters: three, target: nodes{1, 2, 3}},
		"joint":               {voters: three, outgoing: five, epoch: 1, target: nodes{1, 2, 3}, want: Change{Step: LeaveJoint}},
		"former voters":       {voters: three, former: five, target: nodes{1, 2}, want: Change{Step: Seal}},
		"a newer target":      {voters: three, epoch: 1, target: nodes{1, 2}, want: Change{Step: Seal}},
		"an unwanted learner": {voters: three, learners: []ID{4}, target: nodes{1, 2, 3}, want: Change{Step: RemoveLearner, Remove: 4}},
		"a lost learner":      {voters: three, learners: []ID{4}, target: nodes{1, 2, 4}, lost: []ID{4}, want: Change{Step: RemoveLearner, Remove: 4}},

		"growing":                       {voters: three, learners: []ID{4}, target: nodes{1, 2, 3, 4}, want: swap(4, 0)},
		"moving":                        {voters: three, learners: []ID{4}, target: nodes{1, 2, 4}, want: swap(4, 3)},
		"a voter's own node first":      {voters: three, learners: []ID{again(2)}, target: nodes{1, 2}, want: swap(again(2), 2)},
		"a learner that is behind":      {voters: three, learners: []ID{4}, target: nodes{1, 2, 4}, behind: []ID{4}},
		"another one that is not":       {voters: three, learners: []ID{4, 5}, target: nodes{1, 4, 5}, behind: []ID{4}, want: swap(5, 2)},
		"a learner on the leader's":     {voters: three, learners: []ID{again(1)}, target: nodes{1, 2, 3}},
		"a move that leaves a minority": {voters: three, learners: []ID{4}, target: nodes{1, 2, 4}, dead: []ID{2, 4}},
		"a move that needs its learner": {voters: three, learners: []ID{4}, target: nodes{1, 2, 4}, dead: []ID{2}, want: swap(4, 3)},
		"growth that leaves half":       {voters: three, learners: []ID{4}, target: nodes{1, 2, 3, 4}, dead: []ID{2, 4}},

		"one to two":               {voters: []ID{1}, learners: []ID{2}, target: nodes{1, 2}, want: swap(2, 0)},
		"never two on the way":     {voters: []ID{1}, learners: []ID{2, 3}, target: nodes{1, 2, 3, 4, 5}, behind: []ID{3}},
		"nor four":                 {voters: three, learners: []ID{4, 5}, target: nodes{1, 2, 3, 4, 5}, behind: []ID{5}},
		"but straight on to three": {voters: []ID{1}, learners: []ID{2, 3}, target: nodes{1, 2, 3}, want: Change{Step: EnterJoint, Add: 2, AddToo: 3}},

		"shrinking":                      {voters: five, target: nodes{1, 2, 3}, want: swap(0, 4)},
		"the dead first":                 {voters: five, target: nodes{1, 2, 3}, dead: []ID{5}, want: swap(0, 5)},
		"never the leader":               {voters: three, target: nodes{2, 3}},
		"not while a place is vacant":    {voters: three, target: nodes{1, 2, 4}},
		"shrinking that leaves too few":  {voters: three, target: nodes{1, 2}, dead: []ID{2}},
		"shrinking that leaves a few up": {voters: []ID{1, 2, 3, 4}, target: nodes{1, 2, 3}, dead: []ID{2}, want: swap(0, 4)},
	} {
		c := Config{Voters: tc.voters, Outgoing: tc.outgoing, Learners: tc.learners, Former: tc.former}
		got, ok := c.Next(1, Target{tc.epoch, tc.target}, func(placement.NodeID) string { return "" }, func(id ID) Progress {
			return Progress{Live: !slices.Contains(tc.dead, id), Lost: slices.Contains(tc.lost, id), CaughtUp: !slices.Contains(tc.behind, id)}
		})
		if ok != (tc.want != Change{}) || ok && got != tc.want {
			t.Errorf("%s: got %+v, %v", name, got, ok)
		}
	}
}
