package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/ops/place"
)

// Every later cut rests on all the manifests since the oldest base, and on their objects. This file finds those that the place has lost (A14).

const (
	auditEvery = 10 * time.Second
	// An audit reads so many of the manifests that have come since the last, and so many older ones.
	auditNewMax, auditOldMax = 32, 16
	// settledAfter is how many manifests later an object is looked for. A shared directory may take a minute to list another node's.
	settledAfter = archive.FolderManifests
)

var errLost = errors.New("the place has lost an object that later cuts would need")

// An audit goes through a history a little at a time.
type audit struct {
	seen archive.Number // The manifests up to here have been read once.
	old  archive.Number // This goes round all that are needed.
}

// step returns errLost if it finds that the cuts after the newest manifest could not be restored.
func (a *audit) step(c archive.Catalog, list func(prefix string) ([]place.Object, error), newest *archive.Manifest) error {
	listings := map[string][]place.Object{}
	check := func(n archive.Number) error {
		if n < newest.From || n > newest.Number {
			return nil
		}
		name := newest.History.Manifest(n)
		stored, err := c.Read(name)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %s", errLost, name)
		} else if err != nil {
			return err
		}
		m, err := c.Label.Verify(name, stored)
		if err != nil {
			return fmt.Errorf("%w: %w", errLost, err)
		} else if n+settledAfter > newest.Number {
			return nil
		}
		for _, o := range neededOf(m, newest.From) {
			folder := path.Dir(o.Name) + "/"
			if listings[folder] == nil {
				if listings[folder], err = list(folder); err != nil {
					return err
				}
			}
			i, found := slices.BinarySearchFunc(listings[folder], o.Name, func(listed place.Object, name string) int { return cmp.Compare(listed.Name, name) })
			if !found {
				return fmt.Errorf("%w: %s", errLost, o.Name)
			} else if has := listings[folder][i].Bytes; has != o.Bytes {
				return fmt.Errorf("%w: %s has %d bytes, and not %d", errLost, o.Name, has, o.Bytes)
			}
		}
		return nil
	}
	due := []archive.Number{newest.From}
	for n := newest.Number; n > a.seen && n+auditNewMax > newest.Number; n-- {
		due = append(due, n, max(n, settledAfter)-settledAfter)
	}
	old := a.old
	if old <= newest.From || old > newest.Number {
		old = newest.From
	}
	for n := range archive.Number(auditOldMax) {
		due = append(due, old+n)
	}
	slices.Sort(due)
	for _, n := range slices.Compact(due) {
		if err := check(n); err != nil {
			return err
		}
	}
	a.seen, a.old = newest.Number, old+auditOldMax
	return nil
}

// neededOf returns a manifest's objects, but for bases that later ones have replaced, which may have been pruned.
func neededOf(m *archive.Manifest, from archive.Number) (all []archive.Object) {
	for _, p := range m.Pieces {
		all = append(all, p.Object)
	}
	for _, b := range m.Bases {
		if b.Name != "" && b.From >= from {
			all = append(all, b.Object)
		}
	}
	return all
}

func (s *sealing) watchObjects(ctx context.Context) {
	var a audit
	for pause.For(ctx, auditEvery) {
		_ = s.auditOnce(ctx, &a) // The manifests report a place that fails.
	}
}

func (s *sealing) auditOnce(ctx context.Context, a *audit) error {
	newest := s.newest()
	if newest == nil {
		return nil
	}
	site, err := s.ways.reach(ctx)
	if err != nil {
		return err
	}
	lost := a.step(site.catalog(ctx), func(prefix string) ([]place.Object, error) { return site.place.List(ctx, prefix) }, newest)
	if !errors.Is(lost, errLost) {
		return lost
	}
	if err := site.check(ctx); err != nil { // A directory may have been unmounted meanwhile.
		return err
	}
	if now, err := site.catalog(ctx).Newest(s.history); err == nil && now != nil && now.Floor > newest.From { // It may have been pruned meanwhile.
		return nil
	}
	return s.beginAgain(ctx, lost)
}

// beginAgain ends a history of which the place has lost or damaged a part.
func (s *sealing) beginAgain(ctx context.Context, lost error) error {
	s.Log.Error("the archive begins a new history, and some of the last one's times cannot be restored; run 'tappet restore --verify'", "place", s.ways.own.where, "reason", lost)
	return s.endHistory(ctx, string(s.history))
}
