package archiving

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Sealer makes the manifests of one history, on the node that leads group 0. It is for one goroutine at a time.
//
// All that matters is in the newest manifest, in the state of group 0, or in the nodes' reports, so a successor simply carries on.
// Two at once do no harm, since a manifest is written only if there is none of its number.
type Sealer struct {
	History archive.History
	count   uint32 // of the history

	plan    *placement.Map
	issued  archive.Cut // This is the latest that this node has issued.
	holders map[placement.NodeID][]placement.GroupID
	acks    map[placement.GroupID]ack
	reached placement.Mark // All groups have committed it.

	// See windows.go for these.
	dueAt     time.Duration // of the mark that was issued last
	offsets   map[placement.NodeID]offset
	kept      map[placement.GroupID]recentMarks
	undated   ack            // All groups have committed this mark.
	dated     archive.Moment // This is the latest cut that has an Until.
	looseFrom placement.Mark // A loose cut has waited since this was issued.

	read    placement.Mark // This is the latest cut of which it has heard.
	pending []archive.Cut  // Those that not all groups are known to have reached lack their Until.

	last     *archive.Manifest            // It is nil until the archive has been read.
	logs     logs                         // as of that
	resumes  map[placement.GroupID]uint64 // The nodes have reported these meanwhile.
	nodes    map[placement.NodeID]*reporter
	expiry   Expiry
	wroteAt  time.Duration
	waitFrom time.Duration // Since then, a cut that cannot be read has kept later ones waiting. It is 0 if none does.
	broken   Break
	status   Status // as of the latest cut
}

// A reporter is a node, as the sealer knows it.
type reporter struct {
	Report          // This is its latest, without the objects that are listed.
	listed []string // It has yet to hear of these.
}

type logs map[placement.GroupID]*log

// NewSealer returns one for the map's history. It sends marks at once, but makes no manifest until Resume.
func NewSealer(m *placement.Map) *Sealer {
	return &Sealer{
		History: archive.History(m.Archive.History), count: m.Archive.Count, plan: m,
		acks: map[placement.GroupID]ack{}, nodes: map[placement.NodeID]*reporter{}, resumes: map[placement.GroupID]uint64{},
		offsets: map[placement.NodeID]offset{}, kept: map[placement.GroupID]recentMarks{},
	}
}

// Resume goes on from the history's newest manifest, which is nil if it has none. The host calls it again if another node has written the next one first.
func (s *Sealer) Resume(newest *archive.Manifest) {
	s.last, s.logs = cmp.Or(newest, &archive.Manifest{From: 1, Floor: 1}), logs{}
	for _, l := range s.last.Logs {
		s.logs[l.Group] = (*log)(&l)
	}
	s.dropSealed()
}

// Newest returns the last manifest that has been written, or nil.
func (s *Sealer) Newest() *archive.Manifest {
	if s.last == nil || s.last.Number == 0 {
		return nil
	}
	return s.last
}

// A Break is why a history cannot go on.
type Break string

const (
	// WentBack means that the archive has more of this cluster than the cluster has. It may be a clone, so the host gives up the place (A9).
	WentBack Break = "a group has gone back to an earlier state"
	// ClockWentBack has the host ask for a new history.
	ClockWentBack Break = "the cluster's clock has gone back"
)

// Broken is empty while the history can go on.
func (s *Sealer) Broken() Break { return s.broken }

// Issued takes in a cut that this node has issued, a map that is at least as new, and the pages if it lacks any.
// It returns the nodes that are to be polled. Here and below, a Duration is a time by the node's monotonic clock.
func (s *Sealer) Issued(cut marks.Cut, pages marks.Pages, m *placement.Map, now time.Duration) (nodes []placement.NodeID) {
	if cut.Mark.History() != s.count || cut.Mark <= s.issued.Mark {
		return nil
	}
	s.plan, s.dueAt = m, now+marks.Lead
	for _, c := range append(pages.Cuts(), cut.Recent()...) {
		s.addCut(c)
	}
	s.dropSealed()
	s.issued = archive.Cut{Moment: archive.Moment{Mark: cut.Mark}, Groups: dataGroups(cut)}
	s.holders, s.status = map[placement.NodeID][]placement.GroupID{}, s.describe()
	for _, g := range s.issued.Groups {
		for _, node := range m.Groups[g].Holders() {
			s.holders[node] = append(s.holders[node], g)
		}
	}
	for _, n := range m.Present() { // One that holds nothing may still have a spool.
		nodes = append(nodes, n.ID)
	}
	return nodes
}

// Poll returns the one for a node. The host adds any trouble of its own to the status.
func (s *Sealer) Poll(node placement.NodeID, now time.Duration) *Poll {
	p := &Poll{History: s.History, Mark: s.issued.Mark, Status: s.status}
	if s.plan.Level.OrdersCuts() {
		p.Asked = now
		s.addWindow(p, node)
	}
	if r := s.nodes[node]; r != nil {
		p.Listed = slices.Clone(r.listed)
	}
	var sealed placement.Mark
	if s.last != nil {
		p.Next, sealed = s.last.Number+1, s.last.Latest.Mark
	}
	for _, g := range s.holders[node] {
		need := s.logs.of(g).need(sealed, staleBefore(p.Next, s.plan.Settings.ArchivePeriod()))
		if s.last == nil {
			need.Resume = s.resumes[g]
		}
		p.Needs = append(p.Needs, need)
	}
	return p
}

// of returns a group's log, or an empty one.
func (ls logs) of(g placement.GroupID) *log {
	if l := ls[g]; l != nil {
		return l
	}
	return &log{Group: g}
}

// Hear takes in a node's report, at the agreed time.
func (s *Sealer) Hear(node placement.NodeID, report *Report, agreed time.Time, now time.Duration) {
	if report.History != s.History {
		return
	}
	if report.Timing.Process != 0 {
		s.noteTiming(node, report.Timing, now)
		s.noteKept(node, report.Kept)
	}
	if report.Forked {
		s.broken = WentBack
	}
	for g, mark := range report.Marked {
		if mark > s.acks[g].mark {
			s.acks[g] = ack{mark, agreed.UnixMilli() + 1}
		}
	}
	for g, resume := range report.Resumes {
		s.resumes[g] = max(s.resumes[g], resume)
	}
	r := &reporter{Report: *report}
	if before := s.nodes[node]; before != nil {
		r.list(before.listed)
	}
	s.nodes[node] = r
}

// list notes which of the node's objects have those names.
func (r *reporter) list(names []string) {
	isListed := func(name string) bool {
		listed := slices.Contains(names, name)
		if listed {
			r.listed = append(r.listed, name)
		}
		return listed
	}
	r.Pieces = slices.DeleteFunc(slices.Clone(r.Pieces), func(p StoredPiece) bool { return isListed(p.Name) })
	r.Bases = slices.DeleteFunc(slices.Clone(r.Bases), func(b archive.Base) bool { return isListed(b.Name) })
}

func (s *Sealer) describe() (status Status) {
	if s.last == nil {
		return status
	}
	status.Through, status.Since = s.last.Latest.Time, s.last.Since
	if len(s.issued.Groups) > 0 {
		status.Slowest = slices.MinFunc(s.issued.Groups, func(a, b placement.GroupID) int {
			return cmp.Or(cmp.Compare(s.logs.of(a).reached(), s.logs.of(b).reached()), cmp.Compare(s.acks[a].mark, s.acks[b].mark))
		})
	}
	for _, g := range s.issued.Groups {
		if s.logs.of(g).need(0, 0).Base == Urgent {
			status.Uncopied++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.nodes)) {
		if n, trouble := s.plan.Node(id), s.nodes[id].Trouble; trouble != "" && n != nil {
			status.Trouble = n.Name + ": " + trouble
			break
		}
	}
	return status
}

// Silent says that a node has not answered, so what it last complained of may be over.
func (s *Sealer) Silent(node placement.NodeID) {
	if r := s.nodes[node]; r != nil {
		r.Trouble = ""
	}
}
