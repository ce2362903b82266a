package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/pause"
)

// A machine that was replaced under its name may wake up. Its replicas have other
// Raft ids than its successor's, so no answer is at risk; but peers would not know
// which of the two to talk to. The map decides: a name belongs to whoever answers at the
// peer address recorded there, and passes to another address only once nobody does.

const twinCheckEvery = 100 * time.Millisecond

// keepName returns an error if the node's name belongs to another process.
func (m *Member) keepName(ctx context.Context) error {
	var vacant string
	for ; ctx.Err() == nil; pause.Until(ctx, pause.Beat(twinCheckEvery)) {
		recorded := m.gossip.News().Map.Node(m.admission.Self).Peer
		switch {
		case recorded == m.config.Addrs.Peer && vacant != "":
			m.config.Log.Info("the map now has this node's name at this address", "before", vacant)
			vacant = ""
		case recorded == m.config.Addrs.Peer:
		case recorded == vacant: // the controller has yet to hear
		case m.twinAt(ctx, recorded):
			return fmt.Errorf("%s has been replaced: another process has that name, at %s. Leave this one stopped, "+
				"or stop the other first. Nothing in %s was deleted", m.config.Name, recorded, m.config.Dir)
		default:
			vacant = recorded
		}
		m.gossip.Succeed(vacant)
	}
	return nil
}

// twinAt allows for the address being another spelling of this process's own.
func (m *Member) twinAt(ctx context.Context, addr string) bool {
	a, err := m.ask(ctx, addr, hello{Purpose: forIdentity})
	return err == nil && a.Node == m.admission.Self && a.Process != m.process
}
