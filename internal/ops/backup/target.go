package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	levels "github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A target is the cluster into which a backup is being restored.
type target struct {
	*leaders
	cluster   string
	level     levels.Level
	groups    int                 // with data
	members   []placement.GroupID // that take part, in order
	slots     *placement.SlotTable
	splitting bool
	backup    *Image
	catalog   string // of functions, which its groups are to have
	window    *window
	id        kv.BackupID
}

func findTarget(ctx context.Context, a admin.Admin, addr string, backup *Image) (*target, error) {
	l, err := findLeaders(ctx, a, addr)
	if err != nil {
		return nil, err
	}
	if l.Slots == nil {
		return nil, errors.New("the cluster runs an earlier version of Tappet; upgrade it first")
	}
	t := &target{leaders: l, cluster: l.Cluster, level: l.Level, groups: len(l.Groups) - 1, slots: l.Slots, splitting: l.Splitting.Slots > 0, backup: backup, window: newWindow(), id: backup.ID}
	for _, g := range l.Groups[Coordinator:] {
		if g.Needed() || g.Founding { // It has not merged into others.
			t.members = append(t.members, g.ID)
		}
	}
	return t, nil
}

// everyGroup runs work for each group that takes part, and first for the coordinator alone.
func (t *target) everyGroup(ctx context.Context, work func(context.Context, placement.GroupID) error) error {
	if slices.Contains(t.members, Coordinator) {
		if err := work(ctx, Coordinator); err != nil {
			return err
		}
	}
	return t.eachOtherGroup(ctx, work)
}

// eachOtherGroup runs work for every group that takes part, but the coordinator.
func (t *target) eachOtherGroup(ctx context.Context, work func(context.Context, placement.GroupID) error) error {
	return eachGroup(ctx, int(Coordinator)+1, t.groups, nil, "", func(ctx context.Context, group placement.GroupID) error {
		if !slices.Contains(t.members, group) {
			return nil
		}
		return work(ctx, group)
	})
}

// step runs ops as part of the restore. A group that some run has opened is past every step.
func (t *target) step(ctx context.Context, group placement.GroupID, ops ...op) error {
	if len(ops) == 0 || !slices.Contains(t.members, group) {
		return nil
	}
	_, err := t.run(ctx, group, t.id, ops...)
	if errors.Is(err, refusal(command.Restored)) {
		return nil
	}
	return err
}

// run sends ops until the group has answered them all, and returns the last one's number.
func (t *target) run(ctx context.Context, group placement.GroupID, backup kv.BackupID, ops ...op) (int64, error) {
	var result batchResult
	for len(ops) > 0 {
		err := t.at(ctx, group, func(leader string) error {
			b, began := batch{Cluster: t.cluster, Group: group, Backup: backup, Ops: t.window.fit(ops), Rounds: true}, time.Now()
			err := t.Call(ctx, leader, "restore", b, &result)
			if t.window.adapt(time.Since(began), err); err == nil {
				ops = ops[len(b.Ops):]
			}
			return err
		})
		switch {
		case err != nil:
			return 0, err
		case result.Full:
			return 0, errors.New("a node is at its memory limit; add nodes, or restart them with a higher --memory-bytes")
		case result.Refusal != command.OK:
			return 0, refusal(result.Refusal)
		}
	}
	return result.Int, nil
}
