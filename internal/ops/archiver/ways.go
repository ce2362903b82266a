package archiver

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/place"
)

const (
	// detoursMax is how many other nodes are tried for one write.
	detoursMax = 4
	mendEvery  = 2 * time.Second
)

// ways lead to the place of one history. While the node's own has failed it goes through another node, so the archive needs only one that can write (A13).
type ways struct {
	own     *site
	trouble trouble // It is empty unless the node's own way has failed since it last passed a trial.
	log     *slog.Logger
	// others returns the nodes that may be asked, and through returns the place as one of them reaches it.
	others  func() []placement.NodeID
	through func(placement.NodeID) place.Place
	via     atomic.Uint64 // This node has served last.
}

func (a *Archiver) openWays(m *placement.Map) *ways {
	w := &ways{log: a.Log}
	w.own = openSite(m, w.failed)
	w.others = func() (ids []placement.NodeID) {
		v := a.Member.View()
		for _, n := range v.Map.Present() {
			if n.ID != v.Self && !v.Peer(n.ID).Down && v.Map.Level.PoolsArchiveWork() {
				ids = append(ids, n.ID)
			}
		}
		return ids
	}
	w.through = func(id placement.NodeID) place.Place {
		return detour{w.own.where, historyOf(m), a.Member.ToArchiver(id)}
	}
	return w
}

func (w *ways) failed(err error) { w.trouble.note(w.log, err) }

func (w *ways) checkOwn(ctx context.Context) error {
	err := w.own.check(ctx)
	if err != nil && ctx.Err() == nil {
		w.failed(err)
	}
	return err
}

// reach returns a site in which it has just found the cluster's label (A6). If there is none, its error is that of the node's own way.
func (w *ways) reach(ctx context.Context) (*site, error) {
	if w.trouble.text() == "" {
		err := w.checkOwn(ctx)
		if err == nil {
			return w.own, nil
		}
		return w.detourOr(ctx, func() error { return err })
	}
	return w.detourOr(ctx, func() error { return w.checkOwn(ctx) })
}

// detourOr falls back on the node's own way, if that has no error.
func (w *ways) detourOr(ctx context.Context, ownError func() error) (*site, error) {
	others := w.others()
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	if i := slices.Index(others, placement.NodeID(w.via.Swap(0))); i > 0 {
		others[0], others[i] = others[i], others[0]
	}
	for _, id := range others[:min(len(others), detoursMax)] {
		s := *w.own
		s.place = w.through(id)
		if err := s.check(ctx); err == nil {
			w.via.Store(uint64(id))
			return &s, nil
		} else if errors.Is(err, context.DeadlineExceeded) { // The next would take as long, if the place hangs for all.
			break
		}
	}
	if err := ownError(); err != nil {
		return nil, err
	}
	return w.own, nil
}

// mend ends the trouble once the node's own way works again. No write waits for that.
func (w *ways) mend(ctx context.Context) {
	for pause.For(ctx, mendEvery) {
		if w.trouble.text() == "" {
			continue
		}
		if err := w.own.try(ctx, findTimeout); ctx.Err() == nil {
			w.trouble.note(w.log, err)
		}
	}
}
