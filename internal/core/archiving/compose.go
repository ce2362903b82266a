package archiving

import (
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	// A manifest with cuts follows the last by at least the first of these, and one with only objects by the second.
	manifestGapMin, manifestGapMax = 400 * time.Millisecond, 1400 * time.Millisecond
	manifestCutsMax                = 256
	// holePatience is how long later cuts wait for one that cannot be read yet. Its entries may still be in the spool of a former leader.
	holePatience = 3 * time.Second
)

// A Composition is the next manifest. The host writes it only if there is none of its number, and then calls Written.
type Composition struct {
	*archive.Manifest
	logs  logs
	taken map[placement.NodeID][]string // These objects are listed, or refused.
}

// Compose returns the next manifest, or nil if none is due. It changes nothing that a failed write would have to undo.
func (s *Sealer) Compose(now time.Duration) *Composition {
	if s.last == nil || s.broken != "" || s.wroteAt != 0 && now-s.wroteAt < manifestGapMin {
		return nil
	}
	last := s.last
	c := &Composition{logs: logs{}, taken: map[placement.NodeID][]string{}, Manifest: &archive.Manifest{
		Cluster: s.plan.Cluster, History: s.History, Number: last.Number + 1, Level: s.plan.Level, Key: keyOf(s.plan),
		From: last.From, Latest: last.Latest, LatestIn: last.LatestIn, Since: last.Since, Earlier: last.Earlier,
		Kept: later(last.Kept, s.expiry.Kept), Floor: max(last.Floor, s.expiry.Floor),
	}}
	for g, l := range s.logs {
		if int(g) >= len(s.plan.Groups) || s.plan.Lives(g) || len(s.pending) == 0 || slices.Contains(s.pending[0].Groups, g) {
			c.logs[g] = l.clone()
			c.logs[g].forget(last.Latest.Mark)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.nodes)) {
		c.take(id, &s.nodes[id].Report)
	}
	s.seal(c, now)
	if len(c.Cuts) == 0 && (len(c.taken) == 0 || now-s.wroteAt < manifestGapMax) {
		return nil
	}
	c.From = c.Number
	for _, g := range slices.Sorted(maps.Keys(c.logs)) {
		c.From, c.Logs = min(c.From, c.logs[g].from()), append(c.Logs, archive.Log(*c.logs[g]))
	}
	return c
}

func keyOf(m *placement.Map) string {
	if m.Settings.ArchiveKey == "none" {
		return ""
	}
	return m.Settings.ArchiveKey
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (c *Composition) log(g placement.GroupID) *log {
	if c.logs[g] == nil {
		c.logs[g] = &log{Group: g, Since: c.Number}
	}
	return c.logs[g]
}

// take lists a node's objects. It refuses those that come so late that pruning could remove them, or what they rest on, while they are needed.
func (c *Composition) take(node placement.NodeID, r *Report) {
	for _, piece := range r.Pieces {
		if c.taken[node] = append(c.taken[node], piece.Name); outlived(c.History.Folder(piece.Next), c.Number) {
			continue
		}
		c.Pieces = append(c.Pieces, piece.Piece)
		for _, run := range piece.Runs {
			l := c.log(run.Group)
			if l.addRun(run); run.After == archive.FoundedAt && (len(l.Bases) == 0 || l.Bases[0].Index > archive.FoundedAt) {
				c.addBase(archive.Base{Group: run.Group, Index: archive.FoundedAt, From: l.Since})
			}
		}
	}
	for _, b := range r.Bases {
		c.taken[node] = append(c.taken[node], b.Name)
		c.addBase(b)
	}
}

func (c *Composition) addBase(b archive.Base) {
	if b.From >= c.From {
		c.Bases = append(c.Bases, b)
		c.log(b.Group).addBase(b)
	}
}

// seal adds the cuts that can be read, in order. One that cannot is passed over only for the sake of a later one that can.
func (s *Sealer) seal(c *Composition, now time.Duration) {
	var waits bool // for a cut that may yet become readable
	ceiling := c.belowLoose(s.pending, c.ceiling(s.pending))
	for _, cut := range s.pending {
		if cut.Until.IsZero() || cut.Mark > ceiling || len(c.Cuts) == manifestCutsMax {
			break
		}
		if slices.ContainsFunc(cut.Groups, func(g placement.GroupID) bool { return !c.logs.of(g).reaches(cut.Mark) }) {
			waits = c.LatestIn != 0 // A history begins with the first that can.
			continue
		}
		if waits && (len(c.Cuts) > 0 || !s.hasWaited(now)) || !c.addCut(cut) {
			return
		}
		waits = false
	}
}

// ceiling returns a mark above which no cut can be read. It spares the search while a group has stopped.
func (c *Composition) ceiling(pending []archive.Cut) placement.Mark {
	ceiling := ^placement.Mark(0)
	if len(pending) > 0 {
		for _, g := range pending[len(pending)-1].Groups {
			if _, fromTheFirst := slices.BinarySearch(pending[0].Groups, g); fromTheFirst { // Then every cut lists it.
				ceiling = min(ceiling, c.logs.of(g).reached())
			}
		}
	}
	return ceiling
}

// belowLoose lowers a ceiling, so that a loose cut is the archive's latest only if the one that is named before it is loose too.
// One that only bridges a failover is listed together with the next.
func (c *Composition) belowLoose(pending []archive.Cut, ceiling placement.Mark) (lower placement.Mark) {
	afterLoose := c.Latest.Loose
	for i, cut := range pending {
		if cut.Until.IsZero() || cut.Mark > ceiling {
			break
		}
		if cut.Loose && i+1 < len(pending) && pending[i+1].Until.Equal(cut.Until) { // No time names it.
			continue
		}
		if !cut.Loose || afterLoose {
			lower = cut.Mark
		}
		afterLoose = cut.Loose
	}
	return lower
}

func (s *Sealer) hasWaited(now time.Duration) bool {
	if s.waitFrom == 0 {
		s.waitFrom = now
	}
	return now-s.waitFrom >= holePatience
}

// addCut refuses one that lies beyond a gap, unless it is the manifest's first.
func (c *Composition) addCut(cut archive.Cut) bool {
	cut.Time = later(cut.Time, c.Latest.Time)
	cut.Until = later(cut.Until, later(cut.Time, c.Latest.Until))
	if c.LatestIn == 0 || !c.Latest.Serves(cut.Until) {
		if len(c.Cuts) > 0 {
			return false
		}
		c.Since, c.Earlier = cut.Until, c.LatestIn
	}
	c.Cuts, c.Latest, c.LatestIn = append(c.Cuts, cut), cut.Moment, c.Number
	return true
}

// Written says that a composition is in the place.
func (s *Sealer) Written(c *Composition, now time.Duration) {
	s.last, s.logs, s.wroteAt = c.Manifest, c.logs, now
	if len(c.Cuts) > 0 {
		s.waitFrom = 0
	}
	for id, names := range c.taken {
		s.nodes[id].list(names)
	}
	s.dropSealed()
}
