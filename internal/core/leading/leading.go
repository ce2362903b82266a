// Package leading decides who should lead, and when to give way.
//
// It goes by one measure: how long a write waits at a node, or would if the node led (wait.go).
// A rival is a peer that could commit in a third of that time, with a majority that leaves this node out.
//
//  1. A node that has a rival stands aside, and hands its groups over: the longer its wait, the faster.
//     So does one whose own turn and disk take three times as long as those of a majority that could do
//     without it, and one that must refuse writes that a peer could take, even with its help.
//  2. A leader that has a rival resigns if no hand-over would get through: it has stalled, or its links have, or are full.
//     Full links are compared with links under the same load (load.go).
//  3. A node that has lost a group while it had a rival rests, however the group went, and then takes its groups back bit by bit.
//     Any other loss against its will begins only that probation. Only a minority rests. One that has lost its last group hangs up, unless it is needed.
//  4. A follower that could do without its leader ignores frames from it that come far too late.
//  5. Otherwise a group goes to the node that the map prefers, once that has been willing for a while.
//  6. But a node that is short of CPU, and whose groups cost clearly more than its share, gives some to peers that have less.
//     They stay away for as long as their return would undo that (balance.go).
//  7. A node that has been away gets its groups no faster than their clients can connect to it (returning.go).
//
// It can only have a replica hand over or resign, and say who is willing to lead, which
// sets the order in an election. So no answer's correctness rests on it. It has no I/O and no clock.
package leading

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	tolerated = 15 * time.Millisecond // no shorter wait is worth a change of leader
	margin    = 3                     // by this factor a rival is quicker
	// stuck is a delay at which a link or a disk counts as giving no service.
	stuck = 500 * time.Millisecond

	// A node sheds groups in steps. One takes so many ticks at a wait that is barely too long, and an eighth of that at twice the wait.
	stepTicks = 150
	// A wait that is only a little too long is noisy, and must not bring two steps together.
	mildWait, mildPause = 4 * tolerated, 220 * time.Millisecond
	stepsMax            = 60 // for all the groups that it has a replica of

	steadyTime = 2 * time.Second // a successor has been willing for so long, and a group tries one no more often

	// Where disks are slow by turns, a node must have had a rival in so many stretches in a row. That still lets it give way within 2 s.
	turnStretches = 10
	turnsTime     = 10 * time.Second // for which a peer's turn is remembered

	// A node may look well only because it leads nothing. If the wait returns in its probation, few groups feel it.
	restTime      = 25 * time.Second
	probationTime = 10 * time.Second
	showTime      = 5 * time.Second // that even a mild fault needs to cost a node a group
	// Followers wait longer than this for a leader, and one that is back from a pause or a split learns sooner that they have not.
	warningTicks = 2 * greetTicks
)

// A Host is the node around a Policy.
type Host interface {
	// Probe has a few bytes written and synced, and leads to a call of Probed.
	Probe()
	// Reconnect hints that the connection to a node may be dead without knowing it.
	Reconnect(placement.NodeID)
	// Hangup closes the connection to a node, and throws away what has yet to be sent on it.
	Hangup(placement.NodeID)
	// Unanswered is how long a node has kept the acknowledgement of a frame waiting.
	Unanswered(placement.NodeID) time.Duration
	// Rate is how many bytes a second a node has just acknowledged.
	Rate(placement.NodeID) int
	// Backlog is how many bytes are in flight to a node, if a group's entries wait behind those and they are moving; or 0.
	Backlog(placement.NodeID, placement.GroupID) int
	// Ending reports whether the link to a node will have sent the last of a group's entries in about two round trips.
	Ending(placement.NodeID, placement.GroupID) bool
	// Saturated reports whether the link to a node carries all that it can.
	Saturated(placement.NodeID) bool
	// Pad has the link to a node carry so many bytes of nothing.
	Pad(to placement.NodeID, bytes int)
	// LeaderRank is the place of a node's zone among those in which the cluster prefers its leaders to be.
	LeaderRank(placement.NodeID) int
}

// A Replica is all that the policy sees of a group, and all that it can ask of it.
type Replica interface {
	Group() placement.GroupID
	Config() *membership.Config
	Leads() bool
	Current() bool
	Applied() consensus.Position
	Wait() time.Duration
	Stalled() bool
	Needed() bool
	Preferred() placement.NodeID
	Going() bool
	Successors() []placement.NodeID
	Served() Served

	HandOver(placement.NodeID)
	Resign()
}

// Circumstances are what a node knows of itself at a tick.
type Circumstances struct {
	Now      time.Duration
	Late     time.Duration // the tick is, beyond what the node's own work explains
	Unsynced time.Duration // for how long the oldest write has waited for the disk
	Occupied time.Duration // lately, by costly requests and by strangers, which would hold up any other leader as much
	DiskFull bool
	// Refuses means that the node has no memory for more data, and Roomy that it is nowhere near that.
	Refuses, Roomy bool
	Leaving        bool               // it is shutting down
	Copying        []placement.NodeID // those that it is sending snapshots
	MapIsOld       bool               // a peer has a newer one

	Balances    bool          // The node takes part in rule 6. It knows how busy it is, and its peers can read that.
	TellsGiving bool          // They can also read that it has just given a group away, or is crowded.
	Busy        time.Duration // This is for how long its CPU has been in use since the last tick.
	Queued      time.Duration // Requests have lately waited so long for the node to have time for them.
	Door        Door
}

// A Policy is one node's.
type Policy struct {
	host Host
	self placement.NodeID
	Circumstances
	measure
	links
	loads
	balance
	crowd

	reason        string        // for standing aside; "" if it is willing to lead
	outdoneUntil  time.Duration // so that a noisy measure does not make that flicker
	beaten        uint16        // a bit for each of the latest stretches in which it had a rival
	rivalledTicks int           // in a row
	arrears       float64       // of a step
	steppedAt     time.Duration
	gainedAt      time.Duration // the latest group
	lostAt        time.Duration // the latest group, in a way that begins a rest
	rested        time.Duration // the length of the latest rest
	welcomeAt     time.Duration // when the rest and the probation are both over
	waived        time.Duration // the welcomeAt of a rest that too many others' outlast
	seats         []seat        // indexed by group
}

// A seat is what the policy remembers of one group.
type seat struct {
	since   time.Duration // the leadership began; 0 if there was none at the last tick
	idleAt  time.Duration // it was last seen waiting for its first commit
	triedAt time.Duration // to hand it over, in this leadership; 0 if it has not

	applied   consensus.Position
	appliedAt time.Duration
	crossedAt time.Duration // its entries were last seen to wait for full links; see load.go
	opening   bool          // or only for their windows to open
	ending    bool          // the last of them is about to be sent

	served      Served // as of the last tick; see balance.go
	weighed     bool   // in this leadership
	cost        meter
	unwelcomeAt time.Duration // its return would last have burdened the preferred node
}

// New returns the policy of a node that has just started.
func New(host Host, self placement.NodeID, groups int) *Policy {
	return &Policy{host: host, self: self, seats: make([]seat, groups)}
}

// SetGroups raises the number of groups.
func (p *Policy) SetGroups(groups int) {
	p.seats = append(p.seats, make([]seat, groups-len(p.seats))...)
}

// Tick measures, and applies the rules.
func (p *Policy) Tick(c Circumstances, replicas []Replica) {
	p.Circumstances = c
	p.tickLinks()
	p.tickLoad(replicas)
	p.tickMeasure(replicas)
	p.tickDoor()

	earned := p.earnedRest() // as of the last tick, when it still led
	outdone := p.outdone(replicas)
	p.standAside(outdone, replicas)
	quota := p.quota(outdone, len(replicas))
	leads, lost := false, false
	for _, r := range replicas {
		s := &p.seats[r.Group()]
		if r.Leads() && p.resigns(r, outdone) {
			r.Resign()
			p.rest(restTime)
			lost = true
		} else if s.since != 0 && !r.Leads() && (!p.handsOver(s) || p.wait >= stuck) { // a hand-over may be stuck too
			p.rest(earned)
			lost = true
		}
		if !r.Leads() {
			*s = seat{}
			continue
		}
		if s.since == 0 {
			s.since, p.gainedAt = p.Now, p.Now
		}
		if leads = true; p.handOver(r, s, quota > 0) && quota > 0 {
			quota--
			p.rest(restTime)
		}
	}
	p.tickBalance(replicas)
	// Old heartbeats in its queues would keep followers loyal. A closed connection tells them that it has gone.
	// But a new one takes round trips to open, so that is only for followers that could go on meanwhile.
	if lost && !leads && slices.ContainsFunc(replicas, p.dispensable) {
		for _, peer := range p.neighbours {
			p.host.Hangup(peer.id)
		}
	}
}

// dispensable reports whether some peer could commit without this node, for all that it hears.
func (p *Policy) dispensable(r Replica) bool {
	return !slices.ContainsFunc(p.neighbours, (*peer).linked) || slices.ContainsFunc(p.neighbours, func(peer *peer) bool {
		return peer.heard() && peer.toMajority(peer.id, r.Config(), p.self) < never
	})
}

// outdone reports whether the node has a rival, and has had one in most of the latest stretches of time. One bad moment costs nothing.
func (p *Policy) outdone(replicas []Replica) bool {
	// What has not answered yet may only be slow, and no slower than at the peers.
	if wait := min(p.wait-p.Occupied, 2*stuck); !p.hasRival(&p.cell, wait) && !p.sluggish(wait) && !p.rivalledInAGroup(replicas, wait) {
		p.rivalledTicks = 0
		return false
	}
	p.rivalledTicks++
	p.beaten |= 1
	if p.hasItsTurn() {
		return bits.TrailingZeros16(^p.beaten) >= turnStretches
	}
	return bits.OnesCount8(uint8(p.beaten)) > stretches/2
}

// hasItsTurn reports whether the node's disk is slow, as two peers have just been. Its groups would then most likely be passed on again and again.
func (p *Policy) hasItsTurn() bool {
	slowLately := func(peer *peer) bool { return peer.slowAt != 0 && p.Now < peer.slowAt+turnsTime }
	return p.wait < stuck && !p.Refuses && worse(p.syncs[0], p.lateness) && p.count(slowLately) >= 2
}

// rivalledInAGroup is for a cell that has no majority without this node. If the cell is larger than a group, that may still have one.
// Otherwise the cell decides: between distant sites, every node might lead some group that would be quicker elsewhere.
func (p *Policy) rivalledInAGroup(replicas []Replica, wait time.Duration) bool {
	return p.count((*peer).heard) < membership.Majority(len(p.cell.Voters)) && slices.ContainsFunc(replicas, func(r Replica) bool {
		return r.Leads() && p.hasRival(r.Config(), min(wait, p.present.estimate(p.self, r.Config())))
	})
}

// resigns is for when a hand-over would not get through either.
func (p *Policy) resigns(r Replica, outdone bool) bool {
	if r.Stalled() && p.hasRival(r.Config(), p.waited(r), p.awaited()...) && !r.Needed() {
		return true
	}
	// Each group that goes leaves more of a thin link to the others, which could then crawl for seconds and never quite stall.
	crawls := r.Wait() >= stuck && p.welcomeAt-p.Now > probationTime
	if (r.Stalled() || crawls) && p.outcarried(r) {
		return true
	}
	if !outdone {
		return false
	}
	wait := p.present.toMajority(p.self, r.Config())
	return (wait >= stuck || p.jammed) && p.hasRival(r.Config(), wait) && !r.Needed()
}

// awaited lists the nodes that a rival would have to wait for as well. That includes those that are
// being sent snapshots, unless this node has a bad link where a peer has a good one: its snapshots may crawl too.
func (p *Policy) awaited() []placement.NodeID {
	for _, l := range p.own.links {
		if l.wait >= stuck && p.count(func(peer *peer) bool { return peer.heard() && worse(l.wait, peer.to(l.to)) }) > 0 {
			return nil
		}
	}
	return p.Copying
}

func worse(wait, than time.Duration) bool { return wait >= tolerated && wait > margin*than }

// hasRival reports whether another of the voters would do much better than to have writes wait so long, without this node or those.
func (p *Policy) hasRival(c *membership.Config, wait time.Duration, without ...placement.NodeID) bool {
	if wait < tolerated && !p.Refuses {
		return false
	}
	without = append(slices.Clip(without), p.self)
	for _, id := range c.Members() {
		if peer := p.peer(id.Node()); !slices.Contains(without, peer.id) && c.Votes(id) && peer.heard() && !peer.overtaken {
			quicker := worse(wait, peer.estimate(peer.id, c, without...)) && worse(wait, p.forDisks(c, without))
			if quicker || p.Refuses && peer.roomy && !worse(peer.estimate(peer.id, c), wait) {
				return true
			}
		}
	}
	return false
}

// sluggish finds what links that are slow for all would hide. It is worth a hand-over, but not an election over those links.
func (p *Policy) sluggish(wait time.Duration) bool {
	return p.count(func(peer *peer) bool {
		return peer.heard() && worse(min(p.present.local, wait), peer.local) && !worse(peer.estimate(peer.id, &p.cell, p.self), wait)
	}) >= membership.Majority(len(p.cell.Voters))
}

func (p *Policy) standAside(outdone bool, replicas []Replica) {
	if outdone {
		p.outdoneUntil = p.Now + stuck
	}
	was := p.own
	p.own.rest = max(0, p.welcomeAt-p.Now)
	// The rest is put off while too many others are worse off. Those that are not heard may be well.
	worseOff := func(peer *peer) bool {
		return peer.heard() && (peer.rest > p.own.rest || worse(peer.local, p.own.local))
	}
	minority := len(p.cell.Voters) - membership.Majority(len(p.cell.Voters))
	// Those that began together each take the others for later. Were they to rest again on hearing otherwise, that would never end.
	if p.count(func(peer *peer) bool { return peer.heard() && peer.rest > p.own.rest }) >= minority {
		p.waived = p.welcomeAt
	}
	if p.waived == p.welcomeAt || p.count(worseOff) >= minority {
		p.own.rest = 0
	}
	commits := func(c *membership.Config) bool { return p.present.estimate(p.self, c) < never }
	switch {
	case p.Leaving:
		p.reason = "it is shutting down"
	case p.Now < p.outdoneUntil && p.Refuses:
		p.reason = "it is out of memory, and its peers are not"
	case !commits(&p.cell) && !slices.ContainsFunc(replicas, func(r Replica) bool { return commits(r.Config()) }):
		p.reason = "its disk is full or has stopped, or it cannot reach a majority whose disks work"
	case p.Now < p.outdoneUntil:
		p.reason = "writes wait much longer here than they would at a peer, for its CPU, its disk or its links"
	case p.own.rest > probationTime:
		p.reason = "it has lately had to give way, and may only seem well because it leads less"
	default:
		p.reason = ""
	}
	if p.own.willing = p.reason == ""; p.own.willing != was.willing {
		p.greetAll()
	}
}

// quota is how many groups to give away now. All at once, for a little slowness, would swamp the others.
func (p *Policy) quota(outdone bool, groups int) int {
	if !outdone {
		return 0
	}
	if p.Refuses {
		return groups
	}
	wait := max(p.wait, p.achieved.most()) // a write that is waiting now may have only begun to
	p.arrears += math.Pow(float64(min(wait, stuck))/float64(tolerated), 3) / stepTicks
	steps := int(p.arrears)
	if steps == 0 || wait < mildWait && p.Now < p.steppedAt+mildPause {
		return 0
	} else if wait < mildWait {
		steps = 1
	}
	p.arrears, p.steppedAt = min(p.arrears-float64(steps), 1), p.Now
	return steps * max(1, groups/stepsMax)
}

// earnedRest is for a group that is taken from the node. If it has had a rival all the while, the followers were only quicker than
// rules 1 and 2, and the fault may show only when it leads. A pause or a split would show in a follower too, so it is over when it seems to be.
func (p *Policy) earnedRest() time.Duration {
	if p.rivalledTicks >= warningTicks {
		return restTime
	}
	return 0
}

// rest is longer after a relapse, and the groups then return in the opposite order. So a fault that lasts costs a group two changes a minute at most.
func (p *Policy) rest(length time.Duration) {
	left := p.welcomeAt - p.Now
	// A group may return at the very end of the probation, and a fault takes time to show.
	justBack := p.rested > 0 && p.Now < min(p.gainedAt, p.welcomeAt)+showTime
	if (left > 0 || justBack) && left <= probationTime && p.Now >= p.lostAt+steadyTime {
		length = restTime + min(p.rested, restTime)
		p.own.reversed = !p.own.reversed
	}
	if p.lostAt = p.Now; p.Now+length+probationTime > p.welcomeAt {
		p.rested, p.welcomeAt = length, p.Now+length+probationTime
	}
}

func (p *Policy) handsOver(s *seat) bool { return s.triedAt != 0 && p.Now < s.triedAt+steadyTime }

// handOver passes a group on if the node sheds it or is going, or if the map would have it elsewhere.
func (p *Policy) handOver(r Replica, s *seat, sheds bool) bool {
	going := p.Leaving || r.Going()
	if !r.Current() {
		s.idleAt = p.Now
	}
	// An old map may still prefer its predecessor, the preferred node may just have failed to take over, and clients have only just had a pause.
	mayStay := r.Preferred() == p.self || p.MapIsOld || p.Now < max(s.since, s.idleAt)+steadyTime
	if mayStay && !sheds && !going || p.handsOver(s) {
		return false
	}
	for _, node := range r.Successors() {
		peer := p.peer(node)
		welcome := node == r.Preferred() && peer.welcomes(r.Group()) && !p.staysAway(peer, r.Group()) && !p.isTooCold(peer, r.Group())
		if peer.willing() && (going || peer.steady() && (sheds || welcome)) {
			p.pass(r, peer)
			return true
		}
	}
	return false
}

// welcomes gives each group its own moment in the probation.
func (r *report) welcomes(group placement.GroupID) bool {
	moment := momentIn(probationTime, group)
	if !r.reversed {
		moment = probationTime - moment
	}
	return r.rest <= moment
}

func momentIn(length time.Duration, group placement.GroupID) time.Duration {
	return length * time.Duration(int(group)*37%100) / 100
}

// Unfit says, in words, why the node avoids leading; or "".
func (p *Policy) Unfit() string { return p.reason }

// Health is what consensus needs to know of a node, which may be this one.
func (p *Policy) Health(node placement.NodeID) consensus.Health {
	if node == p.self {
		return consensus.Health{Linked: true, Stores: p.own.local < never, Fit: p.reason == "", Local: p.own.local, RoundTrip: p.roundTrip}
	}
	peer := p.peer(node)
	return consensus.Health{Linked: peer.linked(), Stores: peer.local < never, Fit: peer.willing(), Local: peer.local, RoundTrip: peer.trip}
}

// CouldCommit reports whether a peer could lead these voters without those nodes, willing or not.
func (p *Policy) CouldCommit(node placement.NodeID, c *membership.Config, without ...placement.NodeID) bool {
	return p.peer(node).linked() && p.peer(node).estimate(node, c, without...) < never
}

// Overdue is rule 4. Only a link that has shrunk under what was in flight makes frames so late, and their sender may have frozen since.
func (p *Policy) Overdue(node placement.NodeID, c *membership.Config) bool {
	trip := p.peer(node).trip
	return trip >= 2*stuck && worse(trip, p.present.estimate(p.self, c, node))
}
