// Package controller changes the cluster's map: it lets nodes in and out, replaces dead ones, and
// starts and ends moves. Every node has one, and it works only on the node that
// leads the meta group. All that matters is in the map, so a successor simply carries on.
//
// It has no I/O and no clock. Each piece of work is an Update, whose requests
// the caller submits to its own replica of the meta group.
package controller

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/cluster/view"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	// The controller looks again soon while it has work, and seldom otherwise.
	busyRest, idleRest = 200 * time.Millisecond, time.Second
	// newcomersQuiet lets nodes that are started together form cells together,
	// instead of each drawing groups that must then move again.
	newcomersQuiet = 2 * time.Second
	// unevenFor is how long load must stay uneven before a leader is moved. It
	// outlasts two measurements, as nodes do not all take theirs at once.
	unevenFor = 2*view.LoadWindow + time.Second
	// sizesWithin is the time in which a group that has a majority serves again, and so reports its size. The replicas of any other report theirs.
	sizesWithin = 5 * time.Second
)

// A Host is the node around a controller.
type Host interface {
	News() *news.News
	View() *placement.View
	// Offer spreads a map that is committed. From then on News has none that is older.
	Offer(*placement.Map)
	Now() time.Duration // the monotonic clock
}

// A Controller and its updates are for one goroutine at a time.
type Controller struct {
	host    Host
	started time.Duration
	stored  []byte // the map as last read or written, already offered
	// storedIsOld says that its level is no longer spoken. It is written anew, since an earlier release would go by that.
	storedIsOld bool
	cutter      cutter
	steering
}

// steering is what a controller remembers from one round to the next.
type steering struct {
	newcomers      int
	newcomersSince time.Duration
	mixed          bool // a round has found nothing to gain by mixing the cells again
	unsized        bool // see awaitsSizes
	uneven         bool
	unevenSince    time.Duration
	seenThen       []placement.Sighting
	absences       absences
	strains        strains
	busy           bool
	content        knowledge // with which the last round found nothing to do or to wait for
}

// knowledge is all that steering goes by, apart from time.
type knowledge struct {
	news *news.News
	view *placement.View
}

// New returns a node's controller.
func New(host Host) *Controller {
	return &Controller{host: host, started: host.Now(), cutter: cutter{marked: map[placement.GroupID]bool{}, emptyIn: map[placement.GroupID]placement.Mark{}}}
}

// Round returns the next step of steering, or nil if another node leads the meta group.
func (c *Controller) Round() *Update {
	if v := c.host.View(); v.Leaders[placement.Meta] != v.Self {
		c.steering = steering{}
		return nil
	}
	return c.Edit(func(next *placement.Map) error {
		known := knowledge{c.host.News(), c.host.View()}
		if known == c.content {
			return nil // steering looks at every group
		}
		c.steer(next, known)
		changed := !next.SamePlaces(known.news.Map)
		c.busy, c.content = changed || next.Moving() > 0 || len(next.Handoffs) > 0, known
		if changed || c.newcomers > 0 || c.uneven || len(c.strains) > 0 || c.absences.counting() || c.unsized {
			c.content = knowledge{}
		}
		return nil
	})
}

// awaitsSizes reports whether a node that has just started may take a group for empty, only because that has yet to elect a leader.
func (c *Controller) awaitsSizes(known knowledge) bool {
	if c.host.Now()-c.started >= sizesWithin {
		return false
	}
	leads := known.news.Leads()
	return slices.ContainsFunc(known.news.Map.Slots.Ranges(), func(r placement.SlotRange) bool { return known.view.Peer(leads[r.Group].Node).Down })
}

// Rest is how long to wait before the next Round.
func (c *Controller) Rest() time.Duration {
	if c.busy {
		return busyRest
	}
	return idleRest
}

func (c *Controller) steer(next *placement.Map, known knowledge) {
	v, now := known.view, c.host.Now()
	seen := make([]placement.Sighting, len(next.Groups))
	leads := known.news.Leads()[:len(next.Groups)] // If the news has a later map, this update will fail.
	for g, l := range leads {
		seen[g] = l.Sighting
	}
	for i, n := range next.Nodes {
		if r := known.news.Reports[n.ID]; r != nil && !v.Peer(n.ID).Down && n.State != placement.Removed {
			next.Nodes[i].Addrs = r.Addrs
		}
	}
	next.FinishMoves(seen)
	next.FinishHandoffs(seen)
	if c.unsized = c.awaitsSizes(known); !c.unsized {
		c.steerSplit(next, known, leads)
	}
	if c.absences.judge(next, v, now); c.unsized {
		return
	}
	if n := next.Newcomers(); n != c.newcomers {
		c.newcomers, c.newcomersSince = n, now
	} else if n > 0 && now-c.newcomersSince >= newcomersQuiet {
		next.ArrangeCells()
	} else if n == 0 && !c.mixed { // too slow for every round
		c.mixed = !next.MixAgain()
	}
	c.cutter.holdRetirements(next, seen)
	c.strains = c.strains.rebalance(next, v, leads, seen, now)
	seen = append(seen, make([]placement.Sighting, len(next.Groups)-len(seen))...) // for the groups that it has added
	next.StartMoves(v)
	next.LeadFromZone(v)
	c.steerLeaders(next, v, seen, now)
	next.AppointStandIns(v, func(g placement.GroupID) placement.NodeID {
		if int(g) >= len(leads) { // This round has added it.
			return 0
		}
		return leads[g].Node
	})
}

// steerLeaders evens out a load that has stayed as it is. By the time that it could follow one that shifts, that would be elsewhere,
// and the map would pile groups on the next busy node. Package leading follows those.
func (c *Controller) steerLeaders(next *placement.Map, v *placement.View, seen []placement.Sighting, now time.Duration) {
	switch {
	case !next.Next().BalanceLeaders(v, seen): // a trial, on a copy
		c.uneven = false
	case c.uneven && now-c.unevenSince < unevenFor:
	case !c.uneven || !next.BalanceLeaders(v, lasting(c.seenThen, seen)):
		c.uneven, c.unevenSince, c.seenThen = true, now, seen
	}
}

// lasting gives each group the load that it had both then and now.
func lasting(then, now []placement.Sighting) []placement.Sighting {
	both := slices.Clone(now)
	for g := range min(len(then), len(now)) {
		both[g].Load = min(then[g].Load, now[g].Load)
	}
	return both
}
