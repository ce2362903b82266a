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

const (
	// A peer seeks a node for so long after it has sent it a client.
	seekTime = time.Second
	// A client or two that do not follow are not enough, and one from far away has time to connect.
	unreachedTicks = int(2 * seekTime / consensus.TickInterval)
)

type clients struct {
	soughtTicks  int           // with no request; a pause of the process adds none
	shunnedUntil time.Duration // unlike a rest, this may hold for a majority
}

// Requested says that a client's request has come for a group with this leader, which is 0 if none is known.
func (p *Policy) Requested(leader placement.NodeID) {
	p.clients = clients{}
	if leader != 0 && leader != p.self {
		p.peer(leader).soughtUntil = p.Now + seekTime
	}
}

// Unreached reports whether clients want this node now, and none reaches it.
func (c *clients) Unreached() bool { return c.soughtTicks > unreachedTicks }

func (p *peer) seeks() bool { return p.heard() && p.seeking }

func (p *Policy) tickClients() {
	if p.soughtTicks++; !slices.ContainsFunc(p.neighbours, (*peer).seeks) {
		p.soughtTicks = 0
	}
	if p.Unreached() {
		p.shunnedUntil = p.Now + restTime
	}
}
