package archiving

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

const (
	// excerptBytesMax is how much of one group's log is copied in one turn of the engine, while requests wait.
	excerptBytesMax = 256 << 10
	pieceBytesMax   = 4 << 20
	// pieceAgeMax closes a piece if no poll does.
	pieceAgeMax = 1500 * time.Millisecond
	// unlistedMax bounds a report, in objects.
	unlistedMax = 256
)

// Replicas returns the node's replica of a group, or nil. A method that takes it must run in a turn of the engine.
type Replicas func(placement.GroupID) *group.Group

// A Shipper is one node's part in one history. It is for one goroutine at a time.
type Shipper struct {
	History archive.History
	Process uint64 // This names the node's monotonic clock, and is never 0.
	// bytesMax bounds the spool. The node's replicas together also keep so much more of their logs, at most.
	bytesMax int64

	level  format.Level
	next   archive.Number
	groups map[placement.GroupID]*shipment
	forked bool

	open     Draft
	openedAt time.Duration
	heard    placement.Mark // This is the latest that the groups have been given time to log.
	closedAt placement.Mark // This is what that was when the last piece was closed.

	spool      []*Spooled
	spoolBytes int64
	pieces     []StoredPiece
	bases      []archive.Base
}

// A shipment is what a node knows about one group.
type shipment struct {
	need   Need
	asked  placement.Mark // This is the mark of the poll that brought the need.
	marked placement.Mark
	// The group has kept the windows of these marks, and may be about to keep one more.
	kept    recentMarks
	keeping keeping
	// proven is an index that was in the archive before this node last committed a mark. So its log must have that.
	proven uint64

	cursor       uint64 // Its entries have been read up to here. It is 0 unless the node leads, or has just ceased to.
	filled       uint64 // Those in a hole have been read up to here.
	fromFounding bool
}

// NewShipper returns one that has heard nothing. The host draws its process at random.
func NewShipper(h archive.History, process uint64, bytesMax int64) *Shipper {
	return &Shipper{History: h, Process: process | 1, bytesMax: bytesMax, groups: map[placement.GroupID]*shipment{}}
}

func (s *Shipper) shipment(g placement.GroupID) *shipment {
	if s.groups[g] == nil {
		s.groups[g] = new(shipment)
	}
	return s.groups[g]
}

// Hear takes in a poll. It returns a request that logs the mark for each group that the node may lead. The host submits those, and gives each to Marked.
func (s *Shipper) Hear(p *Poll, mayLead func(placement.GroupID) bool) (marks []*group.Request) {
	if p.History != s.History {
		return nil
	}
	s.pieces = slices.DeleteFunc(s.pieces, func(piece StoredPiece) bool { return slices.Contains(p.Listed, piece.Name) })
	s.bases = slices.DeleteFunc(s.bases, func(b archive.Base) bool { return slices.Contains(p.Listed, b.Name) })
	current := p.Next >= max(s.next, 1)
	if current {
		s.next = p.Next
		for _, sh := range s.groups { // A base is asked for anew with each Next, or its From could be too late.
			sh.need.Base = Unwanted
		}
	}
	for _, need := range p.Needs {
		if sh := s.shipment(need.Group); current {
			sh.need, sh.asked = need, p.Mark
		} else if p.Next == 0 {
			sh.need.Resume = max(sh.need.Resume, need.Resume)
		}
		if mayLead(need.Group) {
			req := &group.Request{Group: need.Group, Batch: command.New[string](command.LogMark)}
			req.Mark, marks = p.Mark, append(marks, req)
		}
	}
	return marks
}

// Marked takes back a request of the poll, once that has ended.
func (s *Shipper) Marked(p *Poll, req *group.Request) {
	if req.Outcome != group.Done || req.Reply.Err != command.OK {
		return
	}
	sh := s.shipment(req.Group)
	if term, _, _ := req.Logged(); term != 0 && sh.keeping == (keeping{p.Mark, term}) {
		sh.kept = sh.kept.with(p.Mark)
	}
	if sh.marked = max(sh.marked, p.Mark); sh.asked == p.Mark {
		sh.proven = sh.need.Index
	}
}

// Report answers a poll that had come by heardAt, once its requests have ended or have taken long. The host should then Collect.
func (s *Shipper) Report(p *Poll, heardAt, now time.Duration) *Report {
	r := &Report{History: s.History, Pieces: slices.Clone(s.pieces), Bases: slices.Clone(s.bases), Forked: s.forked, Marked: map[placement.GroupID]placement.Mark{}}
	if p.History != s.History {
		return r
	}
	s.heard = max(s.heard, p.Mark)
	if p.Asked != 0 {
		r.Timing, r.Kept = Timing{s.Process, p.Asked, heardAt, now}, map[placement.GroupID][]placement.Mark{}
	}
	if p.Next == 0 && s.level.PoolsArchiveWork() {
		r.Resumes = map[placement.GroupID]uint64{}
	}
	for _, need := range p.Needs {
		sh := s.shipment(need.Group)
		if sh.marked != 0 {
			r.Marked[need.Group] = sh.marked
		}
		if sh.kept != nil && r.Kept != nil {
			r.Kept[need.Group] = sh.kept
		}
		if r.Resumes != nil {
			r.Resumes[need.Group] = sh.need.Resume
		}
	}
	return r
}

// Collect copies new entries from the logs of the groups that the node leads, and tells all its replicas what to keep.
// The map is the engine's. If there is more, the host calls Close and then comes again, in another turn.
func (s *Shipper) Collect(m *placement.Map, replicas Replicas) (more bool) {
	if !m.IssuesMarks() || m.Archive.History != string(s.History) { // The logs may be those of a recovery.
		return false
	}
	s.level = m.Level
	var hosted []placement.GroupID
	for id := placement.Meta + 1; int(id) < len(m.Groups); id++ {
		if replicas(id) != nil {
			hosted = append(hosted, id)
		} else {
			delete(s.groups, id)
		}
	}
	room := consensus.NewTailRoom(s.bytesMax, len(hosted))
	for _, id := range hosted {
		g, sh := replicas(id), s.shipment(id)
		r := g.Replica()
		if r.KeepTail(consensus.Archive, sh.need.Resume, room); r.Leads() {
			s.forked = s.forked || r.Contradicts(sh.need.Top) || r.Applied().Index < sh.proven
		} else {
			sh.proven, sh.fromFounding = 0, false
		}
		switch {
		case s.forked || s.spoolBytes >= s.bytesMax:
		case s.pieceIsFull() || s.fillHole(id, g):
			more = true
		case !r.Leads() && sh.cursor == 0:
		case s.follow(id, g):
			more = true
		case !r.Leads(): // It has shipped all that it applied as leader. Its successor's log may begin later than that.
			sh.cursor = 0
		}
	}
	return more
}

// follow reads a leader's log. It begins where the archive ends, or else as early as it can.
func (s *Shipper) follow(id placement.GroupID, g *group.Group) (more bool) {
	sh := s.groups[id]
	sh.cursor = max(sh.cursor, sh.need.Resume, archive.FoundedAt)
	excerpt := g.Tail(sh.cursor, excerptBytesMax)
	if len(excerpt.Entries) > 0 {
		sh.cursor, sh.fromFounding = excerpt.Last.Index, sh.fromFounding || excerpt.After == archive.FoundedAt
		s.open.add(id, excerpt)
	}
	return excerpt.More
}

// fillHole reports whether the replica has added entries that the archive lacks. Followers do so too, as a leader that has just restarted has few.
func (s *Shipper) fillHole(id placement.GroupID, g *group.Group) bool {
	sh := s.groups[id]
	after := max(sh.need.Resume, sh.filled)
	if after >= sh.need.HoleEnd || !g.Replica().HasTail(after) {
		return false
	}
	excerpt := g.Tail(after, excerptBytesMax)
	sh.filled = excerpt.Last.Index
	s.open.add(id, excerpt)
	return true
}

func (s *Shipper) pieceIsFull() bool { return s.open.bytes >= int(min(pieceBytesMax, s.bytesMax/8)) }

// Close returns the entries that have been collected, if it is time for a piece. The host compresses and encrypts them, and calls Spool.
// With more, the last Collect has left some behind. While an earlier piece waits, only a full one is closed, so a slow place gets fewer and larger ones.
func (s *Shipper) Close(now time.Duration, more bool) *Draft {
	due := s.heard/cutsPerPiece > s.closedAt/cutsPerPiece || now-s.openedAt >= pieceAgeMax
	if s.open.bytes == 0 || !s.pieceIsFull() && (more || !due || len(s.spool) > 0) {
		return nil
	}
	closed := s.open
	if s.open = (Draft{}); !more {
		s.openedAt, s.closedAt = now, s.heard
	}
	return &closed
}

// A Spooled piece waits to be stored.
type Spooled struct {
	Runs   []archive.Run
	Sealed []byte
}

// Spool adds a piece behind the others.
func (s *Shipper) Spool(piece *Spooled) {
	s.spool, s.spoolBytes = append(s.spool, piece), s.spoolBytes+int64(len(piece.Sealed))
}

// SetRoom changes the limit on memory. A spool that is then far too large is given up, which can leave a gap.
func (s *Shipper) SetRoom(bytesMax int64) {
	if s.bytesMax = bytesMax; s.spoolBytes > 2*bytesMax && len(s.spool) > 1 { // The first may be on its way.
		clear(s.spool[1:])
		s.spool, s.spoolBytes = s.spool[:1], int64(len(s.spool[0].Sealed))
	}
}

func (s *Shipper) mayStore() bool {
	return s.next != 0 && !s.forked && len(s.pieces)+len(s.bases) < unlistedMax
}

// Oldest returns the piece that is to be stored next, or nil, and the manifest in whose folder it belongs. The host stores one at a time.
func (s *Shipper) Oldest() (*Spooled, archive.Number) {
	if len(s.spool) == 0 || !s.mayStore() {
		return nil, 0
	}
	return s.spool[0], s.next
}

// StoredPiece says that the oldest piece is in the place.
func (s *Shipper) StoredPiece(o archive.Object, next archive.Number) {
	oldest := s.spool[0]
	s.spool[0], s.spool, s.spoolBytes = nil, s.spool[1:], s.spoolBytes-int64(len(oldest.Sealed))
	s.pieces = append(s.pieces, StoredPiece{archive.Piece{Object: o, Runs: oldest.Runs}, next})
}

// Unlisted returns the pieces that its next report would have.
func (s *Shipper) Unlisted() archive.Unlisted {
	u := archive.Unlisted{History: s.History}
	for _, stored := range s.pieces {
		u.Pieces = append(u.Pieces, stored.Piece)
	}
	for _, id := range slices.Sorted(maps.Keys(s.groups)) {
		if s.groups[id].cursor != 0 {
			u.Led = append(u.Led, id)
		}
	}
	return u
}

// IsPolled reports whether a sealer has said where pieces belong. Until then they only wait in the spool.
func (s *Shipper) IsPolled() bool { return s.next != 0 }

// Held returns how many pieces have been begun and not yet stored, and how many are stored and not listed.
func (s *Shipper) Held() (unstored, unlisted int) {
	return len(s.spool) + min(s.open.bytes, 1), len(s.pieces)
}

// A Freezing is a base that is to be written, in the folder of its From. The host ends its state.
type Freezing struct {
	archive.Base
	State   *kv.Frozen
	Urgency Urgency
}

// WantsBase reports whether Freeze may return one.
func (s *Shipper) WantsBase() bool { return len(s.wanted()) > 0 }

// wanted returns the groups to try, the most urgent first.
func (s *Shipper) wanted() (ids []placement.GroupID) {
	for id, sh := range s.groups {
		onItsWay := sh.fromFounding && sh.need.Index == 0 || slices.ContainsFunc(s.bases, func(b archive.Base) bool { return b.Group == id })
		if sh.need.Base != Unwanted && sh.cursor != 0 && !onItsWay && s.mayStore() {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b placement.GroupID) int {
		return cmp.Or(cmp.Compare(s.groups[b].need.Base, s.groups[a].need.Base), cmp.Compare(a, b))
	})
	return ids
}

// Freeze begins a base that the archive wants, if there is one. The host writes one at a time, and calls StoredBase if it succeeds.
func (s *Shipper) Freeze(replicas Replicas) *Freezing {
	for _, id := range s.wanted() {
		g, need := replicas(id), s.groups[id].need
		if g == nil || !g.Replica().Serving() || g.Replica().Applied().Index < need.Index { // An earlier state would need runs from before Next.
			continue
		}
		state := g.State()
		return &Freezing{archive.Base{Group: id, Index: g.Replica().Applied().Index, Mark: state.Mark(), From: s.next}, state.Freeze(), need.Base}
	}
	return nil
}

// StoredBase says that a base is in the place.
func (s *Shipper) StoredBase(b archive.Base) { s.bases = append(s.bases, b) }
