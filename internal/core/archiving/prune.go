package archiving

import (
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
)

// cutGapMin is the least time between two cuts, on average.
const cutGapMin = time.Second / cutsPerPiece

// An Expiry gives up the times before Kept, and so the manifests before Floor.
type Expiry struct {
	Kept  time.Time
	Floor archive.Number
}

// FindExpiry returns what a history need keep no longer, given its newest manifest. A cut must be old both by its time and by the number
// of cuts since, so a clock that leaps ahead removes nothing. With a period of 0, nothing expires.
func FindExpiry(c archive.Catalog, newest *archive.Manifest, period time.Duration) (Expiry, error) {
	if period == 0 {
		return Expiry{}, nil
	}
	old, err := c.Last(newest, func(m *archive.Manifest) bool {
		return m.LatestIn == 0 || newest.Latest.Until.Sub(m.Latest.Until) >= period && time.Duration(newest.Latest.Mark-m.Latest.Mark)*cutGapMin >= period
	})
	if err != nil || old == nil || old.LatestIn < newest.Floor {
		return Expiry{}, err
	}
	if old, err = c.Manifest(newest.History, old.LatestIn); err != nil {
		return Expiry{}, err
	}
	return Expiry{old.Latest.Until, old.From}, nil
}

// Expire has the next manifest record an expiry. Nothing is removed before that is written.
func (s *Sealer) Expire(e Expiry) { s.expiry = e }

// FindGarbage returns the folders that may be removed, in order, given a history's newest manifest.
// Each history loses its last folder first, so that what is left of it can still be read.
func FindGarbage(c archive.Catalog, newest *archive.Manifest, period time.Duration) (garbage []archive.Folder, _ error) {
	histories, err := c.Histories()
	if err != nil {
		return nil, err
	}
	earlier := slices.DeleteFunc(histories, func(h archive.History) bool { return h >= newest.History })
	for _, h := range expired(c, earlier, newest, period) {
		folders, err := c.FoldersBefore(h, math.MaxUint64)
		if err != nil {
			return nil, err
		}
		garbage = append(garbage, folders...)
	}
	folders, err := c.FoldersBefore(newest.History, newest.Floor)
	for _, f := range folders {
		if outlived(f, newest.Floor) {
			garbage = append(garbage, f)
		}
	}
	slices.Reverse(garbage)
	return garbage, err
}

// expired returns those of the earlier histories whose last time is old, both by the clock and by the cuts of all that have followed.
// One that cannot be read counts for no cuts, and goes only with a later one.
func expired(c archive.Catalog, earlier []archive.History, newest *archive.Manifest, period time.Duration) []archive.History {
	if !newest.Kept.IsZero() {
		return earlier
	}
	since := newest.Latest.Mark.Ordinal()
	for i, h := range slices.Backward(earlier) {
		last, err := c.Newest(h)
		if err != nil || last == nil {
			continue
		}
		if time.Duration(since)*cutGapMin >= period && newest.Latest.Until.Sub(last.Latest.Until) >= period {
			return earlier[:i+1]
		}
		since += last.Latest.Mark.Ordinal()
	}
	return nil
}

// outlived reports whether a manifest is too late to list a piece in the folder.
func outlived(f archive.Folder, n archive.Number) bool { return f.First+2*archive.FolderManifests <= n }

// staleBefore returns the manifest before which a base keeps pruning back by half of the period or more. A manifest takes about a second.
func staleBefore(next archive.Number, period time.Duration) archive.Number {
	age := max(archive.Number(period/2/time.Second), archive.FolderManifests)
	if period == 0 || next < age {
		return 0
	}
	return next - age
}
