package group

import (
	"math"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// The leader of a group that is fenced, or is a mirror, has no reign. So it serves nothing, sends no letter and logs nothing of its own,
// not even the time. Only package standby adds to its log, by one directive at a time. See spec/standby.md.

// Directable reports whether a directive may be made from the state as it is: the replica leads, and has applied all earlier ones.
func (g *Group) Directable() bool { return g.replica.Serving() && !g.awaitsDirective() }

// Direct logs a directive, for a group that is Directable. Any reign ends, as it does when the leader is deposed.
func (g *Group) Direct(d kv.Directive) {
	g.reign.interrupt()
	g.propose()
	g.endReignAfter(d)
}

// endReignAfter proposes an entry, and lets no reign begin until that has been applied.
func (g *Group) endReignAfter(entry []byte) {
	g.endReign()
	g.directed = math.MaxUint64 // Its index is not known until the flush. That may apply earlier entries, which must begin no reign.
	g.replica.Propose(entry)
	g.replica.Flush()
	g.directed = g.replica.LogEnd().Index
}

func (g *Group) awaitsDirective() bool { return g.replica.Applied().Index < g.directed }

// mayReign is for a leader.
func (g *Group) mayReign() bool { return !g.awaitsDirective() && g.State().Mode() == kv.Open }

// serving reports whether the replica may take requests.
func (g *Group) serving() bool { return g.reign != nil && g.replica.Serving() }

// ServeUntil has the replica turn away the requests of clients that arrive from that monotonic time on.
func (g *Group) ServeUntil(until time.Duration) { g.servesUntil = until }
