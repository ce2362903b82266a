package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
)

// CheckObjects reads every object that the archive's times can need, and returns their number and their size.
func (a *Archive) CheckObjects(ctx context.Context) (objects int, bytes int64, _ error) {
	stretches, err := a.stretches(ctx, Times{})
	if err = cmp.Or(a.Flaws(), err); err != nil {
		return 0, 0, err
	}
	told := time.Now()
	for _, s := range stretches {
		h, first, last := s.newest.History, s.first.listedIn.From, s.newest.Number
		for n := first; n <= last; n += batchManifests {
			batch, err := a.manifests(ctx, h, n, min(n+batchManifests-1, last))
			if err == nil {
				err = a.checkListed(ctx, batch)
			}
			if errors.Is(err, fs.ErrNotExist) { // The cluster may have pruned the oldest meanwhile.
				if now, again := a.catalog(ctx).Newest(h); again == nil && now != nil && now.Floor > n {
					n = now.Floor - batchManifests
					continue
				}
			}
			if err != nil {
				return 0, 0, err
			}
			for _, m := range batch {
				for _, o := range objectsOf(m) {
					objects, bytes = objects+1, bytes+o.Bytes
				}
			}
			if time.Since(told) > progressEvery {
				told = time.Now()
				a.progress(fmt.Sprintf("checked %d of %d manifests, with their objects", batch[len(batch)-1].Number+1-first, last+1-first))
			}
		}
	}
	return objects, bytes, nil
}

func objectsOf(m *archive.Manifest) (all []archive.Object) {
	for _, p := range m.Pieces {
		all = append(all, p.Object)
	}
	for _, b := range m.Bases {
		if b.Name != "" {
			all = append(all, b.Object)
		}
	}
	return all
}

func (a *Archive) checkListed(ctx context.Context, manifests []*archive.Manifest) error {
	var pieces []*archive.Piece
	for _, m := range manifests {
		for i := range m.Pieces {
			pieces = append(pieces, &m.Pieces[i])
		}
		for _, b := range m.Bases { // One at a time, since each is a whole group.
			state, err := a.readBase(ctx, b)
			if err != nil {
				return a.explain(err)
			}
			state.Close()
		}
	}
	return a.each(ctx, "pieces of the log", len(pieces), func(ctx context.Context, i int) error {
		_, err := a.readPiece(ctx, pieces[i])
		return err
	})
}
