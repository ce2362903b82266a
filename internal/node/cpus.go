package node

import "github.com/harrowgate/tappet/internal/front"

// cpus says how many cores the machine has, and how many of them the process is allowed.
// The second is Go's own count at the start, which heeds a container's limit and $GOMAXPROCS.
type cpus struct{ machine, allowed int }

// clientLoops is for each of the node's addresses.
func (c cpus) clientLoops() int { return front.LoopsFor(c.allowed) }

// processors counts Go's processors by what needs one, not by cores. Each loop keeps its own while it
// dozes, as does the log's writer while it syncs; and with one for each of many cores, a collection
// would crowd the loops out.
func (c cpus) processors(hasPlain bool) int {
	const engine, logWriter, spareMin, spareMax = 1, 1, 1, 3
	kept, spare := engine+c.clientLoops()+logWriter+max(0, c.helpers()-2), spareMax
	if hasPlain { // Its first loop takes a spare one, since many nodes have a plain address that is seldom busy.
		kept += c.clientLoops() - 1
	}
	if c.allowed < c.machine {
		// Threads beyond a limit do not queue for a core. They spend the quota early, and then all stop.
		spare = min(max(c.allowed-kept, spareMin), spareMax)
	}
	return kept + spare
}

// helpers counts the threads that may help with a full turn. They get about the cores that the loops
// leave, since a turn waits for its slowest helper. Between turns they apply followers' entries.
func (c cpus) helpers() int {
	const needed, helpersMax = 3, 4
	return max(0, min(c.allowed-needed, max(2, c.allowed-1-c.clientLoops()), helpersMax))
}
