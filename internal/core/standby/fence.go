package standby

import (
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file is how a site learns that another has taken its place (S9).

const (
	// greetEvery is how often a site that follows none calls the others.
	greetEvery = time.Second
	// greetingPatience allows for a first call, which takes up to five round trips, on a link of nearly a second.
	greetingPatience = 5 * time.Second
	// successorWait is how long a node that has just started waits to be greeted, if the other site does not answer. That may have been replaced too.
	successorWait = 3 * greetEvery
)

// greetAtStart lets the node serve, once it has had the chance to hear of a successor.
func (n *Node) greetAtStart() {
	for due := n.host.Now() + successorWait; ; {
		site := n.host.View().Map.Site
		answered := slices.ContainsFunc(n.greetContacts(site, fewAddrs), func(c *Call) bool { return c.Answer.From.Cluster == site.Other })
		if answered || site.Role != placement.Primary && site.Role != placement.Yielding || n.host.Now() >= due || !n.host.Sleep(idleRest) {
			break
		}
	}
	n.changePermit(func(p *engine.Permit) { p.Greeted = true })
}

// keepInTouch is one round of a steward's greetings. A dropped site is forgotten once it is fenced, since only a rejoin ends that.
func (n *Node) keepInTouch(site placement.Site) {
	answered, rest := n.greetContacts(site, math.MaxInt), site
	for _, c := range answered {
		if s := c.Answer.From; s.Site.Role == placement.Fenced {
			rest.Dropped = rest.Dropped.Without(s.Cluster)
		}
	}
	if rest != site {
		_, _ = n.change(placement.SiteChange{From: site, To: rest}) // The next round tries again.
	} else if len(answered) > 0 {
		c := answered[0]
		if strings.Count(c.Answer.From.Addrs, ",")+1 == fewAddrs { // It may have more.
			c = &Call{Cluster: c.Cluster, Addr: c.Addr, Patience: farPatience, Question: Question{Addrs: true}}
			n.call(c)
		}
		n.noteAddrs(site, c.Answer.From)
	}
}

// greetContacts returns the calls that were answered, with those to the other site first. It waits for them all, since any one node may have an old map.
func (n *Node) greetContacts(site placement.Site, nodesMax int) []*Call {
	calls := n.callSites(Question{}, greetingPatience, nodesMax, append([]placement.Contact{site.Contact()}, site.Dropped[:]...)...)
	return slices.DeleteFunc(calls, func(c *Call) bool { return c.Err != nil })
}

// Greet calls every known node of the other site. It returns what one of them says, or else why none has answered.
func (n *Node) Greet(site placement.Site, patience time.Duration) (Speaker, error) {
	calls := n.callSites(Question{}, patience, math.MaxInt, site.Contact())
	if len(calls) == 0 {
		return Speaker{}, errors.New("there is no other site")
	}
	c := calls[max(0, slices.IndexFunc(calls, func(c *Call) bool { return c.Err == nil }))]
	return c.Answer.From, c.Err
}

// callSites asks up to so many nodes of each.
func (n *Node) callSites(q Question, patience time.Duration, nodesMax int, contacts ...placement.Contact) (calls []*Call) {
	for _, to := range contacts {
		if to.Cluster == "" {
			continue
		}
		addrs := strings.Split(to.Addrs, ",")
		for _, addr := range addrs[:min(len(addrs), nodesMax)] {
			calls = append(calls, &Call{Cluster: to.Cluster, Addr: addr, Patience: patience, Question: q})
		}
	}
	n.call(calls...)
	return calls
}

// heed fences this site if the speaker's era shows that another has served in its place. The node stops at once, since the map may not be able to change yet.
func (n *Node) heed(other Speaker) {
	m := n.host.View().Map
	site := m.Site
	yieldedToUs := other.Site.Role == placement.Standby && other.Site.Other == m.Cluster && other.Site.Era == site.Era+1
	if other.Cluster == m.Cluster || site.Name == "" || other.Site.Name != site.Name || other.Site.Era <= site.Era || yieldedToUs {
		return
	}
	n.changePermit(func(p *engine.Permit) { p.Superseded = max(p.Superseded, other.Site.Era) })
	fenced := placement.Site{
		Role: placement.Fenced, Turn: site.Turn + 1, Era: site.Era, Lineage: site.Lineage, Name: site.Name, Other: other.Cluster, Addrs: other.Addrs, Takeover: other.Site.Takeover,
	}
	if site.Role != placement.Fenced {
		_, _ = n.change(placement.SiteChange{From: site, To: fenced}) // The next contact tries again.
	}
}
