package leading

import (
	"math"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file is rule 6. A rush on one train fills a node within a tenth of a second, which is far too soon for the map.
// So each node measures what its groups cost it and tells its peers, and a busy one that has clearly more than its share gives some away.
// Every such move narrows the gap between two nodes, so a steady load soon causes no more. See journal/balancing-by-cost.md.

const (
	// requestTime stands for reading a request and sending its reply, which the group does not see.
	requestTime = 20 * time.Microsecond

	// These are shares of a node's CPU. It gives groups away from busyMin, and takes none from fullMin. Below lightMax, the map decides.
	lightMax, busyMin, fullMin = 0.4, 0.5, 0.9

	// A full node cannot count the requests that it has no time for. So once they queue for queuedMin, each that it serves counts for more,
	// by up to unseenMax at queuedMax. It then also counts as wholly busy.
	queuedMin, queuedMax = 2 * time.Millisecond, 10 * time.Millisecond
	unseenMax            = 0.5

	// These are multiples of the mean cost of the cell's nodes. A node acts above uneven, and stops below even.
	uneven, even = 1.2, 1.1
	// A move must leave the taker so much of the mean below where the giver was.
	gainMin = 0.1
	// A cheaper group is not worth a handover. It is the cost of a thousand small requests a second.
	costMin = 1000 * float64(requestTime) / float64(time.Second)

	// A node acts once its cost above the limit adds up to a fair share of evidenceTime, and to evidenceRequests.
	// So a large excess is acted on within a few ticks, and a small one only if it lasts.
	evidenceTime     = 30 * time.Millisecond
	evidenceRequests = 300
	// Costs are means over the time in which evidenceRequests come, within these bounds.
	memoryMin, memoryMax = 60 * time.Millisecond, 2 * time.Second

	// A load may shift too fast to be followed. So a node makes only so many moves at once, and earns each back in moveTime.
	// It gets that many for every movesGroups replicas that it has.
	movesMax, movesGroups = 6, 20
	moveTime              = 2 * time.Second
)

// Served is what a group has answered since its replica was started.
type Served struct {
	Requests uint64
	Took     time.Duration // This is the estimated time of their commands.
}

// A burden is what a node tells its peers for rule 6.
type burden struct {
	weighed bool    // It is false for a node that takes no part.
	cost    float64 // This is the seconds of work that its groups bring in a second.
	busy    float64 // This is the share of its CPU that is in use, for whatever reason.
	gives   bool    // It has just given a group away, so the reports do not add up yet.
}

// A meter finds a rate, in which older amounts count for less and less.
type meter struct{ amount, seconds float64 }

func (m *meter) add(amount float64, elapsed, memory time.Duration) {
	kept := math.Exp(-float64(elapsed) / float64(memory))
	m.amount, m.seconds = m.amount*kept+amount, m.seconds*kept+elapsed.Seconds()
}

func (m *meter) rate() float64 {
	if m.seconds == 0 {
		return 0
	}
	return m.amount / m.seconds
}

type balance struct {
	weighedAt                time.Duration
	memory                   time.Duration
	busy                     meter
	usualCost, usualRequests meter         // These go back for memoryMax.
	excess                   float64       // This is the evidence so far, in seconds of work.
	settledAt                time.Duration // From then on, the peers' reports show the latest move.
	earnedAt                 time.Duration // By then it will have earned back all its moves.
}

// tickBalance measures, and gives groups away if the node has had too much for long enough.
func (p *Policy) tickBalance(replicas []Replica) {
	elapsed := p.Now - p.weighedAt
	if !p.Balances || elapsed <= 0 {
		return
	}
	spent := p.weigh(replicas, elapsed)
	if p.own.busy >= lightMax || p.count(func(peer *peer) bool { return peer.heard() && peer.busy >= lightMax }) > 0 {
		p.greetAll() // The usual pause between reports would be most of the time that it takes to act.
	}
	// Otherwise several nodes would each fill the same empty one.
	peerGives := p.count(func(peer *peer) bool { return peer.heard() && peer.gives }) > 0
	fair := p.fairCost()
	proven := p.gatherEvidence(spent, fair, elapsed)
	if proven && p.own.busy >= busyMin && p.own.cost > uneven*fair && p.reason == "" && p.Now >= p.settledAt && !peerGives {
		p.giveAway(replicas, fair)
	}
}

// weigh returns the seconds of work that the node's groups have brought since the last tick.
func (p *Policy) weigh(replicas []Replica, elapsed time.Duration) (spent float64) {
	p.memory = memoryMax
	if rate := p.usualRequests.rate(); rate*memoryMax.Seconds() > evidenceRequests {
		p.memory = max(memoryMin, time.Duration(evidenceRequests/rate*float64(time.Second)))
	}
	p.busy.add(min(p.Busy, elapsed).Seconds(), elapsed, p.memory)
	behind := p.behind()
	p.weighedAt, p.own.burden = p.Now, burden{weighed: true, busy: p.busy.rate() + behind*(1-p.busy.rate()), gives: p.TellsGiving && p.Now < p.settledAt}
	var requests uint64
	for _, r := range replicas {
		if !r.Leads() {
			continue
		}
		s, served := &p.seats[r.Group()], r.Served()
		if s.weighed && served.Requests >= s.served.Requests {
			count := served.Requests - s.served.Requests
			work := (time.Duration(count)*requestTime + served.Took - s.served.Took).Seconds() * (1 + behind*unseenMax)
			s.cost.add(work, elapsed, p.memory)
			requests, spent, p.own.cost = requests+count, spent+work, p.own.cost+s.cost.rate()
		}
		s.served, s.weighed = served, true
	}
	p.usualCost.add(spent, elapsed, memoryMax)
	p.usualRequests.add(float64(requests), elapsed, memoryMax)
	return spent
}

// behind is 0 for a node that keeps up, and rises to 1. One that has CPU to spare makes requests wait only for their own limits.
func (p *Policy) behind() float64 {
	if p.busy.rate() < busyMin {
		return 0
	}
	return min(1, max(0, float64(p.Queued-queuedMin)/float64(queuedMax-queuedMin)))
}

// sharesWith reports whether a peer is one of those over which the load should be spread.
func (p *Policy) sharesWith(peer *peer) bool {
	return peer.weighed && peer.willing() && peer.rest == 0 && p.host.LeaderRank(peer.id) == p.host.LeaderRank(p.self)
}

func (p *Policy) fairCost() float64 {
	cost, nodes := p.own.cost, 1.0
	for _, id := range p.cell.Voters[1:] {
		if peer := p.peer(id.Node()); p.sharesWith(peer) {
			cost, nodes = cost+peer.cost, nodes+1
		}
	}
	return cost / nodes
}

// gatherEvidence keeps a cumulative sum of the work above the limit, and reports whether that is now too much to be chance.
func (p *Policy) gatherEvidence(spent, fair float64, elapsed time.Duration) (proven bool) {
	enough := fair * evidenceTime.Seconds()
	if requests := p.usualRequests.rate(); requests > 0 {
		enough = max(enough, evidenceRequests*p.usualCost.rate()/requests)
	}
	// A stall is followed by a burst that only makes up for it. So a stall takes the sum below zero, for a while.
	floor := min(0, p.excess*math.Exp(-float64(elapsed)/float64(memoryMax)))
	if usual := p.usualCost.rate() * elapsed.Seconds(); spent < usual/2 {
		floor -= usual - spent
	}
	p.excess = min(enough, max(floor, p.excess+spent-uneven*fair*elapsed.Seconds()))
	return p.excess == enough
}

// giveAway makes the move that evens the costs out most, and again, until the node has about its share.
func (p *Policy) giveAway(replicas []Replica, fair float64) {
	price := moveTime / time.Duration(max(1, len(replicas)/movesGroups))
	for p.own.cost > even*fair && p.earnedAt+price <= p.Now+movesMax*moveTime {
		r, taker := p.bestMove(replicas, fair)
		if r == nil {
			return
		}
		p.excess, p.earnedAt = 0, max(p.earnedAt, p.Now)+price
		p.pass(r, taker)
	}
}

func (p *Policy) bestMove(replicas []Replica, fair float64) (best Replica, taker *peer) {
	bestGain := 0.0
	for _, r := range replicas {
		s := &p.seats[r.Group()]
		cost := s.cost.rate()
		if cost < costMin || p.handsOver(s) || p.Now < max(s.since, s.idleAt)+steadyTime {
			continue
		}
		for _, node := range r.Successors() {
			peer := p.peer(node)
			left := p.own.cost - peer.cost - cost // of the gap between the two
			if left >= gainMin*fair && cost*left > bestGain && p.couldTake(peer, r) {
				best, taker, bestGain = r, peer, cost*left
			}
		}
	}
	return best, taker
}

// couldTake turns down a peer that has little to do only because it is small, slow or far away.
func (p *Policy) couldTake(peer *peer, r Replica) bool {
	slower := worse(peer.estimate(peer.id, r.Config()), p.own.estimate(p.self, r.Config()))
	return p.sharesWith(peer) && peer.steady() && peer.busy < min(p.own.busy, fullMin) && !slower && !p.isTooCold(peer, r.Group())
}

// pass hands a group over, and counts its cost as the taker's until that has said so itself.
func (p *Policy) pass(r Replica, taker *peer) {
	s := &p.seats[r.Group()]
	if cost := s.cost.rate(); cost >= costMin {
		p.own.cost, taker.cost, p.settledAt = p.own.cost-cost, taker.cost+cost, p.Now+2*p.memory
		p.own.gives = p.TellsGiving
	}
	s.triedAt = p.Now
	r.HandOver(taker.id)
}

// staysAway reports whether a group should not yet go to the node that the map prefers, as that might undo rule 6.
// A return is never urgent. So it waits for a shift of the load to be over, and the groups take turns.
func (p *Policy) staysAway(preferred *peer, group placement.GroupID) bool {
	s := &p.seats[group]
	cost := s.cost.rate()
	if cost < costMin || !preferred.weighed || p.host.LeaderRank(preferred.id) != p.host.LeaderRank(p.self) {
		return false
	}
	staysLight := preferred.busy+p.own.busy*cost/p.own.cost < lightMax
	if !staysLight && preferred.cost+cost > p.own.cost+gainMin/2*p.fairCost() { // That is too little for rule 6 to send it back.
		s.unwelcomeAt = p.Now
	}
	return p.Now < max(p.settledAt, s.unwelcomeAt+steadyTime+momentIn(steadyTime, group))
}
