package replay

import (
	"context"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/ops/importer"
)

// rebuild returns some keys that were deleted in the window, as they were just before. No cut need have them, so it replays their own effects.
// It leaves out a key that was not made anew in the window, and a collection that lost elements, since that may have been part of deleting it.
// The caller closes the state.
func (c *Changes) rebuild(ctx context.Context, keys []importer.SavedKey) (importer.Saved, error) {
	whole := map[importer.SavedKey]bool{}
	for _, key := range keys {
		whole[key] = false
	}
	saved := importer.Saved{State: kv.New(), Time: c.from.Time}
	overlay := kv.NewOverlay(saved.State)
	draft := overlay.Draft(0) // Its time stands still, so nothing expires before its last effect.
	_, err := c.archive.Walk(ctx, Walk{
		Times:  Times{c.from.Until, c.until.Until},
		Values: true,
		Wants: func(e kv.Effect) bool {
			return touches(e, func(key []byte) bool {
				_, wanted := whole[importer.SavedKey{Slot: e.Slot, Name: string(key)}]
				return wanted
			})
		},
		Gap: func(_, _ time.Time) {}, // The window has none.
		Change: func(change Change) {
			if change.Kind == kv.Rename {
				change.Key = change.Value
			}
			key := importer.SavedKey{Slot: change.Slot, Name: string(change.Key)}
			if was, wanted := whole[key]; wanted {
				whole[key] = redo(draft.Tx(change.Slot), change.Effect, change.At.Sub(saved.Time), was)
			}
		},
	})
	if err != nil {
		saved.State.Close()
		return importer.Saved{}, err
	}
	draft.Admit()
	saved.State.Apply(overlay.Seal())
	for _, key := range keys {
		if whole[key] {
			saved.Keys = append(saved.Keys, key)
		}
	}
	return saved, nil
}

// redo makes a change again, unless that is a deletion, and reports whether the key then has all of its last value.
func redo(tx kv.Tx, e kv.Effect, at time.Duration, whole bool) bool {
	expiry := int64(kv.Never)
	if e.N != 0 {
		expiry = max(at.Milliseconds(), 0) + int64(e.N)
	}
	switch {
	case e.Kind == kv.Put:
		tx.Put(e.Key, e.Value, expiry)
	case e.Kind == kv.Create && kv.Type(e.Value[0]) != kv.Stream: // A stream may have been a feed's.
		tx.Create(e.Key, kv.Type(e.Value[0]), expiry)
	case whole && e.Kind == kv.PutElement:
		tx.Elements(e.Key).Put(e.Name, e.Value)
	case whole && e.Kind == kv.Renew:
		tx.Expire(e.Key, expiry)
	default:
		return whole && e.Kind == kv.Remove
	}
	return true
}
