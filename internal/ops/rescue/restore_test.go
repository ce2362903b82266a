package rescue

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

// These are the records of a log that ended at each step of a restore.
var (
	justClosed, filling   = kv.Restoration{Backup: 3, Closed: true}, kv.Restoration{Backup: 3, Closed: true, Progress: 1}
	opened, openedAtFirst = kv.Restoration{Backup: 3, Progress: int64(kv.Opened)}, kv.Restoration{Backup: 3}
)

// A restoreCase has the coordinator's log, and that of the second group, which is lost. They are on different nodes.
type restoreCase struct {
	coordinator, log *kv.Inventory
	bothLost         bool
	backup           reserve
}

func logWith(r kv.Restoration, keys int) *kv.Inventory {
	return &kv.Inventory{Restoration: r, Keys: keys, Now: time.Minute}
}

func withSlots(stage kv.Stage, in *kv.Inventory) *kv.Inventory {
	in.Tenures = []kv.TenureRun{{SlotRange: newScene().handoff.SlotRange, Tenure: kv.Tenure{Stage: stage, Version: 2, Partner: taker}}}
	return in
}

func (c restoreCase) plan(t *testing.T) *Plan {
	p, err := c.planWith(EmptyLogs{})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func (c restoreCase) planWith(told EmptyLogs) (*Plan, error) {
	s, lost := newScene(), []placement.GroupID{giver}
	if s.newest.Handoffs = nil; c.bothLost {
		lost = append(lost, taker)
	}
	for g, in := range []*kv.Inventory{taker: c.coordinator, giver: c.log} {
		if g := placement.GroupID(g); in != nil {
			s.survives(g, &kv.Tenure{})
			s.inventories[g], s.replicas[g][0].Replica.ID = in, membership.Founder(placement.NodeID(g))
		}
	}
	s.told = told
	a, err := s.allot(lost, c.backup)
	return &Plan{survey: s.survey, allotment: a}, err
}

// fate says what becomes of the second group.
func (c restoreCase) fate(t *testing.T) string {
	switch p := c.plan(t); {
	case slices.Contains(p.reclosed, giver):
		return "emptied"
	case slices.Contains(p.stranded, giver):
		return "stopped"
	case p.filled[giver] != nil:
		return "filled"
	}
	return "kept"
}

func TestALogIsPlacedBeforeDuringOrAfterTheRestore(t *testing.T) {
	var none kv.Restoration
	refilled, old := kv.Restoration{Backup: 4}, ofAnother{}
	for name, tc := range map[string]struct {
		restoreCase
		want string
	}{
		// B1160: the coordinator's survivor died during a restore that has long been over.
		"a later split's group":     {restoreCase{logWith(filling, 1), withSlots(kv.Taken, logWith(none, 1)), true, nil}, "kept"},
		"the same, with the backup": {restoreCase{logWith(filling, 1), withSlots(kv.Taken, logWith(none, 1)), true, old}, "kept"},
		"a group refilled since":    {restoreCase{logWith(filling, 1), withSlots(kv.Taken, logWith(refilled, 1)), true, nil}, "kept"},
		"a group whose cell is off": {restoreCase{logWith(filling, 1), nil, true, nil}, "stopped"},
		// B1161: nothing that is current shows that the restore can be run again.
		"only old logs are closed":   {restoreCase{logWith(filling, 1), logWith(filling, 1), true, nil}, "stopped"},
		"the coordinator has no log": {restoreCase{nil, logWith(filling, 1), true, takenAt(0)}, "filled"},
		"all were lost in the midst": {restoreCase{logWith(filling, 1), logWith(filling, 1), true, old}, "filled"},
		"all were lost as it began":  {restoreCase{logWith(justClosed, 0), logWith(none, 0), true, nil}, "stopped"},

		"the restore is under way":        {restoreCase{logWith(filling, 1), logWith(filling, 1), false, nil}, "kept"},
		"the log has missed that":         {restoreCase{logWith(filling, 1), logWith(none, 0), false, takenAt(0)}, "emptied"},
		"a client's write has stopped it": {restoreCase{logWith(justClosed, 0), logWith(none, 1), false, old}, "kept"},
		"it has yet to close the rest":    {restoreCase{logWith(none, 0), logWith(justClosed, 0), false, old}, "kept"},

		// B1048
		"an emptied group of a later split": {restoreCase{logWith(opened, 1), withSlots(kv.Taken, logWith(opened, 0)), false, old}, "kept"},
		"one of an earlier split":           {restoreCase{logWith(opened, 1), withSlots(kv.Taken, logWith(none, 0)), false, old}, "filled"},
		"the same, with no backup":          {restoreCase{logWith(opened, 1), withSlots(kv.Taken, logWith(none, 0)), false, nil}, "stopped"},
	} {
		if got := tc.fate(t); got != tc.want {
			t.Errorf("%s: the group is %s, and should be %s", name, got, tc.want)
		}
	}
}

// No backup would fill it, so nothing would ever open it.
func TestAGroupWithNoSlotsIsNotFoundedClosedForARestoreThatIsOver(t *testing.T) {
	p, state := restoreCase{coordinator: logWith(opened, 1), log: logWith(filling, 0)}.plan(t), kv.New()
	p.table = p.table.After(newScene().handoff)
	state.CloseFor(filling.Backup)
	(&refounding{Refounding: consensus.Refounding{Group: giver}, Fitting: p.fitting(giver)}).prepare(state, p.survey.newest)
	if state.Restoration().Closed || p.AwaitsRestore() {
		t.Errorf("it is founded with %+v", state.Restoration())
	}
}

// Its log is just like that of a group which was added before the restore, on a node that then missed it.
func TestAnEmptiedGroupThatTheFirstReleaseAddedAfterARestoreIsNotFilledUnasked(t *testing.T) {
	named := []int{int(giver)}
	for _, coordinator := range []*kv.Inventory{logWith(openedAtFirst, 1), nil} {
		c := restoreCase{coordinator, withSlots(kv.Taken, logWith(kv.Restoration{}, 0)), coordinator == nil, ofAnother{}}
		for _, told := range []EmptyLogs{{}, {Refill: named, Keep: named}, {Refill: []int{int(taker)}}} {
			if _, err := c.planWith(told); err == nil || !strings.Contains(err.Error(), "--keep-empty") {
				t.Errorf("with %+v, the plan is not refused: %v", told, err)
			}
		}
		for filled, told := range map[bool]EmptyLogs{true: {Refill: named}, false: {Keep: named}} {
			if p, err := c.planWith(told); err != nil || (p.filled[giver] != nil) != filled {
				t.Errorf("the plan does not follow %+v: %v", told, err)
			}
		}
	}
}

func TestALogThatShowsItsPastIsKeptWhateverTheOperatorSays(t *testing.T) {
	for name, log := range map[string]*kv.Inventory{"it has keys": logWith(kv.Restoration{}, 1), "it was restored": logWith(openedAtFirst, 0)} {
		c := restoreCase{logWith(openedAtFirst, 1), withSlots(kv.Taken, log), false, ofAnother{}}
		for _, told := range []EmptyLogs{{}, {Refill: []int{int(giver)}}} {
			if p, err := c.planWith(told); err != nil || p.filled[giver] != nil {
				t.Errorf("%s, but with %+v it is not kept: %v", name, told, err)
			}
		}
	}
}

// saveBoth makes a backup of the scene's groups. Each has the record, and perhaps a key.
func saveBoth(t *testing.T, cluster string, record kv.Restoration, keys bool) string {
	dir := t.TempDir()
	if err := backup.Write(t.Context(), backup.At(dir), &backup.Manifest{Cluster: cluster, Groups: 2}, func(w *backup.Writer) error {
		for _, r := range placement.EvenSlots(2).Ranges() {
			state := kv.New()
			overlay := kv.NewOverlay(state)
			draft := overlay.Draft(1)
			if draft.SetRestoration(record); keys {
				draft.Tx(r.Last).Put([]byte("seat"), nil, kv.Never)
			}
			draft.Admit()
			state.Apply(overlay.Seal())
			if err := w.Add(r.Group, state.Freeze(), 1); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestABackupFromBeforeTheRestoreDoesNotOutrankTheRestoredOne(t *testing.T) {
	original, restored := saveBoth(t, "old", kv.Restoration{}, true), kv.Restoration{Backup: 3}
	for want, own := range map[string]string{
		"original": saveBoth(t, "ours", kv.Restoration{}, false),
		"refused":  saveBoth(t, "ours", kv.Restoration{}, true),
		"own":      saveBoth(t, "ours", restored, false),
	} {
		s := newScene()
		s.survives(taker, &kv.Tenure{})
		s.newest.Cluster, s.inventories[taker].Restoration = "ours", restored
		backups, err := backup.OpenRefill(t.Context(), nil, backup.At(original), backup.At(own))
		if err != nil {
			t.Fatal(err)
		}
		got := "own"
		if err = (&Plan{survey: s.survey, backup: backups}).decide(); err != nil {
			got = "refused"
		} else if backups.IsForeign("ours", placement.Slots-1) {
			got = "original"
		}
		if got != want {
			t.Errorf("got %s, and not %s: %v", got, want, err)
		}
	}
}
