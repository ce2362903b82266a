package group

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// A claim keeps a woken request's place at the keys that it has waited for, while it borrows or is held. See L18 of spec/lending.md.
type claim struct {
	keys  []claimedKey // There are none once it has ended.
	until time.Duration
}

type claimedKey struct {
	key  string
	lock *command.Lock
}

// claim is for a waiter that has run, and is neither decided nor blocked again, or for one that is absent.
// If it has just sat out another's claim, it makes none, or those behind it would wait that long for each one before them.
func (g *Group) claim(w *waiter) *claim {
	c, runner := &claim{until: g.host.Now() + command.GiveWayMax}, &g.reign.runner
	for _, l := range w.lines {
		if !runner.Claimed(l.Key) && l.ofKey.lapsedAt != g.host.Now() {
			c.keys = append(c.keys, claimedKey{l.Key, runner.Claim(l.Key)})
		}
	}
	g.reign.claims = append(g.reign.claims, c)
	return c
}

// givesWay reports whether a request waits for claims. One that has made its own does not, so no such wait is circular.
// Its time in a forwarder's queue counts, or each part of a pipeline would wait anew.
func (g *Group) givesWay(req *Request) bool {
	waited := g.host.Now() - req.submitted()
	if !req.MayBlock() {
		waited += req.Blocking.Elapsed
	}
	return req.claim == nil && !req.WholeGroup() && waited < command.GiveWayMax
}

// unclaim is for a request that is decided, answered or blocked again.
func (g *Group) unclaim(req *Request) {
	if req.claim != nil && g.reign != nil {
		g.endClaim(req.claim)
	}
	req.claim = nil
}

// endClaim lets the rest of its lines go on, and after them the requests that have given way.
func (g *Group) endClaim(c *claim) {
	for _, k := range c.keys {
		g.reign.runner.Unclaim(k.lock, g.logTime())
		g.reign.blocked.stir([]byte(k.key))
		g.mayRelease = true
	}
	c.keys = nil
}

// lapseClaims keeps a lender that is slow or down from stopping a queue in this group.
func (g *Group) lapseClaims() {
	r, due := g.reign, 0
	for ; due < len(r.claims) && r.claims[due].until <= g.host.Now(); due++ {
		for _, k := range r.claims[due].keys {
			if lines := r.blocked.byKey[k.key]; lines != nil {
				lines.lapsedAt = g.host.Now()
			}
		}
		g.endClaim(r.claims[due])
	}
	r.claims = slices.Delete(r.claims, 0, due)
}
