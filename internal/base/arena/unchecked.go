//go:build !checked

package arena

// Checked reports whether this is the build that poisons freed blocks, in which the arena's users check their invariants.
const Checked = false

const (
	// The first blocks of each size come from Go's heap, until they would fill a slab. A node may have
	// thousands of small groups, and a slab for each of their sizes would be mostly empty.
	heapBytesMax = slabBytes

	slabBlocksMax = slabBytes
)

type memory = mappedSlab

func takeMemory(int) memory { return takeSlab() }

func poison([]byte) {}
