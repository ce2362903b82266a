package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
)

// floodRoamingSlots keeps writing values of the given size to each.
func (s *simulation) floodRoamingSlots(gap time.Duration, valueBytes int) {
	for _, tag := range roamingTags {
		hint := s.machines[0]
		s.every(gap, func() {
			if !s.lulled && !s.settling {
				value := fmt.Sprint(s.calls, strings.Repeat("v", valueBytes))
				op := history.Op{Kind: history.Set, Keys: []string{key(tag, "flood")}, Values: []string{value}}
				s.sendByHints(s.newCall(tag, op, false), &hint)
			}
		})
	}
}

// B1370. Each part waits for a slow commit, so the writes are several times as fast as the copy.
func TestSlotsServeThoughWritesOutrunTheirCopy(t *testing.T) {
	t.Parallel()
	s := newSimulation(newDice(*first), settings{nodes: 3, groups: 3, logBytes: 64 << 10, hop: ms, sync: 100 * ms, drift: 0.001}, audience())
	err := s.play(func() {
		s.found(s.spreadGroups())
		s.startLoad()
		s.startRoaming()
		s.floodRoamingSlots(30*ms, 6<<10)
		s.startJudge()
		s.wait(90 * sec)
		s.heal()
		s.auditHealed()
		s.auditHistory()
	})
	if paced := s.marks["writes braked"]; err != nil || paced == 0 {
		t.Fatalf("after %d parts that braked the writes: %v", paced, err)
	}
}

func TestRandomRunsWithBrakedWrites(t *testing.T) {
	t.Parallel()
	playShare(t, 100, []string{"writes braked", "journey sold"}, func(s *simulation) {
		s.startRoaming()
		s.floodRoamingSlots(30*ms, 3<<10)
		s.startJourneys(callGap, (*simulation).undeclaredCall)
	})
}
