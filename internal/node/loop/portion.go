package loop

import "time"

// Requests gather during any stall. Were they all run in one turn, each would wait for several turns of that length on its way
// to a majority and back, and their replies would be a burst that stalls the next loop. See journal/the-slowest-writes.md.

const (
	// portionTime is long enough to share out a turn's fixed cost.
	portionTime = 600 * time.Microsecond
	// Short turns are no use to requests that have already queued for long, and they take more CPU. So a portion may last this part of that wait.
	queuedParts = 4
	// portionMin keeps the helpers supplied, and a few costly requests from deciding how many others may run.
	portionMin = 64
)

// portions decides how many of the requests that the loop has taken are run in one turn.
type portions struct {
	// These are moving sums over the latest turns.
	requests int
	took     time.Duration
}

// ran is told of each turn's requests.
func (p *portions) ran(requests int, took time.Duration) {
	const remembered = 1 << 12
	if p.requests > remembered {
		p.requests, p.took = p.requests/2, p.took/2
	}
	p.requests, p.took = p.requests+requests, p.took+took
}

// next divides the waiting requests into equal portions, and returns the size of one.
func (p *portions) next(waiting int, queued time.Duration) int {
	if waiting <= portionMin || p.took <= 0 {
		return waiting
	}
	most := max(portionMin, int(max(portionTime, queued/queuedParts)*time.Duration(p.requests)/p.took))
	turns := (waiting + most - 1) / most
	return (waiting + turns - 1) / turns
}
