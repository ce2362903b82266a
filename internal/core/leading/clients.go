package leading

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A node cannot tell alone whether it is idle or out of its clients' reach. But a client that cannot reach a leader asks
// another node, and is sent back. So a node is unreached if its peers keep sending it clients, and no request comes.
//
// One request from anybody disproves that. So a client that is hostile, or has a bad network, can move only groups that nobody is using.
// But one that may write could do worse, so it is believed if it says outright that it misses the node, whoever else reaches that.

const (
	// A peer seeks a node for so long after it has sent it a client.
	seekTime = time.Second
	// A client or two that do not follow are not enough, and one from far away has time to connect.
	unreachedTicks = int(2 * seekTime / consensus.TickInterval)
	// Complaints must go on for so long, with no such gap. The last of them come just after a node, or a network, is back.
	missedTicks = int(1500 * time.Millisecond / consensus.TickInterval)
)

type clients struct {
	soughtTicks  int           // with no request; a pause of the process adds none
	idleTicks    int           // likewise, sought or not
	shunnedUntil time.Duration // unlike a rest, this may hold for a majority
}

// complaints is a run of clients' words that they miss the node.
type complaints struct {
	firstAt, lastAt int // in ticks
}

// Requested says that a client's request has come for a group with this leader, which is 0 if none is known.
func (p *Policy) Requested(leader placement.NodeID) {
	p.clients = clients{}
	if leader != 0 && leader != p.self {
		p.peer(leader).soughtUntil = p.Now + seekTime
	}
}

// Missed says that a client has told another node that it cannot reach this one.
func (p *Policy) Missed() {
	if p.complaints.lastAt == 0 || p.ticks >= p.complaints.lastAt+missedTicks {
		p.complaints.firstAt = p.ticks
	}
	p.complaints.lastAt = p.ticks
}

func (p *Policy) missed() bool {
	return p.complaints.lastAt >= p.complaints.firstAt+missedTicks && p.ticks < p.complaints.lastAt+missedTicks
}

// Unreached reports whether clients want this node now, and none reaches it.
func (p *Policy) Unreached() bool {
	return p.soughtTicks > unreachedTicks || p.missed() && p.idleTicks > unreachedTicks
}

// strands reports whether some client wants this node now, and does not reach it.
func (p *Policy) strands() bool { return p.missed() || p.Unreached() }

func (p *peer) seeks() bool { return p.heard() && p.seeking }

func (p *Policy) tickClients() {
	p.idleTicks++
	if p.soughtTicks++; !slices.ContainsFunc(p.neighbours, (*peer).seeks) {
		p.soughtTicks = 0
	}
	if p.Unreached() {
		p.shunnedUntil = p.Now + restTime
	}
}
