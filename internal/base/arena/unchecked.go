//go:build !checked

package arena

import "math/bits"

// Checked reports whether this is the build that poisons freed blocks, in which the arena's users check their invariants.
const Checked = false

const (
	// The first blocks of each size come from Go's heap, until they would fill a slab. A node may have
	// thousands of small groups, and a slab for each of their sizes would be mostly empty.
	heapBytesMax = slabBytes

	slabBlocksMax = slabBytes
)

// A slab's memory is taken from the supply.
type memory struct {
	bytes  []byte
	region *region
	bit    uint64
}

func takeMemory(int) memory {
	r, bit := supply.ready.take(1)
	if r == nil {
		r, bit = takeBare(1)
	}
	supply.used.Add(1)
	return memory{r.bytes[bits.TrailingZeros64(bit)*slabBytes:][:slabBytes:slabBytes], r, bit}
}

func (m memory) release() {
	supply.used.Add(-1)
	supply.ready.put(m.region, m.bit)
}

func poison([]byte) {}
