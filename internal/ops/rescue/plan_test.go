package rescue

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

// A scene is a cluster of three nodes and two groups, of which only node 1 is up. The second group hands all its slots to the first.
type scene struct {
	*survey
	handoff placement.Handoff
}

const taker, giver, handoffVersion = 1, 2, 9

func newScene() scene {
	table, all := placement.EvenSlots(2), placement.Group{Members: []placement.NodeID{1, 2, 3}}
	h := placement.Handoff{SlotRange: table.RangeOf(placement.Slots - 1), To: taker, Version: handoffVersion}
	m := &placement.Map{
		Nodes: []placement.Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}, {ID: 3, Name: "n3"}},
		Slots: table, Groups: []placement.Group{all, all, all}, Handoffs: []placement.Handoff{h},
	}
	m.Groups[giver].State = placement.Merging
	return scene{&survey{
		heard: &cluster.Overview{Slots: table}, newest: m, versions: map[placement.NodeID]uint64{1: 1},
		replicas: map[placement.GroupID][]group.Survivor{}, inventories: make([]*kv.Inventory, 3),
	}, h}
}

// survives gives node 1 a log of the group, in which the handoff's slots have the tenure, unless that is nil.
func (s scene) survives(g placement.GroupID, tenure *kv.Tenure) {
	if tenure == nil {
		return
	}
	voters := []membership.ID{membership.Founder(1), membership.Founder(2), membership.Founder(3)}
	s.replicas[g] = []group.Survivor{{Replica: consensus.Survivor{ID: voters[0], End: consensus.Position{Term: 1, Index: 5}, Config: membership.Config{Voters: voters}}}}
	s.inventories[g] = &kv.Inventory{Now: time.Minute}
	if tenure.Stage != kv.Unmoved {
		s.inventories[g].Tenures = []kv.TenureRun{{SlotRange: s.handoff.SlotRange, Tenure: *tenure}}
	} else if g == giver {
		s.inventories[g].Native = &placement.SlotRange{First: s.handoff.Last, Last: s.handoff.Last}
	}
}

func TestEachSlotGoesToItsNewestCopy(t *testing.T) {
	unstarted := func(s scene) { s.newest.Handoffs[0].Version = 0 }
	started := func(scene) {}
	gossiped := func(s scene) { s.heard.Slots = s.heard.Slots.After(s.handoff) }
	finished := func(s scene) { s.newest.FinishHandoffs([]placement.Sighting{giver: {Handed: handoffVersion}}) }
	old, staged := &kv.Tenure{}, &kv.Tenure{Stage: kv.Staged}
	given, dropped := &kv.Tenure{Stage: kv.Given, Version: handoffVersion, Partner: taker}, &kv.Tenure{Stage: kv.Dropped, Version: handoffVersion, Partner: taker}
	taken, givenOn := &kv.Tenure{Stage: kv.Taken, Version: handoffVersion, Partner: giver}, &kv.Tenure{Stage: kv.Given, Version: handoffVersion + 1}
	const stranded = 0
	for name, tc := range map[string]struct {
		inMap        func(scene)
		giver, taker *kv.Tenure
		owner        placement.GroupID
	}{
		"the logs are ahead of the map":                  {unstarted, dropped, taken, taker},
		"only the taker's is":                            {unstarted, given, taken, taker},
		"only the giver's is":                            {unstarted, dropped, staged, stranded},
		"nobody knows of a Take":                         {started, old, old, giver},
		"only gossip does":                               {gossiped, given, staged, giver},
		"only gossip does, and the giver has no log":     {gossiped, nil, old, stranded},
		"the giver has dropped what the taker lacks":     {started, dropped, old, stranded},
		"the taker has it":                               {started, dropped, taken, taker},
		"neither has a survivor":                         {finished, nil, nil, stranded},
		"the taker's log lacks the Take":                 {finished, nil, old, stranded},
		"both logs missed the merge":                     {finished, old, old, giver},
		"only the giver's did":                           {finished, old, taken, taker},
		"the emptied giver has no survivor":              {finished, nil, taken, taker},
		"the taker is giving the slots to a third group": {finished, nil, givenOn, taker},
	} {
		s := newScene()
		tc.inMap(s)
		s.survives(giver, tc.giver)
		s.survives(taker, tc.taker)
		if tc.giver == dropped {
			s.replicas[giver][0].Handed = handoffVersion
		}
		p := &Plan{survey: s.survey}
		if err := p.decide(); err != nil {
			t.Fatal(name, err)
		}
		switch slot := s.handoff.First; {
		case !slices.Contains(p.loss.Groups, giver) || slices.Contains(p.loss.Groups, taker) == (tc.owner == stranded):
			t.Errorf("%s: groups %v wait for a backup, and %v are founded again", name, p.stranded, p.loss.Groups)
		case tc.owner != stranded && (p.table.GroupOf(slot) != tc.owner || !p.kept[tc.owner].Has(slot)):
			t.Errorf("%s: the slots go to group %d, and the logs supply %v", name, p.table.GroupOf(slot), p.kept)
		}
	}
}

func TestAGroupWaitsIfItHasTheLastCopyOfOneThatNeedsABackup(t *testing.T) {
	s := newScene()
	s.newest.FinishHandoffs([]placement.Sighting{giver: {Handed: handoffVersion}})
	s.survives(giver, &kv.Tenure{})
	p := &Plan{survey: s.survey}
	if err := p.decide(); err != nil || !slices.Equal(p.stranded, []placement.GroupID{taker, giver}) || len(p.loss.Corrections) > 0 {
		t.Errorf("groups %v wait, and the loss is %+v: %v", p.stranded, p.loss, err)
	}
}

// takenAt is a backup that has every group as it was at a log time.
type takenAt time.Duration

func (b takenAt) IsNewer(_ uint16, _ placement.GroupID, _ kv.Tenure, at time.Duration) bool {
	return time.Duration(b) > at
}

func TestTheBackupSuppliesWhatALogHasOlderOrInPart(t *testing.T) {
	closed, restored := kv.Restoration{Backup: 3, Closed: true}, kv.Restoration{Backup: 3}
	for name, tc := range map[string]struct {
		backup             time.Duration
		coordinator, other kv.Restoration
		filled             bool
	}{
		"an older backup":                     {time.Second, restored, restored, false},
		"a newer backup":                      {time.Hour, restored, restored, true},
		"a log from before a restore's end":   {time.Second, restored, closed, true},
		"a log whose restore can still go on": {time.Second, closed, closed, false},
	} {
		s := newScene()
		s.survives(taker, &kv.Tenure{})
		s.survives(giver, &kv.Tenure{})
		s.inventories[taker].Restoration, s.inventories[giver].Restoration = tc.coordinator, tc.other
		a, err := s.allot([]placement.GroupID{giver}, takenAt(tc.backup))
		if slot := s.handoff.First; err != nil || a.filled[giver].Has(slot) != tc.filled || a.kept[giver].Has(slot) == tc.filled {
			t.Errorf("%s: the backup supplies %v, and the log %v: %v", name, a.filled, a.kept, err)
		}
	}
}

func TestASecondRunGivesUpNoFurtherNodeUnlessItIsNamed(t *testing.T) {
	s := newScene()
	s.survives(taker, &kv.Tenure{})
	s.survives(giver, &kv.Tenure{})
	p := &Plan{survey: s.survey}
	if err := p.decide(); err != nil || p.checkNoGreaterLoss(nil) != nil {
		t.Fatal("a first run is refused", err)
	}
	if s.newest.Lost = []placement.NodeID{2}; p.checkNoGreaterLoss(nil) == nil || p.checkNoGreaterLoss([]string{"n3"}) != nil {
		t.Error("naming n3 makes no difference to whether it is given up")
	}
}

func TestNoGroupIsFoundedOnVotersThatCouldNotElect(t *testing.T) {
	s := newScene()
	for _, node := range []placement.NodeID{1, 2} {
		s.replicas[taker] = append(s.replicas[taker], group.Survivor{Replica: consensus.Survivor{ID: membership.Founder(node), Standing: recovery.Amnesiac}})
	}
	p := &Plan{survey: s.survey, loss: placement.Loss{Groups: []placement.GroupID{taker}}}
	if p.checkElectable(s.newest) == nil {
		t.Error("two copies and one new node pass")
	}
	s.newest.Groups[taker].Members = []placement.NodeID{1, 2, 3, 4, 5}
	if err := p.checkElectable(s.newest); err != nil {
		t.Error("two copies and three new nodes do not:", err)
	}
}
