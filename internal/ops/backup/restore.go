package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A restore has three steps, and each ends in all groups before the next begins in any:
// close, fill, open. So no group serves from before the first key until after the last.
//
// Each step may be repeated, by this run or by another at the same time, since each group's own log
// decides what a command does (see package command). To resume is therefore just to run again.

// The Coordinator is closed first and opened last. So it chooses between two backups, and is
// closed for as long as any group is. It also records how many of the backup's files are in.
// Every other group records that it has its share of those, and forgets that if `tappet recover` founds it again.
const Coordinator placement.GroupID = 1

// Restore fills the cluster of the node at addr from a source, or goes on with doing so. It changes nothing unless the
// backup is sound and the cluster is empty. Holds get the time that they had left, counted from the first run.
func Restore(ctx context.Context, a admin.Admin, addr string, from Source) (*Manifest, error) {
	backup, tokens, err := verify(ctx, from, a.Progress)
	var t *target
	if err == nil {
		defer backup.Close()
		t, err = findTarget(ctx, a, addr, backup)
	}
	if err == nil {
		t.catalog, err = t.chooseCatalog()
	}
	if err == nil {
		err = t.checkLevel(ctx)
	}
	if err == nil {
		err = t.checkEmpty(ctx)
	}
	if errors.Is(err, refusal(command.Restored)) || errors.Is(err, refusal(command.OtherBackup)) {
		err = t.keepToClosed(ctx, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w (nothing was changed)", err)
	}

	if slices.Contains(t.members, Coordinator) {
		_, err = t.run(ctx, Coordinator, t.id, opOf(command.Close))
	}
	if errors.As(err, new(refusal)) {
		return nil, fmt.Errorf("%w (nothing was changed)", err)
	}
	var progress []kv.Progress
	if err == nil {
		progress, err = t.closeAll(ctx)
	}
	if err == nil {
		err = t.checkNoSplitBegan(ctx)
	}
	if err == nil {
		err = t.fillAll(ctx, progress)
	}
	if err == nil {
		err = t.open(ctx, tokens)
	}
	if err != nil {
		return nil, fmt.Errorf("the restore is unfinished: %w; run this command again to go on with it", err)
	}
	return &backup.Manifest, nil
}

// checkLevel fails if the backup has keys that the cluster cannot store yet. It would otherwise find that out when it is closed.
func (t *target) checkLevel(ctx context.Context) error {
	if t.level.ExpiresFields() || !t.backup.Level.ExpiresFields() {
		return nil
	}
	return eachGroup(ctx, 1, t.backup.Groups, t.admin.Progress, "checked", func(ctx context.Context, group placement.GroupID) error {
		state, err := t.backup.settled(ctx, group)
		if err != nil {
			return err
		}
		defer state.Close()
		for item := range state.All() {
			if item.Type == kv.TimedHash && item.MillisLeft >= 0 {
				return fmt.Errorf("the fields of %.200q expire, and the cluster cannot store that yet; upgrade every node, and run 'tappet upgrade finish'", item.Key)
			}
		}
		return nil
	})
}

// checkEmpty keeps a restore that was aimed at the wrong cluster from closing those of its groups that are empty.
func (t *target) checkEmpty(ctx context.Context) error {
	_, err := t.run(ctx, Coordinator, t.id, opOf(command.Count))
	if !errors.Is(err, refusal(command.OtherBackup)) {
		return err // this restore has begun, so the keys may be its own
	}
	if t.splitting {
		return errors.New("the cluster is splitting or merging its groups; restore into it once 'tappet status' no longer says so")
	}
	check := func(ctx context.Context, group placement.GroupID) error {
		if _, err := t.run(ctx, group, t.id, opOf(command.Count)); !errors.Is(err, refusal(command.OtherBackup)) {
			return err // This restore has begun meanwhile, or a recovery has replaced the coordinator's record of it.
		}
		keys, err := t.run(ctx, group, 0, opOf(command.Count))
		if errors.Is(err, refusal(command.Restoring)) {
			if _, again := t.run(ctx, group, t.id, opOf(command.Count)); group == Coordinator || !errors.Is(again, refusal(command.OtherBackup)) {
				return again
			}
			return fmt.Errorf("group %d is being filled from a backup; if 'tappet recover' began that, run it again", group)
		}
		if err == nil && keys > 0 {
			return refusal(command.NotEmpty)
		} else if err != nil {
			return err
		}
		if err := t.checkNeverFilled(ctx, group); err != nil {
			return err
		}
		return t.checkNoLibraries(ctx, group)
	}
	return t.everyGroup(ctx, check)
}

func (t *target) checkNeverFilled(ctx context.Context, group placement.GroupID) error {
	switch filled, err := t.run(ctx, group, 0, opOf(command.WasFilled)); {
	case errors.Is(err, refusal(command.Restoring)): // Another run has just begun, and the coordinator will say if it has this backup.
		return nil
	case filled != 0:
		return refusal(command.OtherBackup)
	default:
		return err
	}
}

// keepToClosed limits a restore to the groups that are still closed for it, once another has been opened or refilled.
// A recovery leaves such a group if the restore ends while it runs, and that of release 1.0 did so at any later time.
func (t *target) keepToClosed(ctx context.Context, ifNone error) error {
	closed := make([]bool, 1+t.groups)
	err := t.everyGroup(ctx, func(ctx context.Context, group placement.GroupID) error {
		_, err := t.run(ctx, group, t.id, opOf(command.Count))
		if closed[group] = err == nil; errors.As(err, new(refusal)) {
			return nil
		}
		return err
	})
	t.members = slices.DeleteFunc(t.members, func(group placement.GroupID) bool { return !closed[group] })
	if err == nil && len(t.members) == 0 {
		return ifNone
	}
	return err
}

// closeAll returns what each group has recorded, by GroupID.
func (t *target) closeAll(ctx context.Context) ([]kv.Progress, error) {
	progress := make([]kv.Progress, 1+t.groups)
	progress[Coordinator] = kv.Opened // unless it takes part
	closeGroup := func(ctx context.Context, group placement.GroupID) error {
		recorded, err := t.run(ctx, group, t.id, opOf(command.Close))
		switch progress[group] = kv.Progress(recorded); {
		case errors.Is(err, refusal(command.Restored)):
			progress[group] = kv.Opened
			return nil
		case errors.Is(err, refusal(command.NotEmpty)):
			return fmt.Errorf("a client wrote to group %d just before it could be closed, so nothing has been restored; "+
				"stop the clients, and delete what they wrote or found the cluster afresh", group)
		}
		return err
	}
	return progress, t.everyGroup(ctx, closeGroup)
}

// checkNoSplitBegan makes sure that the groups which have been closed are all that there are. They give no slots away from now on.
func (t *target) checkNoSplitBegan(ctx context.Context) error {
	t.refresh(ctx, Coordinator)
	if len(t.Groups)-1 > t.groups || !slices.Equal(t.Slots.Joined(), t.slots.Joined()) {
		return errors.New("the cluster has begun to split or merge its groups")
	}
	return nil
}

// fillAll writes what earlier runs have not, and makes sure that no group has lost any of it meanwhile.
func (t *target) fillAll(ctx context.Context, before []kv.Progress) error {
	filesIn := min(before[Coordinator].Files(), t.backup.Groups)
	if err := t.catchUp(ctx, before, filesIn); err != nil {
		return err
	}
	if filesIn > 0 && t.admin.Progress != nil {
		t.admin.Progress(fmt.Sprintf("resuming after %d of %d groups", filesIn, t.backup.Groups))
	}
	var mu sync.Mutex
	written := map[int]bool{}
	if err := t.fill(ctx, filesIn+1, t.backup.Groups, func(uint16) bool { return true }, func(ctx context.Context, file int) error {
		mu.Lock()
		written[file] = true
		for written[filesIn+1] {
			filesIn++
		}
		mark := opOf(command.Mark, int64(before[Coordinator].With(filesIn)))
		mu.Unlock()
		return t.step(ctx, Coordinator, mark)
	}); err != nil {
		return err
	}
	after, err := t.closeAll(ctx)
	if err != nil {
		return err
	}
	for _, group := range t.members {
		if after[group].Files() == 0 {
			return fmt.Errorf("group %d has been recovered meanwhile, and may lack some keys", group)
		}
	}
	return nil
}

// catchUp writes the files that are in to the groups that have no record of having their share, and has them record it.
func (t *target) catchUp(ctx context.Context, progress []kv.Progress, filesIn int) error {
	uncounted := !slices.Contains(t.members, Coordinator) // Such a record refers to the coordinator's count.
	lags := func(group placement.GroupID) bool { return uncounted || progress[group].Files() == 0 }
	if !slices.ContainsFunc(t.members, lags) {
		return nil
	}
	if err := t.fill(ctx, 1, filesIn, func(slot uint16) bool { return lags(t.slots.GroupOf(slot)) }, nil); err != nil {
		return err
	}
	return t.eachOtherGroup(ctx, func(ctx context.Context, group placement.GroupID) error {
		if !lags(group) {
			return nil
		}
		return t.step(ctx, group, opOf(command.Mark, int64(progress[group].With(1))))
	})
}

// fill writes the wanted slots of the backup's files from first to last. If done is set, it is told of each.
func (t *target) fill(ctx context.Context, first, last int, wanted func(slot uint16) bool, done func(_ context.Context, file int) error) error {
	return eachGroup(ctx, first, last, t.admin.Progress, "restored", func(ctx context.Context, file placement.GroupID) error {
		state, err := t.backup.settled(ctx, file)
		if err != nil {
			return err
		}
		defer state.Close()
		if err := t.write(ctx, state, wanted); err != nil || done == nil {
			return err
		}
		return done(ctx, int(file))
	})
}

// open lets clients in. Retry records are not restored. Instead,
// no token that may have run in the old cluster will run in this one.
func (t *target) open(ctx context.Context, tokens kv.Spans) error {
	open := func(ctx context.Context, group placement.GroupID) error {
		last := t.fillCatalog()
		for _, span := range tokens {
			last = append(last, opOf(command.Spend, span.From, span.To))
		}
		// Apart, since part of a batch may run without the rest.
		if err := t.step(ctx, group, last...); err != nil {
			return err
		}
		return t.step(ctx, group, opOf(command.Open))
	}
	if err := t.eachOtherGroup(ctx, open); err != nil {
		return err
	}
	return open(ctx, Coordinator)
}
