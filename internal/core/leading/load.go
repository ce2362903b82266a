package leading

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A link that is full is slower than an idle one, and nothing at its ends tells a thin uplink from a thin
// network. So a leader whose entries wait for its links says what they bear, and its peers pad their own with
// more, now and then. What they report is then what they would achieve in its place.

const (
	loadBytesMax = 128 << 10      // a link that has so much in flight keeps no write waiting for long
	paddingPause = 5 * sampleTime // reports remember for longer
	// crossingTime is the longest that a group waits for an entry, if a rival could go on without it. The rest of the 5 s is for the election,
	// so on far links it is a round trip shorter.
	crossingTime = 3 * time.Second
)

// An entry that is nearly across gets three round trips more, up to this. To throw it away would only make the stop longer.
const overtimeMax = 2 * time.Second

// A write that outlasts its deadline would be sent again, and keep its group from answering again. So for a while
// all refuse those that the links would not carry in a second, unless they are small.
const (
	answerTime    = 1700 * time.Millisecond // group.Deadline, less the ticks that Replica.Wait may not have counted
	refusalTime   = 9 * time.Second         // with the end of the last crossing and the report, under 10 s
	WriteBytesMin = 16 << 10                // no write up to this size is refused
)

type loads struct {
	jammed       bool // a group has waited long for full links
	paddedAt     time.Duration
	refusesUntil time.Duration
}

func (p *Policy) tickLoad(replicas []Replica) {
	if p.ticks%greetTicks == 1 { // the last has been reported
		p.own.load = 0
	}
	if p.Now >= p.refusesUntil {
		p.own.writeBytesMax = 0
	}
	p.jammed = false
	for _, r := range replicas {
		load := 0
		for _, node := range p.awaitedLinks(r) {
			load = max(load, p.host.Backlog(node, r.Group()))
		}
		s := &p.seats[r.Group()]
		if load > 0 {
			s.crossedAt, p.jammed = p.Now, p.jammed || r.Wait() >= stuck
			s.opening = !slices.ContainsFunc(p.awaitedLinks(r), p.host.Saturated)
			s.ending = p.ending(r)
		}
		if load > 0 && !s.opening && p.sinceCommit(r) >= answerTime {
			p.own.writeBytesMax, p.refusesUntil = max(WriteBytesMin, p.awaitedRate(r, (*series[int]).usual)), p.Now+refusalTime
		}
		if p.wait >= tolerated {
			p.own.load = max(p.own.load, load)
		}
	}
	for _, peer := range p.neighbours {
		if peer.heard() && peer.load > 0 && p.Now >= p.paddedAt+paddingPause && p.present.estimate(p.self, &p.cell, peer.id) < never {
			p.padFor(peer)
		}
	}
}

// awaitedLinks lists the nodes for whose links the group's entries wait, if it has no majority without those.
func (p *Policy) awaitedLinks(r Replica) (nodes []placement.NodeID) {
	if !r.Leads() || r.Wait() == 0 {
		return nil
	}
	for _, peer := range p.neighbours {
		if peer.linked() && p.host.Backlog(peer.id, r.Group()) > 0 {
			nodes = append(nodes, peer.id)
		}
	}
	if len(nodes) == 0 || p.present.toMajority(p.self, r.Config(), nodes...) < never {
		return nil
	}
	return nodes
}

// ending reports whether a majority is about to have been sent all of the group's entries.
func (p *Policy) ending(r Replica) bool {
	slow := slices.DeleteFunc(p.awaitedLinks(r), func(node placement.NodeID) bool { return p.host.Ending(node, r.Group()) })
	return p.present.toMajority(p.self, r.Config(), slow...) < never
}

// awaitedRate is what the best of those links has lately carried, by a figure of its series; or 0.
func (p *Policy) awaitedRate(r Replica, figure func(*series[int]) int) (rate int) {
	for _, node := range p.awaitedLinks(r) {
		rate = max(rate, figure(&p.peer(node).rates))
	}
	return rate
}

// TooLarge reports whether a write of so many bytes should be refused, as the links have lately been found too thin for it.
func (p *Policy) TooLarge(bytes int) bool {
	refuses := func(r *report) bool { return r.writeBytesMax > 0 && bytes > r.writeBytesMax }
	return bytes > WriteBytesMin && (refuses(&p.own) || p.count(func(peer *peer) bool { return peer.heard() && refuses(&peer.report) }) > 0)
}

// outcarried reports whether the group has a rival whose links have been seen to carry far more than those that it waits for.
// A full link's round trip does not show that: its queue is short, and a rival's trips may be long.
// What a window carries while it is still opening says nothing of its link.
func (p *Policy) outcarried(r Replica) bool {
	rate := p.awaitedRate(r, (*series[int]).most)
	return rate > 0 && !p.seats[r.Group()].opening && slices.ContainsFunc(p.neighbours, func(peer *peer) bool {
		without := []placement.NodeID{p.self}
		for _, l := range peer.links {
			if l.rate <= margin*rate {
				without = append(without, l.to)
			}
		}
		return peer.heard() && worse(r.Wait(), peer.estimate(peer.id, r.Config(), without...))
	})
}

// padFor sends enough to show the margin, though a window opens only as it is used.
func (p *Policy) padFor(leader *peer) {
	p.paddedAt = p.Now
	for _, peer := range p.neighbours {
		if peer != leader && peer.linked() {
			p.host.Pad(peer.id, 2*margin*leader.load)
		}
	}
}
