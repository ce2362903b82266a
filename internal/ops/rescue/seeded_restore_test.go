package rescue

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// These stories begin with a restore, whose steps are played here too. A loss may interrupt it, or leave logs from before its end.
func TestEachSlotOfARestoredClusterStaysAsNewAsItsBestSurvivingCopy(t *testing.T) {
	chosen := []uint64{459} // A refill has replaced every record of the restore.
	for seed := range uint64(*seeds) {
		chosen = append(chosen, seed)
	}
	for _, seed := range chosen {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, seed)
			s.foundAfresh()
			for finished, round := s.restore(s.dice.IntN(4*storyGroups)), 0; round < 2; round++ {
				if finished {
					s.goOn(s.dice.IntN(80))
				}
				for s.loseGroups(); s.recoverSome(); {
				}
				p := &Plan{survey: s.survey(), backup: s.backup}
				s.must(p.decide())
				for _, g := range p.refilled {
					s.refill(p, g)
				}
				if finished = true; p.AwaitsRestore() {
					s.restore(math.MaxInt)
				}
			}
			s.settle()
		})
	}
}

// foundAfresh keeps only the backup. Some slots of the new cluster change groups while it is empty.
func (s *story) foundAfresh() {
	s.newest().Cluster, s.floor, s.fillsLast = "new", maps.Clone(s.saved), true
	for g := range s.groups {
		s.groups[g] = storyGroup{term: 1, now: kv.New(), log: []*kv.Frozen{kv.New().Freeze()}}
	}
	s.order(watched[s.dice.IntN(len(watched))], placement.GroupID(1+s.dice.IntN(storyGroups)))
	for len(s.newest().Handoffs) > 0 {
		s.handOver()
	}
	s.maps = s.maps[len(s.maps)-1:]
}

// restore closes every group, and then takes so many steps. It reports whether those were all.
func (s *story) restore(steps int) bool {
	order := []placement.GroupID{1, 2, 3, 4}
	for _, g := range order {
		if r := s.groups[g].now.Restoration(); r.Backup != opened.Backup {
			s.expect(!r.Closed && s.groups[g].now.Keys() == 0, "group %d refuses the restore", g)
			s.commit(g, func(d *kv.Draft) { d.SetRestoration(justClosed) })
		}
	}
	for _, record := range []kv.Restoration{filling, opened} {
		for _, g := range order {
			if steps--; steps < 0 {
				return false
			}
			if !s.groups[g].now.Restoration().Closed {
				continue
			}
			s.tell("the restore gives group %d %+v", g, record)
			s.commit(g, func(d *kv.Draft) {
				for _, slot := range watched {
					if s.newest().GroupOf(slot) == g && (record == opened || s.dice.IntN(2) == 0) {
						put(d, slot, s.saved[slot])
					}
				}
				d.SetRestoration(record)
			})
		}
		slices.Reverse(order)
	}
	return true
}
