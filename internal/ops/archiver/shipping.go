package archiver

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/archiving"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/poll"
)

const (
	// markPatience is how long a report waits for its groups to commit the mark. Those that take longer are in a later report.
	markPatience = 120 * time.Millisecond
	// silenceMax is how long the node goes without a poll before it takes group 0 for the cause.
	silenceMax = 3 * time.Second
	// routineBytesPerSecond keeps a base that no cut waits for to a fraction of a core.
	routineBytesPerSecond = 32 << 20
)

// shipping is the node's work on one history.
type shipping struct {
	*Archiver
	store   Store
	ways    *ways
	history archive.History
	began   time.Time

	polled, spooled, baseWanted wake
	unpolled                    atomic.Bool // See storeUnpolled.
	collecting                  sync.Mutex  // A draft that is closed is in the spool before the next is.

	mu       sync.Mutex // The engine's loop takes it too, so nothing slow is done under it.
	shipper  *archiving.Shipper
	status   archiving.Status
	statusAt time.Time

	pieceTrouble, baseTrouble trouble
}

func newShipping(a *Archiver, store Store, m *placement.Map) *shipping {
	h := historyOf(m)
	return &shipping{
		Archiver: a, store: store, ways: a.openWays(m), history: h, began: time.Now(), statusAt: time.Now(),
		polled: newWake(), spooled: newWake(), baseWanted: newWake(), shipper: archiving.NewShipper(h, rand.Uint64(), a.RoomBytes()),
	}
}

func (s *shipping) isCurrent() bool {
	m := s.Member.View().Map
	return m.IssuesMarks() && m.Archive.History == string(s.history)
}

func (s *shipping) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

// answer has the node's groups log a poll's mark.
func (s *shipping) answer(ctx context.Context, p *archiving.Poll) (report *archiving.Report) {
	heardAt := s.store.Monotonic()
	if p.Window.Mark != 0 {
		s.keepWindow(ctx, p)
	}
	status, self := s.store.Status(), s.Member.View().Self
	mayLead := func(id placement.GroupID) bool { // During an election, the request waits for its outcome.
		i, hosted := slices.BinarySearchFunc(status.Groups, id, func(g group.Status, id placement.GroupID) int { return cmp.Compare(g.Group, id) })
		return hosted && (status.Groups[i].Leader == self || status.Groups[i].Leader == 0)
	}
	var requests []*group.Request
	s.locked(func() {
		if requests = s.shipper.Hear(p, mayLead); p.History == s.history {
			s.noteStatus(p.Status)
		}
	})
	select {
	case <-s.submit(p, requests):
	case <-time.After(markPatience):
	}
	s.locked(func() { report = s.shipper.Report(p, heardAt, s.store.Monotonic()) })
	report.Trouble = cmp.Or(s.ways.trouble.text(), s.pieceTrouble.text(), s.baseTrouble.text())
	s.polled.signal()
	return report
}

// keepWindow returns once the poll's window has closed. If the engine is too slow for that, the cut is only loose.
func (s *shipping) keepWindow(ctx context.Context, p *archiving.Poll) {
	ctx, cancel := context.WithTimeout(ctx, controller.CutEvery)
	defer cancel()
	expected := make(chan bool, 1)
	err := s.store.Visit(ctx, func(e *engine.Engine) { s.locked(func() { expected <- s.shipper.Expect(p, e.Monotonic(), e.Group) }) })
	if err == nil && <-expected && pause.For(ctx, p.Window.Until-s.store.Monotonic()) {
		_ = s.store.Visit(ctx, func(e *engine.Engine) { s.locked(func() { s.shipper.Attest(p, e.Group) }) })
	}
}

// noteStatus keeps the later times, since a new sealer may not have read the archive yet.
func (s *shipping) noteStatus(heard archiving.Status) {
	if heard.Through.Before(s.status.Through) {
		heard.Through, heard.Since = s.status.Through, s.status.Since
	}
	s.status, s.statusAt = heard, time.Now()
}

// submit returns a channel that is closed once all the requests have ended, which each does by its deadline.
func (s *shipping) submit(p *archiving.Poll, requests []*group.Request) <-chan struct{} {
	ended := make(chan struct{})
	var all sync.WaitGroup
	for _, req := range requests {
		answered := make(group.Signal, 1)
		req.Caller = answered
		all.Go(func() {
			<-answered
			s.locked(func() { s.shipper.Marked(p, req) })
		})
	}
	s.store.Submit(requests...)
	go func() {
		all.Wait()
		close(ended)
	}()
	return ended
}

// awaitPoll does not wait long, since the logs move on while group 0 has no leader.
func (s *shipping) awaitPoll(ctx context.Context) bool {
	waiting, cancel := context.WithTimeout(ctx, controller.CutEvery*3/2)
	defer cancel()
	s.polled.await(waiting)
	return ctx.Err() == nil
}

// collect moves what the logs have gained towards the spool.
func (s *shipping) collect(ctx context.Context) {
	s.collecting.Lock()
	defer s.collecting.Unlock()
	s.locked(func() { s.shipper.SetRoom(s.RoomBytes()) })
	for more := true; more; {
		if s.store.Visit(ctx, func(e *engine.Engine) { s.locked(func() { more = s.shipper.Collect(e.Map, e.Group) }) }) != nil {
			return
		}
		var draft *archiving.Draft
		if s.locked(func() { draft = s.shipper.Close(time.Since(s.began), more) }); draft != nil {
			s.spool(draft)
		}
	}
	s.spooled.signal()
	s.baseWanted.signal()
}

func (s *shipping) spool(draft *archiving.Draft) {
	var sealed bytes.Buffer
	if err := s.ways.own.key.Seal(&sealed, func(w io.Writer) error { return draft.Write(courteous(w)) }); err != nil {
		s.pieceTrouble.note(s.Log, err)
		return
	}
	piece := &archiving.Spooled{Runs: draft.Runs(), Sealed: bytes.Clone(sealed.Bytes())} // The buffer may be twice as large.
	s.locked(func() { s.shipper.Spool(piece) })
	s.spooled.signal()
}

func (s *shipping) storePieces(ctx context.Context) {
	for s.spooled.await(ctx) {
		var piece *archiving.Spooled
		var next archive.Number
		if s.locked(func() { piece, next = s.shipper.Oldest() }); piece == nil {
			continue
		}
		s.pieceTrouble.settle(ctx, s.Log, s.storePiece(ctx, piece, next))
		s.spooled.signal()
	}
}

func (s *shipping) storePiece(ctx context.Context, piece *archiving.Spooled, next archive.Number) error {
	site, err := s.ways.reach(ctx)
	if err != nil {
		return err
	}
	o, err := site.put(ctx, newName(s.history.Folder(next), fmt.Sprint("piece-node", s.Member.View().Self)), piece.Sealed)
	if err == nil {
		s.locked(func() { s.shipper.StoredPiece(o, next) })
	}
	return err
}

func (s *shipping) storeBases(ctx context.Context) {
	for s.baseWanted.await(ctx) {
		var wanted bool
		if s.locked(func() { wanted = s.shipper.WantsBase() }); !wanted {
			s.baseTrouble.note(s.Log, nil)
		} else {
			s.baseTrouble.settle(ctx, s.Log, s.storeBase(ctx))
		}
	}
}

func (s *shipping) storeBase(ctx context.Context) error {
	if s.ShortOfMemory() {
		return errShortOfMemory
	}
	site, err := s.ways.reach(ctx)
	if err != nil {
		return err
	}
	var f *archiving.Freezing
	// The end of the history must not end this wait, or nobody would end the frozen state.
	if err := s.store.Visit(context.WithoutCancel(ctx), func(e *engine.Engine) { s.locked(func() { f = s.shipper.Freeze(e.Group) }) }); err != nil || f == nil {
		return err
	}
	name := newName(s.history.Folder(f.From), fmt.Sprint("base-group", f.Group))
	o, err := site.stream(ctx, name, func(w io.Writer) (err error) {
		defer f.State.End()
		if f.Urgency == archiving.Routine {
			w = paced(ctx, w, f.State.Spills)
		}
		f.StateBytes, err = f.State.WriteTo(courteous(w))
		return err
	})
	if f.State.End(); err != nil {
		return err
	}
	f.Object = o
	s.locked(func() { s.shipper.StoredBase(f.Base) })
	s.baseWanted.signal()
	return nil
}

// courteous keeps the compression behind w from holding up a loop that wants the same core.
func courteous(w io.Writer) io.Writer {
	const stretchBytes = 32 << 10
	var courtesy poll.Courtesy
	unpaused := 0
	return writerFunc(func(b []byte) (written int, _ error) {
		for part := range slices.Chunk(b, stretchBytes) {
			n, err := w.Write(part)
			if written += n; err != nil {
				return written, err
			}
			if unpaused += n; unpaused >= stretchBytes {
				courtesy.GiveWay()
				unpaused = 0
			}
		}
		return written, nil
	})
}

func paced(ctx context.Context, w io.Writer, hurries func() bool) io.Writer {
	const burstBytes = 256 << 10
	limit := rate.NewLimiter(routineBytesPerSecond, burstBytes)
	return writerFunc(func(b []byte) (int, error) {
		if hurries() {
			return w.Write(b)
		}
		if err := limit.WaitN(ctx, min(len(b), burstBytes)); err != nil {
			return 0, err
		}
		return w.Write(b)
	})
}

func (s *shipping) overview() *archiving.Overview {
	o := &archiving.Overview{Place: s.ways.own.where, Signer: s.ways.own.label.Signer, Behind: time.Since(s.began)}
	s.locked(func() {
		if o.Status = s.status; time.Since(s.statusAt) > silenceMax {
			o.Slowest, o.Uncopied, o.Trouble = placement.Meta, 0, ""
		}
	})
	if !o.Through.IsZero() {
		o.Behind = max(0, s.store.AgreedTime().Sub(o.Through))
	}
	return o
}
