//go:build !checked

package arena

// Checked reports whether this is the build that poisons freed blocks, in which the arena's users check their invariants.
const Checked = false

const (
	// An arena takes its blocks from Go's heap until they pass this size. A node may have thousands of groups
	// with a few keys each, and a slab for each of their sizes would be mostly empty.
	heapBytesMax = 512 << 10

	slabBlocksMax = slabBytes
)

type memory = mappedSlab

func takeMemory(int) memory { return takeSlab() }

func poison([]byte) {}
