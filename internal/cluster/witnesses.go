package cluster

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file carries the announcements of a node's plain address to its witnesses. See spec/patience.md.

const (
	// witnessesMax is as many nodes as a group can lose, so one is left if they include the announcing node itself.
	witnessesMax = 2
	// A witness that has no room for a frame within this time is dropped, since the plain address stands still meanwhile.
	announceWithin       = 5 * time.Millisecond
	announcementBytesMax = 16 << 20
	chooseWitnessesEvery = 200 * time.Millisecond
)

type witnesses struct {
	take func(frame []byte) error

	mu     sync.Mutex
	conns  map[placement.NodeID]net.Conn
	buffer []byte
}

// AcceptAnnouncements makes the node a witness for others, and has it look for witnesses of its own. It must be called before Serve.
func (m *Member) AcceptAnnouncements(take func(frame []byte) error) {
	m.witnesses.take, m.witnesses.conns = take, map[placement.NodeID]net.Conn{}
}

// Announce returns once the kernel has the frame, which then arrives even if this process stops.
func (m *Member) Announce(frame []byte) {
	w := &m.witnesses
	w.mu.Lock()
	defer w.mu.Unlock()
	w.buffer = append(binary.BigEndian.AppendUint32(w.buffer[:0], uint32(len(frame))), frame...)
	for id, conn := range w.conns {
		err := conn.SetWriteDeadline(time.Now().Add(announceWithin))
		if err == nil {
			_, err = conn.Write(w.buffer)
		}
		if err != nil {
			delete(w.conns, id)
			go conn.Close() // With TLS, that may wait.
		}
	}
}

// keepWitnesses stays connected to the next nodes after this one that are up and have a plain address. It returns when ctx ends.
func (m *Member) keepWitnesses(ctx context.Context) {
	w := &m.witnesses
	defer w.keepOnly(nil)
	askAgainAt := map[placement.NodeID]time.Time{}
	for ok := w.take != nil; ok; ok = pause.For(ctx, chooseWitnessesEvery) {
		v := m.View()
		if !v.Map.Level.HasWarnings() {
			continue
		}
		nodes := v.Map.Present()
		after := 1 + slices.IndexFunc(nodes, func(n placement.Node) bool { return n.ID == v.Self })
		var chosen []placement.NodeID
		for _, n := range slices.Concat(nodes[after:], nodes[:max(0, after-1)]) {
			if len(chosen) == witnessesMax || v.Peer(n.ID).Down || time.Now().Before(askAgainAt[n.ID]) {
				continue
			}
			if err := m.reachWitness(ctx, n.ID); err == nil {
				chosen = append(chosen, n.ID)
			} else if err.Error() == errNoWitness.Error() {
				askAgainAt[n.ID] = time.Now().Add(time.Minute)
			}
		}
		w.keepOnly(chosen)
	}
}

func (m *Member) reachWitness(ctx context.Context, id placement.NodeID) error {
	w := &m.witnesses
	w.mu.Lock()
	isConnected := w.conns[id] != nil
	if w.mu.Unlock(); isConnected {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	conn, _, err := m.dial(ctx, m.View().Peer(id).Peer, hello{Purpose: forAnnouncements, To: id})
	if err != nil {
		return err
	}
	w.mu.Lock()
	w.conns[id] = conn
	w.mu.Unlock()
	go func() { // A witness sends nothing, so this notices its end before a frame is lost to that.
		_, _ = io.Copy(io.Discard, conn)
		w.mu.Lock()
		if w.conns[id] == conn {
			delete(w.conns, id)
		}
		w.mu.Unlock()
		conn.Close()
	}()
	return nil
}

func (w *witnesses) keepOnly(chosen []placement.NodeID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, conn := range w.conns {
		if !slices.Contains(chosen, id) {
			delete(w.conns, id)
			go conn.Close()
		}
	}
}

func (m *Member) serveAnnouncements(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var frame []byte
	for in := bufio.NewReaderSize(conn, 64<<10); ; {
		var err error
		if frame, err = gossip.ReadBytes(in, announcementBytesMax, frame); err != nil || m.witnesses.take(frame) != nil {
			return
		}
	}
}
