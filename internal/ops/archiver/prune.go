package archiver

import (
	"context"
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
	var newest *archive.Manifest
	if s.withSealer(func(sealer *archiving.Sealer) { newest = sealer.Newest() }); newest == nil {
		return nil
	}
	if err := s.site.check(ctx); err != nil {
		return err
	}
	finding, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	folders, err := s.site.catalog(finding).Folders()
	if err != nil {
		return err
	}
	expiry, err := archiving.FindExpiry(s.site.catalog(finding), newest, period)
	if err != nil {
		return err
	}
	s.withSealer(func(sealer *archiving.Sealer) { sealer.Expire(expiry) })
	for _, f := range archiving.Garbage(folders, newest) {
		if err := s.site.remove(ctx, f); err != nil {
			return err
		}
	}
	return nil
}

// remove takes the manifests first, from the last, and the entry in the index last. So what is left can be read, and is found again.
func (s *site) remove(ctx context.Context, f archive.Folder) error {
	ctx, cancel := context.WithTimeout(ctx, 10*findTimeout)
	defer cancel()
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
		_ = s.place.Delete(ctx, path.Clean(prefix)) // In a file system it is a directory, which stays if a node was killed while it wrote there.
	}
	return s.place.Delete(ctx, f.Index())
}
