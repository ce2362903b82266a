package salvage

import (
	"errors"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
)

// surveyOf has six directories, and two groups with no replicas yet, of which the second is retired.
func surveyOf(lost ...placement.NodeID) *survey {
	s := &survey{Options: Options{Progress: func(string) {}}, layout: &placement.Map{Lost: lost, Groups: []placement.Group{2: {State: placement.Retired}}}}
	for node := range placement.NodeID(6) {
		s.dirs = append(s.dirs, &directory{Owner: disk.Owner{Node: node + 1}})
	}
	s.group(2)
	return s
}

// place gives the first few of some voters a log that ends in the term.
func (s *survey) place(g placement.GroupID, term uint64, few int, voters ...placement.NodeID) {
	var config membership.Config
	for _, node := range voters {
		config.Voters = append(config.Voters, membership.Founder(node))
	}
	for _, node := range voters[:few] {
		remains := consensus.Remains{ID: membership.Founder(node), End: consensus.Position{Term: term, Index: 5}, Config: config}
		s.group(g).replicas = append(s.group(g).replicas, &replica{Remains: remains, dir: s.dirs[node-1]})
	}
}

func TestTheLogsOfNodesThatWereGivenUpLoseWhateverTheirTerm(t *testing.T) {
	s := surveyOf(1, 2, 3)
	s.place(1, 9, 3, 1, 2, 3, 4, 5)
	s.place(1, 3, 3, 4, 5, 6)
	err := s.sift()
	if _, verdict := s.verdict(); err != nil || verdict != nil || s.group(1).newest().End.Term != 3 {
		t.Errorf("it takes %+v: %v, %v", s.group(1).newest(), err, verdict)
	}
}

func TestNodesThatWereGivenUpProveNothingButMayHaveTheLastCopy(t *testing.T) {
	s := surveyOf(1, 2, 3)
	s.place(1, 9, 3, 1, 2, 3, 4, 5)
	s.place(1, 2, 1, 4, 1, 2, 3, 5)
	err := s.sift()
	if _, verdict := s.verdict(); err != nil || !errors.Is(verdict, ErrTooFew) || s.group(1).newest().End.Term != 9 {
		t.Errorf("it takes %+v: %v, %v", s.group(1).newest(), err, verdict)
	}
}

func TestARetiredGroupIsSavedUnlessTheOthersAreProven(t *testing.T) {
	for atHand, saved := range map[int]bool{1: true, 3: false} {
		s := surveyOf()
		s.place(1, 2, atHand, 1, 2, 3)
		s.place(2, 2, 1, 1, 2, 3)
		if err := s.sift(); err != nil || (s.group(2).newest() != nil) != saved {
			t.Errorf("with %d replicas of the taker, it keeps %+v: %v", atHand, s.group(2).newest(), err)
		}
	}
}

// The recovery has given its number to a new node.
func TestANodeThatJoinedTheLostSideAndWasEndedAccusesNoOther(t *testing.T) {
	s := surveyOf(1)
	s.layout.Nodes = []placement.Node{5: {ID: 6, Nonce: "new"}}
	late := &directory{Owner: disk.Owner{Node: 6}, layout: &placement.Map{Lost: []placement.NodeID{6}, Nodes: []placement.Node{5: {ID: 6, Nonce: "late"}}}}
	s.dirs[5].layout, s.dirs = s.layout, append(s.dirs, late)
	if err := s.findGivenUp(); err != nil || s.dirs[5].givenUp || !late.givenUp {
		t.Errorf("the new node is given up: %v, and the late one: %v; %v", s.dirs[5].givenUp, late.givenUp, err)
	}
}
