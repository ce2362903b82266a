package place

import "context"

// A Shelf shows a place to code that has no I/O of its own, such as the archive's catalog.
type Shelf struct {
	Context context.Context
	Place   Place
}

// Read returns all of an object.
func (s Shelf) Read(name string) ([]byte, error) { return Read(s.Context, s.Place, name) }

// Names lists the objects whose names begin with the prefix, in order.
func (s Shelf) Names(prefix string) (names []string, _ error) {
	objects, err := s.Place.List(s.Context, prefix)
	for _, o := range objects {
		names = append(names, o.Name)
	}
	return names, err
}

// Page returns the first of those names that come after another.
func (s Shelf) Page(prefix, after string) (names []string, more bool, _ error) {
	page, err := s.Place.Page(s.Context, prefix, after)
	return page.Names, page.More, err
}
