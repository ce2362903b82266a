package kv

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"unsafe"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/base/prefetch"
	"github.com/harrowgate/tappet/internal/core/kv/tree"
	"github.com/harrowgate/tappet/internal/wire"
)

// A view is a table's records at one instant. In a Frozen, any page or large value that the table has since let go of may be
// in a file. If that cannot be read, the records or the elements end early, and only the moment's Err tells.
type view struct {
	pages  []contents
	shelf  *frozenShelf  // It is nil if there are no large values.
	moment *arena.Moment // It is nil for a state that stands still.
}

// headersAhead is how far ahead a view fetches the pages' headers into the cache. Its group waits for it.
const headersAhead = 16

// view returns the records. They are valid until the state changes, unless that is frozen with them.
func (t *table) view() view {
	all := make([]contents, len(t.pages))
	for i, p := range t.pages {
		prefetch.Value(t.pages[min(i+headersAhead, len(all)-1)])
		all[i] = p.contents()
	}
	if t.shelf.empty() {
		return view{pages: all}
	}
	return view{pages: all, shelf: &frozenShelf{values: slices.Clone(t.shelf.values)}}
}

// eachPage yields contents that are valid until the next.
func (v *view) eachPage(yield func(contents) bool) {
	if v.moment == nil || len(v.pages) == 0 {
		slices.Values(v.pages)(yield)
		return
	}
	cursor := v.moment.Cursor()
	defer cursor.Close()
	for _, p := range v.pages {
		cellsEnd := cellBytes * len(p.cells)
		block := cursor.Read(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(p.cells))), cellsEnd+len(p.data)))
		if block == nil || !yield(contents{unsafe.Slice((*cell)(unsafe.Pointer(unsafe.SliceData(block))), len(p.cells)), block[cellsEnd:]}) {
			return
		}
	}
}

// all yields records that are valid until the next. Those of collections are for elementsOf.
func (v *view) all() iter.Seq[record] {
	return func(yield func(record) bool) {
		for page := range v.eachPage {
			page.prefetch()
			for _, c := range page.cells {
				if !c.vacant() && !yield(v.record(&page, c)) {
					return
				}
			}
		}
	}
}

// onItsShelf stands for any large collection of a view. The Small beside it is its place.
var onItsShelf = new(Large)

func (v *view) record(page *contents, c cell) record {
	l := layoutOf(page.data, c)
	r := record{c.rank(), l.keyIn(page.data), Value{Small: page.data[l.value:l.end:l.end], Type: Type(page.data[l.head] & typeMask)}, expiryOf(page.data, c)}
	if place := l.place(page.data); place != 0 && r.value.Type == String {
		r.value = Value{Large: v.shelf.text(place)}
	} else if place != 0 {
		r.value.Large = onItsShelf
	}
	return r
}

// elementsOf returns those of a collection that the view has yielded, and their number. Each is valid until the next.
func (v *view) elementsOf(value Value) (count int, all iter.Seq2[[]byte, []byte]) {
	if value.Large != nil {
		return v.shelf.elements(binary.LittleEndian.Uint32(value.Small))
	}
	elements := value.elements()
	return elements.Len(), elements.All()
}

// A frozenShelf is a view's large values. Each is in just one of its three places.
type frozenShelf struct {
	moment  *arena.Moment // Its lock guards the rest. It is nil for a state that stands still.
	values  []*Large
	strings map[uint32]arena.Extent
	trees   map[uint32]*partedTree
}

func (s *frozenShelf) lock() {
	if s.moment != nil {
		s.moment.Lock()
	}
}

func (s *frozenShelf) unlock() {
	if s.moment != nil {
		s.moment.Unlock()
	}
}

// hasAny reports whether it has one of the values in memory.
func (s *frozenShelf) hasAny(larges map[*Large]bool) bool {
	const stretch = 4096 // The state may be waiting for the lock.
	for some := range slices.Chunk(s.values, stretch) {
		s.lock()
		has := slices.ContainsFunc(some, func(l *Large) bool { return larges[l] })
		if s.unlock(); has {
			return true
		}
	}
	return false
}

func (s *frozenShelf) text(place uint32) *Large {
	s.lock()
	l, extent := s.values[place-1], s.strings[place]
	if s.unlock(); l == nil {
		return &Large{bytes: s.moment.Get(extent, nil)}
	}
	return l
}

func (s *frozenShelf) replaceString(place uint32, e arena.Extent) {
	if s.strings == nil {
		s.strings = map[uint32]arena.Extent{}
	}
	s.values[place-1], s.strings[place] = nil, e
}

// A tree is spilled in pieces of about so many bytes. A reader holds on to it for no more than that, so that it does not keep what has been spilled.
const treePieceBytes = 256 << 10

// A partedTree is a collection whose first elements are in a file.
type partedTree struct {
	pieces  []treePiece
	spilled int // They have so many elements.
	rest    tree.Tree
}

type treePiece struct {
	arena.Extent
	first int // This is the rank of its first element.
}

func (t *partedTree) add(e arena.Extent, count int, rest tree.Tree) {
	t.pieces, t.spilled, t.rest = append(t.pieces, treePiece{e, t.spilled}), t.spilled+count, rest
}

// part returns a collection in the form in which it is spilled.
func (s *frozenShelf) part(place uint32) *partedTree {
	if s.trees == nil {
		s.trees = map[uint32]*partedTree{}
	}
	if l := s.values[place-1]; l != nil {
		s.values[place-1], s.trees[place] = nil, &partedTree{rest: *l.tree}
	}
	return s.trees[place]
}

func (s *frozenShelf) tree(place uint32) partedTree {
	s.lock()
	defer s.unlock()
	if l := s.values[place-1]; l != nil {
		return partedTree{rest: *l.tree}
	}
	return *s.trees[place]
}

func (s *frozenShelf) elements(place uint32) (count int, all iter.Seq2[[]byte, []byte]) {
	whole := s.tree(place)
	count = whole.spilled + whole.rest.Len()
	return count, func(yield func(name, value []byte) bool) {
		for rank, more := 0, true; more && rank < count; {
			if t := s.tree(place); rank < t.spilled {
				rank, more = t.fromFile(s.moment, rank, yield)
			} else {
				rank, more = t.fromMemory(rank, yield)
			}
		}
	}
}

// fromFile yields the rest of the piece that has a rank, and returns the rank after that.
func (t *partedTree) fromFile(m *arena.Moment, rank int, yield func(name, value []byte) bool) (next int, more bool) {
	p := t.pieces[sort.Search(len(t.pieces), func(i int) bool { return t.pieces[i].first > rank })-1]
	piece := m.Get(p.Extent, nil)
	next = p.first
	for d := wire.NewDecoder(piece); d.More(); next++ {
		if name, value := d.Bytes(), d.Bytes(); next >= rank && !yield(name, value) {
			return next, false
		}
	}
	return next, piece != nil
}

// fromMemory is the same for a piece's worth of the rest.
func (t *partedTree) fromMemory(rank int, yield func(name, value []byte) bool) (next int, more bool) {
	bytes := 0
	for name, value := range t.rest.From(rank - t.spilled) {
		if !yield(name, value) {
			return rank, false
		}
		if rank, bytes = rank+1, bytes+len(name)+len(value); bytes >= treePieceBytes {
			break
		}
	}
	return rank, true
}
