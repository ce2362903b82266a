package rescue

import (
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestWhichGroupsNeedABackupAfterAMerge(t *testing.T) {
	const taker, giver, version = 1, 2, 9
	table := placement.EvenSlots(2)
	m := &placement.Map{
		Slots: table, Groups: []placement.Group{giver: {State: placement.Merging}},
		Handoffs: []placement.Handoff{{SlotRange: table.RangeOf(placement.Slots - 1), To: taker, Version: version}},
	}
	m.FinishHandoffs([]placement.Sighting{giver: {Handed: version}})

	alone := consensus.Survivor{ID: 1, End: consensus.Position{Term: 1, Index: 5}, Config: membership.Config{Voters: []membership.ID{1, 2, 3}}}
	for name, tc := range map[string]struct {
		group    placement.GroupID
		survivor group.Survivor
		stranded bool
	}{
		"a taker with no survivor":           {taker, group.Survivor{}, true},
		"a taker whose log lacks the Take":   {taker, group.Survivor{Replica: alone, NewestTenure: version - 1}, true},
		"a taker that has yet to apply it":   {taker, group.Survivor{Replica: alone, HandedInLog: version}, false},
		"a taker that is giving those slots": {taker, group.Survivor{Replica: alone, NewestTenure: version + 1}, false},
		"an emptied giver with no survivor":  {giver, group.Survivor{}, false},
		"an emptied giver with an old log":   {giver, group.Survivor{Replica: alone}, false},
	} {
		p := &Plan{survey: &survey{newest: m, replicas: map[placement.GroupID][]group.Survivor{tc.group: {tc.survivor}}}}
		err := p.judge(tc.group)
		if err != nil || slices.Contains(p.stranded, tc.group) != tc.stranded || slices.Contains(p.loss.Groups, tc.group) == tc.stranded {
			t.Errorf("%s: groups %v wait for a backup, and %v are founded again: %v", name, p.stranded, p.loss.Groups, err)
		}
	}
}

func TestATakerNeedsABackupIfItLacksATakeThatTheMapHasYetToRecord(t *testing.T) {
	const giver, taker, version = 1, 2, 9
	table := placement.EvenSlots(2)
	h := placement.Handoff{SlotRange: table.RangeOf(0), To: taker, Version: version}
	log := consensus.Survivor{ID: 1, End: consensus.Position{Term: 1, Index: 5}}
	behind, logged, applied := group.Survivor{Replica: log}, group.Survivor{Replica: log, HandedInLog: version}, group.Survivor{Replica: log}
	applied.Handed = version
	for name, tc := range map[string]struct {
		heard        *placement.SlotTable
		giver, taker group.Survivor
		want         bool
	}{
		"nobody knows of a Take":        {table, behind, behind, false},
		"gossip does":                   {table.After(h), behind, behind, true},
		"the giver has logged its Drop": {table, logged, behind, true},
		"the giver has applied it":      {table, applied, behind, true},
		"the taker has the Take":        {table, applied, logged, false},
	} {
		s := &survey{
			heard:    &cluster.Overview{Slots: tc.heard},
			newest:   &placement.Map{Slots: table, Groups: make([]placement.Group, 3), Handoffs: []placement.Handoff{h}},
			replicas: map[placement.GroupID][]group.Survivor{giver: {tc.giver}, taker: {tc.taker}},
		}
		if got := s.needsBackup(taker); got != tc.want {
			t.Errorf("%s: needsBackup is %v", name, got)
		}
	}
}
