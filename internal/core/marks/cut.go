// Package marks describes a cut through the logs of all groups, and reads the cluster's state at one. spec/marks.md has the rules.
//
// It has no I/O and no clock.
package marks

import (
	"errors"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// Key is where group 0 keeps the latest Cut, so its log has every one.
const Key = "cut"

// A Cut is the log of each of its groups, up to the first mark that is at least as high as its own.
type Cut struct {
	Mark       placement.Mark
	MapVersion uint64 // This map has given the groups. It never falls from one cut to the next.
	Groups     []placement.GroupID
}

// Next returns the cut that follows, with the groups of a map that is no older than this one's. A group that is being founded has nothing yet.
func (c Cut) Next(m *placement.Map) Cut {
	next := Cut{Mark: c.Mark + 1, MapVersion: m.Version}
	for id := range placement.GroupID(len(m.Groups)) {
		if m.Lives(id) && m.Groups[id].Founding == nil {
			next.Groups = append(next.Groups, id)
		}
	}
	return next
}

// Sealed reports whether the cut can be read, given the highest mark that each group has committed.
func (c Cut) Sealed(committed func(placement.GroupID) placement.Mark) bool {
	return !slices.ContainsFunc(c.Groups, func(g placement.GroupID) bool { return committed(g) < c.Mark })
}

// Encode returns the cut as group 0 keeps it.
func (c Cut) Encode() []byte {
	b := wire.AppendUints(nil, uint64(c.Mark), c.MapVersion)
	for _, g := range c.Groups {
		b = wire.AppendUints(b, uint64(g))
	}
	return b
}

// Decode is the inverse of Encode.
func Decode(b []byte) (Cut, error) {
	d := wire.NewDecoder(b)
	c := Cut{Mark: placement.Mark(d.Uint()), MapVersion: d.Uint()}
	for d.More() {
		c.Groups = append(c.Groups, placement.GroupID(d.Uint()))
	}
	if d.Err() != nil || c.Mark == 0 || len(c.Groups) == 0 {
		return Cut{}, errors.New("the record of a cut is damaged")
	}
	return c, nil
}
