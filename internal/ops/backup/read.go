package backup

import (
	"context"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Read verifies a backup, and visits each key that a restore of it would write.
func Read(ctx context.Context, from Source, visit func(kv.Item)) error {
	backup, _, err := verify(ctx, from, nil)
	if err != nil {
		return err
	}
	for group := range backup.Groups {
		state, err := backup.settled(ctx, placement.GroupID(1+group))
		if err != nil {
			return err
		}
		for item := range state.All() {
			if backup.latest.Has(item.Slot, state.Tx(item.Slot).Tenure()) {
				visit(item)
			}
		}
	}
	return nil
}
