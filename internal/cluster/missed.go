package cluster

import (
	"context"
	"time"

	"github.com/harrowgate/tappet/internal/pause"
)

// A client that cannot reach a node says so to any other, which passes that on. It goes by
// the peer port and not in a frame, since the client may reach no node of that cell.

const (
	missedPause   = 100 * time.Millisecond
	missedTimeout = 2 * time.Second
)

// Missed takes a client's word that it cannot reach a client address. It never blocks, and may drop it: the client will say so again.
func (m *Member) Missed(addr string) { offer(m.missed, addr) }

func (m *Member) tellMissed(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case addr := <-m.missed:
			m.tellWhoeverHas(ctx, addr)
			pause.For(ctx, missedPause)
		}
	}
}

func (m *Member) tellWhoeverHas(ctx context.Context, addr string) {
	ctx, cancel := context.WithTimeout(ctx, missedTimeout)
	defer cancel()
	v := m.View()
	for _, n := range v.Map.Nodes {
		if at := v.Peer(n.ID); at.Client == addr && !at.Down && n.ID != v.Self {
			if conn, _, err := m.dial(ctx, at.Peer, hello{Purpose: forMissed, To: n.ID}); err == nil {
				conn.Close()
			}
		}
	}
}
