// Package arena keeps blocks of bytes outside Go's heap, where the collector neither visits them nor leaves room for garbage beside them.
//
// An Arena belongs to one goroutine at a time, and takes no lock. Other goroutines may read its blocks under a Reader. It divides slabs
// into blocks of one size each, and moves blocks so as to empty slabs, which then go back to the supply that all arenas share.
//
// What only a Reader still needs is counted, and can be spilled to a file. See journal/spilling.md.
//
// Nothing here shows in what a program computes, so the core may use it. With the build tag "checked", a pointer that outlives its
// block finds poison. See journal/arena.md.
package arena

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A Block is some bytes of an arena. The arena may move them, and then updates the Block that was given to Alloc. So that must not be copied,
// except to Free the bytes after Alloc has given it others.
type Block struct {
	data  unsafe.Pointer
	slab  *slab  // It is nil for a block on Go's heap.
	born  uint32 // The arena's epoch at the time.
	size  uint16
	place uint16 // In the slab.
}

// Bytes are valid until the block is freed, or the arena is tidied. A Reader gets at them through a Cursor.
func (b *Block) Bytes() []byte { return unsafe.Slice((*byte)(b.data), b.size) }

// An Arena is the blocks of one owner.
type Arena struct {
	classes []class // It is nil until the first block.
	untidy  []*class
	slabs   []*slab

	blocks int // They have been allocated and not freed.

	epoch   uint32    // The number of times that it has been frozen.
	frozen  uint32    // A block that was born before this epoch may have a reader.
	moments []*Moment // The oldest is first.

	valueBytes, unreported int64 // See Weigh.
	brakeDue               bool  // See Retired.

	users  atomic.Int32 // The owner, and each moment that is being read. The last to leave releases the slabs.
	closed bool
}

// New returns an empty arena, which must be closed.
func New() *Arena {
	a := new(Arena)
	a.users.Store(1)
	return a
}

// Alloc gives b at least so many bytes, with any contents. It does not free those that b had.
func (a *Arena) Alloc(b *Block, bytes int) {
	if a.closed {
		panic("arena: it has been closed")
	}
	if a.blocks++; a.brakeDue {
		a.brake()
	}
	if a.classes == nil {
		a.classes = newClasses()
	}
	c := &a.classes[classOf(bytes)]
	if c.slabs > 0 || c.heapBytes+c.size > heapBytesMax {
		a.place(b, c)
		return
	}
	c.heapBytes += c.size
	data, _ := heapBlocks[classOf(bytes)].Get().(*byte)
	if data == nil {
		data = &make([]byte, c.size)[0]
	}
	*b = Block{data: unsafe.Pointer(data), born: a.epoch, size: uint16(c.size)}
}

// heapBlocks has the freed blocks of each size that are in no slab. Without it, small groups that are busy make nearly half of a node's garbage.
var heapBlocks = make([]sync.Pool, len(classBytes))

// Shared reports whether a Reader may be reading b. It must then not be changed.
func (a *Arena) Shared(b *Block) bool { return b.born < a.frozen }

// Free gives up a block. Its readers can go on.
func (a *Arena) Free(b Block) {
	a.blocks--
	if b.slab == nil {
		kind := classOf(int(b.size))
		if a.classes[kind].heapBytes -= int(b.size); !a.Shared(&b) {
			heapBlocks[kind].Put((*byte)(b.data))
		}
		return
	}
	if b.slab.owners[b.place] == nil {
		panic("arena: a block was freed twice")
	}
	if b.slab.owners[b.place] = nil; a.Shared(&b) {
		a.retire(&b)
	} else {
		a.vacate(b.slab, b.place)
	}
}

// Blocks returns how many have been allocated and not freed.
func (a *Arena) Blocks() int { return a.blocks }

// Bytes returns the memory that the arena holds.
func (a *Arena) Bytes() int64 {
	bytes := len(a.slabs) * slabBytes
	for i := range a.classes {
		bytes += a.classes[i].heapBytes
	}
	return int64(bytes)
}

// Untidy reports whether Tidy has anything to do.
func (a *Arena) Untidy() bool {
	return len(a.moments) == 0 && len(a.untidy) > 0 || slices.ContainsFunc(a.moments, (*Moment).hasReturns)
}

// Tidy takes back the blocks that readers no longer need, and empties up to so many slabs by moving their blocks.
// While there is a reader, nothing moves: the old place would have to be kept as well.
func (a *Arena) Tidy(slabsMax int) {
	if a.brakeDue {
		a.brake()
	}
	if slices.ContainsFunc(a.moments, (*Moment).hasReturns) {
		a.reclaim()
	}
	for slabsMax > 0 && len(a.moments) == 0 && len(a.untidy) > 0 {
		last := len(a.untidy) - 1
		if c := a.untidy[last]; c.wasteful() {
			a.evacuate(c.emptiest())
			slabsMax--
		} else {
			c.listed, a.untidy = false, a.untidy[:last]
		}
	}
}

// Move gives a block's contents another place.
func (a *Arena) Move(b *Block) {
	old := *b
	a.Alloc(b, int(old.size))
	copy(b.Bytes(), old.Bytes())
	a.Free(old)
}

// Close frees all blocks, once their readers have ended. Another call does nothing.
func (a *Arena) Close() {
	if !a.closed {
		a.closed = true
		books.values.Add(a.unreported - a.valueBytes)
		a.leave()
	}
}

// Users counts the owner, unless that has closed the arena, and the frozen moments that are still being read. With none, it holds no memory.
func (a *Arena) Users() int { return int(a.users.Load()) }

func (a *Arena) leave() {
	if a.users.Add(-1) == 0 {
		for _, s := range a.slabs {
			s.memory.release()
		}
		a.slabs, a.classes, a.untidy, a.moments = nil, nil, nil, nil
	}
}
