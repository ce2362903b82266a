package archive

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A Shelf is a place, as far as finding manifests needs one.
type Shelf interface {
	Read(name string) ([]byte, error)
	// Names lists the objects whose names begin with the prefix, in order.
	Names(prefix string) ([]string, error)
	// Page returns the first of those that come after a name, as many as one request brings. If there may be more, it returns at least one.
	Page(prefix, after string) (names []string, more bool, _ error)
}

// A Catalog finds and verifies the manifests of an archive. It may be used side by side if its shelf may.
type Catalog struct {
	Shelf
	Label Label
}

// ErrNoCut is the error for a time that a history cannot restore.
var ErrNoCut = errors.New("the archive has no state of that time")

// Folders returns the index, in order.
func (c Catalog) Folders() (all []Folder, _ error) {
	names, err := c.Names(IndexPrefix)
	for _, name := range names {
		if f, ok := folderOf(name); ok {
			all = append(all, f)
		}
	}
	return all, err
}

// Histories returns them in order, the latest last.
func (c Catalog) Histories() (all []History, _ error) {
	folders, err := c.someOfEach()
	for _, f := range folders {
		all = append(all, f.History)
	}
	return slices.Compact(all), err
}

// Manifest reads one.
func (c Catalog) Manifest(h History, n Number) (*Manifest, error) {
	stored, err := c.Read(h.Manifest(n))
	if err != nil {
		return nil, err
	}
	return c.Label.Verify(h.Manifest(n), stored)
}

// Newest returns a history's last manifest, or nil if it has none.
func (c Catalog) Newest(h History) (*Manifest, error) {
	n, err := c.End(h)
	if n == 0 {
		return nil, err
	}
	return c.Manifest(h, n)
}

// End returns the number of a history's last manifest, or 0 if it has none.
func (c Catalog) End(h History) (Number, error) {
	folders, err := c.ends(h)
	if err != nil {
		return 0, err
	}
	for _, f := range slices.Backward(folders) {
		names, err := c.Names(f.Manifests())
		if err != nil {
			return 0, err
		}
		for _, name := range slices.Backward(names) {
			if n, ok := numberOf(name); ok {
				return n, nil
			}
		}
	}
	return 0, nil
}

// Spans returns the times that a history can restore, in order, given its newest manifest.
func (c Catalog) Spans(newest *Manifest) (all []Span, err error) {
	for m := newest; m.LatestIn != 0 && !m.Latest.Until.Before(newest.Kept); {
		span := Span{m.Since, m.Latest.Until}
		if span.From.Before(newest.Kept) {
			span.From = newest.Kept
		}
		if !m.Latest.IsStale() { // Otherwise all of the span's cuts are.
			all = append(all, span)
		}
		if m.Earlier < newest.Floor {
			break
		}
		if m, err = c.Manifest(m.History, m.Earlier); err != nil {
			return nil, err
		}
	}
	slices.Reverse(all)
	return all, nil
}

// Last returns the last manifest that is early, or nil. Those that are early must come before all that are not.
func (c Catalog) Last(newest *Manifest, early func(*Manifest) bool) (last *Manifest, _ error) {
	if early(newest) {
		return newest, nil
	}
	for low, high := newest.Floor, newest.Number; low < high; {
		middle := low + (high-low)/2
		m, err := c.Manifest(newest.History, middle)
		if err != nil {
			return nil, err
		}
		if early(m) {
			last, low = m, middle+1
		} else {
			high = middle
		}
	}
	return last, nil
}

// Find returns the cut that stands for a time, and the manifest that lists it, given the history's newest manifest.
// The cut has no write that was sent after that time, and every write that was acknowledged Reach before it.
func (c Catalog) Find(newest *Manifest, t time.Time) (Cut, *Manifest, error) {
	if t.Before(newest.Kept) {
		return Cut{}, nil, ErrNoCut
	}
	last, err := c.Last(newest, func(m *Manifest) bool { return !m.Latest.Until.After(t) })
	if err != nil {
		return Cut{}, nil, err
	}
	places := []Number{newest.Floor}
	if last != nil {
		places = []Number{last.Number + 1, last.LatestIn}
	}
	for _, n := range places {
		if n < newest.Floor || n > newest.Number {
			continue
		}
		m, err := c.Manifest(newest.History, n)
		if err != nil {
			return Cut{}, nil, err
		}
		for _, cut := range slices.Backward(m.Cuts) {
			if cut.Serves(t) {
				return cut, m, nil
			}
		}
	}
	return Cut{}, nil, ErrNoCut
}

// Latest returns a history's last cut, and the manifest that lists it, given its newest manifest.
func (c Catalog) Latest(newest *Manifest) (Cut, *Manifest, error) {
	if newest.LatestIn == 0 {
		return Cut{}, nil, fmt.Errorf("%w: %s has no whole cut yet", ErrNoCut, newest.History)
	}
	return c.Find(newest, newest.Latest.Until)
}
