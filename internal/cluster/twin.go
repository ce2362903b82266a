package cluster

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// Only group 0 gives out numbers. While it is down, an empty directory may keep the number of the node that it
// replaces, just as one that has lost only its store does. Its replicas are new, so no answer is at risk.
// But the old directory may wake, and two processes are then one node: twins, as a directory and its copy are.
// Routes go by number, so one must end. The one whose replicas are further on stays, as the groups have it as their voter.

const (
	// keepNumberAfter is how long an empty directory waits for a number of its own. An election, or a restart, takes less.
	keepNumberAfter = 10 * time.Second
	probeTimeout    = time.Second // all that a node loses by coming back at a new address
)

// A twin is what a process says of itself, to be compared with another of its node.
type twin struct {
	Nonce     string `json:"nonce"`
	Groups    uint32 `json:"groups"`    // a checksum of those that its map gives it
	Committed uint64 `json:"committed"` // entries, in those
}

func (m *Member) asTwin() twin {
	t := twin{Nonce: m.nonce}
	if closed(m.running) {
		v := m.View()
		for _, r := range m.store.Status().Groups {
			if int(r.Group) < len(v.Map.Groups) && v.Map.Groups[r.Group].Has(v.Self) {
				t.Groups = wire.Checksum(t.Groups, wire.AppendUints(nil, uint64(r.Group)))
				t.Committed += r.Commit
			}
		}
	}
	return t
}

// mayKeepNumber reports whether an empty directory may become the node. Not if any of its groups has
// stopped: that may be waiting for the old directory, which would be turned away.
func (l lookout) mayKeepNumber(id placement.NodeID) bool {
	for g, group := range l.Map.Groups {
		if slices.Contains(group.Holders(), id) && !l.leads[g].Commits {
			return false
		}
	}
	return l.Peer(id).Down && !l.leads[placement.Meta].Commits
}

// keepNumber is for a directory that group 0 has failed to let in. It reports whether that may do without.
func (m *Member) keepNumber(ctx context.Context, addr string, c controller.Change, failure error) bool {
	if m.unheardSince.IsZero() || errors.As(failure, new(controller.Refusal)) {
		m.unheardSince = time.Now()
	}
	if c.Replaces == 0 || time.Since(m.unheardSince) < keepNumberAfter {
		return false
	}
	conn, a, err := m.dial(ctx, addr, hello{Purpose: forChange, Keep: c.Replaces})
	if err != nil {
		return false
	}
	conn.Close()
	return a.MayKeep
}

func errTwin(where string) error {
	return controller.Refuse("this node already runs at " + where + ", on a copy of its directory or on one that has replaced it; keep only one of the two")
}

// challenge shows a process of a node to whichever answers for that node at an address. That gives way if it is behind.
func (m *Member) challenge(ctx context.Context, addr string, node placement.NodeID, by twin) (_ answer, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, a, err := m.dial(ctx, addr, hello{Purpose: forChange, To: node, Challenger: by})
	if err == nil {
		conn.Close()
	}
	return a, err == nil
}

// givesWay ends the node if a challenger is further on in the same groups.
func (m *Member) givesWay(challenger twin) bool {
	own := m.asTwin()
	behind := challenger.Nonce != own.Nonce && challenger.Groups == own.Groups && challenger.Committed > own.Committed
	if behind {
		offer(m.dismissed, errTwin("another address"))
	}
	return behind
}

// checkForTwin turns away a caller whose node still answers at another address, and not because that is another spelling of the caller's.
func (m *Member) checkForTwin(ctx context.Context, caller *hello) error {
	known := m.View().Peer(caller.From)
	if known.Down || known.Peer == caller.FromAddr {
		return nil
	}
	switch a, answered := m.challenge(ctx, known.Peer, caller.From, caller.Caller); {
	case !answered || a.Addr == caller.FromAddr:
		return nil
	case a.GivesWay:
		return errors.New("this node's twin has yet to end")
	}
	return errTwin(known.Peer)
}

// heedTwin is for when gossip has a report of this node that this process did not make. No peer has caught two that came at once, or that
// advertise one address. Of those, the one to which the address does not lead is of no use, however far on it is.
func (m *Member) heedTwin(ctx context.Context, addr string) error {
	if addr != m.config.Addrs.Peer {
		m.challenge(ctx, addr, m.admission.Self, m.asTwin())
	} else if a, answered := m.challenge(ctx, addr, m.admission.Self, twin{}); answered && a.Nonce != m.nonce {
		return errTwin(addr)
	}
	return nil
}
