package leading

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file is rule 7. Many clients connect to a node only when a request is routed there, and a handshake costs as much as ten requests.
// So a node that has been away is given a cheap group first, whose requests bring the clients no faster than it can greet them.
// The others follow whenever its door is quiet, and the costliest come last. See journal/a-node-returns-under-load.md.

const (
	// A node is crowded while more clients than this log in each second, going by the last crowdMemory.
	crowdMin    = 500
	crowdMemory = 100 * time.Millisecond
	// It also counts as that for so long after it has had no room for one.
	fullTime = time.Second

	// A group waits for a quiet door in proportion to its cost, so nodes that have one each need not agree on an order.
	// The wait is quietPerCost for a second of work in each second, or up to twice that, which parts groups of equal cost.
	quietPerCost, quietMax = 10 * time.Second, 3 * time.Second

	// coldTime is the longest that all this holds a group back. Some clients connect anew for every request.
	coldTime = 30 * time.Second
)

// A Door is what a node has counted since it started, of the clients who have logged in.
type Door struct{ Admitted, Refused uint64 }

type crowd struct {
	counted   Door
	countedAt time.Duration
	logins    meter
	fullUntil time.Duration
}

// isCrowded must be called at each tick.
func (p *Policy) isCrowded() bool {
	if p.Door.Refused != p.counted.Refused {
		p.fullUntil = p.Now + fullTime
	}
	p.logins.add(float64(p.Door.Admitted-p.counted.Admitted), p.Now-p.countedAt, crowdMemory)
	p.counted, p.countedAt = p.Door, p.Now
	return p.logins.rate() > crowdMin || p.Now < p.fullUntil
}

// tickDoor tells the peers at once when a crowd has come, as they may be about to send another.
func (p *Policy) tickDoor() {
	was := p.own.crowded
	if p.own.crowded = p.isCrowded() && p.TellsGiving; p.own.crowded && !was {
		p.greetAll()
	}
}

// isTooCold reports whether a peer has lately come back, and may not yet be ready for a group's clients.
func (p *Policy) isTooCold(peer *peer, group placement.GroupID) bool {
	if !peer.wasAway || p.Now >= peer.willingSince+coldTime {
		return false
	}
	quiet := min(quietMax, time.Duration(p.seats[group].cost.rate()*float64(quietPerCost)))
	return peer.crowded || p.Now < max(peer.crowdedAt, peer.willingSince+steadyTime)+quiet+momentIn(quiet, group)
}
