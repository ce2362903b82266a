package standby

import (
	"errors"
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
		answered := slices.ContainsFunc(n.greetContacts(site), func(s Speaker) bool { return s.Cluster == site.Other })
		if answered || site.Role != placement.Primary && site.Role != placement.Yielding || n.host.Now() >= due || !n.host.Sleep(idleRest) {
			break
		}
	}
	n.changePermit(func(p *engine.Permit) { p.Greeted = true })
}

// keepInTouch is one round of a steward's greetings. A dropped site is forgotten once it is fenced, since only a rejoin ends that.
func (n *Node) keepInTouch(site placement.Site) {
	if further := n.host.View().Map.FurtherNodes; site.Takeover.From == further.Cluster && further.Cluster != "" { // A cell without group 0 hears from nobody else.
		n.host.Go(func() { n.callSites(Question{}, greetingPatience, further) })
	}
	speakers, rest := n.greetContacts(site), site
	for _, s := range speakers {
		if s.Site.Role == placement.Fenced {
			rest.Dropped = rest.Dropped.Without(s.Cluster)
		}
	}
	if rest != site {
		_, _ = n.change(placement.SiteChange{From: site, To: rest}) // The next round tries again.
	} else if len(speakers) > 0 {
		n.noteAddrs(site, speakers[0])
	}
}

func (n *Node) noteAddrs(site placement.Site, other Speaker) {
	if moved := site; other.Cluster == site.Other && other.Addrs != site.Addrs && other.Addrs != "" {
		moved.Addrs = other.Addrs
		_, _ = n.change(placement.SiteChange{From: site, To: moved}) // The next answer has them too.
	}
}

func (n *Node) noteFurtherNodes(site placement.Site, addrs string) {
	var further placement.Contact
	if addrs != "" {
		further = placement.Contact{Cluster: site.Other, Addrs: addrs}
	}
	if further != n.host.View().Map.FurtherNodes {
		_, _ = n.change(placement.SiteChange{From: site, To: site, FurtherNodes: &further}) // The next answer has them too.
	}
}

// greetContacts returns the speaker of each answer, with those of the other site first. It waits for every node, since any one may have an old map.
func (n *Node) greetContacts(site placement.Site) (speakers []Speaker) {
	for _, c := range n.callSites(Question{}, greetingPatience, append([]placement.Contact{site.Contact()}, site.Dropped[:]...)...) {
		if c.Err == nil {
			speakers = append(speakers, c.Answer.From)
		}
	}
	return speakers
}

// Greet calls every known node of the other site. It returns what one of them says, or else why none has answered.
func (n *Node) Greet(site placement.Site, patience time.Duration) (Speaker, error) {
	contacts := []placement.Contact{site.Contact()}
	if further := n.host.View().Map.FurtherNodes; further.Cluster == site.Other {
		contacts = append(contacts, further)
	}
	calls := n.callSites(Question{}, patience, contacts...)
	if len(calls) == 0 {
		return Speaker{}, errors.New("there is no other site")
	}
	c := calls[max(0, slices.IndexFunc(calls, func(c *Call) bool { return c.Err == nil }))]
	return c.Answer.From, c.Err
}

// callSites asks every known node of each.
func (n *Node) callSites(q Question, patience time.Duration, contacts ...placement.Contact) (calls []*Call) {
	for _, to := range contacts {
		if to.Cluster == "" {
			continue
		}
		for addr := range strings.SplitSeq(to.Addrs, ",") {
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
