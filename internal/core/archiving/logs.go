package archiving

import (
	"cmp"
	"slices"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	// While no cut is sealed, a log remembers only so many bases and stretches: its first, and its latest.
	basesMax, stretchesMax = 8, 16
	// pieceWeight is the cost of fetching one more object in a restore, in bytes. Without it, an idle group's chain would grow for days.
	pieceWeight = 16 << 10
	// weightMin keeps a small group from sending a base every few seconds.
	weightMin = 16 << 20
)

// A log is what the manifests so far have of one group.
type log archive.Log

func (l *log) clone() *log {
	c := *l
	c.Bases, c.Stretches = slices.Clone(l.Bases), slices.Clone(l.Stretches)
	return &c
}

func (l *log) addRun(run archive.Run) {
	l.Weight += run.Bytes + pieceWeight
	run.Group, run.Bytes = 0, 0
	var apart []archive.Run
	for _, s := range l.Stretches {
		if s.Last < run.After || run.Last < s.After {
			apart = append(apart, s)
			continue
		}
		if run.After, run.Mark = min(run.After, s.After), max(run.Mark, s.Mark); s.Last > run.Last {
			run.Last, run.Term = s.Last, s.Term
		}
	}
	l.Stretches = append(apart, run)
	slices.SortFunc(l.Stretches, func(a, b archive.Run) int { return cmp.Compare(a.After, b.After) })
	l.Stretches = thin(l.Stretches, stretchesMax)
}

func (l *log) addBase(b archive.Base) {
	b.Object = archive.Object{}
	if i, known := slices.BinarySearchFunc(l.Bases, b.Index, func(b archive.Base, index uint64) int { return cmp.Compare(b.Index, index) }); !known {
		if i == len(l.Bases) {
			l.Weight = 0
		}
		l.Bases = thin(slices.Insert(l.Bases, i, b), basesMax)
	}
}

// thin takes out the second of a list that is one too long.
func thin[T any](list []T, most int) []T {
	if len(list) > most {
		return slices.Delete(list, 1, 2)
	}
	return list
}

// forget drops what no cut after that mark can need.
func (l *log) forget(sealed placement.Mark) {
	for len(l.Bases) > 1 && l.Bases[1].Mark <= sealed {
		l.Bases = l.Bases[1:]
	}
	for len(l.Bases) > 0 && len(l.Stretches) > 1 && l.Stretches[0].Last < l.Bases[0].Index {
		l.Stretches = l.Stretches[1:]
	}
}

// from returns the first manifest that its cuts may need.
func (l *log) from() archive.Number {
	if len(l.Bases) == 0 {
		return l.Since
	}
	return slices.MinFunc(l.Bases, func(a, b archive.Base) int { return cmp.Compare(a.From, b.From) }).From
}

// following returns the stretch that goes on from a base, or an empty one.
func (l *log) following(b archive.Base) archive.Run {
	for _, s := range l.Stretches {
		if s.After <= b.Index && b.Index <= s.Last {
			return s
		}
	}
	return archive.Run{After: b.Index, Last: b.Index}
}

// reaches reports whether the group's state at a cut can be rebuilt.
func (l *log) reaches(mark placement.Mark) bool {
	return slices.ContainsFunc(l.Bases, func(b archive.Base) bool { return b.Mark < mark && l.following(b).Mark >= mark })
}

// reached returns the highest mark that it reaches, or 0.
func (l *log) reached() (mark placement.Mark) {
	for _, b := range l.Bases {
		mark = max(mark, l.following(b).Mark)
	}
	return mark
}

// need says what the log lacks, given the latest sealed cut.
func (l *log) need(sealed placement.Mark, stale archive.Number) Need {
	n := Need{Group: l.Group}
	var top archive.Run
	if len(l.Stretches) > 0 {
		top = l.Stretches[len(l.Stretches)-1]
		n.Resume, n.Top, n.Index = l.Stretches[0].Last, consensus.Position{Term: top.Term, Index: top.Last}, top.Last
	}
	if isNew := sealed != 0 && (len(l.Bases) == 0 || l.Bases[0].Mark > sealed); isNew { // A split has added it, so its replicas may have all of its log.
		n.Resume = archive.FoundedAt
	} else if len(l.Bases) > 0 {
		n.Resume = l.following(l.Bases[0]).Last
	}
	if i := slices.IndexFunc(l.Stretches, func(s archive.Run) bool { return s.After > n.Resume }); i >= 0 {
		n.HoleEnd = l.Stretches[i].After
	}
	n.Base = Urgent
	if len(l.Bases) > 0 {
		latest := l.Bases[len(l.Bases)-1]
		n.Index, n.Base = max(n.Index, latest.Index), l.urgency(latest, top, stale)
	}
	return n
}

// urgency asks for a base once the log since the latest costs more to read than that does, or once that is from before the manifest stale.
func (l *log) urgency(latest archive.Base, top archive.Run, stale archive.Number) Urgency {
	switch {
	case latest.Index < top.After:
		return Urgent
	case l.Weight > max(weightMin, latest.StateBytes) || latest.From < stale:
		return Routine
	}
	return Unwanted
}
