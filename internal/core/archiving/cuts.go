package archiving

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	// retirementCuts is a minute's worth. A merged group waits so long for an archive that is behind, and then goes (C5).
	retirementCuts = 240
	// clockStepMax is how far the agreed time may go back within a history. Cuts keep the later time until it has caught up.
	clockStepMax = 10 * time.Second
)

// An ack says that a group had committed a mark by a time, in Unix milliseconds.
type ack struct {
	mark placement.Mark
	at   int64
}

// Progress is for the next cut, which is issued after that agreed time.
func (s *Sealer) Progress(now time.Time) marks.Progress {
	p := marks.Progress{Dates: marks.Dates{Time: now.UnixMilli()}, Settled: max(s.reached, retirementCuts) - retirementCuts}
	if s.last != nil {
		p.Settled = max(p.Settled, s.last.Latest.Mark)
	}
	all := ack{mark: s.issued.Mark}
	for _, g := range s.issued.Groups {
		a := s.acks[g]
		if all = (ack{min(all.mark, a.mark), max(all.at, a.at)}); a.mark != 0 {
			p.Marked = append(p.Marked, g)
		}
	}
	if all.mark > s.undated.mark {
		s.undated = all
	}
	if all = s.undated; all.mark > s.reached {
		if ordered := s.isOrdered(all.mark); ordered || !s.waitsForOrder(time.UnixMilli(all.at), now) {
			p.Reached, p.ReachedAt, p.Ordered = all.mark, all.at, ordered
		}
	}
	return p
}

// LacksPages reports whether there may be cuts before that one of which the sealer has not heard.
func (s *Sealer) LacksPages(cut marks.Cut) bool { return cut.Recent()[0].Mark > s.read+1 }

// PagesOf returns those that the node's replica of group 0 has.
func PagesOf(replicas Replicas) marks.Pages {
	if meta := replicas(placement.Meta); meta != nil {
		return marks.PagesIn(meta.State())
	}
	return nil
}

// LastCutOf returns the latest that the node's replica of group 0 has, or the zero Cut.
func LastCutOf(replicas Replicas) (cut marks.Cut) {
	if meta := replicas(placement.Meta); meta != nil {
		v, _, _ := meta.State().Tx(placement.Slot([]byte(marks.Key))).Get([]byte(marks.Key))
		cut, _ = marks.Decode(v.Bytes()) // There is none before the first.
	}
	return cut
}

func (s *Sealer) addCut(cut marks.Cut) {
	if cut.Mark <= s.read || cut.Mark.History() != s.count {
		return
	}
	s.read, s.reached = cut.Mark, max(s.reached, cut.Reached)
	for i := len(s.pending) - 1; i >= 0 && s.pending[i].Until.IsZero(); i-- {
		if m := &s.pending[i].Moment; m.Mark <= cut.Reached {
			if m.Until = time.UnixMilli(cut.ReachedAt).UTC(); cut.Ordered && m.Mark == cut.Reached {
				m.Time = m.Time.Add(marks.Lead) // Nothing that it lacks was answered before its mark fell due.
			} else {
				m.Loose = s.plan.Level.OrdersCuts()
			}
			if m.Mark > s.dated.Mark {
				s.dated = *m
			}
		}
	}
	groups := dataGroups(cut)
	if n := len(s.pending); n > 0 && slices.Equal(groups, s.pending[n-1].Groups) {
		groups = s.pending[n-1].Groups
	}
	s.pending = append(s.pending, archive.Cut{Moment: archive.Moment{Mark: cut.Mark, Time: time.UnixMilli(cut.Time).UTC()}, Groups: groups})
	s.pending = s.pending[max(0, len(s.pending)-marks.CutsKept):]
}

func dataGroups(cut marks.Cut) []placement.GroupID {
	return slices.DeleteFunc(slices.Clone(cut.Groups), func(g placement.GroupID) bool { return g == placement.Meta })
}

// dropSealed forgets the cuts that the manifests have listed or passed over.
func (s *Sealer) dropSealed() {
	if s.last == nil {
		return
	}
	latest := s.last.Latest
	var dropped archive.Cut // Only the last tells, since one that was passed over may be from before a step of the clock.
	for ; len(s.pending) > 0 && s.pending[0].Mark <= latest.Mark; s.pending = s.pending[1:] {
		dropped = s.pending[0]
	}
	if dropped.Time.After(latest.Time) {
		s.broken = WentBack
	} else if len(s.pending) > 0 && s.pending[0].Time.Before(latest.Time.Add(-clockStepMax)) {
		s.broken = cmp.Or(s.broken, ClockWentBack)
	}
}
