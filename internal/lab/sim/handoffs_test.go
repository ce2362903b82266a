package sim

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestRandomRunsWithHandoffs(t *testing.T) {
	t.Parallel()
	playAnd(t, []string{"group founded", "slots handed over", "handoff begun again", "handoff resumed after its Give"}, (*simulation).startRoaming)
}

// Slots roam among groups whose log times are far apart, on disks so slow that writes are always in flight. Many replies are lost, and leaders change.
func TestHandoffsInARush(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 3, groups: 3, logBytes: 64 << 10, hop: ms, sync: 20 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.lostReplies, s.raging = 0.2, true
		s.startLoad()
		s.wait(10 * sec)
		s.startRoaming()
		for range 20 {
			s.wait(3 * sec)
			m := s.victim()
			m.kill()
			m.start()
		}
		s.heal()
		s.auditHealed()
		s.auditHistory()
	})
	if moved := s.marks["slots handed over"]; err != nil || moved < 20 {
		t.Fatalf("after %d handoffs: %v", moved, err)
	}
}

// The new group is alone in its cell. Most of its nodes lose their disks just as the map has made them its voters.
func TestASplitEndsThoughItsNewGroupCanNeverElect(t *testing.T) {
	t.Parallel()
	const added = 2
	s := newSimulation(newDice(*first), settings{nodes: 10, groups: 2, logBytes: 64 << 10, hop: ms, sync: 3 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		plan := s.spreadGroups()
		plan.Groups[1] = plan.Groups[placement.Meta]
		s.found(plan)
		s.wait(5 * sec)
		s.roaming = roamingTags
		s.edit(s.orderHandoffs)
		hasVoters := func() bool { return len(s.plan.Groups) > added && !s.plan.Groups[added].SeeksVoters() }
		if !s.within(20*sec, ms, hasVoters) {
			s.violated("no voters were chosen")
		}
		founders := slices.DeleteFunc(slices.Clone(s.plan.Groups[added].Members), plan.Groups[1].Has)
		for _, id := range founders[:3] {
			m := s.machine(id)
			m.kill()
			m.wipe()
			m.start()
		}
		if !s.within(60*sec, sec, func() bool { return len(s.plan.Handoffs) == 0 && s.plan.Moving() == 0 }) {
			s.violated("the split has not ended: %+v", s.plan.Groups)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
