package group

import (
	"cmp"
	"slices"
	"time"

	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/command"
)

// A loan lasts for two commits, so a key could serve only a few hundred requests a second if each had its own. Requests of one home
// that want the same key therefore form a convoy. Only its front asks the lenders, and it asks for the keys of those that follow too.
// They ride on its loans: they run right after it, in the same entry. Those that have come meanwhile make up the next trip.
// See L23 to L25 of spec/lending.md.

const (
	ridersMax = 1 << 10
	// rideTimeMax is the work after which no further rider begins.
	rideTimeMax = 4 * time.Millisecond
	// tripTimeMax is how long others wait for a front, which may be stuck on a key that they do not need. It is longer than a lender
	// lets a line for a key grow. Otherwise those that had given up on their convoys would hold up the next convoys for ever.
	tripTimeMax = 700 * time.Millisecond
)

type convoy struct {
	reign     *reign
	front     *attempt
	since     time.Duration // The front became that then.
	keys      []uint64      // The reign has the convoy under these.
	followers []*attempt    // The oldest is first. Some may have left.
	carried   []*attempt    // These are the followers whose keys the front has asked for.
}

func (c *convoy) lacks(a *attempt) bool { return a.convoy != c || a.stage != following }

// leads returns the convoy of which the attempt is the front, or nil.
func (g *Group) leads(a *attempt) *convoy {
	if c := a.convoy; c != nil && c.front == a && c.reign == g.reign {
		return c
	}
	return nil
}

// convoyKeys hashes each of the attempt's far keys together with its lenders. So a convoy asks no group that any of its members could do without.
func (r *reign) convoyKeys(a *attempt) (keys []uint64) {
	var lenders uint64
	for group := range a.Borrowing.Lenders {
		lenders += siphash.Hash(r.leadership, uint64(group), nil)
	}
	for key := range a.Borrowing.FarKeys() {
		keys = append(keys, r.hash(key)+lenders)
	}
	return keys
}

// setOut has an attempt ask for its keys, or follow one that wants some of the same.
func (g *Group) setOut(a *attempt) {
	if a.alone || !g.host.Level().SharesLoans() || !a.Borrowing.MayShare(&a.Batch) {
		g.beginAsking(a, asking)
		return
	}
	c := g.leads(a)
	if c == nil {
		keys := g.reign.convoyKeys(a)
		if i := slices.IndexFunc(keys, func(key uint64) bool { return g.reign.convoys[key] != nil }); i >= 0 {
			g.follow(g.reign.convoys[keys[i]], a)
			return
		}
		c = &convoy{reign: g.reign}
		c.setFront(a, keys, g.host.Now())
	}
	c.carried = nil
	for _, f := range c.followers[:min(len(c.followers), ridersMax)] {
		if !c.lacks(f) && a.Borrowing.Carry(f.Borrowing) {
			c.carried = append(c.carried, f)
		}
	}
	g.beginAsking(a, asking)
}

func (c *convoy) setFront(a *attempt, keys []uint64, now time.Duration) {
	if c.reign.convoys == nil {
		c.reign.convoys = map[uint64]*convoy{}
	}
	c.front, c.since, c.keys, a.convoy = a, now, keys, c
	for _, key := range keys {
		c.reign.convoys[key] = cmp.Or(c.reign.convoys[key], c)
	}
}

func (c *convoy) dropFront() {
	for _, key := range c.keys {
		if c.reign.convoys[key] == c {
			delete(c.reign.convoys, key)
		}
	}
	c.front.convoy, c.front, c.carried = nil, nil, nil
	c.followers = slices.DeleteFunc(c.followers, c.lacks)
}

// follow takes away the attempt's reservation. Since nobody waits for a follower, it can close no cycle of waits.
func (g *Group) follow(c *convoy, a *attempt) {
	at := len(c.followers)
	for at > 0 && c.followers[at-1].began > a.began {
		at--
	}
	c.followers, a.convoy = slices.Insert(c.followers, at, a), c
	g.advance(a, following)
	g.unreserve(a.Request)
}

// passLead is for an attempt whose loans are on their way back, or that will take none. The next Lend then finds the keys free.
func (g *Group) passLead(a *attempt) {
	c := g.leads(a)
	if c == nil {
		return
	}
	if c.dropFront(); len(c.followers) == 0 {
		return
	}
	next := c.followers[0]
	c.followers = c.followers[1:]
	if c.setFront(next, g.reign.convoyKeys(next), g.host.Now()); g.inTouch() {
		g.setOut(next)
	} else {
		g.rest(next)
	}
}

// disband has each member borrow by itself from now on.
func (g *Group) disband(c *convoy) {
	front, carries := c.front, len(c.carried) > 0
	c.dropFront()
	if front.alone = true; carries && front.stage == asking {
		g.startAlone(front)
	}
	for _, f := range c.followers {
		g.startAlone(f)
	}
	c.followers = nil
}

// unload is for an attempt whose answers may be bad only for the keys that it carries. It may have left its convoy since it asked.
func (g *Group) unload(a *attempt) {
	if c := g.leads(a); c != nil {
		g.disband(c)
	}
	if a.stage == asking {
		g.startAlone(a)
	}
}

func (g *Group) startAlone(a *attempt) {
	a.alone, a.convoy = true, nil
	g.abandon(a)
	g.restart(a)
}

// runRiders is for a request that spans slots, and whose draft has just been admitted with this outcome, or with none.
func (g *Group) runRiders(front *attempt, outcome *command.Outcome) {
	c, r := g.leads(front), g.reign
	switch {
	case c == nil:
		return
	case outcome == nil && front.stage != ran: // It has been answered without its loans.
		g.passLead(front)
		return
	case len(c.carried) == 0:
		return
	case !front.Borrowing.Shares():
		g.disband(c)
		return
	}
	r.keepsEntryOpen = true
	var took time.Duration
	for _, a := range c.carried {
		if took >= rideTimeMax || r.overlay.Open() >= entryBytesMax || front.Borrowing.Laden() {
			break
		}
		if r.blocked.nextStirred(r.runner.Claimed) != nil { // Those that have been woken come first, so the rest take the next trip.
			break
		}
		if !c.lacks(a) && a.Borrowing.StillOwn(r.overlay) { // Otherwise it would plan anew, and follow this convoy for a second time.
			took += g.ride(a, front)
		}
	}
	draft := r.overlay.Draft(g.logTime())
	front.Borrowing.Amend(outcome, draft)
	draft.Admit()
	r.keepsEntryOpen, c.carried, c.followers = false, nil, slices.DeleteFunc(c.followers, c.lacks)
	g.spend(took)
}

// ride returns how long the request took. If that now waits for anything, it will have to borrow anew.
func (g *Group) ride(a, front *attempt) time.Duration {
	a.convoy, a.resumedAt = nil, g.host.Now()
	a.Borrowing.Ride(front.Borrowing, g.logTime())
	g.advance(a, ready)
	if g.run(a.Request); a.stage == ready {
		g.abandon(a)
	}
	return a.Took
}
