package standby

import (
	"math"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file is how each site knows where the other is, although any node may restart at new addresses (S9).

// SpeakerOf returns what a node with that view says of its site, with all of its addresses.
func SpeakerOf(v *placement.View) Speaker { return speakerWith(v, math.MaxInt) }

// speakerWith takes the addresses from the view, since the map has new ones only once group 0 commits. A part of them has the node's own.
func speakerWith(v *placement.View, addrsMax int) Speaker {
	var addrs []string
	for _, node := range v.Map.Present() {
		switch addr := v.Peer(node.ID).Peer; {
		case node.Dead && node.ID != v.Self:
		case len(addrs) < addrsMax:
			addrs = append(addrs, addr)
		case node.ID == v.Self:
			addrs[addrsMax-1] = addr
		}
	}
	return Speaker{v.Map.Cluster, v.Map.Site, strings.Join(addrs, ",")}
}

// noteAddrs takes a whole list in place of the one that the map has.
func (n *Node) noteAddrs(site placement.Site, other Speaker) {
	if moved := site; other.Cluster == site.Other && other.Addrs != site.Addrs && other.Addrs != "" {
		moved.Addrs = other.Addrs
		_, _ = n.change(placement.SiteChange{From: site, To: moved}) // The next contact has them too.
	}
}

// noteCaller puts any new addresses of the other site after the rest, since the caller may be a copy of it. A call has only a few, so it takes none away.
// The answer does not wait, since a caller that gave up on a site without a leader would take it to be stopped.
func (n *Node) noteCaller(caller Speaker) {
	site := n.host.View().Map.Site
	if caller.Cluster != site.Other || caller.Addrs == "" {
		return
	}
	known := strings.Split(site.Addrs, ",")
	addrs := slices.DeleteFunc(strings.Split(caller.Addrs, ","), func(addr string) bool { return slices.Contains(known, addr) })
	var busy bool
	if len(addrs) == 0 || !n.host.Visit(func(*engine.Engine) { busy, n.noting = n.noting, true }) || busy {
		return
	}
	addrs = append(known, addrs...)
	caller.Addrs = strings.Join(addrs[max(0, len(addrs)-addrsKeptMax):], ",")
	n.host.Go(func() {
		n.noteAddrs(site, caller)
		n.host.Visit(func(*engine.Engine) { n.noting = false })
	})
}

// A rota chooses which of the primary's nodes a steward asks. It comes to a caller's addresses only once the known ones have failed (B3840).
type rota struct {
	answered string
	failed   []string // These have since then.
}

func (r *rota) next(list string) string {
	addrs := strings.Split(list, ",")
	slices.Reverse(addrs[min(len(addrs), fewAddrs):]) // A large site may have moved.
	if r.answered != "" && slices.Contains(addrs, r.answered) {
		return r.answered
	}
	i := slices.IndexFunc(addrs, func(addr string) bool { return !slices.Contains(r.failed, addr) })
	if i < 0 {
		i, r.failed = 0, nil
	}
	return addrs[i]
}

func (r *rota) note(addr string, err error) {
	if err == nil {
		*r = rota{answered: addr}
	} else {
		*r = rota{failed: append(r.failed, addr)}
	}
}
