package sim

import (
	"slices"
	"strconv"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestRandomRunsWithJourneys(t *testing.T) {
	t.Parallel()
	playShare(t, 20, []string{"journey sold", "transfer made", "script ran", "slots handed over", "backup audited"}, func(s *simulation) {
		if s.chance(0.2) {
			s.startFeeds()
		} else {
			s.roamEvery(oneOf(s.dice, 300*ms, 3*sec))
		}
		s.startJourneys(oneOf(s.dice, callGap/3, callGap), (*simulation).plainCall, (*simulation).plainCall, (*simulation).scriptedCall)
		if s.chance(0.5) {
			s.keepCutting(s.about(2 * sec))
		}
	})
}

// The disks are so slow that some key is nearly always lent. Replies are lost, old frames come again,
// and during a loan the letters are held up and a leader is killed.
func TestJourneysInARush(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 3, groups: 4, logBytes: 4 << 10, hop: ms, sync: 10 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.lostReplies, s.raging = 0.1, true
		s.roamEvery(sec)
		s.startJourneys(callGap/4, (*simulation).plainCall)
		s.keepCutting(300 * ms)
		for range 20 {
			s.record()
			s.wait(1500 * ms)
			recent := s.stopRecording()
			each(func(m *machine) { s.replay(recent, m) }, s.machines...)
			s.wait(200 * ms)
			s.within(sec, ms, s.lends)
			s.withheld = append(s.withheld, kind(consensus.Post))
			s.wait(150 * ms)
			m := s.victim()
			m.kill()
			m.start()
			s.release()
		}
		s.heal()
		s.auditHealed()
		s.auditJourneys()
		s.auditHistory()
	})
	if sold, transfers := s.marks["journey sold"], s.marks["transfer made"]; err != nil || sold == 0 || transfers < 30 {
		t.Fatalf("after %d journeys and %d transfers: %v", sold, transfers, err)
	}
}

// lends reports whether some group has committed a loan that has yet to end.
func (s *simulation) lends() bool {
	for g := range s.groups {
		if leader, _ := s.leader(g); leader != nil {
			if state := leader.replica(g).State(); len(state.Ledger()) > len(command.OutcomesIn(state)) {
				return true
			}
		}
	}
	return false
}

// Each leader has its majority, so neither gives way.
func TestTwoLeadersThatCannotReachEachOtherStillLend(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 5, groups: 4, logBytes: 1 << 20, hop: ms, sync: ms}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.roaming = roamingTags // The audit of the log then allows loans.
		s.wait(3 * sec)
		groupOf := func(key string) placement.GroupID { return s.plan.GroupOf(placement.Slot([]byte(key))) }
		home, _ := s.leader(int(groupOf("b")))
		lender, _ := s.leader(int(groupOf("c")))
		if home == nil || lender == nil || home == lender {
			s.violated("the script is stuck: the leaders are %v and %v", home, lender)
		}
		s.cut([]*machine{home}, []*machine{lender})
		s.cut([]*machine{lender}, []*machine{home})
		s.wait(2 * sec)
		for _, batch := range []command.Batch{command.New("del", "b", "c"), command.New("mget", "b", "c")} {
			req, p := &group.Request{Group: groupOf("b"), Batch: batch, Caller: answered(func() {})}, home.process
			p.input(func() { p.engine.Submit(req) })
			if s.wait(2 * sec); req.Outcome != group.Done {
				s.violated("%q ended with outcome %d", req.Encoded(), req.Outcome)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// lendingScenario has a note in a roaming slot, and another group for the key "c".
func lendingScenario(t *testing.T, story func(s *simulation, note string)) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 5, groups: 4, logBytes: 1 << 20, hop: ms, sync: 10 * ms}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.roaming = roamingTags // The audit of the log then allows loans.
		s.wait(3 * sec)
		note := key(roamingTags[0], "note")
		s.submitToLeader(command.New("set", note, "old"))
		s.wait(100 * ms)
		story(s, note)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (s *simulation) submitToLeader(batch command.Batch) *group.Request {
	req := &group.Request{Group: s.plan.GroupOf(batch.Slot), Batch: batch, Caller: answered(func() {})}
	leader, _ := s.leader(int(req.Group))
	leader.process.input(func() { leader.process.engine.Submit(req) })
	return req
}

// deleteWithoutReturn has a borrower answer its client, and withholds the effects from the lender.
func (s *simulation) deleteWithoutReturn(lent string) {
	write := s.submitToLeader(command.New("del", "c", lent))
	s.within(sec, ms, func() bool { _, _, logged := write.Logged(); return logged })
	s.withheld = append(s.withheld, kind(consensus.Post))
	if s.wait(100 * ms); write.Outcome != group.Done || write.Reply.First().Int != 1 || !s.lends() {
		s.violated("the script is stuck: the write has outcome %d", write.Outcome)
	}
}

func (s *simulation) awaitAbsent(read *group.Request) {
	if s.wait(sec); read.Outcome != group.Done || read.Reply.First().Int != 0 {
		s.violated("a read after the write was answered with %v", read.Reply.First())
	}
}

func TestAReadWaitsForTheReturnOfALentKey(t *testing.T) {
	lendingScenario(t, func(s *simulation, note string) {
		s.deleteWithoutReturn(note)
		read := s.submitToLeader(command.New("exists", note))
		s.wait(100 * ms)
		s.release()
		s.awaitAbsent(read)
	})
}

// The Return is held up for several times as long as the handoff would take.
func TestASlotWaitsForTheReturnOfItsLentKey(t *testing.T) {
	lendingScenario(t, func(s *simulation, note string) {
		s.deleteWithoutReturn(note)
		slot := placement.Slot([]byte(note))
		h := placement.Handoff{SlotRange: s.plan.Slots.RangeOf(slot), To: s.plan.GroupOf(placement.Slot([]byte("c")))}
		h.First, h.Last = slot, slot
		s.edit(func(next *placement.Map) { next.Handoffs = append(next.Handoffs, h) })
		s.wait(5 * sec)
		s.release()
		if !s.within(10*sec, 20*ms, func() bool { return s.plan.GroupOf(slot) == h.To && len(s.plan.Handoffs) == 0 }) {
			s.violated("the script is stuck: the slot has not moved")
		}
		s.awaitAbsent(s.submitToLeader(command.New("exists", note)))
	})
}

// lendsDespite plays writes on two groups with different leaders, after some links have been cut. None may be turned away.
func lendsDespite(t *testing.T, nodes int, apart func(home, lender placement.Group) bool, cut func(s *simulation, home, lender *machine, lenders []*machine)) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: nodes, groups: 5, logBytes: 1 << 20, hop: ms, sync: ms}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.roaming = roamingTags // The audit of the log then allows loans.
		s.wait(3 * sec)
		lent := key(roamingTags[0], "note")
		groupOf := func(key string) placement.GroupID { return s.plan.GroupOf(placement.Slot([]byte(key))) }
		lending, own := s.plan.Groups[groupOf(lent)], 0
		for ; own < 100 && !apart(s.plan.Groups[groupOf(strconv.Itoa(own))], lending); own++ {
		}
		home, _ := s.leader(int(groupOf(strconv.Itoa(own))))
		lender, _ := s.leader(int(groupOf(lent)))
		var lenders []*machine
		for _, id := range lending.Members {
			lenders = append(lenders, s.machine(id))
		}
		if own == 100 || home == lender {
			s.violated("the script is stuck: no group lies apart in %v", s.plan.Groups)
		}
		cut(s, home, lender, lenders)
		s.wait(2 * sec)
		for i := range 30 {
			write := s.submitToLeader(command.New("del", strconv.Itoa(own), lent))
			s.within(2*sec, ms, func() bool { return write.Outcome != 0 })
			if write.Outcome != group.Done {
				s.violated("write %d ended with outcome %d", i, write.Outcome)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (s *simulation) sever(one *machine, others ...*machine) {
	s.cut([]*machine{one}, others)
	s.cut(others, []*machine{one})
}

func TestALeaderThatIsCutOffFromAnotherCellStillBorrowsThere(t *testing.T) {
	lendsDespite(t, 10, func(home, lender placement.Group) bool {
		return !slices.ContainsFunc(home.Members, func(n placement.NodeID) bool { return slices.Contains(lender.Members, n) })
	},
		func(s *simulation, home, _ *machine, lenders []*machine) { s.sever(home, lenders...) })
}

func TestTwoLeadersLendThroughTheOneNodeThatReachesBoth(t *testing.T) {
	lendsDespite(t, 5, func(home, lender placement.Group) bool { return home.Leader != lender.Leader },
		func(s *simulation, home, lender *machine, _ []*machine) {
			others := s.allBut(home, lender)
			s.sever(home, lender, others[0])
			s.sever(lender, others[1])
		})
}

func TestRandomRunsThatLendCollections(t *testing.T) {
	t.Parallel()
	playShare(t, 20, []string{"copies of a collection agreed", "slots handed over"}, func(s *simulation) {
		s.roamEvery(oneOf(s.dice, 300*ms, 3*sec))
		s.startLendingCollections(s.about(callGap))
	})
}
