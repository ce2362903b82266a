package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// ErrUnproven means that no damage was found in a backup, but that it cannot be shown to be whole. Such a backup can be restored.
var ErrUnproven = errors.New("the backup is unproven")

// Verify reads all of a backup, and fails unless it is whole. With ErrUnproven it also returns the manifest.
func Verify(ctx context.Context, from Source, progress func(string)) (*Manifest, error) {
	backup, _, err := verify(ctx, from, progress)
	if err != nil {
		return nil, err
	}
	defer backup.Close()
	if backup.Unproven != "" {
		err = fmt.Errorf("%w: %s", ErrUnproven, backup.Unproven)
	}
	return &backup.Manifest, err
}

// verify opens an image, which the caller must close. It also returns when the tokens were made that ran in the backup.
func verify(ctx context.Context, from Source, progress func(string)) (_ *Image, tokens kv.Spans, _ error) {
	backup, err := from.Open(ctx)
	if err != nil {
		return nil, nil, err
	}
	ran := make([]kv.Spans, backup.Groups)
	outcomes := make([][]*command.Outcome, backup.Groups)
	loans := make([][]command.Attempt, backup.Groups)
	backup.times, backup.marks = make([]time.Duration, backup.Groups), make([]placement.Mark, backup.Groups)
	backup.eras = make([]uint64, backup.Groups)
	catalogs := make([]string, 1+backup.Groups)
	var slots cover
	err = eachGroup(ctx, 1, backup.Groups, progress, "verified", func(ctx context.Context, group placement.GroupID) error {
		state, err := backup.Load(ctx, group)
		if err != nil {
			return err
		}
		defer state.Close()
		if state.Restoration().Closed {
			return fmt.Errorf("%s is of a group whose own restore had not finished; use another backup", fileOf(group))
		}
		ran[group-1], outcomes[group-1] = state.Tokens(), command.OutcomesIn(state)
		backup.times[group-1], loans[group-1] = state.Now(), command.LoansIn(state)
		catalogs[group], backup.marks[group-1] = state.Catalog(), state.Mark()
		backup.eras[group-1] = state.Duty().Era
		slots.note(group, state)
		return nil
	})
	if err == nil {
		backup.Keys = slots.Keys()
		err = backup.Check(backup.Keys)
	}
	if err != nil {
		return nil, nil, errors.Join(err, backup.Close())
	}
	backup.cover, backup.latest, backup.outcomes = &slots, slots.Latest(), slices.Concat(append(outcomes, backup.Forgotten)...)
	backup.loans, backup.catalog = slices.Concat(loans...), slices.Max(catalogs)
	for _, era := range backup.eras {
		backup.era = max(backup.era, era)
	}
	return backup, kv.Union(ran...), nil
}
