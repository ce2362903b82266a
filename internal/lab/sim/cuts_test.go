package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	layout "github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestRandomRunsWithCuts(t *testing.T) {
	t.Parallel()
	playShare(t, 40, []string{"cut read", "loan settled in a cut", "slot cut in a handoff", "group retired"}, func(s *simulation) {
		if s.nodes > 1 { // The audit sees no entry of a single node.
			s.startMerging()
			s.startJourneys(callGap/2, (*simulation).plainCall)
			s.startCutting(controller.CutEvery, oneOf(s.dice, s.hop, 300*ms)).keepStepping()
		}
	})
}

// cutsInARush splits and merges groups all the time, and kills a leader in each round. It goes on until the cuts have met some things so often.
func cutsInARush(t *testing.T, least map[string]int, start func(*simulation) *archive) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 3, groups: 2, logBytes: 64 << 10, hop: ms, sync: 5 * ms, drift: 0.001}, audience())
	lacking := func() string {
		for mark, n := range least {
			if s.marks[mark] < n {
				return mark
			}
		}
		return ""
	}
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.lostReplies, s.raging = 0.1, true
		s.startMerging()
		archive := start(s)
		for round := 0; round < 4 || lacking() != ""; round++ {
			if round == 40 {
				s.violated("that tests too little: only %d times %s", s.marks[lacking()], lacking())
			}
			s.wait(4 * sec)
			s.withheld = append(s.withheld, kind(consensus.Post))
			s.wait(150 * ms)
			m := s.victim()
			m.kill()
			m.start()
			s.release()
		}
		s.heal()
		s.auditHealed()
		archive.auditCuts()
		archive.expectEveryCut()
		s.auditJourneys()
		s.auditHistory()
	})
	if err != nil {
		t.Fatal(err)
	}
}

// The cutter's marks are so late that letters often bring them first.
func TestCutsAreWholeThroughLoans(t *testing.T) {
	cutsInARush(t, map[string]int{"loan settled in a cut": 450}, func(s *simulation) *archive {
		s.startJourneys(callGap/2, (*simulation).plainCall)
		s.watchFeedOrder(100 * ms)
		return s.startCutting(50*ms, 500*ms)
	})
}

// There are so many cuts that some fall between any two steps of a handoff.
func TestCutsAreWholeThroughSplitsAndMerges(t *testing.T) {
	cutsInARush(t, map[string]int{"slot cut in a handoff": 20, "group retired": 3}, func(s *simulation) *archive {
		archive := s.startCutting(20*ms, 500*ms)
		archive.keepStepping()
		return archive
	})
}

// The groups of the scenarios for C5. The last is new.
const homeGroup, takerGroup, newGroup = 1, 2, 3

func cutScenario(t *testing.T, story func(*archive)) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 5, groups: newGroup, logBytes: 1 << 20, hop: ms, sync: 5 * ms}, audience())
	if err := s.play(func() {
		s.found(s.spreadGroups())
		s.roaming, s.mergesFrom = roamingTags, newGroup
		archive := s.startCutting(controller.CutEvery, ms)
		s.wait(3 * sec)
		story(archive)
		archive.expectEveryCut()
	}); err != nil {
		t.Fatal(err)
	}
}

// expectEveryCut is for a run whose place never fails. The audits read only the cuts that are listed, so one that was passed over could hide a tear.
func (a *archive) expectEveryCut() {
	if n := a.marks["cut passed over"]; n > 0 {
		a.violated("the archive has the wrong gaps: %d cuts were passed over", n)
	}
}

func (a *archive) await(what string, holds func() bool) {
	if !a.within(20*sec, ms, holds) {
		a.violated("the script is stuck before %s\n%s", what, a.describe())
	}
}

// split orders a handoff of all the roaming slots but the first to the new group.
func (a *archive) split() {
	a.edit(func(next *placement.Map) {
		_ = next.Split(newGroup, placement.NewView(next, 0)) // It has no reason to refuse.
		next.Handoffs = []placement.Handoff{{SlotRange: placement.SlotRange{First: roamingSlots.First + 1, Last: roamingSlots.Last, Group: homeGroup}, To: newGroup}}
	})
}

func (a *archive) hasSplit() bool { return a.plan.GroupOf(roamingSlots.Last) == newGroup }

// mergeAway has a group give all its slots to the taker.
func (a *archive) mergeAway(g placement.GroupID) {
	a.edit(func(next *placement.Map) {
		next.Settings.MergeAfter = ms
		next.Merge([]placement.GroupID{g}, []placement.GroupID{takerGroup, g}, 1, placement.NewView(next, 0), make([]placement.Sighting, len(next.Groups)))
	})
	a.await("the merge", func() bool { return a.plan.Emptied(g) })
}

// This is the first half of C5. The giver hears of no cut from before the new group's founding. So if it handed slots over, one of those would lack them.
func TestCutsAreWholeThoughANewGroupGetsNoMark(t *testing.T) {
	cutScenario(t, func(s *archive) {
		s.unreached = []placement.GroupID{homeGroup, newGroup}
		s.wait(sec)
		s.split()
		s.wait(10 * sec)
		s.unreached = nil
		s.await("the split", s.hasSplit)
		s.auditCuts()
	})
}

// This is the second half. The lender reaches a cut with its loan open, takes the Return, and is merged away. The home hears of
// neither the cut nor the Returned. So if a node answered for the lender, the home would forget the outcome before that cut.
func TestCutsAreWholeThoughALenderIsMergedAway(t *testing.T) {
	const home, lender = homeGroup, newGroup
	cutScenario(t, func(s *archive) {
		s.split()
		s.await("the split", s.hasSplit)
		s.wait(3 * sec)

		s.unreached = []placement.GroupID{home}
		var counts []command.Batch
		for _, tag := range roamingTags {
			counts = append(counts, command.New("incr", orderKey(tag, "count")))
		}
		write := s.submitToLeader(command.NewTransaction(counts...))
		s.await("the write", func() bool { _, _, logged := write.Logged(); return logged })
		s.withheld = []pattern{kind(consensus.Post)}
		if s.wait(sec); !s.lends() {
			s.violated("the script is stuck: the loan has ended")
		}
		s.withheld = []pattern{letters(func(l *command.Letter) bool { return l.To == home })}
		s.mergeAway(lender)
		s.wait(5 * sec)

		s.unreached, s.held = nil, nil
		s.release()
		s.auditCuts()
		s.await("the retirement", func() bool { return s.ledgers[lender].retired })
	})
}

// orderScenario has a client that takes no mark from one group to the next. Marks take up to 100 ms longer to reach some groups than others.
func orderScenario(t *testing.T, story func(*archive)) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 5, groups: newGroup, logBytes: 1 << 20, hop: ms, sync: 5 * ms, drift: 0.0004}, audience())
	if err := s.play(func() {
		s.found(s.spreadGroups())
		s.roaming, s.mergesFrom = roamingTags, newGroup
		archive := s.startCutting(controller.CutEvery, 100*ms)
		s.wait(3 * sec)
		archive.split()
		archive.await("the split", archive.hasSplit)
		archive.forgetful = true
		archive.keepStepping()
		story(archive)
		archive.auditCuts()
		archive.expectEveryCut()
		if n := s.marks["ordered cut read"]; n < 40 {
			s.violated("that tests too little: only %d of %d cuts are ordered", n, s.marks["cut read"])
		}
	}); err != nil {
		t.Fatal(err)
	}
}

// B3045.
func TestCutsKeepTheOrderOfAClientThatCarriesNoMark(t *testing.T) {
	orderScenario(t, func(s *archive) {
		for range 12 {
			s.wait(3 * sec)
			m := s.victim()
			m.kill()
			m.start()
		}
	})
}

// The node that leads one of the client's groups hears nothing from the sealer, again and again. The cuts that it spoils must be known for loose.
func TestCutsThatANodeHearsOfLateAreLoose(t *testing.T) {
	orderScenario(t, func(s *archive) {
		for i := range 20 {
			s.wait(2 * sec)
			s.unreached = []placement.GroupID{homeGroup + placement.GroupID(i%2)*(newGroup-homeGroup)}
			s.wait(600 * ms)
			s.unreached = nil
		}
		s.auditCuts()
		if s.marks["ordered cut read"] > s.marks["cut read"]-20 {
			s.violated("that tests too little: %d of %d cuts are ordered", s.marks["ordered cut read"], s.marks["cut read"])
		}
		s.expectOrderedTimes()
	})
}

// expectOrderedTimes requires that no time since the first step names a loose cut.
func (a *archive) expectOrderedTimes() {
	newest, err := a.catalog().Newest(layout.History(a.plan.Archive.History))
	a.mustRead(err)
	for t := a.steps[0].ackedAt.Add(sec); t.Before(newest.Latest.Until); t = t.Add(100 * ms) {
		if cut, _, err := a.catalog().Find(newest, t); err != nil || cut.Loose {
			a.violated("a cut is loose: %v names %+v, %v", t, cut, err)
		}
	}
}
