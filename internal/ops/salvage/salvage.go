// Package salvage makes a backup from the directories of stopped nodes, and changes none of them.
// It is how a whole cluster moves to new machines, where copies of its directories would never count.
//
// It reads each directory's log several times, to choose each group's replica, to compare it with the others and to save it,
// so that it holds only one node's log in memory, and what that node's peers lack, however large the cluster is.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/wire"
)

// ErrTooFew means that the directories may lack acknowledged writes.
var ErrTooFew = errors.New("acknowledged writes may be missing")

// loadedAtOnce bounds the groups in memory, each of which takes twice its data.
var loadedAtOnce = min(runtime.GOMAXPROCS(0), 4)

// Options say how to salvage.
type Options struct {
	WitnessDirs []string // where the nodes' witnesses may be, beside the default place
	// AcceptLoss makes an unproven backup in place of ErrTooFew.
	AcceptLoss bool
	// Fenced lets it read a site that does not serve, although the other site may have later writes.
	Fenced   bool
	SealTo   *place.PublicKey // as in backup.Location
	Progress func(string)
}

// Salvage writes the newest log of each group into a new backup. Unless the manifest
// says that it is unproven, the backup has every write that these nodes' cluster had acknowledged when they stopped.
func Salvage(ctx context.Context, nodeDirs []string, backupDir string, o Options) (*backup.Manifest, error) {
	if contents, _ := disk.Look(files, storeOf(backupDir)); contents.Used {
		return nil, fmt.Errorf("%s is a node's directory; the last argument must be a new directory for the backup", backupDir)
	}
	started := time.Now().UTC()
	s := &survey{Options: o}
	defer s.unlock()
	if err := s.readAll(ctx, nodeDirs); err != nil {
		return nil, err
	}
	if _, err := s.verdict(); err != nil {
		return nil, err
	}
	if err := s.compareAll(ctx); err != nil {
		return nil, err
	}
	m := &backup.Manifest{Level: s.layout.Level, Cluster: s.dirs[0].Cluster, FormerIDs: s.layout.RecordedIDs(), Started: started, Groups: len(s.groups), Salvaged: true}
	return m, backup.Write(ctx, backup.Location{Where: backupDir, SealTo: o.SealTo}, m, func(w *backup.Writer) (err error) {
		if err := s.saveAll(ctx, w); err != nil {
			return err
		}
		m.Unproven, err = s.verdict() // again, as a damaged snapshot may have left only an older log
		return err
	})
}

func (s *survey) saveAll(ctx context.Context, w *backup.Writer) error {
	for _, g := range s.groups {
		for !g.saved && g.newest() != nil {
			if err := s.saveFrom(ctx, g.newest().dir, w); err != nil {
				return err
			}
		}
	}
	for _, id := range w.Lacking() {
		s.group(id).lacksSlots = true
	}
	return nil
}

// saveFrom saves the groups whose newest replica is in the directory.
func (s *survey) saveFrom(ctx context.Context, dir *directory, w *backup.Writer) error {
	stopped, err := disk.Read(storeOf(dir.path), s.WitnessDirs)
	if err != nil {
		return err
	}
	stored := map[placement.GroupID]*consensus.Stored{}
	for _, replica := range stopped.Replicas {
		stored[replica.Group] = replica
	}
	savers, ctx := errgroup.WithContext(ctx)
	savers.SetLimit(loadedAtOnce)
	for _, g := range s.groups {
		chosen := g.newest()
		if g.saved || chosen == nil || chosen.dir != dir {
			continue
		}
		savers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			if stored[g.id] == nil || stored[g.id].LogEnd() != chosen.End {
				return errChanged(dir)
			}
			state, err := stopped.StateAtEnd(stored[g.id])
			if err == nil {
				defer state.Close()
			}
			switch {
			case errors.Is(err, wire.ErrDamaged):
				s.Progress(fmt.Sprintf("looking for another copy of group %d: %v", g.id, err))
				chosen.unreadable = true
				return nil
			case err != nil:
				return err
			case state.Mode() != kv.Open && !s.Fenced:
				return errors.New("the site is fenced or is a standby, so the other site may have later writes; salvage that one, or add --fenced")
			case state.Restoration().Closed:
				return errors.New("the cluster's own restore had not finished, so use the backup that it was restored from")
			}
			g.saved, g.mirror = true, state.Mode() == kv.Mirror
			g.unseeded = g.mirror && !state.Duty().Seeded
			frozen := state.Freeze()
			defer frozen.End()
			return w.Add(g.id, frozen, chosen.End.Term)
		})
	}
	return savers.Wait()
}

func errChanged(dir *directory) error { return fmt.Errorf("%s has changed meanwhile", dir.path) }
