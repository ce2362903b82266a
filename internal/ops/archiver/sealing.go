package archiver

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/archiving"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// leadCheckEvery is short, since every group's cut waits for a new leader of group 0.
const leadCheckEvery = 50 * time.Millisecond

// sealing is the node's work on one history while it leads group 0.
type sealing struct {
	*shipping
	id       placement.SealerID
	fleet    uint64       // Only the goroutine that writes manifests uses it.
	cutAt    atomic.Int64 // This is the last cut's Time.
	pollers  map[placement.NodeID]wake
	reported wake
	heardAt  sync.Map // Its keys are the addresses from which nodes have answered.

	sealerMu sync.Mutex
	sealer   *archiving.Sealer

	manifestTrouble, pruneTrouble trouble
}

func (s *shipping) leadsMeta() bool {
	v := s.Member.View()
	return v.Leaders[placement.Meta] == v.Self
}

func (s *shipping) sealWhileLeading(ctx context.Context) {
	for pause.Until(ctx, pause.Beat(leadCheckEvery)) {
		if m := s.Member.View().Map; s.leadsMeta() && m.Archive.History == string(s.history) {
			(&sealing{shipping: s, id: newSealerID(), pollers: map[placement.NodeID]wake{}, reported: newWake(), sealer: archiving.NewSealer(m)}).run(ctx)
		}
	}
}

func (s *sealing) withSealer(do func(*archiving.Sealer)) {
	s.sealerMu.Lock()
	defer s.sealerMu.Unlock()
	do(s.sealer)
}

// newest returns the last manifest that has been written, or nil.
func (s *sealing) newest() (m *archive.Manifest) {
	s.withSealer(func(sealer *archiving.Sealer) { m = sealer.Newest() })
	return m
}

// run issues cuts whether or not the place works, since splits and merges wait for them.
func (s *sealing) run(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if s.recallLastCut(ctx) != nil {
		return
	}
	go s.writeManifests(ctx)
	go s.prune(ctx)
	go s.watchHistories(ctx)
	go s.watchObjects(ctx)
	for s.leadsMeta() {
		if s.cut(ctx); !pause.Until(ctx, pause.Beat(controller.CutEvery)) {
			return
		}
	}
}

func (s *sealing) cut(ctx context.Context) {
	var progress marks.Progress
	s.withSealer(func(sealer *archiving.Sealer) { progress = sealer.Progress(s.now()) })
	cut, m, issued := s.Member.Cut(ctx, progress)
	if !issued {
		return
	}
	s.cutAt.Store(cut.Time)
	pages, err := s.pagesBefore(ctx, cut)
	if err != nil {
		return
	}
	var nodes []placement.NodeID
	s.withSealer(func(sealer *archiving.Sealer) { nodes = sealer.Issued(cut, pages, m, s.store.Monotonic()) })
	for _, id := range nodes {
		if s.pollers[id] == nil {
			s.pollers[id] = newWake()
			go s.poll(ctx, id, s.pollers[id])
		}
		s.pollers[id].signal()
	}
}

// pagesBefore returns none unless the sealer needs them.
func (s *sealing) pagesBefore(ctx context.Context, cut marks.Cut) (marks.Pages, error) {
	var lacks bool
	if s.withSealer(func(sealer *archiving.Sealer) { lacks = sealer.LacksPages(cut) }); !lacks {
		return nil, nil
	}
	pages := make(chan marks.Pages, 1)
	if err := s.store.Visit(ctx, func(e *engine.Engine) { pages <- archiving.PagesOf(e.Group) }); err != nil {
		return nil, err
	}
	return <-pages, nil
}

// poll keeps one node up to date. It skips cuts while the node is slow, since a later mark does as well.
func (s *sealing) poll(ctx context.Context, id placement.NodeID, due wake) {
	l := &link{Archiver: s.Archiver, to: id}
	defer l.line.HangUp()
	for due.await(ctx) {
		var p *archiving.Poll
		s.withSealer(func(sealer *archiving.Sealer) { p = sealer.Poll(id, s.store.Monotonic()) })
		if own := cmp.Or(s.manifestTrouble.text(), s.pruneTrouble.text()); own != "" {
			v := s.Member.View()
			p.Status.Trouble = v.Map.Node(v.Self).Name + ": " + own
		}
		a, err := l.ask(ctx, question{Poll: p}, pollTimeout)
		s.withSealer(func(sealer *archiving.Sealer) {
			if err == nil && a.Report != nil {
				s.heardAt.Store(a.From, true)
				sealer.Hear(id, a.Report, s.now(), s.store.Monotonic())
			} else {
				sealer.Silent(id)
			}
		})
		s.reported.signal()
	}
}

func (s *sealing) writeManifests(ctx context.Context) {
	for ctx.Err() == nil {
		if !s.manifestTrouble.settle(ctx, s.Log, s.resume(ctx)) {
			continue
		}
		for s.reported.await(ctx) && pause.For(ctx, reportsGather) {
			err := s.writeManifest(ctx)
			if errors.Is(err, fs.ErrExist) {
				break
			} else if !errors.Is(err, errNothingDue) {
				s.manifestTrouble.settle(ctx, s.Log, err)
			}
		}
	}
}

// reportsGather lets the reports of one poll come in together.
const reportsGather = 20 * time.Millisecond

var errNothingDue = errors.New("no manifest is due")

func (s *sealing) resume(ctx context.Context) error {
	site, err := s.ways.reach(ctx)
	if err != nil {
		return err
	}
	catalog := site.catalog(ctx)
	histories, err := s.checkHistories(ctx, catalog)
	if err != nil {
		return err
	}
	newest, err := catalog.Newest(s.history)
	if errors.Is(err, archive.ErrSignature) {
		return cmp.Or(s.beginAgain(ctx, err), err)
	} else if err != nil {
		return err
	}
	if err := s.enlist(ctx, newest); err != nil {
		return err
	}
	last := newest
	if last == nil {
		if last, err = lastWritten(catalog, histories); err != nil {
			return err
		}
	}
	elsewhere := s.checkFleet(ctx, last)
	if elsewhere == nil {
		s.withSealer(func(sealer *archiving.Sealer) { sealer.Resume(newest) })
	}
	if newest == nil && last != nil {
		err = s.awaitStillness(ctx, catalog, last) // The nodes store their bases meanwhile.
	}
	return cmp.Or(err, elsewhere)
}

func (s *sealing) writeManifest(ctx context.Context) error {
	var next *archiving.Composition
	var broken archiving.Break
	s.withSealer(func(sealer *archiving.Sealer) { next, broken = sealer.Compose(time.Since(s.began)), sealer.Broken() })
	if broken == archiving.WentBack {
		return s.giveUp(ctx, string(broken))
	} else if broken != "" {
		s.Log.Warn("the archive begins a new history", "reason", broken)
		return s.endHistory(ctx, string(s.history))
	}
	if next == nil {
		return errNothingDue
	}
	next.Sealer, next.FormerIDs = s.id, s.Member.View().Map.RecordedIDs()
	if v := s.Member.View(); v.Map.Level.ListsArchivers() {
		if s.fleet == 0 { // The upgrade has been finished since this sealer began.
			if err := s.checkFleet(ctx, nil); err != nil {
				return err
			}
		}
		next.Nodes, next.Fleet, next.Lost, next.OtherSite = addressesIn(v), s.fleet, v.Map.Lost, v.Map.Site.Other
		for _, n := range v.Map.Present() {
			next.Clients = append(next.Clients, v.Peer(n.ID).Client)
		}
	}
	site, err := s.ways.reach(ctx)
	if err != nil {
		return err
	}
	if err = site.create(ctx, next.Manifest); err == nil {
		s.withSealer(func(sealer *archiving.Sealer) { sealer.Written(next, time.Since(s.began)) })
	}
	return err
}

func (a *Archiver) endHistory(ctx context.Context, history string) error {
	_, err := a.Member.ChangeMap(ctx, controller.Change{Leave: &placement.HistoryEnd{History: history, At: time.Now().UnixMilli()}})
	return err
}
