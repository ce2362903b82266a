package group

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// turnMax is how long a woken request keeps its turn while it waits for another group. That group has by then
// had time for a failover. If it is still silent it is out of service, and must not stop a queue in this one.
const turnMax = 4500 * time.Millisecond

// A claim keeps a woken request's place at the keys that it has waited for, while it borrows or is held. See L18 of spec/lending.md.
// At first every request gives way to it. After command.GiveWayMax it is narrowed to those that would take from the keys.
type claim struct {
	keys     []claimedKey // There are none once it has ended.
	waiter   *waiter
	since    time.Duration
	awaited  placement.GroupID // The request waits for this group, unless it is 0.
	narrowed bool
}

type claimedKey struct {
	key  string
	lock *command.Lock
}

// claim is for a waiter that has run, and is neither decided nor blocked again, or for one that is absent.
// If it has just sat out another's claim, it makes none, or those behind it would wait that long for each one before them.
func (g *Group) claim(w *waiter, awaited placement.GroupID) *claim {
	r, now := g.reign, g.host.Now()
	c := &claim{waiter: w, since: now, awaited: awaited}
	for _, l := range w.lines {
		if !r.runner.Claimed(l.Key) && l.ofKey.lapsedAt != now {
			c.keys = append(c.keys, claimedKey{l.Key, r.runner.Claim(l.Key)})
		}
	}
	if awaited != 0 {
		if r.silentSince == nil {
			r.silentSince = map[placement.GroupID]time.Duration{}
		}
		r.silentSince[awaited] = cmp.Or(r.silentSince[awaited], now)
	}
	r.claims = append(r.claims, c)
	return c
}

// awaitedBy is for a woken request that has just run. It returns the group that has one of its keys, or 0.
func (g *Group) awaitedBy(req *Request) placement.GroupID {
	if req.Reply.Err == command.Locked {
		return g.reign.runner.Met().Borrower()
	}
	if req.attempt != nil {
		for lender := range req.Borrowing.Lenders {
			return lender // A move has only one.
		}
	}
	return 0
}

// givesWay reports whether a request waits for claims that are not narrowed. One that has made its own does not, so no such wait is circular.
// Its time in a forwarder's queue counts, or each part of a pipeline would wait anew.
func (g *Group) givesWay(req *Request) bool {
	waited := g.host.Now() - req.submitted()
	if !req.MayBlock() {
		waited += req.Blocking.Elapsed
	}
	return req.claim == nil && !req.WholeGroup() && waited < command.GiveWayMax
}

// overtaken returns another's claim on a key from which the request has taken something in the draft, or nil.
func (g *Group) overtaken(req *Request, draft *kv.Draft) *command.Lock {
	if len(g.reign.claims) == 0 || req.errand != nil || req.Flags()&(command.WholeGroup|command.Internal) != 0 {
		return nil
	}
	for change := range draft.Changed() {
		lock := g.reign.runner.ClaimOf(string(change.Key))
		if lock == nil || req.claim.has(lock) {
			continue
		}
		if _, _, present := draft.Tx(change.Slot).Get(change.Key); change.Removes || !present {
			return lock
		}
	}
	return nil
}

func (c *claim) has(lock *command.Lock) bool {
	return c != nil && slices.ContainsFunc(c.keys, func(k claimedKey) bool { return k.lock == lock })
}

// unclaim is for a request that is decided, answered or blocked again.
func (g *Group) unclaim(req *Request) {
	if req.claim != nil && g.reign != nil && !g.keepsTurn(req) {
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

// lapseClaims keeps a lender that is down from stopping a queue in this group.
func (g *Group) lapseClaims() {
	r, now := g.reign, g.host.Now()
	for _, c := range r.claims {
		switch {
		case now < c.since+command.GiveWayMax:
		case c.awaited == 0 || now >= min(c.since, cmp.Or(r.silentSince[c.awaited], now))+turnMax:
			for _, k := range c.keys {
				if lines := r.blocked.byKey[k.key]; lines != nil {
					lines.lapsedAt = now
				}
			}
			g.endClaim(c)
		case !c.narrowed:
			for i, k := range c.keys {
				r.runner.Unclaim(k.lock, g.logTime())
				c.keys[i].lock = r.runner.ClaimNarrowly(k.key)
			}
			c.narrowed = true
		}
	}
	r.claims = slices.DeleteFunc(r.claims, func(c *claim) bool { return len(c.keys) == 0 })
}
