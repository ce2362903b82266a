package backup

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Group is a copy of one, with its loans settled.
type Group struct {
	State   *kv.State
	Time    time.Time // This is when the group had this state. Unless it IsDated, that may have been earlier.
	IsDated bool
	latest  *kv.LatestCopies
}

// Items yields the keys that a restore takes from the group. It may also have older copies of other groups' slots.
func (g Group) Items() iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		slot, chosen := -1, false
		for item := range g.State.All() {
			if int(item.Slot) != slot {
				slot, chosen = int(item.Slot), g.latest.Has(item.Slot, g.State.Tx(item.Slot).Tenure())
			}
			if chosen && !yield(item) {
				return
			}
		}
	}
}

// ReadGroups verifies all of a source, and then visits its groups, one at a time. The visitor may change a state, but must keep nothing of it.
func ReadGroups(ctx context.Context, from Source, progress func(string), visit func(Group) error) error {
	image, _, err := verify(ctx, from, progress)
	if err != nil {
		return err
	}
	defer image.Close()
	var visiting sync.Mutex
	return eachGroup(ctx, 1, image.Groups, progress, "read", func(ctx context.Context, group placement.GroupID) error {
		state, err := image.settled(ctx, group)
		if err != nil {
			return err
		}
		defer state.Close()
		visiting.Lock()
		defer visiting.Unlock()
		return visit(Group{state, image.timeOf(group), image.IsDated(), image.latest})
	})
}

// Read verifies a source, and visits each key that a restore of it would write.
func Read(ctx context.Context, from Source, visit func(kv.Item)) error {
	return ReadGroups(ctx, from, nil, func(g Group) error {
		for item := range g.Items() {
			visit(item)
		}
		return nil
	})
}
