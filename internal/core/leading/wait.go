package leading

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A write waits for its leader's turn and disk, and then for the link, the turn and the disk of the last
// follower that makes a majority. Every node times those all the while, whether or not it leads, and tells
// its peers. No list of causes is complete, so a node is never taken for quicker than its groups really are.
//
// A node compares its present wait with its peers' recent worst. So when
// all are slow, together or by turns, nobody takes itself for the slowest.

const (
	never = time.Hour // the wait for what does not answer

	sampleTime = 160 * time.Millisecond
	stretches  = 8           // of that length are remembered
	probeTime  = time.Second // the longest that a disk goes untried
)

// A series is the most that a figure has been in each of the latest stretches of sampleTime, and so far in this one.
type series[T time.Duration | int] [stretches]T

func (s *series[T]) note(figure T) { s[0] = max(s[0], figure) }
func (s *series[T]) shift()        { copy(s[1:], s[:]); s[0] = 0 }
func (s *series[T]) most() T       { return slices.Max(s[:]) }
func (s *series[T]) usual() T      { return slices.Sorted(slices.Values(s[:]))[stretches/2-1] }

type measure struct {
	present   report // its waits at this tick
	own       report // and at their worst lately, for its peers
	wait      time.Duration
	roundTrip time.Duration // over the middle one of the links that work, for the timing of elections

	locals, achieved series[time.Duration]
	sampledAt        time.Duration
	late, lateness   time.Duration // of its ticks, added up: in this stretch, and in the last

	syncs    [2]time.Duration // the latest: an idle disk is seldom tried, and one slow sync is no habit
	syncedAt time.Duration    // or probed
	probing  bool
}

// Synced notes how long a sync took.
func (p *Policy) Synced(took time.Duration) {
	p.syncs = [2]time.Duration{took, cmp.Or(p.syncs[0], took)}
	if !p.probing {
		p.syncedAt = p.Now
	}
}

// Probed ends what Host.Probe began.
func (p *Policy) Probed(took time.Duration) {
	p.probing = false
	p.Synced(took)
}

// Wait is the measure: how long a write waits here, or would. It is an hour if none could be committed.
func (p *Policy) Wait() time.Duration { return p.wait }

func (p *Policy) tickMeasure(replicas []Replica) {
	if p.late += p.Late; p.Now >= p.sampledAt+sampleTime {
		p.sample()
	}
	p.present.local, p.own.local = track(&p.locals, p.lateness+p.diskWait())
	p.own.roomy = p.Roomy
	p.present.links, p.own.links = p.present.links[:0], p.own.links[:0]
	for _, peer := range p.neighbours {
		trip := max(peer.trip, p.host.Unanswered(peer.id))
		if !peer.linked() {
			trip = never
		}
		present, worst := track(&peer.trips, trip)
		p.present.links = append(p.present.links, link{to: peer.id, wait: min(never, present+peer.local)})
		if peer.heardAt == 0 { // a node that has just started knows nothing of its links, and must not pass for a rival
			worst = never
		}
		if peer.heard() && peer.local < stuck && worse(peer.local, p.present.local) {
			peer.slowAt = p.Now
		}
		peer.rates.note(p.host.Rate(peer.id))
		p.own.links = append(p.own.links, link{peer.id, min(never, worst+peer.local), peer.rates.most()})
	}

	p.wait = p.present.estimate(p.self, &p.cell)
	if len(p.Copying) == 0 {
		waited := p.middleWait(replicas)
		p.wait = max(p.wait, waited)
		p.achieved.note(waited)
	}
}

// track does not remember what has stopped altogether, so that it counts again as soon as it is back.
func track(s *series[time.Duration], delay time.Duration) (present, worst time.Duration) {
	if delay >= never {
		return never, never
	}
	s.note(delay)
	return delay, s.most()
}

func (p *Policy) sample() {
	p.sampledAt, p.late, p.lateness = p.Now, 0, p.late
	p.beaten <<= 1
	p.locals.shift()
	p.achieved.shift()
	var trips []time.Duration
	for _, peer := range p.neighbours {
		peer.rates.shift()
		if peer.trips.shift(); peer.linked() {
			trips = append(trips, peer.trip)
		}
	}
	p.roundTrip = middle(trips)
}

func (p *Policy) diskWait() time.Duration {
	pending := p.Unsynced
	if p.probing {
		pending = max(pending, p.Now-p.syncedAt)
	} else if pending == 0 && (p.syncedAt == 0 || p.Now >= p.syncedAt+p.probePause()) {
		p.probing, p.syncedAt = true, p.Now
		p.host.Probe()
	}
	// A disk that is only as slow as usual has not stopped, though a write may wait for two of its syncs.
	usual := min(p.syncs[0], p.syncs[1])
	if min(pending, p.Now-p.syncedAt) >= stuck+min(usual, stuck) || p.DiskFull {
		return never
	}
	return max(pending, usual)
}

// probePause is short while the node's last syncs are counted against it. Otherwise two slow ones would count in every stretch until the next.
func (p *Policy) probePause() time.Duration {
	if p.rivalledTicks > 0 {
		return sampleTime / 2
	}
	return probeTime
}

// middleWait is the wait in the middle one of the groups that the node leads. One group may have troubles of its own.
func (p *Policy) middleWait(replicas []Replica) time.Duration {
	waits := make([]time.Duration, 0, 64)
	for _, r := range replicas {
		if r.Leads() {
			waits = append(waits, p.waited(r))
		}
	}
	return middle(waits)
}

// sinceCommit is how long a group has waited for its next commit. The queue behind that is its own load, which any leader would have.
func (p *Policy) sinceCommit(r Replica) time.Duration {
	s := &p.seats[r.Group()]
	if s.applied != r.Applied() {
		s.applied, s.appliedAt = r.Applied(), p.Now
	}
	return min(r.Wait(), p.Now-s.appliedAt)
}

// waited leaves out the time that its entries take to cross, too, up to crossingTime.
func (p *Policy) waited(r Replica) time.Duration {
	wait, s, overtime := p.sinceCommit(r), &p.seats[r.Group()], -min(p.roundTrip, stuck)
	if s.ending {
		overtime = min(3*p.roundTrip, overtimeMax)
	}
	if wait < crossingTime+overtime {
		wait = min(wait, p.Now-s.crossedAt)
	}
	return wait
}

func middle(delays []time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// forDisks is the least that any leader would wait without those nodes, by the others' own word. A rival's report may be older than that.
func (p *Policy) forDisks(c *membership.Config, without []placement.NodeID) time.Duration {
	return never - time.Duration(c.Reached(func(id membership.ID) uint64 {
		switch peer := p.peer(id.Node()); {
		case slices.Contains(without, peer.id):
			return 0
		case peer.heard():
			return uint64(never - peer.local)
		}
		return uint64(never)
	}))
}

// estimate is how long a write would wait if the report's author led these voters, and had to do without those nodes.
func (r *report) estimate(author placement.NodeID, c *membership.Config, without ...placement.NodeID) time.Duration {
	return min(never, r.local+r.toMajority(author, c, without...))
}

func (r *report) toMajority(author placement.NodeID, c *membership.Config, without ...placement.NodeID) time.Duration {
	toSpare := c.Reached(func(id membership.ID) uint64 {
		if id.Node() == author {
			return uint64(never)
		}
		if slices.Contains(without, id.Node()) {
			return 0
		}
		return uint64(never - r.to(id.Node()))
	})
	return never - time.Duration(toSpare)
}

func (r *report) to(node placement.NodeID) time.Duration {
	for _, l := range r.links {
		if l.to == node {
			return l.wait
		}
	}
	return never
}
