package archiving

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file has all groups take a mark at one instant, and says which cuts they did that for. These are C7 and C8 of spec/marks.md.

const (
	// Two monotonic clocks drift apart by at most one part in so many, which is as fast as NTP slews them in opposite directions.
	driftParts = 1000
	// A loose cut waits for so many later ones, in the hope of sharing its time with one that is not loose.
	looseWaitCuts = 6
	// looseWaitMax ends that wait while the cut can still keep a gap from opening. It counts from the Time of the last cut that has a date.
	looseWaitMax = archive.Reach - 400*time.Millisecond
)

// A Timing says when a node had a poll, by its own monotonic clock.
type Timing struct {
	Process  uint64        `json:"process"`  // This names the clock.
	Asked    time.Duration `json:"asked"`    // This is the poll's own, by the sealer's clock.
	Heard    time.Duration `json:"heard"`    // The poll had come by then.
	Answered time.Duration `json:"answered"` // The report had not yet left.
}

// An offset bounds how far a node's clock was ahead of the sealer's, at a time by the latter.
type offset struct {
	process     uint64
	least, most time.Duration
	at          time.Duration
	// validFrom is the first mark whose window was not made of bounds that have since been refuted.
	validFrom placement.Mark
}

// asOf widens the bounds by what the clocks may have drifted.
func (o offset) asOf(t time.Duration) offset {
	drift := (t-o.at).Abs()/driftParts + 1
	o.least, o.most, o.at = o.least-drift, o.most+drift, t
	return o
}

// noteTiming narrows a node's offset by a report that has come at that time. A poll is heard after it is sent, and so is a report.
func (s *Sealer) noteTiming(node placement.NodeID, t Timing, now time.Duration) {
	fresh := offset{process: t.Process, least: t.Answered - now, at: now, validFrom: s.issued.Mark + 1}
	fresh.most = offset{most: t.Heard - t.Asked, at: t.Asked}.asOf(now).most
	if old := s.offsets[node].asOf(now); old.process == t.Process && old.least <= fresh.most && fresh.least <= old.most {
		fresh.least, fresh.most, fresh.validFrom = max(fresh.least, old.least), min(fresh.most, old.most), old.validFrom
	}
	s.offsets[node] = fresh
}

// addWindow gives none to a node whose clock is so little known that its replies would wait for long.
func (s *Sealer) addWindow(p *Poll, node placement.NodeID) {
	if o := s.offsets[node].asOf(s.dueAt); o.process != 0 && o.most-o.least < marks.Lead {
		p.Process, p.Window = o.process, marks.Window{Mark: p.Mark, From: s.dueAt + o.least, Until: s.dueAt + o.most}
	}
}

func (s *Sealer) noteKept(node placement.NodeID, kept map[placement.GroupID][]placement.Mark) {
	for g, all := range kept {
		for _, mark := range all {
			if mark >= s.offsets[node].validFrom {
				s.kept[g] = s.kept[g].with(mark)
			}
		}
	}
}

// recentMarks has the highest few of a set, in order. A slow group may be that far behind the others.
type recentMarks []placement.Mark

// with leaves the old ones as they are, since a report may share them.
func (r recentMarks) with(mark placement.Mark) recentMarks {
	const marksMax = 4
	i, found := slices.BinarySearch(r, mark)
	if found {
		return r
	}
	r = slices.Insert(slices.Clone(r), i, mark)
	return r[max(0, len(r)-marksMax):]
}

// isOrdered reports whether every group has kept the mark's window.
func (s *Sealer) isOrdered(mark placement.Mark) bool {
	return !slices.ContainsFunc(s.issued.Groups, func(g placement.GroupID) bool { return !slices.Contains(s.kept[g], mark) })
}

// waitsForOrder reports whether a loose cut, which all groups had by a time, is to stay without a date for now.
// If it gets that of a later cut, no time names it. Once one has been named, the rest do not wait, or the archive would always be late.
func (s *Sealer) waitsForOrder(reachedAt, now time.Time) bool {
	if !s.plan.Level.OrdersCuts() || s.dated.Loose {
		return false
	}
	if s.looseFrom <= s.dated.Mark {
		s.looseFrom = s.issued.Mark
	}
	bridges := s.dated.Serves(reachedAt)
	return s.issued.Mark < s.looseFrom+looseWaitCuts && !(bridges && now.After(s.dated.Time.Add(looseWaitMax)))
}

// Expect gives a poll's window to the node's replicas. If there is one, the host waits until it has closed, calls Attest, and only then submits the poll's requests.
func (s *Shipper) Expect(p *Poll, now time.Duration, replicas Replicas) bool {
	if p.History != s.History || p.Process != s.Process || p.Window.Mark == 0 || p.Window.Until > now+2*marks.Lead {
		return false
	}
	for _, need := range p.Needs {
		if g := replicas(need.Group); g != nil {
			g.Expect(p.Window)
		}
	}
	return true
}

// Attest notes which of the node's groups have kept the window so far.
func (s *Shipper) Attest(p *Poll, replicas Replicas) {
	for _, need := range p.Needs {
		if g := replicas(need.Group); g != nil {
			s.shipment(need.Group).keeping = keeping{p.Mark, g.Kept(p.Window)}
		}
	}
}

// A keeping says that a group has kept a mark's window, provided that it commits the mark in that term.
type keeping struct {
	mark placement.Mark
	term uint64
}
