package cluster

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/patience"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/tally"
)

// This file carries the warnings of a node's plain address to the other nodes. See spec/patience.md.

const (
	reportBytesMax = patience.WarningsMax << 10
	// A connection for warnings is closed once it has had none for this long.
	warningsIdleMax = time.Minute
)

type warnings struct {
	hear func(from int, report []patience.Warning)

	mu sync.Mutex
	// next has a channel for each node that is being warned. That holds only the latest report, which replaces all earlier ones.
	next map[placement.NodeID]chan []patience.Warning

	isAsking atomic.Bool // See Reach.
	reach    atomic.Uint32
}

// AcceptWarnings must be called before Serve.
func (m *Member) AcceptWarnings(hear func(from int, report []patience.Warning)) {
	m.warnings.hear = hear
}

// Warn sends a report to every other node, and does not wait. A node that is down is tried too, since clients may reach it before gossip does.
func (m *Member) Warn(report []patience.Warning) {
	v, w := m.View(), &m.warnings
	if v == nil || !v.Map.Level.HasWarnings() {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next == nil {
		w.next = map[placement.NodeID]chan []patience.Warning{}
	}
	for _, n := range v.Map.Present() {
		if n.ID == v.Self {
			continue
		}
		next := w.next[n.ID]
		if next == nil {
			next = make(chan []patience.Warning, 1)
			w.next[n.ID] = next
			go m.keepWarning(n.ID, next)
		}
		select {
		case <-next:
		default:
		}
		next <- report
	}
}

// keepWarning returns once the member has stopped, or no report has come for a while.
func (m *Member) keepWarning(to placement.NodeID, next chan []patience.Warning) {
	ctx, w := m.streams.open, &m.warnings
	var conn net.Conn
	hangUp := func() {
		if conn != nil {
			conn.Close()
			conn = nil
		}
	}
	defer hangUp()
	for {
		select {
		case <-ctx.Done():
			return
		case report := <-next:
			if conn == nil {
				conn, _, _ = m.dial(ctx, m.View().Peer(to).Peer, hello{Purpose: forWarnings, To: to}) // The next report tries again.
			}
			if conn != nil && within(ctx, conn, func(context.Context) error { return gossip.WriteFrame(conn, report) }) != nil {
				hangUp()
			}
		case <-time.After(warningsIdleMax):
			w.mu.Lock()
			isIdle := len(next) == 0
			if isIdle {
				delete(w.next, to)
			}
			if w.mu.Unlock(); isIdle {
				return
			}
		}
	}
}

// Reach says which other machines of this node's cell answered when they were last asked for a connection, and asks again.
// Gossip is slower, and cannot tell a cut from a node that has paused or died. Only behind a cut can clients be served by a node that has had no warning.
func (m *Member) Reach() patience.Reach {
	v, w := m.View(), &m.warnings
	if v != nil && w.isAsking.CompareAndSwap(false, true) {
		go func() {
			ctx, cancel := context.WithTimeout(m.streams.open, tally.WordWithin)
			defer cancel()
			w.reach.Store(uint32(m.knockAtCell(ctx, v)))
			<-ctx.Done()
			w.isAsking.Store(false)
		}()
	}
	return patience.Reach(w.reach.Load())
}

// knockAtCell takes a refusal for an answer too.
func (m *Member) knockAtCell(ctx context.Context, v *placement.View) patience.Reach {
	var dials sync.WaitGroup
	var someAnswer, someAreSilent atomic.Bool
	for _, n := range v.Map.Present() {
		if n.ID == v.Self || n.Cell != v.Map.Node(v.Self).Cell {
			continue
		}
		dials.Go(func() {
			conn, err := m.config.Dial(ctx, v.Peer(n.ID).Peer)
			if err == nil {
				conn.Close()
			}
			if err == nil || errors.Is(err, syscall.ECONNREFUSED) {
				someAnswer.Store(true)
			} else {
				someAreSilent.Store(true)
			}
		})
	}
	switch dials.Wait(); {
	case !someAreSilent.Load():
		return patience.ToAll
	case someAnswer.Load():
		return patience.ToSome
	}
	return patience.ToNone
}

func (m *Member) serveWarnings(ctx context.Context, conn net.Conn, from placement.NodeID) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for {
		var report []patience.Warning
		if conn.SetReadDeadline(time.Now().Add(2*warningsIdleMax)) != nil || gossip.ReadFrame(conn, &report, reportBytesMax) != nil {
			return
		}
		if hear := m.warnings.hear; hear != nil {
			hear(int(from), report)
		}
	}
}
