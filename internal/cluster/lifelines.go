package cluster

import (
	"context"
	"net"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/poll"
)

// A node that has a plain address keeps a connection, its lifeline, to every other such node. The end of that says that the node has
// died, before any of its clients can know. A lifeline begins with an empty frame, and a node that stops as planned ends it
// with another. In between it carries the node's testimonies of other deaths. See spec/patience.md.

const (
	// lastFramesWithin is how long a witness waits for the rest of a dead node's announcements.
	lastFramesWithin = 100 * time.Millisecond
	goodbyeWithin    = 200 * time.Millisecond
)

// SeesDeath asks the kernel whether some node has died, of which the Witness may not have heard yet. Any goroutine may call it.
func (m *Member) SeesDeath() bool { return m.witnesses.ends.SeesEnd() }

// keepLifelines returns when ctx ends. It closes none before that, since the other end would take that for a death.
func (m *Member) keepLifelines(ctx context.Context) {
	w := &m.witnesses
	defer w.lifelines.keepOnly(nil)
	for ok := w.own != nil; ok; ok = pause.For(ctx, chooseWitnessesEvery) {
		if v := m.View(); v.Map.Level.HasWarnings() {
			for _, n := range v.Map.Present() {
				if n.ID != v.Self && !v.Peer(n.ID).Down {
					m.reach(ctx, &w.lifelines, n.ID)
				}
			}
		}
	}
}

// SayGoodbye is for a node whose plain address has stopped as planned. Its end then holds up no write at the others.
func (m *Member) SayGoodbye() {
	l := &m.witnesses.lifelines
	l.mu.Lock()
	l.isOver = true
	l.mu.Unlock()
	l.tell(nil)
	ctx, cancel := context.WithTimeout(context.Background(), goodbyeWithin)
	defer cancel()
	for l.count() > 0 && pause.For(ctx, time.Millisecond) { // The others close first, so that their loops see no end.
	}
}

func (m *Member) serveLifeline(ctx context.Context, conn net.Conn, from placement.NodeID) {
	w := &m.witnesses
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := gossip.ReadBytes(conn, 0, nil); err != nil { // The other node may have given up its call.
		return
	}
	socket, _ := poll.Under(conn)
	w.ends.Watch(socket.Conn)
	saidGoodbye := w.hearTestimonies(conn)
	hasDied := !saidGoodbye && ctx.Err() == nil
	if hasDied {
		w.own.HearDeath() // Once the connection is closed, SeesDeath no longer does.
	}
	conn.Close()

	if ended, isWitness := w.lastFrames.Load(from); isWitness {
		select {
		case <-ended.(chan struct{}):
		case <-time.After(lastFramesWithin):
		}
	}
	for _, testimony := range w.own.Testify(int(from)) {
		if hasDied && w.own.HearTestimony(testimony) == nil {
			w.lifelines.tell(testimony)
		}
	}
}

// hearTestimonies returns at the end of a lifeline.
func (w *witnesses) hearTestimonies(conn net.Conn) (saidGoodbye bool) {
	for {
		testimony, err := gossip.ReadBytes(conn, announcementBytesMax, nil)
		if err != nil || len(testimony) == 0 || w.own.HearTestimony(testimony) != nil {
			return err == nil && len(testimony) == 0
		}
	}
}
