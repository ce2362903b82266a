package replay

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/ops/place"
)

// A reader finds the histories by the names of their own objects. The index only spares the writer such listings,
// and nothing would show that one of its empty objects is missing.

// unreadableMax is how many of a history's last manifests may fail before the whole of it is passed over.
const unreadableMax = 4

// A history is as much of one as can be read.
type history struct {
	name   archive.History
	newest *archive.Manifest // It is nil if none can be read.
	// flaw says why the last manifest cannot be read. What comes after newest is then unknown.
	flaw error
}

// hasCuts reports whether some time can be restored from it.
func (h history) hasCuts() bool {
	return h.newest != nil && h.newest.LatestIn != 0 && !h.newest.Latest.Until.Before(h.newest.Kept)
}

// findHistories returns those that have a manifest, the latest last.
func (a *Archive) findHistories(ctx context.Context) (all []history, _ error) {
	folders, err := a.place.Folders(ctx, "")
	if err != nil {
		return nil, err
	}
	for _, folder := range folders {
		h := history{name: archive.History(path.Clean(folder))}
		if !h.name.IsWellFormed() {
			continue
		}
		if err := a.readNewest(ctx, &h); err != nil {
			return nil, err
		}
		if h.newest != nil && h.newest.Level > format.Spoken.Newest {
			return nil, fmt.Errorf("the archive is of format level %d, and this program has %v; use the release that the cluster runs", h.newest.Level, format.Spoken)
		}
		if h.newest != nil || h.flaw != nil {
			all = append(all, h)
		}
	}
	return all, nil
}

// readNewest fails only if the place does.
func (a *Archive) readNewest(ctx context.Context, h *history) error {
	folders, err := a.place.Folders(ctx, h.name.Manifests())
	if err != nil {
		return err
	}
	tried := 0
	for _, folder := range slices.Backward(folders) {
		objects, err := a.place.List(ctx, folder)
		if err != nil {
			return err
		}
		for _, o := range slices.Backward(objects) {
			n, err := strconv.ParseUint(path.Base(o.Name), 10, 64)
			if err != nil { // Somebody else has left it there.
				continue
			}
			if h.newest, err = a.catalog(ctx).Manifest(h.name, archive.Number(n)); err == nil || ctx.Err() != nil {
				return ctx.Err()
			}
			if tried++; tried == 1 {
				h.flaw = fmt.Errorf("the end of %s cannot be read: %w", place.Path(a.place, string(h.name)), a.explain(err))
			} else if tried == unreadableMax {
				return nil
			}
		}
	}
	return nil
}

// Flaws returns an error if the end of some history cannot be read. The times that Spans lists can be restored all the same.
func (a *Archive) Flaws() (all error) {
	for _, h := range a.histories {
		all = errors.Join(all, h.flaw)
	}
	return all
}

// withCuts returns the newest manifest of each history from which some time can be restored, the latest history last.
func (a *Archive) withCuts() (all []*archive.Manifest) {
	for _, h := range a.histories {
		if h.hasCuts() {
			all = append(all, h.newest)
		}
	}
	return all
}
