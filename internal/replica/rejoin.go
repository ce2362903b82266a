package replica

import (
	"slices"

	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// Raft assumes that a member remembers its votes and acknowledgements. A replica
// that is empty, or suspect because nothing vouches for its disk, keeps silent
// and asks the others what they know. There are two ways back.
//
// If the group has a leader, the replica joins under a new ID, its heir, and
// keeps whatever log it has. To Raft the old ID has crashed for good.
//
// If there is no leader, a suspect may resume its old ID once it has heard from
// enough members with data that every majority shares two of them, itself
// counted: one may have been rolled back, and the other still remembers.
//
//  1. It learns their highest term, T. Nobody stands in a term before a majority
//     has the previous one on disk (see admit), so whatever it has forgotten was
//     promised in term T+1 at the latest.
//  2. They all pass a fence, term T+2, and then report their logs. From then on
//     a forgotten vote binds it to nothing, and no old leader can complete a
//     majority with a forgotten acknowledgement.
//  3. The best of those logs holds every entry that it ever helped to commit.
//     That becomes its floor: it helps to elect no log that is behind.

const (
	askTicks       = 5
	strayTicks     = 50  // a sound replica without a leader this long asks whether it is still a member
	stuckTicks     = 150 // one that cannot reach its floor asks for a new one: the holder may have died
	reportTicksMax = 25  // a report is believed this long
)

type inquiry struct {
	lostTicks int    // without a leader that it may follow
	nonce     uint64 // ties reports to this inquiry
	reports   []report
	fence     uint64
	heir      ID
	rumoured  ID        // the leader that others report
	asks      []Message // from others, waiting for this disk
}

type report struct {
	Message
	tick int
}

func (r *Replica) belowFloor() bool { return r.log.last().behind(r.floor) }

// needsFence reports whether the replica would use steps 1 to 3.
func (r *Replica) needsFence() bool { return r.suspect || r.belowFloor() && r.lostTicks >= stuckTicks }

func (r *Replica) tickInquiry() {
	if !r.silent() && r.leader != 0 {
		r.inquiry = inquiry{asks: r.asks}
		return
	}
	unwanted := !r.wanted.Has(r.host.Self())
	if r.id == 0 && unwanted {
		r.retired = true
		return
	}
	if r.lostTicks%askTicks == 0 && (r.silent() || unwanted || r.lostTicks >= strayTicks) {
		r.reports = slices.DeleteFunc(r.reports, func(p report) bool { return r.lostTicks-p.tick > reportTicksMax })
		r.ask()
		r.weighReports()
	}
	r.lostTicks++
}

func (r *Replica) ask() {
	for r.nonce == 0 {
		r.nonce = r.host.Random()
	}
	nodes := slices.Concat(r.wanted.Members, r.wanted.Former)
	for _, id := range r.freshestConfig().members() {
		nodes = append(nodes, id.Node())
	}
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		// A replica asks itself too, so that its own answer waits for its disk like the rest.
		ask := Message{Kind: Ask, From: ID(r.host.Self()), To: ID(node), Term: r.fence, Hint: r.nonce}
		if node == r.host.Self() {
			r.onAsk(&ask)
		} else {
			r.send(ask)
		}
	}
}

func (r *Replica) onAsk(m *Message) {
	if r.id == 0 {
		return // an empty disk is no evidence
	}
	r.process()
	if r.leader != 0 && !r.silent() {
		r.answerAsk(m)
		return
	}
	r.raiseTerm(m.Term)
	r.asks = append(slices.DeleteFunc(r.asks, func(a Message) bool { return a.From.Node() == m.From.Node() }), *m)
}

// answerAsks reports only what is on disk.
func (r *Replica) answerAsks() {
	for len(r.asks) > 0 && r.written <= r.host.Synced() {
		ask := r.asks[0]
		r.asks = r.asks[1:]
		r.answerAsk(&ask)
	}
}

func (r *Replica) answerAsk(ask *Message) {
	if r.lead != nil && !r.settled() && !r.config.hasNode(ask.From.Node()) {
		return // on the leader's word it would delete a replica that the followers may still need
	}
	last := r.log.last()
	answer := Message{
		Kind: Report, From: r.id, To: ask.From, Hint: ask.Hint,
		Term: r.term, LogTerm: last.Term, Index: last.Index, Commit: r.applied.Index, Config: r.config,
		Reject: r.silent() || r.belowFloor(),
	}
	if !r.silent() {
		answer.Leader = r.leader
	}
	if ask.From.Node() == r.host.Self() {
		r.onReport(&answer)
	} else {
		r.send(answer)
	}
}

func (r *Replica) onReport(m *Message) {
	if m.Hint != r.nonce || r.nonce == 0 {
		return
	}
	r.reports = slices.DeleteFunc(r.reports, func(p report) bool { return p.From.Node() == m.From.Node() })
	r.reports = append(r.reports, report{*m, r.lostTicks})
	r.weighReports()
	if m.Leader == m.From {
		r.followUp(m)
	}
}

// followUp acts on the word of the leader itself.
func (r *Replica) followUp(leader *Message) {
	switch {
	case !r.wanted.Has(r.host.Self()):
		// Deleting the data is safe only once the group has stopped counting on this
		// node, under any ID: an heir is the proof that an old one need not be waited for.
		r.retired = leader.Commit >= r.applied.Index && !leader.Config.hasNode(r.host.Self())
	case r.silent():
		for r.heir == 0 || r.heir == r.id || r.heir>>nodeBits == 0 {
			r.heir = newID(r.host.Self(), r.host.Random()>>(nodeBits+1))
		}
		r.send(Message{Kind: Join, From: r.heir, To: leader.From})
	default:
		r.send(Message{Kind: Join, To: leader.From})
	}
}

// maybeInherit takes up the heir's ID once a leader has made it a learner.
// Until then the old ID can still be resumed, should the leader fail.
func (r *Replica) maybeInherit(addressed ID) {
	if r.heir == 0 || addressed != r.heir || !r.silent() {
		return
	}
	r.process()
	r.logger().Debug("rejoins as a learner", "id", r.heir)
	wasEmpty := r.id == 0
	r.standing, r.inquiry = standing{id: r.heir}, inquiry{}
	if wasEmpty {
		r.writeBase(r.snapshot, &r.config)
	} else {
		r.writeStanding()
	}
	r.startRaft()
}

func (r *Replica) weighReports() {
	r.rumoured = 0
	for _, p := range r.reports {
		if p.Leader != 0 && p.Leader.Node() != r.host.Self() {
			r.rumoured = p.Leader
		}
	}
	if r.rumoured != 0 || !r.needsFence() {
		r.fence = 0
		return
	}
	if r.witnessesMissing() > 0 || r.fence == 0 && r.lostTicks < stuckTicks && r.othersCanElect() {
		return
	}
	if r.fence == 0 {
		for _, p := range r.reports {
			r.fence = max(r.fence, p.Term+2)
		}
		r.ask()
		return
	}
	var floor Position
	for _, p := range r.reports {
		if p.Term >= r.fence && r.freshestConfig().votes(p.From) && floor.behind(p.position()) {
			floor = p.position()
		}
	}
	r.resume(floor)
}

// othersCanElect reports whether a majority is sound. A fence would only spoil its election.
func (r *Replica) othersCanElect() bool {
	return r.freshestConfig().reached(func(id ID) uint64 {
		return wire.Bit(slices.ContainsFunc(r.reports, func(p report) bool { return p.From == id && !p.Reject }))
	}) == 1
}

// witnessesMissing returns how many more members must report, from past the fence if there is one.
func (r *Replica) witnessesMissing() (missing int) {
	reported := func(id ID) bool {
		return slices.ContainsFunc(r.reports, func(p report) bool { return p.From == id && p.Term >= r.fence && p.Leader == 0 })
	}
	// An ID with an heir is in no majority that matters: the entry that let the
	// heir in was committed without it, after all that it ever acknowledged.
	succeeded := func(id ID) bool {
		return slices.ContainsFunc(r.reports, func(p report) bool { return p.From != id && p.From.Node() == id.Node() })
	}
	config := r.freshestConfig()
	for _, voters := range [][]ID{config.Voters, config.Outgoing} {
		majority := len(voters)/2 + 1
		voters = slices.DeleteFunc(slices.Clone(voters), succeeded)
		needed := min(len(voters), max(0, len(voters)-majority)+2)
		for _, id := range voters {
			needed -= int(wire.Bit(reported(id)))
		}
		missing = max(missing, needed)
	}
	if len(config.Voters) == 0 || !reported(r.id) {
		missing = max(missing, 1)
	}
	return missing
}

// freshestConfig allows for this replica's own being old.
func (r *Replica) freshestConfig() *Config {
	config, applied := &r.config, r.applied.Index
	for i := range r.reports {
		if p := &r.reports[i]; p.Commit > applied {
			config, applied = &p.Config, p.Commit
		}
	}
	return config
}

func (r *Replica) resume(floor Position) {
	r.suspect, r.floor = false, floor
	r.inquiry = inquiry{asks: r.asks}
	r.writeStanding()
	r.campaignIn = r.turnToStand()
}

// Vouch takes an operator's word that the disk has forgotten nothing.
func (r *Replica) Vouch() {
	if r.id != 0 && (r.suspect || r.belowFloor()) {
		r.resume(Position{})
	}
}

// Retire reports whether the group has moved off this node. If so the
// replica's data has been given up, and it must not be used again.
func (r *Replica) Retire() bool {
	if r.retired = r.retired && !r.wanted.Has(r.host.Self()); !r.retired {
		return false
	}
	r.Close()
	r.write(AppendDropRecord(nil, r.group))
	r.host.DiscardSnapshots(r.group, r.applied.Index+1)
	return true
}

func nodesOf(ids []ID) (nodes []placement.NodeID) {
	for _, id := range ids {
		nodes = append(nodes, id.Node())
	}
	slices.Sort(nodes)
	return nodes
}
