package archiver

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A clone of a cluster has its id, its settings and its key, so the label cannot keep it out of the place. This file is rule A9 of spec/archive.md.

const (
	// stillFor is how long a new history watches the others before its first manifest. One that is being written gains a cut every second.
	stillFor        = 3 * time.Second
	cloneCheckEvery = time.Minute
)

var errGivenUp = errors.New("the cluster has given up its archive")

func newSealerID() placement.SealerID { return placement.SealerID(rand.Uint64() | 1) }

// giveUp has the cluster forget the key of the place's label, so that no node of it can write or prune there again.
func (s *sealing) giveUp(ctx context.Context, reason string) error {
	end := &placement.HistoryEnd{History: string(s.history), At: time.Now().UnixMilli(), Signer: newSeed()}
	m, err := s.Member.ChangeMap(ctx, controller.Change{Leave: end})
	if err != nil {
		return err
	}
	if m.Archive.Signer == end.Signer { // Otherwise the cluster had left the history already, and the later one may be its own.
		s.Log.Error("the cluster gives up its archive; set 'archive' to another place, or to off", "place", s.site.where, "reason", reason)
	}
	return errGivenUp
}

// enlist notes this sealer in the map before it writes. It fails if the newest manifest, which may be nil, is not from this cluster.
func (s *sealing) enlist(ctx context.Context, newest *archive.Manifest) error {
	turn := &placement.SealerTurn{History: string(s.history), Sealer: s.id}
	if newest != nil {
		turn.After = newest.Sealer
	}
	m, err := s.Member.ChangeMap(ctx, controller.Change{Seal: turn})
	if err == nil && !m.Archive.Allows(*turn) {
		return s.giveUp(ctx, "a clone of the cluster has written the newest manifest")
	}
	return err
}

// checkHistories fails if the place has a later history than the cluster's own, since a restore would take that one.
func (s *sealing) checkHistories(ctx context.Context) (all []archive.History, _ error) {
	all, err := s.site.catalog(ctx).Histories()
	if err == nil && len(all) > 0 && all[len(all)-1] > s.history {
		return nil, s.giveUp(ctx, "a clone of the cluster has begun a later history")
	}
	return all, err
}

func (s *sealing) watchHistories(ctx context.Context) {
	for pause.For(ctx, cloneCheckEvery) {
		finding, cancel := context.WithTimeout(ctx, findTimeout)
		_, _ = s.checkHistories(finding) // The manifests report a place that fails.
		cancel()
	}
}

// awaitStillness fails if the history before this one gains a cut that was issued after this sealer began. Its own cluster issues none by then.
func (s *sealing) awaitStillness(ctx context.Context, histories []archive.History) error {
	var before *archive.Manifest
	var err error
	for i := len(histories) - 1; i >= 0 && before == nil; i-- {
		if before, err = s.site.catalog(ctx).Newest(histories[i]); err != nil {
			return err
		}
	}
	since := s.store.AgreedTime()
	if before == nil || !pause.For(ctx, stillFor) {
		return ctx.Err()
	}
	after, err := s.site.catalog(ctx).Newest(before.History)
	if err == nil && after != nil && after.History != s.history && after.Latest.Mark > before.Latest.Mark && after.Latest.Time.After(since) {
		return s.giveUp(ctx, "a clone of the cluster is writing another history")
	}
	return err
}
