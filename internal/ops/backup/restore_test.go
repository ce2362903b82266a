package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

const savedKeys = 1000

func (n *busyNode) restore(arg []byte) (any, error) {
	var b batch
	if err := json.Unmarshal(arg, &b); err == nil && n.beforeBatch != nil {
		if err := n.beforeBatch(b); err != nil {
			return nil, err
		}
	}
	return n.agent.Restore(context.Background(), arg)
}

// newBackup returns a directory that has one group of about a megabyte.
func newBackup(t *testing.T) string {
	state, dir := kv.New(), t.TempDir()
	for i := range savedKeys {
		commandtest.RunWith(new(command.Runner), state, new(command.New("set", fmt.Sprint(i), strings.Repeat("x", 1000))), 0, new(command.Reply))
	}
	if err := Write(t.Context(), At(dir), &Manifest{Cluster: "old", Groups: 1}, func(w *Writer) error { return w.Add(1, state.Freeze(), 0) }); err != nil {
		t.Fatal(err)
	}
	return dir
}

func (n *busyNode) wantRestored(t *testing.T, dir string) {
	t.Helper()
	_, err := Restore(t.Context(), admin.Admin{}, n.addr, At(dir))
	n.Lock()
	defer n.Unlock()
	if keys := n.states[1].Keys() + n.states[2].Keys(); err != nil || keys != savedKeys {
		t.Errorf("the restore has left %d of %d keys: %v", keys, savedKeys, err)
	}
}

func TestAGroupThatIsRecoveredDuringARestoreIsFilledAgain(t *testing.T) {
	n, dir, recovered := newBusyNode(t, 0), newBackup(t), false
	n.beforeBatch = func(b batch) error {
		if b.Group == Coordinator && b.Ops[0].Name == command.Mark && !recovered {
			recovered, n.states[2] = true, kv.New()
			n.states[2].CloseFor(b.Backup)
			n.states[2].ForgetProgress()
		}
		return nil
	}
	if _, err := Restore(t.Context(), admin.Admin{}, n.addr, At(dir)); err == nil {
		t.Fatal("the run that was under way reports success")
	}
	n.wantRestored(t, dir)
}

func TestARestoreClosesNothingWhileAGroupIsBeingRefilled(t *testing.T) {
	n := newBusyNode(t, 0)
	n.states[2].CloseFor(kv.BackupID(3).ForRefill())
	if _, err := Restore(t.Context(), admin.Admin{}, n.addr, At(newBackup(t))); err == nil || n.states[1].Restoration().Closed {
		t.Errorf("the coordinator has %+v: %v", n.states[1].Restoration(), err)
	}
}

func TestARestoreSendsLessAtOnceToAGroupThatCannotCommitAWholeBatch(t *testing.T) {
	n := newBusyNode(t, 0)
	n.beforeBatch = func(b batch) error {
		if text, _ := json.Marshal(b); len(text) > batchBytesMax {
			return errors.New("it was not committed in time")
		}
		return nil
	}
	n.wantRestored(t, newBackup(t))
}

// An earlier release resumes after as many files as the coordinator's progress says, and asks no other group.
func TestAnEarlierReleaseNeitherResumesNorEndsARestoreAfterARecovery(t *testing.T) {
	n := newBusyNode(t, 0)
	n.states[1].CloseFor(3)
	refuses := func(name string) bool {
		arg, _ := json.Marshal(batch{Cluster: "ours", Group: 1, Backup: 3, Ops: []op{opOf(name)}})
		result, err := n.agent.Restore(t.Context(), arg)
		return err == nil && result.(batchResult).Refusal != command.OK
	}
	if refuses(command.Close) {
		t.Error("it cannot restore at all")
	}
	if n.states[1].ForgetProgress(); !refuses(command.Close) || !refuses(command.Open) {
		t.Error("it may open a group that lacks some files")
	}
}

func TestARestoreFinishesAGroupThatARecoveryHasLeftClosed(t *testing.T) {
	n, dir := newBusyNode(t, 0), newBackup(t)
	n.wantRestored(t, dir)
	n.Lock()
	n.states[2] = kv.New()
	n.states[2].CloseFor(n.states[1].Restoration().Backup)
	n.Unlock()
	n.wantRestored(t, dir)
	if _, err := Restore(t.Context(), admin.Admin{}, n.addr, At(dir)); !errors.Is(err, refusal(command.Restored)) {
		t.Errorf("a further run ends with %v", err)
	}
}

func TestAClusterWhoseCoordinatorHasLostItsRecordOfTheRestoreCanBeBackedUp(t *testing.T) {
	n := newBusyNode(t, 0)
	n.wantRestored(t, newBackup(t))
	n.Lock()
	n.states[1] = kv.New()
	n.Unlock()
	if _, err := Take(t.Context(), admin.Admin{}, n.addr, At(t.TempDir())); err != nil {
		t.Error(err)
	}
}

// B1423. All of the coordinator's keys have been deleted since the restore.
func TestARestoreIsNotRepeatedIntoARefilledCoordinator(t *testing.T) {
	n, dir, refill := newBusyNode(t, 0), newBackup(t), kv.BackupID(3).ForRefill()
	n.wantRestored(t, dir)
	refilled := filledFrom(refill)
	n.Lock()
	n.states[Coordinator] = refilled
	n.Unlock()
	_, err := Restore(t.Context(), admin.Admin{}, n.addr, At(dir))
	n.Lock()
	defer n.Unlock()
	if !errors.Is(err, refusal(command.OtherBackup)) || refilled.Keys() > 0 || refilled.Restoration().Closed {
		t.Errorf("the coordinator has %d keys and %+v: %v", refilled.Keys(), refilled.Restoration(), err)
	}
}

// B1462. The cluster has no key at all.
func TestNoRestoreBeginsIfAnyGroupHasBeenFilledBefore(t *testing.T) {
	const other = kv.BackupID(3)
	dir := newBackup(t)
	for _, records := range [][2]kv.BackupID{{other.ForRefill(), other}, {other.ForRefill(), other.ForRefill()}, {0, other}} {
		n := newBusyNode(t, 0)
		for i, id := range records {
			if id != 0 {
				n.states[1+i] = filledFrom(id)
			}
		}
		if _, err := Restore(t.Context(), admin.Admin{}, n.addr, At(dir)); err == nil || n.states[Coordinator].Restoration().Backup != records[0] {
			t.Errorf("after %v, the coordinator has %+v: %v", records, n.states[Coordinator].Restoration(), err)
		}
	}
}

// filledFrom returns an open state whose keys have all been deleted.
func filledFrom(id kv.BackupID) *kv.State {
	state := kv.New()
	state.CloseFor(id)
	commandtest.Run(state, commandtest.Restoring(id, commandtest.Batch(command.Open)), 0, new(command.Reply))
	return state
}

// The group has its share of the files that the coordinator had counted, but that count is gone.
func TestAGroupThatIsLeftClosedBesideARefilledCoordinatorGetsEveryFile(t *testing.T) {
	n, dir := newBusyNode(t, 0), newBackup(t)
	n.wantRestored(t, dir)
	n.Lock()
	id, want, closed := n.states[2].Restoration().Backup, n.states[2].Keys(), kv.New()
	closed.CloseFor(id)
	commandtest.Run(closed, commandtest.Restoring(id, commandtest.Batch(command.Mark, "1")), 0, new(command.Reply))
	n.states[Coordinator], n.states[2] = filledFrom(id.ForRefill()), closed
	n.Unlock()
	_, err := Restore(t.Context(), admin.Admin{}, n.addr, At(dir))
	n.Lock()
	defer n.Unlock()
	if err != nil || closed.Keys() != want || closed.Restoration().Closed {
		t.Errorf("it has %d of %d keys, and %+v: %v", closed.Keys(), want, closed.Restoration(), err)
	}
}

// B1491.
func TestARestoreGoesOnIfAnotherRunClosesAGroupDuringItsChecks(t *testing.T) {
	n := newBusyNode(t, 0)
	var id kv.BackupID
	n.beforeBatch = func(b batch) error {
		if id = max(id, b.Backup); b.Ops[0].Name == command.WasFilled {
			n.states[b.Group].CloseFor(id)
		}
		return nil
	}
	n.wantRestored(t, newBackup(t))
}
