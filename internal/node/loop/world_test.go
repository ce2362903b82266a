package loop_test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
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

	stranger := c.stranger(t)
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

// stranger passes for node 2, and reaches node 1.
func (c *cluster) stranger(t *testing.T) *peer.Transport {
	addr, _ := c.addrs.Load(c.m.Nodes[0].ID)
	stranger := peer.New(t.Context(), peer.Config{Self: 2, Log: slog.New(slog.DiscardHandler), Dial: func(ctx context.Context, _ placement.NodeID) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr.(string))
	}})
	t.Cleanup(stranger.Close)
	return stranger
}

// The engine has been promised its end by then, and takes no checkpoint of the group before that.
func TestASnapshotThatCannotBeLoadedCostsNothing(t *testing.T) {
	c := newClusterOf(t, 1, func(*loop.Config) {})
	c.write(0, 10)
	install := consensus.Message{
		Kind: consensus.Install, Group: 1, From: 2, To: 1, Term: 9, LogTerm: 9,
		Index: 1 << 20, Config: &membership.Config{Term: 2, Index: 2, Voters: []membership.ID{1, 2}},
	}
	brokenOff := io.MultiReader(bytes.NewReader(make([]byte, 1<<20)), iotest.ErrReader(io.ErrClosedPipe))
	for _, body := range []io.Reader{strings.NewReader("\x06 is no snapshot"), brokenOff} {
		if c.stranger(t).SendBulk(1, install.Append(nil), bufio.NewReader(body)) == nil {
			t.Fatal("it was accepted")
		}
	}
	written := 10
	for before := c.nodes[1].Status().Groups[1].Snapshot; c.nodes[1].Status().Groups[1].Snapshot == before; written++ {
		c.write(written, written+1)
	}
	c.stops[1]()
	c.start(1, false)
	c.verify(written)
}

// B30.
func TestANodeWithNoRoomForTwoStatesCatchesUp(t *testing.T) {
	var log bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&log, nil))
	c := newClusterOf(t, 3, func(config *loop.Config) { config.Memory.RoomBytes, config.Log = 1, logger })
	c.write(0, 200)
	for _, behind := range []placement.NodeID{1, 2} {
		c.stops[behind]()
		c.write(0, 400)
		c.start(behind, false)
		c.await(behind, "catches up", func(s group.Status) bool { return votes(s) && (s.Group == placement.Meta || s.Keys == 400/groups) })
	}
	c.stops[3]()
	c.verify(400)
	c.stops[1]()
	if c.stops[2](); !strings.Contains(log.String(), "drops its own") {
		t.Error("no replica has dropped its keys")
	}
}
