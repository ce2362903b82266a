package cluster

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/tally"
)

// B3246. A node that has restarted serves before gossip has it up.
func TestOnlyTheProcessThatWasSilentIsTakenToBeDown(t *testing.T) {
	m := open(t, t.TempDir())
	if err := m.admit(foundWith(t, m.nonce)); err != nil {
		t.Fatal(err)
	}
	view := *m.View()
	view.Peers = make([]placement.Presence, len(view.Map.Nodes))
	for i := range view.Peers {
		view.Peers[i].Peer, view.Peers[i].Down = "peer", true
	}
	m.view.Store(&view)
	m.config.Dial = func(context.Context, string) (net.Conn, error) { return nil, syscall.EHOSTUNREACH }
	for i, step := range []struct {
		process uint64
		want    tally.Word
	}{{1, tally.NotYet}, {1, tally.Never}, {3, tally.NotYet}} {
		about := tally.Report{Of: tally.Address{Node: 2, Process: step.process}}
		if got := m.AskRivals([]tally.Report{about}, time.Now().Add(time.Minute)); got[0] != step.want {
			t.Errorf("question %d got the word %d", i, got[0])
		}
	}
}
