package engine

import (
	"cmp"
	"math"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Permit is what a node of a pair of sites knows beyond its map, about whether it may serve clients. See S8 and S9 of spec/standby.md.
type Permit struct {
	// Greeted says that the node has tried to reach the other sites since it started.
	Greeted bool
	// Superseded is the latest era that another site has been heard to have.
	Superseded uint64
	// The standby has a cut that it was given after that monotonic time. Lag is what standby-lag was then.
	Confirmed bool
	MarkedAt  time.Duration
	Lag       time.Duration
}

// ServesUntil returns the monotonic time from which the node turns its clients' requests away.
func (e *Engine) ServesUntil() time.Duration {
	site, lag, p := &e.Map.Site, e.Map.Settings.StandbyLag, e.permit
	switch {
	case site.Turn == 0: // It was never in a pair.
		return math.MaxInt64
	case !site.Leads() || !p.Greeted || p.Superseded > site.Era || lag > 0 && !p.Confirmed:
		return math.MinInt64
	case lag > 0:
		return p.MarkedAt + min(lag, cmp.Or(p.Lag, lag))
	}
	return math.MaxInt64
}

// SetPermit replaces it.
func (e *Engine) SetPermit(p Permit) {
	e.permit = p
	e.spreadPermit()
}

func (e *Engine) spreadPermit() {
	for _, h := range e.replicas {
		e.givePermit(h)
	}
}

func (e *Engine) givePermit(h *hosted) {
	if h.id != placement.Meta {
		h.ServeUntil(e.ServesUntil())
	}
}

// keepLoaded has a replica that has just started keep its whole log, until package standby says how much is needed. It may have lost writes.
func (e *Engine) keepLoaded(id placement.GroupID) {
	if id != placement.Meta && e.Map.Site.KeepsTails() {
		e.Group(id).Replica().KeepTail(consensus.Standby, 0, &consensus.TailRoom{EachBytes: math.MaxInt64 / 2})
	}
}

// Monotonic returns the time of this turn.
func (e *Engine) Monotonic() time.Duration { return e.now.Monotonic }

// Direct is like that of the group, of which the node must have a replica.
func (e *Engine) Direct(id placement.GroupID, d kv.Directive) { e.touch(id).Direct(d) }

// Overfull reports whether the node should take nothing more for its mirrors. They get more than the limit
// on data, since they must also hold their inboxes while a primary with the same limit is full.
func (e *Engine) Overfull() bool {
	return e.ShortOfMemory || e.MemoryBytesMax > 0 && e.stateBytes > e.MemoryBytesMax+e.MemoryBytesMax/4
}
