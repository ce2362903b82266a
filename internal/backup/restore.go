package backup

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/admin"
	"github.com/harrowgate/tappet/internal/kv"
	"github.com/harrowgate/tappet/internal/placement"
)

const (
	batchBytesMax = 256 << 10
	batchKeysMax  = 4096
)

// Verify reads all of a backup, and fails if any of it is missing or damaged.
func Verify(ctx context.Context, dir string, progress func(string)) (*Manifest, error) {
	backup, _, err := verify(ctx, dir, progress)
	if err != nil {
		return nil, err
	}
	return &backup.Manifest, nil
}

// verify also returns a time before which every token that ran in the backup was made.
func verify(ctx context.Context, dir string, progress func(string)) (_ *archive, tokensBefore int64, _ error) {
	backup, err := open(dir)
	if err != nil {
		return nil, 0, err
	}
	before := make([]int64, backup.Groups+1)
	err = eachGroup(ctx, backup.Groups, progress, "verified", func(_ context.Context, group placement.GroupID) error {
		state, err := backup.load(group)
		if err == nil {
			before[group] = state.TokensBefore()
		}
		return err
	})
	return backup, slices.Max(before), err
}

// Restore fills the cluster of the node at addr from dir. It changes nothing unless the backup is
// sound and the cluster is empty. Holds get the time that they had left when the backup was taken.
func Restore(ctx context.Context, a admin.Admin, addr, dir string) (*Manifest, error) {
	backup, tokensBefore, err := verify(ctx, dir, a.Progress)
	var t *target
	if err == nil {
		t, err = emptyTarget(ctx, a, addr)
	}
	if err != nil {
		return nil, fmt.Errorf("%w (nothing was changed)", err)
	}

	err = t.fence(ctx, 0) // only to read the groups' clocks
	if err == nil {
		err = eachGroup(ctx, backup.Groups, a.Progress, "restored", func(ctx context.Context, group placement.GroupID) error {
			state, err := backup.load(group)
			if err != nil {
				return err
			}
			return t.write(ctx, state)
		})
	}
	if err == nil {
		// Retry records do not say which key they are for, so they cannot be dealt out to new groups.
		// Instead, no token that may have run in the old cluster will run in this one.
		err = t.fence(ctx, tokensBefore)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the cluster may hold only part of the backup, so found a new one and restore again", err)
	}
	return &backup.Manifest, nil
}

// A target is the cluster that is being filled.
type target struct {
	*leaders
	layout   placement.Map // only for its division of the slots
	logTimes []int64       // by group: the millisecond from which holds are counted
}

func emptyTarget(ctx context.Context, a admin.Admin, addr string) (*target, error) {
	l, err := findLeaders(ctx, a, addr)
	if err != nil {
		return nil, err
	}
	t := &target{leaders: l, layout: placement.Map{Groups: make([]placement.Group, len(l.Groups))}, logTimes: make([]int64, len(l.Groups))}
	return t, eachGroup(ctx, t.layout.DataGroups(), nil, "", func(ctx context.Context, group placement.GroupID) error {
		ints, err := t.run(ctx, group, kv.Command{Verb: kv.Count})
		if err == nil && ints[0] > 0 {
			err = fmt.Errorf("the cluster of %s already has keys; restore into one that 'tappet init' has just founded", addr)
		}
		return err
	})
}

// write deals out one old group's keys to the new groups.
func (t *target) write(ctx context.Context, state *kv.State) error {
	pending := make([][]kv.Item, len(t.logTimes))
	bytes := make([]int, len(pending))
	for item := range state.All() {
		g := t.layout.GroupOf(placement.Slot(item.Key))
		pending[g], bytes[g] = append(pending[g], item), bytes[g]+len(item.Key)+len(item.Value)
		if len(pending[g]) >= batchKeysMax || bytes[g] >= batchBytesMax {
			if err := t.set(ctx, g, pending[g]); err != nil {
				return err
			}
			pending[g], bytes[g] = pending[g][:0], 0
		}
	}
	for g, items := range pending {
		if len(items) > 0 {
			if err := t.set(ctx, placement.GroupID(g), items); err != nil {
				return err
			}
		}
	}
	return nil
}

// set writes items with one command for each expiry among them. The tokens keep a batch that was
// sent twice from arriving late, and undoing what a client has done since.
func (t *target) set(ctx context.Context, group placement.GroupID, items []kv.Item) error {
	var commands []kv.Command
	byExpiry := map[int64]int{}
	for _, item := range items {
		i, found := byExpiry[item.MillisLeft]
		if !found {
			c := kv.Command{Verb: kv.Set, Token: kv.Token(uuid.Must(uuid.NewV7()))}
			if from := t.logTimes[group]; item.MillisLeft > 0 {
				c.Expiry, c.N = kv.AtLog, from+min(item.MillisLeft, math.MaxInt64-1-from)
			}
			i, byExpiry[item.MillisLeft], commands = len(commands), len(commands), append(commands, c)
		}
		c := &commands[i]
		c.Keys, c.Values = append(c.Keys, item.Key), append(c.Values, item.Value)
	}
	_, err := t.run(ctx, group, commands...)
	return err
}

// fence has every group refuse the tokens made before the given time, and notes its log time.
func (t *target) fence(ctx context.Context, before int64) error {
	return eachGroup(ctx, t.layout.DataGroups(), nil, "", func(ctx context.Context, group placement.GroupID) error {
		ints, err := t.run(ctx, group, kv.Command{Verb: kv.Fence, N: before})
		if err == nil {
			t.logTimes[group] = ints[0]
		}
		return err
	})
}

func (t *target) run(ctx context.Context, group placement.GroupID, commands ...kv.Command) ([]int64, error) {
	b := batch{Group: group}
	for _, c := range commands {
		b.Ops = append(b.Ops, c.Append(nil))
	}
	var result batchResult
	err := t.at(ctx, group, func(leader string) error { return t.admin.Call(ctx, leader, "restore", b, &result) })
	if err == nil && len(result.Ints) != len(commands) {
		err = fmt.Errorf("group %d refused: %s", group, result.Refusal)
	}
	return result.Ints, err
}
