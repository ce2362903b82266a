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
//
// The coordinator is closed first and opened last. So it chooses between two backups, and is
// closed for as long as any group is. It also records how many of the backup's files are in.
const coordinator placement.GroupID = 1

// Restore fills the cluster of the node at addr from dir, or goes on with doing so. It changes nothing unless the
// backup is sound and the cluster is empty. Holds get the time that they had left, counted from the first run.
func Restore(ctx context.Context, a admin.Admin, addr, dir string) (*Manifest, error) {
	backup, tokens, err := verify(ctx, dir, a.Progress)
	var t *target
	if err == nil {
		t, err = findTarget(ctx, a, addr, backup)
	}
	if err == nil {
		err = t.checkEmpty(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w (nothing was changed)", err)
	}

	filesIn, err := t.run(ctx, coordinator, t.id, opOf(command.Close))
	if errors.As(err, new(refusal)) {
		return nil, fmt.Errorf("%w (nothing was changed)", err)
	}
	if err == nil {
		err = t.closeOthers(ctx)
	}
	if err == nil {
		err = t.checkNoSplitBegan(ctx)
	}
	if err == nil {
		err = t.fill(ctx, int(filesIn))
	}
	if err == nil {
		err = t.open(ctx, tokens)
	}
	if err != nil {
		return nil, fmt.Errorf("the restore is unfinished: %w; run this command again to go on with it", err)
	}
	return &backup.Manifest, nil
}

// checkEmpty keeps a restore that was aimed at the wrong cluster from closing those of its groups that are empty.
func (t *target) checkEmpty(ctx context.Context) error {
	_, err := t.run(ctx, coordinator, t.id, opOf(command.Count))
	if !errors.Is(err, refusal(command.OtherBackup)) {
		return err // this restore has begun, so the keys may be its own
	}
	if t.splitting {
		return errors.New("the cluster is splitting or merging its groups; restore into it once 'tappet status' no longer says so")
	}
	check := func(ctx context.Context, group placement.GroupID) error {
		keys, err := t.run(ctx, group, 0, opOf(command.Count))
		if err == nil && keys > 0 {
			return refusal(command.NotEmpty)
		}
		return err
	}
	err = check(ctx, coordinator)
	if err == nil {
		err = t.eachOtherGroup(ctx, check)
	}
	if errors.Is(err, refusal(command.Restoring)) {
		return nil // the coordinator will say whether that is this restore
	}
	return err
}

func (t *target) closeOthers(ctx context.Context) error {
	return t.eachOtherGroup(ctx, func(ctx context.Context, group placement.GroupID) error {
		err := t.step(ctx, group, opOf(command.Close))
		if errors.Is(err, refusal(command.NotEmpty)) {
			return fmt.Errorf("a client wrote to group %d just before it could be closed, so nothing has been restored; "+
				"stop the clients, and delete what they wrote or found the cluster afresh", group)
		}
		return err
	})
}

// checkNoSplitBegan makes sure that the groups which have been closed are all that there are. They give no slots away from now on.
func (t *target) checkNoSplitBegan(ctx context.Context) error {
	t.refresh(ctx, coordinator)
	if len(t.Groups)-1 > t.groups || !slices.Equal(t.Slots.Joined(), t.slots.Joined()) {
		return errors.New("the cluster has begun to split or merge its groups")
	}
	return nil
}

// fill writes the backup's files, except the first few that an earlier run has.
func (t *target) fill(ctx context.Context, filesIn int) error {
	if filesIn > 0 && t.admin.Progress != nil {
		t.admin.Progress(fmt.Sprintf("resuming after %d of %d groups", filesIn, t.backup.Groups))
	}
	var mu sync.Mutex
	written := map[int]bool{}
	return eachGroup(ctx, filesIn+1, t.backup.Groups, t.admin.Progress, "restored", func(ctx context.Context, file placement.GroupID) error {
		state, err := t.backup.load(file)
		if err != nil {
			return err
		}
		command.Settle(state, file, t.backup.outcomes) // Stopped nodes may have had loans.
		if err := t.write(ctx, state); err != nil {
			return err
		}
		mu.Lock()
		written[int(file)] = true
		for written[filesIn+1] {
			filesIn++
		}
		mark := opOf(command.Mark, int64(filesIn))
		mu.Unlock()
		return t.step(ctx, coordinator, mark)
	})
}

// open lets clients in. Retry records are not restored. Instead,
// no token that may have run in the old cluster will run in this one.
func (t *target) open(ctx context.Context, tokens kv.Spans) error {
	open := func(ctx context.Context, group placement.GroupID) error {
		var spend []op
		for _, span := range tokens {
			spend = append(spend, opOf(command.Spend, span.From, span.To))
		}
		// Apart, since part of a batch may run without the rest.
		if err := t.step(ctx, group, spend...); err != nil {
			return err
		}
		return t.step(ctx, group, opOf(command.Open))
	}
	if err := t.eachOtherGroup(ctx, open); err != nil {
		return err
	}
	return open(ctx, coordinator)
}
