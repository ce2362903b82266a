package cluster

import (
	"bufio"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/tcp"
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

// A Witness is a node's plain address, as the others' concern it. Package patience says what each method is for.
type Witness interface {
	Witness(node int, frame []byte) error
	HearDeath()
	Testify(node int) [][]byte
	HearTestimony(testimony []byte) error
}

type witnesses struct {
	own Witness // It is nil if the node has no plain address.

	links            // to those of this node
	buffer    []byte // under their lock
	lifelines links
	ends      *tcp.EndWatch // of the others' lifelines
	// lastFrames has a channel for each node that is announcing to this one, which is closed once all its frames are taken.
	lastFrames sync.Map
}

// AcceptAnnouncements makes the node a witness for others, and has it look for witnesses of its own. It must be called before Serve.
func (m *Member) AcceptAnnouncements(own Witness) (err error) {
	w := &m.witnesses
	w.own = own
	w.links.prepare(forAnnouncements, nil)
	w.lifelines.prepare(forLifeline, appendFrame(nil, nil))
	w.ends, err = tcp.NewEndWatch()
	return err
}

// Announce returns once the kernel has the frame, which then arrives even if this process stops.
func (m *Member) Announce(frame []byte) {
	w := &m.witnesses
	w.mu.Lock()
	defer w.mu.Unlock()
	w.buffer = appendFrame(w.buffer[:0], frame)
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
	for ok := w.own != nil; ok; ok = pause.For(ctx, chooseWitnessesEvery) {
		v := m.View()
		if !v.Map.Level.HasWarnings() {
			continue
		}
		nodes := v.Map.Present()
		after := 1 + slices.IndexFunc(nodes, func(n placement.Node) bool { return n.ID == v.Self })
		var chosen []placement.NodeID
		for _, n := range slices.Concat(nodes[after:], nodes[:max(0, after-1)]) {
			if len(chosen) < witnessesMax && !v.Peer(n.ID).Down && m.reach(ctx, &w.links, n.ID) {
				chosen = append(chosen, n.ID)
			}
		}
		w.keepOnly(chosen)
	}
}

func (m *Member) serveAnnouncements(ctx context.Context, conn net.Conn, from placement.NodeID) {
	w, ended := &m.witnesses, make(chan struct{})
	w.lastFrames.Store(from, ended)
	defer w.lastFrames.CompareAndDelete(from, ended)
	defer close(ended)
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var frame []byte
	for in := bufio.NewReaderSize(conn, 64<<10); ; {
		var err error
		if frame, err = gossip.ReadBytes(in, announcementBytesMax, frame); err != nil || w.own.Witness(int(from), frame) != nil {
			return
		}
	}
}
