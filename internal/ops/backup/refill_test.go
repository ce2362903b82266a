package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func TestALaterTermOutranksTheLastStampsOfALeaderThatWasCutOff(t *testing.T) {
	for _, tc := range []struct {
		saved uint64
		log   Moment
		newer bool
	}{
		{5, Moment{Term: 4, Time: time.Hour}, true},
		{5, Moment{Term: 5, Time: time.Hour}, false},
		{5, Moment{Term: 5, Time: -1}, true},
		{5, Moment{Term: 6, Time: -1}, false},
		{0, Moment{Term: 4, Time: time.Hour}, false},
		{0, Moment{Term: 4, Time: -1}, true},
	} {
		dir := t.TempDir()
		if err := Write(t.Context(), At(dir), &Manifest{Cluster: "ours", Groups: 1}, func(w *Writer) error { return w.Add(1, kv.New().Freeze(), tc.saved) }); err != nil {
			t.Fatal(err)
		}
		if r, err := OpenRefill(t.Context(), nil, At(dir)); err != nil || r.HasNewer(Copy{Cluster: "ours", Group: 1, At: tc.log}) != tc.newer {
			t.Errorf("%+v is misjudged: %v", tc, err)
		}
	}
}

func TestABackupOfAGivenSlotIsAsNewAsAnyLogOfIt(t *testing.T) {
	given, later := kv.Tenure{Stage: kv.Given, Version: 3}, kv.Tenure{Stage: kv.Given, Version: 5}
	r := &Refill{backups: []*Image{{latest: &kv.LatestCopies{given.Recency()}}}}
	if at := (Moment{Term: 1, Time: time.Hour}); !r.HasAsNew(Copy{"", 0, 1, given, at}) || r.HasAsNew(Copy{"", 0, 1, later, at}) {
		t.Error("it is misjudged")
	}
}

// saveGroups makes a backup of two groups at a term. It lacks each that has no function to fill it.
func saveGroups(t *testing.T, cluster string, term uint64, groups ...func(*kv.Draft)) string {
	dir, m := t.TempDir(), &Manifest{Cluster: cluster, Groups: 2}
	if err := Write(t.Context(), At(dir), m, func(w *Writer) error {
		for i, fill := range groups {
			if fill == nil {
				m.Unproven = "it lacks a group"
				continue
			}
			state := kv.New()
			overlay := kv.NewOverlay(state)
			draft := overlay.Draft(1)
			fill(draft)
			draft.Admit()
			state.Apply(overlay.Seal())
			if err := w.Add(placement.GroupID(1+i), state.Freeze(), term); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestABackupThatLacksTheTakerHasNoCopyOfAGivenSlot(t *testing.T) {
	gave := func(d *kv.Draft) { d.Tx(7).SetTenure(kv.Tenure{Stage: kv.Dropped, Version: 3, Partner: 2}) }
	r, err := OpenRefill(t.Context(), nil, At(saveGroups(t, "ours", 5, gave, nil)))
	if err != nil || r.HasNewer(Copy{Cluster: "ours", Slot: 7, Group: 1, At: Moment{Term: 4}}) {
		t.Errorf("it would replace a log that has the slot: %v", err)
	}
}

func TestAnotherClustersBackupIsNeverNewerThanALog(t *testing.T) {
	for cluster, newer := range map[string]bool{"ours": true, "old": false} {
		r, err := OpenRefill(t.Context(), nil, At(saveGroups(t, cluster, 5, has("seat", 7), has("seat", 9000))))
		if err != nil || r.HasNewer(Copy{Cluster: "ours", Slot: 7, Group: 1, At: Moment{Term: 4}}) != newer {
			t.Errorf("a later term of cluster %q is misjudged: %v", cluster, err)
		}
	}
}

func has(key string, slots ...uint16) func(*kv.Draft) {
	return func(d *kv.Draft) {
		for _, slot := range slots {
			d.Tx(slot).Put([]byte(key), nil, kv.Never)
		}
	}
}

// refilled fills two groups from the backups, and lists their keys.
func refilled(t *testing.T, groupsMin int, dirs ...string) (string, error) {
	var sources []Source
	for _, dir := range dirs {
		sources = append(sources, At(dir))
	}
	r, err := OpenRefill(t.Context(), nil, sources...)
	if err != nil {
		t.Fatal(err)
	}
	n, all := newBusyNode(t, 0), placement.SlotSet{{Last: placement.Slots - 1}}
	if err := errors.Join(r.Choose("ours", groupsMin, noneOutdated), r.CheckOrdered(all)); err != nil {
		return "", err
	}
	n.states[1].CloseFor(r.ID())
	n.states[2].CloseFor(r.ID())
	err = r.Into(t.Context(), admin.Admin{}, n.addr, placement.EvenSlots(2), []placement.GroupID{1, 2}, map[placement.GroupID]placement.SlotSet{1: all, 2: all})
	var got []string
	n.Lock()
	defer n.Unlock()
	for _, state := range n.states[1:] {
		for item := range state.All() {
			got = append(got, fmt.Sprintf("%d:%s", item.Slot, item.Key))
		}
	}
	slices.Sort(got)
	return strings.Join(got, " "), err
}

func TestEachSlotIsFilledFromTheBackupWithItsNewestCopy(t *testing.T) {
	foreign := saveGroups(t, "old", 9, has("foreign", 1, 2), has("foreign", 9000, 9001))
	whole := saveGroups(t, "ours", 2, has("whole", 1, 2, 4), has("whole", 9000))
	first, second := saveGroups(t, "ours", 3, has("first", 1, 3), nil), saveGroups(t, "ours", 3, nil, has("second", 9000))
	for want, dirs := range map[string][]string{
		"1:first 3:first 9000:second":               {whole, first, second},
		"1:first 3:first 9000:whole":                {first, whole, first},
		"1:first 3:first 9000:foreign 9001:foreign": {foreign, first},
		"1:whole 2:whole 4:whole 9000:whole":        {foreign, whole},
	} {
		if got, err := refilled(t, 2, dirs...); err != nil || got != want {
			t.Errorf("the groups have %s, and not %s: %v", got, want, err)
		}
	}
}

func TestKeysThatWereDeletedAfterTheRestoreStayDeleted(t *testing.T) {
	emptied := func(d *kv.Draft) { d.SetRestoration(kv.Restoration{Backup: 3}) }
	foreign := saveGroups(t, "old", 9, has("foreign", 1, 2), has("foreign", 9000, 9001))
	for want, own := range map[string]string{
		"1:foreign 2:foreign":          saveGroups(t, "ours", 3, nil, emptied),
		"1:foreign 2:foreign 9000:own": saveGroups(t, "ours", 3, nil, has("own", 9000)),
	} {
		if got, err := refilled(t, 1, foreign, own); err != nil || got != want {
			t.Errorf("the groups have %s, and not %s: %v", got, want, err)
		}
	}
	// Group 1 may have had every slot, before a split that its log has missed.
	if got, err := refilled(t, 1, foreign, saveGroups(t, "ours", 3, emptied, nil)); err == nil {
		t.Errorf("the groups have %s, which is a guess", got)
	}
}

func TestASlotIsFilledThoughItsOnlyKeyIsStillOnLoan(t *testing.T) {
	home, lender := kv.New(), kv.New()
	mset := commandtest.Batch("mset", "b", "new", "a", "new")
	mset.Borrowing = command.NewBorrowing(&mset, 1)
	mset.Borrowing.Plan(command.Attempt{Home: 1}, placement.EvenSlots(2), kv.NewOverlay(home))
	var granted command.Reply
	commandtest.Run(lender, mset.Borrowing.Ask(command.Lend, 0)[0].Batch(), 0, &granted)
	mset.Borrowing.Hear(granted.Letter, 0)
	overlay := kv.NewOverlay(home)
	draft := overlay.Draft(1)
	new(command.Runner).Run(draft, &mset, command.Clocks{}, new(command.Reply))
	new(command.Runner).Conclude(&mset, draft)
	draft.Admit()
	home.Apply(overlay.Seal())

	salvaged := t.TempDir()
	if err := Write(t.Context(), At(salvaged), &Manifest{Cluster: "ours", Groups: 2}, func(w *Writer) error {
		return errors.Join(w.Add(1, home.Freeze(), 3), w.Add(2, lender.Freeze(), 3))
	}); err != nil {
		t.Fatal(err)
	}
	older := saveGroups(t, "ours", 2, has("older", 1), has("older"))
	later := saveGroups(t, "ours", 4, has("b", 3300), nil)
	for _, dirs := range [][]string{{salvaged}, {salvaged, older}, {salvaged, later}} {
		if got, err := refilled(t, 2, dirs...); err != nil || got != "15495:a 3300:b" {
			t.Errorf("from %d backups, the groups have %s: %v", len(dirs), got, err)
		}
	}
}

func TestALoanInOneBackupIsSettledByTheOutcomeInAnother(t *testing.T) {
	with := func(cluster string, outcomes ...*command.Outcome) *Image {
		return &Image{Manifest: Manifest{Cluster: cluster}, outcomes: outcomes}
	}
	lender, committed := with("ours"), new(command.Outcome)
	(&Refill{backups: []*Image{with("ours", committed), lender, with("old", new(command.Outcome))}}).shareOutcomes()
	if !slices.Equal(lender.outcomes, []*command.Outcome{committed}) {
		t.Errorf("the lender's backup has %d outcomes", len(lender.outcomes))
	}
}

func noneOutdated(_ string, files, _ []*kv.Inventory) ([]bool, error) {
	return make([]bool, len(files)), nil
}

// B3320. An entry has one stamp, so a cut in its middle and the end of the log have the same log time. The order of the backups must not decide.
func TestTheRestOfAnEntryOutranksACutInItsMiddle(t *testing.T) {
	overlay := kv.NewOverlay(kv.New())
	overlay.Hear(7)
	draft := overlay.Draft(time.Second)
	has("seat", 7)(draft)
	draft.Admit()
	entry := overlay.Seal()
	before, _ := kv.BeforeMark(entry, 7)
	for _, id := range []kv.BackupID{1, 5} {
		r, err := OpenRefill(t.Context(), nil, replayed{before, 3}, replayed{entry, id})
		if err == nil {
			err = r.Choose("ours", 1, nil)
		}
		if err != nil || r.sources[7].backup.ID != id {
			t.Errorf("with the id %d, the end of the log is not chosen: %v", id, err)
		}
	}
}

// replayed is a source of one group, which has applied one entry.
type replayed struct {
	entry []byte
	id    kv.BackupID
}

func (r replayed) Open(context.Context) (*Image, error) {
	load := func(context.Context, placement.GroupID) (*kv.State, error) {
		state := kv.New()
		state.Apply(r.entry)
		return state, nil
	}
	return &Image{Manifest: Manifest{Cluster: "ours", Groups: 1}, ID: r.id, Load: load, Check: func(int64) error { return nil }}, nil
}
