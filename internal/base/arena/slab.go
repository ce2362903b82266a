package arena

import (
	"math/bits"
	"slices"
	"unsafe"
)

const (
	// BlockBytesMax is the size of the largest block.
	BlockBytesMax = 16 << 10

	slabBytes = 128 << 10
	// Every size is a multiple of this.
	unitBytes = 16
)

// classBytes are the sizes of blocks, from the smallest up. Each fills a slab with next to nothing left over.
// Most of a large arena is in large blocks, so those lie closest together.
var classBytes = func() (sizes []int) {
	for n := slabBytes / BlockBytesMax; slabBytes/n >= 4*unitBytes; n += max(1, n/20, (n-64)/4) {
		sizes = append(sizes, slabBytes/n/unitBytes*unitBytes)
	}
	slices.Reverse(sizes)
	return slices.Compact(sizes)
}()

var classByUnits = func() (kinds [BlockBytesMax/unitBytes + 1]uint8) {
	for units := range kinds {
		kind, _ := slices.BinarySearch(classBytes, units*unitBytes)
		kinds[units] = uint8(kind)
	}
	return kinds
}()

func classOf(bytes int) int { return int(classByUnits[(bytes+unitBytes-1)/unitBytes]) }

// Fit returns the size of the block that Alloc gives for so many bytes.
func Fit(bytes int) int { return classBytes[classOf(bytes)] }

// A class is an arena's blocks of one size.
type class struct {
	size, perSlab int
	open          []*slab // These have vacant places. The last is filled first.
	vacant        int     // So many in all.
	slabs         int
	heapBytes     int  // Its blocks that are in no slab take so much.
	listed        bool // It is among the arena's untidy ones.
}

func newClasses() []class {
	classes := make([]class, len(classBytes))
	for i, size := range classBytes {
		classes[i] = class{size: size, perSlab: min(slabBytes/size, slabBlocksMax)}
	}
	return classes
}

// wasteful reports whether a slab is worth emptying. The others then have room for its blocks.
// A large class may have a small share vacant, since most such places are soon filled again.
func (c *class) wasteful() bool { return c.vacant >= c.perSlab+c.slabs*c.perSlab/64 }

// emptiest looks at only a few slabs.
func (c *class) emptiest() *slab {
	const sample = 16
	return slices.MaxFunc(c.open[max(0, len(c.open)-sample):], func(a, b *slab) int { return a.vacant - b.vacant })
}

func (c *class) reopen(s *slab) { s.inClass, c.open = len(c.open), append(c.open, s) }

func (c *class) shut(s *slab) {
	last := len(c.open) - 1
	c.open[s.inClass], c.open[last].inClass = c.open[last], s.inClass
	c.open[last], c.open = nil, c.open[:last]
}

// A slab is divided into the places for blocks of one class. A place is vacant, has an owner, or is retired.
type slab struct {
	memory  memory
	class   *class
	owners  []*Block
	taken   []uint64 // There is a bit for each place that is not vacant.
	keepers []uint16 // So many moments keep each retired place. It is nil until one has been retired.
	vacant  int
	inClass int // Its index among the open ones, if it has a vacant place.
	inArena int
}

func (s *slab) bytes(place uint16) []byte {
	return s.memory.bytes[int(place)*s.class.size:][:s.class.size]
}

func (a *Arena) addSlab(c *class) {
	s := &slab{memory: takeMemory(c.size * c.perSlab), class: c, vacant: c.perSlab, inArena: len(a.slabs)}
	s.owners, s.taken = make([]*Block, c.perSlab), make([]uint64, (c.perSlab+63)/64)
	a.slabs = append(a.slabs, s)
	c.slabs, c.vacant = c.slabs+1, c.vacant+c.perSlab
	c.reopen(s)
}

// dropSlab is for one that has no blocks, and that its class no longer counts as open.
func (a *Arena) dropSlab(s *slab) {
	last := len(a.slabs) - 1
	a.slabs[s.inArena], a.slabs[last].inArena = a.slabs[last], s.inArena
	a.slabs[last], a.slabs = nil, a.slabs[:last]
	s.class.slabs--
	s.memory.release()
}

// place gives b a vacant place of a class.
func (a *Arena) place(b *Block, c *class) {
	if len(c.open) == 0 {
		a.addSlab(c)
	}
	s := c.open[len(c.open)-1]
	word := slices.IndexFunc(s.taken, func(taken uint64) bool { return ^taken != 0 })
	bit := bits.TrailingZeros64(^s.taken[word])
	place := uint16(64*word + bit)
	s.taken[word] |= 1 << bit
	s.owners[place] = b
	if s.vacant, c.vacant = s.vacant-1, c.vacant-1; s.vacant == 0 {
		c.shut(s)
	}
	*b = Block{unsafe.Pointer(&s.bytes(place)[0]), s, a.epoch, uint16(c.size), place}
}

// vacate is for a place that has neither an owner nor a reader.
func (a *Arena) vacate(s *slab, place uint16) {
	c := s.class
	poison(s.bytes(place))
	s.taken[place/64] &^= 1 << (place % 64)
	if s.vacant, c.vacant = s.vacant+1, c.vacant+1; s.vacant == 1 {
		c.reopen(s)
	}
	if s.vacant == c.perSlab {
		c.shut(s)
		c.vacant -= s.vacant
		a.dropSlab(s)
	} else if !c.listed && c.wasteful() {
		c.listed, a.untidy = true, append(a.untidy, c)
	}
}

// evacuate moves the blocks of an open slab to others. The arena has no reader, so no place is retired.
func (a *Arena) evacuate(s *slab) {
	c := s.class
	c.shut(s)
	c.vacant -= s.vacant
	for place, b := range s.owners {
		if b != nil {
			a.place(b, c)
			copy(b.Bytes(), s.bytes(uint16(place)))
		}
	}
	a.dropSlab(s)
}
