package daemon

import "github.com/harrowgate/tappet/internal/front"

// cpus says how many cores the machine has, and how many of them the process is allowed.
// The second is Go's own count at the start, which heeds a container's limit and $GOMAXPROCS.
type cpus struct{ machine, allowed int }

func (c cpus) loops() int { return front.LoopsFor(c.allowed) }

// processors counts Go's processors by what needs one, not by cores. Each loop keeps its own while it
// naps, as does the log's writer while it syncs; and with one for each of many cores, a collection
// would crowd the loops out.
func (c cpus) processors() int {
	const nodeLoop, logWriter, spareMin, spareMax = 1, 1, 1, 3
	kept, spare := c.loops()+nodeLoop+logWriter, spareMax
	if c.allowed < c.machine {
		// Threads beyond a limit do not queue for a core. They spend the quota early, and then all stop.
		spare = min(max(c.allowed-kept, spareMin), spareMax)
	}
	return kept + spare
}
