// Package marks describes a cut through the logs of all groups, and reads the cluster's state at one. spec/marks.md has the rules.
//
// It has no I/O and no clock.
package marks

import (
	"cmp"
	"errors"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// Key is where group 0 keeps the latest Cut.
const Key = "cut"

// A Cut is the log of each of its groups, up to the first mark that is at least as high as its own.
type Cut struct {
	Mark       placement.Mark
	MapVersion uint64 // This map has given the groups. It never falls from one cut to the next.
	Groups     []placement.GroupID
	Dates
	// A record also tells of some cuts just before its own, which have the same groups. Together they are a page.
	Page    uint64
	Earlier []Dates // The latest is last.
}

// Dates say when cuts were made, in Unix milliseconds of the cluster's agreed time. They label cuts, and have no part in making them.
type Dates struct {
	Time int64 // The cut was issued after this.
	// Every group had committed the earlier mark Reached by the time ReachedAt. Both are 0 if the cutter knows of no such mark.
	Reached   placement.Mark
	ReachedAt int64
	Ordered   bool // Every group had kept that mark's Window.
}

// orderedBit is stored with ReachedAt.
const orderedBit = 1 << 62

// Progress is what the cutter is told with each cut, about those before it.
type Progress struct {
	Dates
	Marked  []placement.GroupID // Each has committed the mark of a cut that lists it.
	Settled placement.Mark      // This cut is sealed, and needs the groups' own logs no longer.
}

// Next returns the cut that follows, with the groups of a map that is no older than this one's. A group that is being founded has nothing yet.
func (c Cut) Next(m *placement.Map, dates Dates) Cut {
	next := Cut{Mark: max(c.Mark+1, m.FirstMark()), MapVersion: m.Version, Dates: dates, Page: c.Page + 1}
	for id := range placement.GroupID(len(m.Groups)) {
		if m.Lives(id) && m.Groups[id].Founding == nil {
			next.Groups = append(next.Groups, id)
		}
	}
	if next.Mark == c.Mark+1 && slices.Equal(next.Groups, c.Groups) && len(c.Earlier)+1 < pageCuts {
		next.Page, next.Earlier = c.Page, append(slices.Clone(c.Earlier), c.Dates)
	}
	return next
}

// Recent returns the cuts that the record tells of, in order. Its own is the last.
func (c Cut) Recent() (all []Cut) {
	for i, dates := range c.Earlier {
		all = append(all, Cut{Mark: c.Mark - placement.Mark(len(c.Earlier)-i), Groups: c.Groups, Dates: dates})
	}
	return append(all, c)
}

// IsAhead reports whether the cut was made from a later map. Versions are compared only within a history, since a recovery can lose some.
func (c Cut) IsAhead(m *placement.Map) bool {
	return cmp.Or(cmp.Compare(c.Mark.History(), m.Archive.Count), cmp.Compare(c.MapVersion, m.Version)) > 0
}

// Encode returns the cut as group 0 keeps it.
func (c Cut) Encode() []byte {
	b := wire.AppendUints(nil, uint64(c.Mark), c.MapVersion, c.Page, uint64(len(c.Earlier)))
	for _, d := range append(slices.Clone(c.Earlier), c.Dates) {
		b = wire.AppendUints(b, uint64(d.Time), uint64(d.Reached), uint64(d.ReachedAt)|wire.Bit(d.Ordered)*orderedBit)
	}
	for _, g := range c.Groups {
		b = wire.AppendUints(b, uint64(g))
	}
	return b
}

// Decode is the inverse of Encode.
func Decode(b []byte) (Cut, error) {
	d := wire.NewDecoder(b)
	c := Cut{Mark: placement.Mark(d.Uint()), MapVersion: d.Uint(), Page: d.Uint()}
	dates := func() Dates {
		time, reached, at := d.Uint(), d.Uint(), d.Uint()
		return Dates{int64(time), placement.Mark(reached), int64(at &^ orderedBit), at&orderedBit != 0}
	}
	for range d.Count() {
		c.Earlier = append(c.Earlier, dates())
	}
	c.Dates = dates()
	for d.More() {
		c.Groups = append(c.Groups, placement.GroupID(d.Uint()))
	}
	if d.Err() != nil || c.Mark == 0 || len(c.Groups) == 0 {
		return Cut{}, errors.New("the record of a cut is damaged")
	}
	return c, nil
}
