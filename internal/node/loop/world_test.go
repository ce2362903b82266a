package loop_test

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/peer"
	"github.com/harrowgate/tappet/internal/node/loop"
)

// It is at the very index of the replica's own, and a start would take it for that (B84).
func TestASnapshotOfAnotherHistoryReplacesNothing(t *testing.T) {
	c := newClusterOf(t, 1, func(*loop.Config) {})
	written := 0
	for ; c.nodes[1].Status().Groups[1].Snapshot <= 1; written++ {
		c.write(written, written+1)
	}
	c.stops[1]()
	c.adjust = func(config *loop.Config) { config.LogBytesMin = 64 << 20 } // so that it saves no other
	c.start(1, false)

	addr, _ := c.addrs.Load(c.m.Nodes[0].ID)
	stranger := peer.New(t.Context(), peer.Config{Self: 2, Log: slog.New(slog.DiscardHandler), Dial: func(ctx context.Context, _ placement.NodeID) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr.(string))
	}})
	t.Cleanup(stranger.Close)
	install := consensus.Message{
		Kind: consensus.Install, Group: 1, From: 2, To: 1, Term: 9, LogTerm: 9,
		Index: c.nodes[1].Status().Groups[1].Snapshot, Config: &membership.Config{Term: 2, Index: 2, Voters: []membership.ID{1, 2}},
	}
	if err := stranger.SendBulk(1, install.Append(nil), kv.New().Freeze()); err != nil {
		t.Fatal(err)
	}
	c.stops[1]()
	c.start(1, false)
	c.verify(written)
}
