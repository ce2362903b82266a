package archiver

import (
	"cmp"
	"context"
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
	// catchUpTimeout is how long turning the archive off waits for it.
	catchUpTimeout = 7 * time.Second
)

// A trial has a node find the label in a place, and write there.
type trial struct {
	Place  string `json:"place"`
	Signer string `json:"signer"` // Its map may not have this yet.
}

// Vet fails unless the nodes could write the archive that an assignment asks for. It labels a place that is new, and has an archive that is to end catch up.
func (a *Archiver) Vet(ctx context.Context, set controller.Assignment, acceptLoss bool) error {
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
	where, key := next.Settings.Archive, next.Settings.ArchiveKey
	if set.Name == placement.ArchiveKeySetting && key != "" {
		if _, err := place.ParsePublicKey(key); err != nil {
			return err
		}
	}
	switch {
	case set.Name == placement.ArchiveSetting && where != "":
		return a.prepare(ctx, where, where == was.Archive)
	case acceptLoss || !next.Site.Open(): // A standby writes no archive.
	case where != "" && key != was.ArchiveKey:
		if err := a.prepare(ctx, where, true); err != nil {
			return fmt.Errorf("%w; a new key would end the present history, and lose what the nodes hold for it; if you want that, give --accept-loss", err)
		}
	case where == "" && was.Archive != "":
		return a.awaitCaughtUp(ctx)
	}
	return nil
}

// awaitCaughtUp fails unless the archive gets every write that has been acknowledged so far, or the cluster has given up its place for good.
func (a *Archiver) awaitCaughtUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	var now time.Time
	state := "This node has yet to hear how it stands."
	for pause.For(ctx, leadCheckEvery) {
		s := a.shipping.Load()
		if s == nil || !s.isCurrent() {
			continue
		}
		if now.IsZero() {
			if now = s.store.AgreedTime(); errors.Is(s.ways.own.check(ctx), errGivenUp) {
				return nil
			}
		}
		o := s.overview()
		if state = o.String(); o.Through.After(now) {
			return nil
		}
	}
	return fmt.Errorf("the archive lacks the latest writes, so it stays on. %s Try again once it has caught up, or give --accept-loss to end it without them", state)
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
	if err := a.claim(ctx, t, m, inUse); err != nil {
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
	return openSite(&placement.Map{Cluster: a.Member.View().Map.Cluster, Settings: placement.Settings{Archive: t.Place}, Archive: placement.Archive{Signer: t.Signer}}, func(error) {})
}

// claim labels the place, unless it is this cluster's already.
func (a *Archiver) claim(ctx context.Context, t *trial, m *placement.Map, inUse bool) error {
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	s := a.siteFor(t)
	if err := s.check(ctx); !errors.Is(err, errNoLabel) {
		return err
	}
	if _, err := place.Read(ctx, s.place, place.BackupManifest); err == nil {
		return fmt.Errorf("%s holds a backup; name another place", s.where)
	}
	histories, err := s.catalog(ctx).Histories()
	if err != nil {
		return err
	}
	last, err := lastWritten(s.catalog(ctx), histories) // Its signature shows whether the place is this cluster's.
	if err != nil {
		return err
	} else if last == nil && len(histories) > 0 {
		return fmt.Errorf("%s holds an archive that has lost its label, %s, and cannot be shown to be this cluster's; name another place", s.where, archive.LabelName)
	}
	if inUse && (last == nil || last.History != historyOf(m)) { // It has been emptied, so no manifest may rest on what it had.
		if err := a.endHistory(ctx, m.Archive.History); err != nil {
			return err
		}
	}
	if err := s.place.Create(ctx, archive.LabelName, s.label.Encode()); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return s.check(ctx)
}
