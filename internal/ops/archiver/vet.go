package archiver

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/place"
)

const (
	// trialTimeout is spent twice at most, within the ten seconds for which an operator's program waits.
	trialTimeout = 4 * time.Second
	trialsAtOnce = 256
	// catchUpTimeout is how long turning the archive off waits for it. One whose place has failed must not stay on for that reason.
	catchUpTimeout = 5 * time.Second
)

// A trial has a node find the label in a place, and write there.
type trial struct {
	Place  string `json:"place"`
	Signer string `json:"signer"` // Its map may not have this yet.
}

// Vet fails unless the nodes could write the archive that an assignment asks for. It labels a place that is new, and lets an archive that is to end catch up.
func (a *Archiver) Vet(ctx context.Context, set controller.Assignment) error {
	setting, err := placement.FindSetting(set.Name)
	if err != nil || set.Name != placement.ArchiveSetting && set.Name != placement.ArchiveKeySetting {
		return nil // The controller judges it.
	}
	next := a.Member.View().Map.Next()
	if next.Level.HasMarks() { // Gossip may not yet have brought the key that was set a moment ago.
		latest, err := a.Member.ChangeMap(ctx, controller.Change{Read: true})
		if err != nil {
			return err
		}
		next = latest.Next()
	}
	was := next.Settings
	if err := setting.Set(next, set.Value); err != nil {
		return err
	}
	switch where, key := next.Settings.Archive, next.Settings.ArchiveKey; {
	case set.Name == placement.ArchiveKeySetting && key != "":
		_, err := place.ParsePublicKey(key)
		return err
	case set.Name == placement.ArchiveSetting && where != "":
		return a.prepare(ctx, where, where == was.Archive)
	case where == "" && was.Archive != "":
		a.awaitCaughtUp(ctx)
	}
	return nil
}

// awaitCaughtUp returns once the archive has every write that has been acknowledged so far, or has had its time.
func (a *Archiver) awaitCaughtUp(ctx context.Context) {
	s := a.shipping.Load()
	if s == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for now := s.store.AgreedTime(); !s.overview().Through.After(now); {
		if !pause.For(ctx, leadCheckEvery) {
			a.Log.Warn("the archive is turned off before it has caught up", "through", s.overview().Through)
			return
		}
	}
}

func (a *Archiver) prepare(ctx context.Context, where string, inUse bool) error {
	if err := place.Check(where); err != nil {
		return err
	}
	if !place.IsS3(where) && !filepath.IsAbs(where) {
		return fmt.Errorf("archive must be off, s3://bucket/prefix, or the absolute path of a directory that all nodes share, and not %q", where)
	}
	m, err := a.Member.ChangeMap(ctx, controller.Change{Signer: newSeed()})
	if err != nil {
		return err
	}
	t := &trial{where, m.Archive.Signer}
	if err := within(ctx, where, func(ctx context.Context) error { return a.claim(ctx, t, m, inUse) }); err != nil {
		return fmt.Errorf("%s cannot keep the archive: %w", m.Node(a.Member.View().Self).Name, err)
	}
	nodes := m.Present()
	failures := make([]error, len(nodes))
	var trials errgroup.Group
	trials.SetLimit(trialsAtOnce)
	for i, n := range nodes {
		trials.Go(func() error {
			l := &link{Archiver: a, to: n.ID}
			defer l.line.HangUp()
			if _, err := l.ask(ctx, question{Trial: t}, trialTimeout+time.Second/2); err != nil && !errors.Is(err, errDown) {
				failures[i] = fmt.Errorf("%s cannot keep the archive: %w", n.Name, err)
			}
			return nil
		})
	}
	_ = trials.Wait() // Their errors are in failures.
	return cmp.Or(failures...)
}

func (a *Archiver) siteFor(t *trial) *site {
	return openSite(&placement.Map{Cluster: a.Member.View().Map.Cluster, Settings: placement.Settings{Archive: t.Place}, Archive: placement.Archive{Signer: t.Signer}})
}

// claim labels the place, unless it is this cluster's already.
func (a *Archiver) claim(ctx context.Context, t *trial, m *placement.Map, inUse bool) error {
	s := a.siteFor(t)
	if err := s.check(ctx); !errors.Is(err, errNoLabel) {
		return err
	}
	if _, err := place.Read(ctx, s.place, place.BackupManifest); err == nil {
		return fmt.Errorf("%s holds a backup; name another place", s.where)
	}
	if folders, err := s.catalog(ctx).Folders(); err != nil {
		return err
	} else if len(folders) > 0 {
		return fmt.Errorf("%s holds an archive that has lost its label, %s; name another place", s.where, archive.LabelName)
	}
	if inUse { // It has been emptied, so no manifest may rest on what it had.
		if err := a.endHistory(ctx, m.Archive.History); err != nil {
			return err
		}
	}
	if err := s.place.Create(ctx, archive.LabelName, s.label.Encode()); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return s.check(ctx)
}

// try does what writing and pruning will need.
func (a *Archiver) try(ctx context.Context, t *trial) error {
	s := a.siteFor(t)
	return within(ctx, s.where, func(ctx context.Context) error {
		if err := s.check(ctx); err != nil {
			return err
		}
		name := "trial-" + rand.Text()
		if err := s.place.Create(ctx, name, nil); err != nil {
			return err
		}
		again := s.place.Create(ctx, name, nil)
		if again == nil {
			again = fmt.Errorf("%s overwrites an object that is to be written only if it is absent, and the archive relies on that", s.where)
		} else if errors.Is(again, fs.ErrExist) {
			again = nil
		}
		return cmp.Or(again, s.place.Delete(ctx, name))
	})
}

// within gives up on work that takes too long, even if that is stuck in a file system which heeds no context.
func within(ctx context.Context, where string, work func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- work(ctx) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%s has not answered within %v", where, trialTimeout)
	}
}
