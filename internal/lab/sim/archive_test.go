package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	layout "github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// archiveScenario has five nodes that keep little of their logs, and a client that never rests.
func archiveScenario(t *testing.T, keep time.Duration, spoolBytes int64, story func(*archive)) {
	archiveScenarioOn(t, 5, keep, spoolBytes, story)
}

func archiveScenarioOn(t *testing.T, nodes int, keep time.Duration, spoolBytes int64, story func(*archive)) {
	t.Parallel()
	playArchive(t, *first, nodes, keep, spoolBytes, story)
}

func playArchive(t *testing.T, seed uint64, nodes int, keep time.Duration, spoolBytes int64, story func(*archive)) {
	s := newSimulation(newDice(seed), settings{nodes: nodes, groups: newGroup, logBytes: 16 << 10, hop: ms, sync: 5 * ms}, audience())
	if err := s.play(func() {
		s.found(s.spreadGroups())
		s.roaming, s.mergesFrom = roamingTags, newGroup
		s.wait(3 * sec) // The groups no longer have their first entries, so they need bases.
		archive := s.startCutting(controller.CutEvery, ms)
		archive.keep, archive.spoolBytes = keep, spoolBytes
		archive.keepStepping()
		archive.await("a first cut", func() bool { return archive.latest.Mark != 0 })
		story(archive)
	}); err != nil {
		t.Fatal(err)
	}
}

func (a *archive) restartLeader(g placement.GroupID) {
	var leader *machine
	a.await("a leader", func() bool { leader, _ = a.leader(int(g)); return leader != nil })
	leader.kill()
	leader.start()
}

func (a *archive) restartInTurn(machines []*machine) {
	for _, m := range machines {
		m.kill()
		a.wait(sec)
		m.start()
		a.wait(4 * sec)
	}
}

// expectSpans restores every second of them.
func (a *archive) expectSpans(n int) []layout.Span {
	a.auditCuts()
	spans := a.auditKept()
	if len(spans) != n {
		a.violated("the archive has the wrong gaps: %d stretches of time can be restored, and not %d: %v", len(spans), n, spans)
	}
	return spans
}

func TestElectionsAndASplitMakeNoGap(t *testing.T) {
	archiveScenario(t, 0, 32<<20, func(s *archive) {
		for round := range 12 {
			if s.restartLeader(placement.GroupID(round % 2)); round == 5 {
				s.split()
			}
			s.wait(3*sec + s.upTo(sec))
		}
		s.await("the split", s.hasSplit)
		s.expectSpans(1)
		s.expectEveryCut()
	})
}

// The spool of a leader that is killed is lost, but its followers have kept the entries.
func TestAnOutageOfThePlaceMakesNoGapAndStopsNoSplit(t *testing.T) {
	archiveScenario(t, 0, 32<<20, func(s *archive) {
		s.down = true
		s.wait(5 * sec)
		s.restartLeader(homeGroup)
		s.split()
		s.await("the split", s.hasSplit)
		s.wait(10 * sec)
		s.restartLeader(placement.Meta)
		s.wait(5 * sec)
		s.down = false
		s.expectSpans(1)
	})
}

func TestASlowPlaceDoesNotFallEverFurtherBehind(t *testing.T) {
	archiveScenario(t, 0, 32<<20, func(s *archive) {
		s.latency = 2 * sec
		s.wait(60 * sec)
		if behind := s.date().Sub(s.latest.Time); behind > 6*s.latency {
			s.violated("the archive is %v behind", behind)
		}
		s.expectSpans(1)
	})
}

func TestRandomRunsWithAPlaceThatComesAndGoes(t *testing.T) {
	t.Parallel()
	playShare(t, 40, []string{"cut read", "base stored"}, func(s *simulation) {
		if s.nodes > 1 {
			s.startMerging()
			s.startJourneys(callGap/2, (*simulation).plainCall)
			a := s.startCutting(controller.CutEvery, s.hop)
			a.spoolBytes = oneOf[int64](s.dice, 8<<10, 32<<20)
			a.keepStepping()
			s.every(2*sec, func() { a.down = s.chance(0.3) })
		}
	})
}

func TestAFullSpoolMakesOneGap(t *testing.T) {
	archiveScenario(t, 0, 4<<10, func(s *archive) {
		s.wait(5 * sec)
		s.down = true
		s.wait(30 * sec)
		back := s.date()
		s.down = false
		s.wait(10 * sec)
		if spans := s.expectSpans(2); spans[1].From.After(back.Add(5 * sec)) {
			s.violated("the archive has the wrong gaps: the place was back at %v, and the gap ends at %v", back, spans[1].From)
		}
	})
}

func TestAMergedGroupIsRetiredThoughThePlaceIsDown(t *testing.T) {
	archiveScenario(t, 0, 32<<20, func(s *archive) {
		s.split()
		s.await("the split", s.hasSplit)
		s.down = true
		s.mergeAway(newGroup)
		if !s.within(90*sec, sec, func() bool { return s.ledgers[newGroup].retired }) {
			s.violated("the group is never retired\n%s", s.describe())
		}
		s.down = false
		s.expectSpans(1)
	})
}

func TestPruningLeavesWhatEachKeptSecondNeeds(t *testing.T) {
	const keep = 20 * sec
	archiveScenario(t, keep, 32<<20, func(s *archive) {
		for round := 0; s.marks["folder pruned"] < 2; round++ {
			if round == 30 {
				s.violated("nothing is pruned")
			}
			s.wait(25 * sec)
			s.restartLeader(placement.GroupID(round % 2))
			s.wait(5 * sec)
			if span := s.expectSpans(1)[0]; span.To.Sub(span.From) < keep {
				s.violated("the archive has the wrong gaps: it keeps only %v", span)
			}
		}
	})
}

// B3038. Each node takes checkpoints during the outage, and a start forgets the log before the one on which a replica rests.
func TestARollingRestartWhileThePlaceIsDownMakesNoGap(t *testing.T) {
	archiveScenario(t, 0, 32<<20, func(s *archive) {
		s.down = true
		s.wait(20 * sec)
		s.restartInTurn(s.machines)
		s.down = false
		s.expectSpans(1)
		s.expectEveryCut()
	})
}

// moveToTheOtherCell returns once the map has sent the home group to nodes that have had no replica of it. It returns the nodes that have.
func (a *archive) moveToTheOtherCell() (former []*machine) {
	var others []placement.NodeID
	for _, m := range a.machines {
		if a.plan.Groups[homeGroup].Has(m.id) {
			former = append(former, m)
		} else {
			others = append(others, m.id)
		}
	}
	a.moveTo(homeGroup, others)
	a.await("the move", func() bool { return slices.Equal(a.plan.Groups[homeGroup].Members, others) })
	return former
}

func (a *archive) hasMoved() bool { return !a.plan.Groups[homeGroup].Moving() }

// B3055. The new replicas begin at a snapshot, so only the old ones have the entries before it.
func TestAMoveToAnotherCellMakesNoGap(t *testing.T) {
	archiveScenarioOn(t, 10, 0, 32<<20, func(s *archive) {
		for range 4 {
			s.moveToTheOtherCell()
			s.await("the end of the move", s.hasMoved)
			s.wait(3*sec + s.upTo(sec))
		}
		s.expectSpans(1)
		s.expectEveryCut()
	})
}

// The restarts take the old leader's spool. A move that does not wait makes no gap with about one seed in twelve, so this has three.
func TestAMoveWhileThePlaceIsDownMakesNoGap(t *testing.T) {
	t.Parallel()
	story := func(s *archive) {
		s.down = true
		s.wait(5 * sec)
		former := s.moveToTheOtherCell()
		s.wait(10 * sec)
		s.restartInTurn(former)
		s.down = false
		s.await("the end of the move", s.hasMoved)
		s.expectSpans(1)
		s.expectEveryCut()
	}
	for i := range uint64(3) {
		playArchive(t, *first+i, 10, 0, 32<<20, story)
	}
}

// The spool of the old leader has all that it applied.
func TestAMoveEndsThoughThePlaceStaysDown(t *testing.T) {
	archiveScenarioOn(t, 10, 0, 32<<20, func(s *archive) {
		s.down = true
		s.wait(5 * sec)
		s.moveToTheOtherCell()
		if !s.within(70*sec, sec, s.hasMoved) {
			s.violated("the move never ends\n%s", s.describe())
		}
		s.down = false
		s.expectSpans(1)
		s.expectEveryCut()
	})
}

// A replica that did not know would spend the node's room on entries that the archive has.
func TestRestartedNodesLearnWhereTheArchiveEndsThoughThePlaceIsDown(t *testing.T) {
	archiveScenario(t, 0, 32<<20, func(s *archive) {
		archived := s.machines[0].replica(homeGroup).Replica().Applied().Index
		s.auditCuts()
		s.wait(sec)
		s.down = true
		s.restartLeader(placement.Meta)
		s.wait(3 * sec)
		s.restartInTurn(s.machines)
		for _, m := range s.machines {
			if m.replica(homeGroup).Replica().Lacks(consensus.Archive, archived) {
				s.violated("%s keeps entry %d for the archive, which has it", m.name, archived)
			}
		}
	})
}
