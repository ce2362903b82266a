package sim

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	layout "github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/archiving"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Some runs keep an archive, and read every cut that it lists. The cutter, the shippers, the sealer, pruning and the reader are
// the shipped ones. This file stands in for package archiver, with a place in memory. cuts.go has the audits.
type archive struct {
	*simulation
	timed     bool                // Polls have windows, for which cuts must not come too often.
	delayMax  time.Duration       // A mark may take so long to get from a node's poll to its group.
	unreached []placement.GroupID // None reaches these.

	objects    shelf
	names      int
	processes  int
	down       bool          // The place refuses everything.
	latency    time.Duration // Each of its calls takes so much longer.
	spoolBytes int64         // of each node
	keep       time.Duration
	archivers  map[*process]*archiver

	cutAudit
}

// An archiver is one process's work on one history.
type archiver struct {
	*archive
	p       *process
	shipper *archiving.Shipper
	sealer  *archiving.Sealer // It is nil unless the process leads group 0.

	storingPiece, storingBase, sealing, resumed bool
}

// A shelf is the objects in the place.
type shelf map[string][]byte

func (s shelf) Read(name string) ([]byte, error) {
	if data, found := s[name]; found {
		return data, nil
	}
	return nil, errors.New(name + " is missing")
}

func (s shelf) Names(prefix string) ([]string, error) {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(name string) bool { return !strings.HasPrefix(name, prefix) }), nil
}

func (s shelf) Page(prefix, after string) (names []string, more bool, _ error) {
	const pageNames = 2
	names, _ = s.Names(prefix)
	names = slices.DeleteFunc(names, func(name string) bool { return name <= after })
	return names[:min(len(names), pageNames)], len(names) > pageNames, nil
}

var archiveSigner = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func (a *archive) catalog() layout.Catalog {
	return layout.Catalog{Shelf: a.objects, Label: layout.LabelOf(a.plan.Cluster, archiveSigner)}
}

// date is the agreed time. It is right on every node, so that the audits can check the times of cuts.
func (a *archive) date() time.Time { return time.Unix(1e9, int64(a.now)).UTC() }

// startCutting needs the slots to be roaming, and more than one node.
func (s *simulation) startCutting(every, delayMax time.Duration) *archive {
	a := &archive{simulation: s, timed: every >= controller.CutEvery, delayMax: delayMax, objects: shelf{}, spoolBytes: 32 << 20, archivers: map[*process]*archiver{}}
	s.every(every, func() {
		if s.plan.Settings.Archive == "" {
			s.edit(func(next *placement.Map) {
				if next.Settings.Archive == "" {
					next.Settings.Archive, next.Settings.ArchiveKeep = "/archive", a.keep
					next.BeginHistory(0)
				}
			})
		}
		if !s.lulled || s.settling { // Handoffs and merges need cuts.
			a.round()
		}
	})
	return a
}

func (a *archive) round() {
	maps.DeleteFunc(a.archivers, func(p *process, _ *archiver) bool { return !p.alive() })
	for _, m := range a.machines {
		if p := m.process; p != nil && p.paused == nil && p.controller != nil && a.archiverOf(p) != nil {
			a.archiverOf(p).collect()
			a.archiverOf(p).cut()
		}
	}
}

// archiverOf returns nil until the process has heard of the archive.
func (a *archive) archiverOf(p *process) *archiver {
	if p.controller != nil && p.view.Map.IssuesMarks() && a.archivers[p] == nil {
		a.archivers[p] = &archiver{archive: a, p: p, shipper: archiving.NewShipper(layout.History(p.view.Map.Archive.History), 2*uint64(a.processes), a.spoolBytes)}
		a.processes++
	}
	return a.archivers[p]
}

func (n *archiver) monotonic() time.Duration { return n.p.clock.read(n.now).Monotonic }

// uptime is never 0.
func (n *archiver) uptime() time.Duration { return 1 + n.monotonic() }

// inPlace does something in the place, which takes time. It may be done even though the process hears that it has failed.
func (n *archiver) inPlace(do func() bool, then func(done bool)) {
	n.after(n.latency+n.upTo(oneOf(n.dice, 5*ms, 5*ms, 100*ms)), func() {
		done := !n.down && do() && !n.chance(0.02)
		n.after(n.upTo(20*ms), func() { n.p.input(func() { then(done) }) })
	})
}

func (n *archiver) put(folder layout.Number, data []byte, then func(layout.Object, bool)) {
	n.names++
	o := layout.Object{Name: fmt.Sprint(n.shipper.History.Folder(folder).Data(), n.names), Sum: layout.SumOf(data)}
	n.inPlace(func() bool { n.objects[o.Name] = data; return true }, func(done bool) { then(o, done) })
}

func (n *archiver) collect() {
	n.p.input(func() {
		more := n.shipper.Collect(n.p.engine.Map, n.p.engine.Group)
		if draft := n.shipper.Close(n.uptime(), more); draft != nil {
			var contents bytes.Buffer
			_ = draft.Write(&contents) // A buffer takes everything.
			n.shipper.Spool(&archiving.Spooled{Runs: draft.Runs(), Sealed: contents.Bytes()})
		}
		if more {
			n.collect()
		}
		n.storePiece()
		n.storeBase()
	})
}

func (n *archiver) storePiece() {
	piece, next := n.shipper.Oldest()
	if piece == nil || n.storingPiece {
		return
	}
	n.storingPiece = true
	n.put(next, piece.Sealed, func(o layout.Object, done bool) {
		if n.storingPiece = false; done {
			n.shipper.StoredPiece(o, next)
			n.storePiece()
		}
	})
}

func (n *archiver) storeBase() {
	if n.storingBase || n.down {
		return
	}
	f := n.shipper.Freeze(n.p.engine.Group)
	if f == nil {
		return
	}
	var contents bytes.Buffer
	f.StateBytes, _ = f.State.WriteTo(&contents) // A buffer takes everything.
	f.State.End()
	n.storingBase = true
	n.put(f.From, contents.Bytes(), func(o layout.Object, done bool) {
		if n.storingBase, f.Object = false, o; done {
			n.marks["base stored"]++
			n.shipper.StoredBase(f.Base)
		}
	})
}

func (n *archiver) cut() {
	p := n.p
	if p.view.Leaders[placement.Meta] != p.id {
		n.sealer = nil
		return
	}
	if n.sealer == nil {
		n.sealer, n.resumed = archiving.NewSealer(p.view.Map), false
	}
	n.issue(n.sealer, p.controller.Cut(n.sealer.Progress(n.date())))
	n.seal(n.sealer)
}

func (n *archiver) issue(sealer *archiving.Sealer, i *controller.Issue) {
	p := n.p
	if i == nil {
		return
	}
	if req := i.Next(); req != nil {
		req.Caller = answered(func() { p.input(func() { n.issue(sealer, i) }) })
		p.input(func() {
			if req.Writes() {
				n.expectWrite(req, &call{Op: mapWrite(&req.Batch), attempts: 1})
			}
			p.engine.Submit(req)
		})
		return
	}
	if i.Err != nil {
		return
	}
	var pages marks.Pages
	if sealer.LacksPages(i.Cut) {
		pages = archiving.PagesOf(p.engine.Group)
	}
	for _, id := range sealer.Issued(i.Cut, pages, p.News().Map, n.monotonic()) {
		if poll, to := sealer.Poll(id, n.monotonic()), n.machineOf(id); to != nil {
			n.carry(p.machine, to, func(q *process) {
				n.answer(q, poll, func(r *archiving.Report) {
					n.carry(to, p.machine, func(*process) { sealer.Hear(id, r, n.date(), n.monotonic()) })
				})
			})
		}
	}
}

func (a *archive) machineOf(id placement.NodeID) *machine {
	if i := slices.IndexFunc(a.machines, func(m *machine) bool { return m.id == id }); i >= 0 {
		return a.machines[i]
	}
	return nil
}

func (a *archive) answer(p *process, poll *archiving.Poll, send func(*archiving.Report)) {
	n := a.archiverOf(p)
	if n == nil {
		return
	}
	heardAt := n.monotonic()
	reached := func(id placement.GroupID) *group.Group {
		if slices.Contains(a.unreached, id) {
			return nil
		}
		return p.engine.Group(id)
	}
	if !a.timed || !n.shipper.Expect(poll, heardAt, reached) {
		n.logMarks(poll, heardAt, send)
		return
	}
	a.after(max(0, poll.Window.Until-heardAt)*101/100, func() {
		p.input(func() {
			n.shipper.Attest(poll, reached)
			n.logMarks(poll, heardAt, send)
		})
	})
}

func (n *archiver) logMarks(poll *archiving.Poll, heardAt time.Duration, send func(*archiving.Report)) {
	a, p := n.archive, n.p
	leads := func(id placement.GroupID) bool {
		return p.engine.Group(id) != nil && p.engine.Group(id).Replica().Leads() && !slices.Contains(a.unreached, id)
	}
	for _, req := range n.shipper.Hear(poll, leads) {
		req.Caller = answered(func() { n.shipper.Marked(poll, req) })
		a.after(a.upTo(oneOf(a.dice, a.hop, a.delayMax)), func() { p.input(func() { p.engine.Submit(req) }) })
	}
	a.after(4*(a.sync+a.hop), func() { p.input(func() { send(n.shipper.Report(poll, heardAt, n.monotonic())) }) })
}

func (n *archiver) seal(sealer *archiving.Sealer) {
	if broken := sealer.Broken(); broken != "" {
		n.violated("the archive wants a new history, because %s", broken)
	}
	if n.sealing {
		return
	}
	if !n.resumed {
		n.resume(sealer)
		return
	}
	next := sealer.Compose(n.uptime())
	if next == nil {
		return
	}
	name, taken := next.History.Manifest(next.Number), false
	n.sealing = true
	n.inPlace(func() bool {
		if _, taken = n.objects[name]; !taken {
			n.objects[next.History.Folder(next.Number).Index()], n.objects[name] = nil, next.Sign(archiveSigner)
			n.auditManifest(name)
		}
		return !taken
	}, func(done bool) {
		if n.sealing = false; done {
			sealer.Written(next, n.uptime())
			n.prune(sealer)
		} else if taken && n.sealer == sealer {
			n.marks["manifest written twice"]++
			n.resumed = false
		}
	})
}

func (n *archiver) resume(sealer *archiving.Sealer) {
	var newest *layout.Manifest
	n.sealing = true
	n.inPlace(func() bool {
		var err error
		newest, err = n.catalog().Newest(sealer.History)
		n.mustRead(err)
		return true
	}, func(done bool) {
		if n.sealing = false; done && n.sealer == sealer {
			sealer.Resume(newest)
			n.resumed = true
		}
	})
}

func (n *archiver) prune(sealer *archiving.Sealer) {
	newest := sealer.Newest()
	if n.keep == 0 || newest.Number%10 != 0 {
		return
	}
	expiry, err := archiving.FindExpiry(n.catalog(), newest, n.keep)
	garbage, _ := archiving.FindGarbage(n.catalog(), newest, n.keep) // A shelf lists without fail.
	if err != nil {                                                  // Another sealer has got ahead.
		return
	}
	sealer.Expire(expiry)
	for _, f := range garbage {
		n.marks["folder pruned"]++
		maps.DeleteFunc(n.objects, func(name string, _ []byte) bool {
			return name == f.Index() || strings.HasPrefix(name, f.Manifests()) || strings.HasPrefix(name, f.Data())
		})
	}
}
