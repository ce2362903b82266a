package archiver

import (
	"context"
	"log/slog"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/archiving"
)

const (
	pruneEveryMax = time.Minute
	deletesAtOnce = 8
)

func (s *sealing) prune(ctx context.Context) {
	for prunedAt := time.Now(); pause.Until(ctx, pause.Beat(time.Second)); {
		if period := s.Member.View().Map.Settings.ArchivePeriod(); period != 0 && time.Since(prunedAt) >= min(period/4, pruneEveryMax) {
			s.pruneTrouble.settle(ctx, s.Log, s.pruneOnce(ctx, period))
			prunedAt = time.Now()
		}
	}
}

// pruneOnce removes what the newest manifest has given up, and finds what the next can give up.
func (s *sealing) pruneOnce(ctx context.Context, period time.Duration) error {
	newest := s.newest()
	if newest == nil {
		return nil
	}
	site, err := s.ways.reach(ctx)
	if err != nil {
		return err
	}
	expiry, err := archiving.FindExpiry(site.catalog(ctx), newest, period)
	if err != nil {
		return err
	}
	s.withSealer(func(sealer *archiving.Sealer) { sealer.Expire(expiry) })
	garbage, err := archiving.FindGarbage(site.catalog(ctx), newest, period)
	if err != nil {
		return err
	}
	for _, f := range garbage {
		if err := site.remove(ctx, s.Log, f); err != nil {
			return err
		}
	}
	return nil
}

// remove takes the manifests first, from the last, and the entry in the index last. So what is left can be read, and is found again.
func (s *site) remove(ctx context.Context, log *slog.Logger, f archive.Folder) error {
	shelf := s.catalog(ctx)
	manifests, err := shelf.Names(f.Manifests())
	if err != nil {
		return err
	}
	for _, name := range slices.Backward(manifests) {
		if err := s.place.Delete(ctx, name); err != nil {
			return err
		}
	}
	objects, err := shelf.Names(f.Data())
	if err != nil {
		return err
	}
	var deletes errgroup.Group
	deletes.SetLimit(deletesAtOnce)
	for _, name := range objects {
		deletes.Go(func() error { return s.place.Delete(ctx, name) })
	}
	if err := deletes.Wait(); err != nil {
		return err
	}
	for _, prefix := range []string{f.Manifests(), f.Data()} {
		if err := s.place.DeleteUnfinished(ctx, prefix); err != nil && ctx.Err() == nil { // A bucket needs rights of its own for that, and pruning must go on without them.
			log.Warn("cannot remove what killed nodes may have left of their uploads to the archive", "reason", err)
		}
		_ = s.place.Delete(ctx, path.Clean(prefix)) // In a file system it is a directory.
	}
	return s.place.Delete(ctx, f.Index())
}
