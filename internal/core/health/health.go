// Package health judges whether a node should lead.
//
// A slow follower is outvoted, but a slow leader delays every request that it
// serves. A leader waits for three things: its CPU, its disk and its links. Each
// can be measured by a node that leads nothing, so it knows when to come back.
// What it waits much longer for than most of its cell is its strain, and the
// greater that is, the faster it gives groups away. Health only steers: no
// answer's correctness rests on it.
//
// The package has no I/O and no clock.
package health

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A cause is something that a leader waits for.
type cause int

const (
	cpu     cause = iota // the mean lateness of its ticks; a request's worst wait is many times that
	disk                 // the best of its recent syncs, or the age of one that hangs
	network              // the best recent round trip, to the middle one of the peers that it hears
	causes
)

type delays [causes]time.Duration

var (
	tolerated = delays{cpu: time.Millisecond, disk: 15 * time.Millisecond, network: 100 * time.Millisecond}
	reasons   = [causes]string{
		cpu:     "it is short of CPU, and its peers are not",
		disk:    "its disk is full, or much slower than its peers'",
		network: "its links are much slower than its peers'",
	}
)

const (
	strainFactor = 3
	// stall is a delay that counts as no service at all.
	stall = 500 * time.Millisecond

	latenessTicks = 128                   // the mean is over about this many
	lateMax       = 50 * time.Millisecond // one long pause is not a habit

	// A node gives up some groups for each so much strain, added up tick by tick. All at once would swamp the rest.
	strainPerStep = 100 * time.Millisecond

	// CPU and links may look well only because the node leads less. So it takes no group
	// for a while, and then more and more: if the strain returns, few groups feel it.
	restTicks      = 1250
	probationTicks = 500
	resting        = time.Nanosecond // the least strain
)

// A Monitor is one node's view of itself and its peers.
type Monitor struct {
	links
	ticks int

	lateness time.Duration
	syncs    recent
	delays   delays

	strain    time.Duration // 0 if it is no worse than most
	cause     cause         // of most of that, or of the last that it rests from
	arrears   time.Duration // of strain, towards the next step
	restUntil int           // a tick; 0 if it has had no need
	hung      bool          // its disk, now. A disk that was slow gets no chance to show better unless it is written to
	cutOff    bool
	leaving   bool
	full      bool
}

// recent is the last few samples of a delay. Even the best of them is slow only if the delay lasts.
type recent struct {
	samples [8]time.Duration
	count   int
}

func (r *recent) add(sample time.Duration) {
	r.samples[r.count%len(r.samples)] = sample
	r.count++
}

// best is 0 until there are enough.
func (r *recent) best() time.Duration { return slices.Min(r.samples[:]) }

// bestSoFar is for others to compare themselves with: a node that has just started is not the quickest.
func (r *recent) bestSoFar() time.Duration {
	return slices.Min(r.samples[:max(1, min(r.count, len(r.samples)))])
}

// Synced notes how long a sync took.
func (m *Monitor) Synced(took time.Duration) { m.syncs.add(took) }

// SetFull says whether the disk is out of room. That is only passed on: the node goes on until a write fails.
func (m *Monitor) SetFull(full bool) { m.full = full }

// Leave has the node avoid leading from now on.
func (m *Monitor) Leave() { m.leaving = true }

// Tick is told how late it is, and for how long the oldest write has waited for the disk.
// It returns how many steps of giving groups away the node should take now.
func (m *Monitor) Tick(late, unsynced time.Duration) (steps int) {
	m.ticks++
	m.tickLinks(m.ticks)
	m.lateness += (min(late, lateMax) - m.lateness) / latenessTicks
	m.delays = delays{cpu: m.lateness, disk: m.syncs.best(), network: m.roundTrip()}
	m.hung = unsynced >= stall
	if m.hung {
		m.delays[disk] = unsynced
	}
	m.cutOff = m.count(func(p *peer) bool { return p.linked() && !p.hung })+1 < m.majority()

	strains := m.strains()
	m.strain = slices.Max(strains[:])
	if m.strain > 0 {
		m.cause = cause(slices.Index(strains[:], m.strain))
	} else if m.ticks < m.restUntil {
		m.strain = resting
	}
	// Only a minority stands aside, and it is those that are worst off.
	if m.strain > 0 && m.count(m.betterOff) < m.majority() {
		m.strain, m.restUntil = 0, 0
	}
	if m.strain <= resting {
		return 0
	}
	m.arrears += m.strain
	steps, m.arrears = int(m.arrears/strainPerStep), m.arrears%strainPerStep
	return steps
}

// strains returns the delays that matter, and that a majority of the cell does not share.
func (m *Monitor) strains() (strains delays) {
	for c, own := range m.delays {
		quicker := m.count(func(p *peer) bool { return p.heard() && p.delays[c]*strainFactor < own })
		if own >= tolerated[c] && quicker >= m.majority() {
			strains[c] = own
		}
	}
	return strains
}

func (m *Monitor) betterOff(p *peer) bool {
	if m.cause == network { // bad links keep a node from hearing the others, and look well once it rests
		return !p.heard() || p.strain < m.strain
	}
	return p.heard() && p.strain < m.strain && p.delays[m.cause] < max(m.delays[m.cause], tolerated[m.cause])
}

// GaveWay notes that the node has given up a group for its strain.
func (m *Monitor) GaveWay() {
	if m.cause != disk { // which a follower uses as much as a leader
		m.restUntil = m.ticks + restTicks
	}
}

// Resigned notes that the node has given up groups for its jammed links, and has thrown away their queues.
func (m *Monitor) Resigned() {
	m.cause = network
	m.GaveWay()
	for _, p := range m.neighbours {
		p.roundTrips = recent{}
	}
}

// Unfit says, in words, why the node avoids leading; or "".
func (m *Monitor) Unfit() string {
	switch {
	case m.leaving:
		return "it is shutting down"
	case m.strain > 0:
		return reasons[m.cause]
	case m.cutOff:
		return "it cannot reach most of its peers, or their disks have stopped"
	}
	return ""
}

// Lateness is how late the node's recent ticks were, on average.
func (m *Monitor) Lateness() time.Duration { return m.lateness }

// welcome is the percentage of its own groups that the node would have back.
func (m *Monitor) welcome() int {
	if m.restUntil == 0 {
		return 100
	}
	return max(0, min(100, 100*(m.ticks-m.restUntil)/probationTicks))
}

// Own returns the health of this node.
func (m *Monitor) Own() consensus.Health {
	return consensus.Health{
		Linked: true, Stores: !m.hung, Full: m.full, Fit: m.Unfit() == "", Leaving: m.leaving,
		RoundTrip: m.delays[network],
	}
}

// Of returns the health of another node.
func (m *Monitor) Of(node placement.NodeID) consensus.Health {
	p := m.peer(node)
	h := consensus.Health{Linked: p.linked(), Stores: !p.hung, Full: p.full, Fit: p.linked() && p.fit, Jammed: p.jammed(), Late: p.late(), Welcome: p.welcome}
	h.Steady = h.Fit && p.heardAt-p.fitSince >= steadyTime
	return h
}
