//go:build checked

package arena

import "bytes"

// Checked reports whether this is the build that poisons freed blocks, in which the arena's users check their invariants.
// It is for tests, since it is several times slower.
const Checked = true

const (
	// Even the few keys of a simulated group fill several slabs, so that blocks are moved.
	heapBytesMax  = 0
	slabBlocksMax = 3
)

// A slab's memory is on Go's heap, and so is not used again while anything points into it. A stale pointer finds poison for good.
type memory struct{ bytes []byte }

func takeMemory(size int) memory {
	m := memory{make([]byte, size)}
	poison(m.bytes)
	return m
}

func (m memory) release() { poison(m.bytes) }

var poisoned = bytes.Repeat([]byte{0xdb}, slabBlocksMax*BlockBytesMax)

func poison(b []byte) { copy(b, poisoned) }
