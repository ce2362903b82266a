package rescue

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/ops/backup"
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

func (takenAt) ID() kv.BackupID { return 2 }

func (takenAt) IsForeign(string, uint16) bool { return false }

func (b takenAt) HasNewer(c backup.Copy) bool { return time.Duration(b) > c.At.Time }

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
	p := &Plan{survey: s.survey, loss: placement.Loss{Groups: []placement.GroupID{taker}}}
	for node := placement.NodeID(1); node <= 3; node++ {
		s.replicas[taker] = append(s.replicas[taker], group.Survivor{Replica: consensus.Survivor{ID: membership.Founder(node), Standing: recovery.Amnesiac}})
		if err := p.checkElectable(s.newest); (err == nil) != (node < 3) {
			t.Errorf("%d of three voters are copies, the source included: %v", node, err)
		}
	}
	s.newest.Groups[taker].Members = []placement.NodeID{1, 2, 3, 4, 5}
	if err := p.checkElectable(s.newest); err != nil {
		t.Error("three copies and two new nodes are refused:", err)
	}
}

// ofAnother is a backup of another cluster.
type ofAnother struct{ takenAt }

func (ofAnother) IsForeign(string, uint16) bool { return true }

func (ofAnother) HasNewer(backup.Copy) bool { return false }

func TestAnotherClustersBackupReplacesOnlyALogFromBeforeTheRestore(t *testing.T) {
	restored := kv.Restoration{Backup: 3}
	for name, tc := range map[string]struct {
		tenure     kv.Tenure
		log, other kv.Inventory
		filled     bool
	}{
		"it missed the restore":                       {kv.Tenure{}, kv.Inventory{}, kv.Inventory{Restoration: restored, Keys: 1}, true},
		"it has keys that were deleted for that":      {kv.Tenure{}, kv.Inventory{Keys: 1}, kv.Inventory{Restoration: restored}, true},
		"every survivor missed the restore":           {kv.Tenure{}, kv.Inventory{}, kv.Inventory{}, true},
		"it was restored":                             {kv.Tenure{}, kv.Inventory{Restoration: restored}, kv.Inventory{Restoration: restored}, false},
		"a later split added the group":               {kv.Tenure{Stage: kv.Taken, Version: 2}, kv.Inventory{Keys: 1}, kv.Inventory{Restoration: restored}, false},
		"its keys have been deleted since that split": {kv.Tenure{Stage: kv.Taken, Version: 2}, kv.Inventory{}, kv.Inventory{Restoration: restored}, false},
		"the cluster has data of its own":             {kv.Tenure{}, kv.Inventory{}, kv.Inventory{Keys: 1}, false},
	} {
		s := newScene()
		s.survives(taker, &kv.Tenure{})
		s.survives(giver, &tc.tenure)
		s.inventories[taker], s.inventories[giver].Keys, s.inventories[giver].Restoration = &tc.other, tc.log.Keys, tc.log.Restoration
		s.told.Keep = []int{giver} // That counts only where the logs cannot tell.
		a, err := s.allot([]placement.GroupID{giver}, ofAnother{takenAt(time.Hour)})
		if slot := s.handoff.First; err != nil || a.filled[giver].Has(slot) != tc.filled || a.kept[giver].Has(slot) == tc.filled {
			t.Errorf("%s: the backup supplies %v, and the log %v: %v", name, a.filled, a.kept, err)
		}
	}
}

func TestAGroupThatMissedAnUnfinishedRestoreIsClosedForIt(t *testing.T) {
	for name, log := range map[string]*kv.Tenure{"it has no survivor": nil, "its log is from before": {}} {
		s := newScene()
		s.newest.Handoffs = nil
		s.survives(taker, &kv.Tenure{})
		s.survives(giver, log)
		s.inventories[taker].Restoration = kv.Restoration{Backup: 3, Closed: true, Progress: 1}
		s.replicas[taker][0].Serving, s.replicas[taker][0].Margin.Commits = true, true
		p, state := &Plan{survey: s.survey}, kv.New()
		if err := p.decide(); err != nil || !slices.Contains(p.loss.Groups, giver) {
			t.Fatalf("%s: groups %v wait for a backup: %v", name, p.stranded, err)
		}
		(&refounding{Refounding: consensus.Refounding{Group: giver}, Fitting: p.fitting(giver)}).prepare(state, s.newest)
		if r := state.Restoration(); r.Backup != 3 || !r.Closed || !kv.Progress(r.Progress).Recovered() {
			t.Errorf("%s: it is founded with %+v", name, r)
		}
	}
}

func TestASlotGoesBackToAGroupThatIsInAnOlderHandoff(t *testing.T) {
	s := newScene()
	slot := s.handoff.First
	s.newest.Groups[giver].State, s.newest.Groups[taker].Took = placement.InUse, handoffVersion+2
	s.newest.Groups = append(s.newest.Groups, s.newest.Groups[giver])
	s.newest.Slots = s.newest.Slots.After(placement.Handoff{SlotRange: placement.SlotRange{First: slot, Last: slot, Group: giver}, To: taker})
	s.newest.Handoffs[0].First, s.newest.Handoffs[0].To, s.heard.Slots = slot+1, 3, s.newest.Slots
	s.survives(taker, &kv.Tenure{})
	s.survives(giver, &kv.Tenure{})
	s.inventories[giver].Native.First = slot
	between := kv.TenureRun{SlotRange: placement.SlotRange{First: slot, Last: slot}, Tenure: kv.Tenure{Stage: kv.Dropped, Version: handoffVersion + 2, Partner: taker}}
	s.inventories = append(s.inventories, &kv.Inventory{Tenures: []kv.TenureRun{between}})
	if a, err := s.allot([]placement.GroupID{taker, giver}, takenAt(0)); err != nil || !a.kept[giver].Has(slot) {
		t.Errorf("the backup supplies %v, although a log is newer: %v", a.filled, err)
	}
}

func TestTokensAreSpentByMostClocks(t *testing.T) {
	const hour = 3_600_000
	for _, wrong := range []int64{-hour, hour} {
		s := newScene()
		for node, offset := range []int64{wrong, 0, 0} {
			m, _ := placement.Found("c", []placement.Node{{Name: "n1"}}, 1)
			if err := s.add(placement.NodeID(1+node), &report{Map: m.Encode(), Clock: time.Now().UnixMilli() + offset}); err != nil {
				t.Fatal(err)
			}
		}
		if off := s.now() - time.Now().UnixMilli(); off < -hour/2 || off > hour/2 {
			t.Errorf("with one clock off by %d ms, the recovery's is off by %d", wrong, off)
		}
	}
}

func TestARecoveryWaitsUntilNoTokenOfALostJourneyCanBeAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene()
		s.survives(taker, &kv.Tenure{})
		if s.silentSince = time.Now().Add(-10 * time.Second); s.tokensAhead() > 0 {
			t.Error("a cluster that has had no write across slots waits")
		}
		if s.inventories[taker].Crossed = true; s.tokensAhead() != 20*time.Second {
			t.Errorf("ten seconds after the loss, it waits for %s", s.tokensAhead())
		}
	})
}

// An earlier run gave the slot back to the giver. A third group, through which it had passed, still names the taker.
func TestASlotThatHasGoneBackIsNotTakenForAHandoffThatTheMapMissed(t *testing.T) {
	for _, lost := range []placement.GroupID{giver, taker} {
		s := newScene()
		slots := s.handoff.SlotRange
		s.newest.Groups, s.newest.Handoffs[0].Version = append(s.newest.Groups, placement.Group{}), 0
		s.survives(giver, &kv.Tenure{Stage: kv.Taken, Version: 2})
		s.survives(taker, &kv.Tenure{Stage: kv.Dropped, Partner: giver})
		founded := &s.replicas[giver+taker-lost][0]
		founded.Serving, founded.Margin.Commits = true, true
		s.inventories = append(s.inventories, &kv.Inventory{Tenures: []kv.TenureRun{{SlotRange: slots, Tenure: kv.Tenure{Stage: kv.Dropped, Version: 7, Partner: taker}}}})
		if a, err := s.allot([]placement.GroupID{lost}, takenAt(0)); err != nil || a.table.GroupOf(slots.First) != giver {
			t.Errorf("with group %d lost, the slot is taken from the only group that has it: %v", lost, err)
		}
	}
}

// Both groups would have to keep their tenures below its version, which may be below that of a handoff that the map has missed.
func TestAHandoffBetweenTwoLostGroupsIsOrderedAnew(t *testing.T) {
	s := newScene()
	s.survives(giver, &kv.Tenure{})
	s.survives(taker, &kv.Tenure{})
	a, err := s.allot([]placement.GroupID{taker, giver}, nil)
	if err != nil || !slices.Equal(a.corrections, []placement.Correction{{SlotRange: s.handoff.SlotRange, Heir: taker}}) {
		t.Errorf("the corrections are %v: %v", a.corrections, err)
	}
}

func TestTheMapIsNotFoundedAgainWithoutACellThatIsToComeBack(t *testing.T) {
	s := newScene()
	s.newest.Handoffs = nil
	s.newest.Nodes = append(s.newest.Nodes, placement.Node{ID: 4, Name: "n4", State: placement.Active})
	s.newest.Groups[giver].Members = []placement.NodeID{4}
	s.survives(taker, &kv.Tenure{})
	p := &Plan{survey: s.survey}
	if err := p.decide(); err != nil || p.ruleOutLaterMaps(nil) == nil {
		t.Errorf("groups %v wait for n4, whose map nobody has seen: %v", p.stranded, err)
	}
	if err := p.ruleOutLaterMaps([]string{"n4"}); err != nil || !slices.Contains(p.loss.Nodes, 4) {
		t.Errorf("once it is named, nodes %v are given up: %v", p.loss.Nodes, err)
	}
}

// B1320. The map in which n4 only holds a group that serves may itself be stale, and lost groups may have moved there.
func TestTheMapIsNotFoundedAgainWithoutANodeWhoseCellServes(t *testing.T) {
	s := newScene()
	s.newest.Handoffs = nil
	s.newest.Nodes = append(s.newest.Nodes, placement.Node{ID: 4, Name: "n4", State: placement.Active}, placement.Node{ID: 5, Name: "n5", State: placement.Active})
	s.newest.Groups[giver].Members, s.versions[5] = []placement.NodeID{1, 4, 5}, 1
	s.survives(taker, &kv.Tenure{})
	s.survives(giver, &kv.Tenure{})
	s.replicas[giver][0].Serving, s.replicas[giver][0].Margin.Commits = true, true
	p := &Plan{survey: s.survey}
	if err := p.decide(); err != nil || p.ruleOutLaterMaps(nil) == nil {
		t.Errorf("the plan does without n4, whose map nobody has seen: %v", err)
	}
}

// B1322.
func TestNoGroupIsFoundedOnAStateThatIsKnownToDifferIfAnotherSurvives(t *testing.T) {
	s := newScene()
	s.survives(taker, &kv.Tenure{})
	sound := s.replicas[taker][0]
	sound.Replica.ID, s.replicas[taker][0].Compared.Verdict = membership.Founder(2), group.Odd
	p := &Plan{survey: s.survey, loss: placement.Loss{Groups: []placement.GroupID{taker}}}
	if err := p.checkSources(); err != nil {
		t.Error("the last copy is refused:", err)
	}
	if s.replicas[taker] = append(s.replicas[taker], sound); p.checkSources() == nil {
		t.Error("the wrong state would replace the sound one")
	}
}

func TestAnotherSurvivorRemembersThatTheSourceDiffers(t *testing.T) {
	s := newScene()
	s.survives(taker, &kv.Tenure{})
	sound := s.replicas[taker][0]
	sound.Replica.ID, sound.Replica.Odd = membership.Founder(2), []membership.ID{membership.Founder(1)}
	s.replicas[taker] = append(s.replicas[taker], sound)
	if p := (&Plan{survey: s.survey, loss: placement.Loss{Groups: []placement.GroupID{taker}}}); p.checkSources() == nil {
		t.Error("the wrong state would replace the sound one")
	}
}

// B1564.
func TestNoGroupIsFoundedOnOneSideOfATie(t *testing.T) {
	s := newScene()
	s.survives(taker, &kv.Tenure{})
	rival := s.replicas[taker][0]
	rival.Replica.ID, rival.Replica.Disputed = membership.Founder(2), []membership.ID{membership.Founder(1), membership.Founder(2)}
	s.replicas[taker] = append(s.replicas[taker], rival)
	p := &Plan{survey: s.survey, loss: placement.Loss{Groups: []placement.GroupID{taker}}}
	if err := p.checkSources(); err == nil || !strings.Contains(err.Error(), "n1 and n2 hold different data") {
		t.Errorf("with both sides up, the plan says %v", err)
	}
	s.replicas[taker] = s.replicas[taker][1:]
	if err := p.checkSources(); err != nil {
		t.Error("the side that the operator has chosen is refused:", err)
	}
}

func TestARecoveryOutranksEarlierOnesWhoseTermsAreForgotten(t *testing.T) {
	const elections = 1000
	s := newScene()
	var reached uint64
	for lost := range placement.NodeID(40) {
		s.newest.Lost = append(s.newest.Lost, lost)
		if term := s.termAfter(0); term <= reached {
			t.Fatalf("recovery %d takes term %d, after the group had reached %d", lost+1, term, reached)
		}
		reached = s.termAfter(reached) + elections
	}
}
