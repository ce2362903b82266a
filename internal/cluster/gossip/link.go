package gossip

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	heartbeat = time.Second
	// silenceMax is how long a link may carry nothing before it counts as broken.
	silenceMax = 3500 * time.Millisecond
	// A gap follows each message, so that a burst of news travels in batches. The more nodes there are, the more
	// often there is news, and a message costs far more than a report in it. So the gap is the pause of pace.go, but at least this.
	gapMin = 20 * time.Millisecond
)

// A link is a connection with another node. Both ends behave alike.
type link struct {
	conn    net.Conn
	peer    placement.NodeID
	dialled bool // by this end, which alone may decide that it is not needed
	since   time.Time
	woken   chan struct{}

	// What the other end is known to have, under Gossip.mu.
	seqs    byNode[uint64]
	version uint64 // of the map; 0 until it has said
	changes uint64 // Gossip.changes when it last had every report
}

// byNode is indexed by NodeID.
type byNode[T any] []T

func (b *byNode[T]) at(id placement.NodeID) *T {
	if int(id) >= len(*b) {
		*b = append(*b, make([]T, int(id)+1-len(*b))...)
	}
	return &(*b)[id]
}

func (l *link) wake() {
	select {
	case l.woken <- struct{}{}:
	default:
	}
}

// Serve gossips over a connection that the peer opened, until it breaks or ctx ends.
func (g *Gossip) Serve(ctx context.Context, conn net.Conn, peer placement.NodeID) {
	g.talk(ctx, conn, peer, false)
}

func (g *Gossip) talk(ctx context.Context, conn net.Conn, peer placement.NodeID, dialled bool) {
	l := &link{conn: conn, peer: peer, dialled: dialled, since: time.Now(), woken: make(chan struct{}, 1)}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	g.mu.Lock()
	g.links[l], g.news = true, nil
	g.mu.Unlock()

	var sender sync.WaitGroup
	sender.Go(func() {
		defer cancel()
		g.speak(ctx, l)
	})
	err := g.listen(l)
	cancel()
	sender.Wait()
	g.config.Log.Debug("gossip link ended", "peer", peer, "reason", err)

	g.mu.Lock()
	delete(g.links, l)
	g.news = nil
	g.mu.Unlock()
}

func (g *Gossip) speak(ctx context.Context, l *link) {
	msg := g.digest()
	buffer, err := msg.write(l.conn, nil)
	if err != nil {
		return
	}
	beat := time.NewTimer(heartbeat)
	defer beat.Stop()
	for {
		due := false
		select {
		case <-ctx.Done():
			return
		case <-l.woken:
		case <-beat.C:
			due = true
		}
		if gap := g.lacking(l, msg); due || len(msg.encodedMap) > 0 || len(msg.reports) > 0 {
			if buffer, err = msg.write(l.conn, buffer); err != nil {
				return
			}
			beat.Reset(time.Until(pause.Beat(heartbeat)))
			if len(msg.reports) == 0 { // The link is quiet. Its buffers grow with the cluster, so it does not keep them.
				*msg, buffer = message{}, nil
			}
			if !due {
				time.Sleep(time.Until(pause.Beat(gap)))
			}
		}
	}
}

// digest opens a link. It says which reports this end has, so that a new link does not carry them all again.
func (g *Gossip) digest() *message {
	g.mu.Lock()
	defer g.mu.Unlock()
	msg := &message{version: g.board.Map().Version}
	for _, r := range g.reports {
		if r.seq != 0 {
			msg.reports = append(msg.reports, sealed{node: r.node, seq: r.seq})
		}
	}
	return msg
}

// lacking fills the message with what the other end lacks, and returns the gap that is to follow it.
func (g *Gossip) lacking(l *link, msg *message) (gap time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	*msg = message{version: g.board.Map().Version, reports: msg.reports[:0]}
	if l.version != 0 && l.version < msg.version {
		msg.encodedMap, l.version = g.encoded, msg.version
	}
	if l.version != 0 && l.changes != g.changes { // or every heartbeat would look at every node
		l.changes = g.changes
		for _, r := range g.reports {
			if has := l.seqs.at(r.node); r.seq > *has {
				msg.reports, *has = append(msg.reports, r), r.seq
			}
		}
	}
	return min(max(g.pause(), gapMin), heartbeat)
}

func (g *Gossip) listen(l *link) error {
	r := bufio.NewReader(patient{l.conn})
	var buffer []byte
	var err error
	for msg := new(message); ; {
		if buffer, err = msg.read(r, buffer); err != nil {
			return err
		}
		if err := g.receive(l, msg); err != nil {
			return err
		}
		if err := g.receiveMap(msg); err != nil {
			return err
		}
		if len(msg.reports) == 0 { // The link is quiet, as in speak.
			*msg, buffer = message{}, nil
		}
	}
}

// receiveMap adopts the message's map, if it has a newer one. That arrives over all links at about
// the same time, and takes megabytes to decode in a large cluster. So the other links wait for the first.
func (g *Gossip) receiveMap(msg *message) error {
	if len(msg.encodedMap) == 0 {
		return nil
	}
	g.decoding.Lock()
	defer g.decoding.Unlock()
	if msg.version <= g.version() {
		return nil
	}
	encoded := bytes.Clone(msg.encodedMap)
	m, err := placement.Decode(encoded)
	if err == nil {
		g.adopt(m, encoded)
	}
	return err
}

func (g *Gossip) receive(l *link, msg *message) (err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if l.version == 0 || max(l.version, msg.version) < g.board.Map().Version {
		l.wake()
	}
	l.version = max(l.version, msg.version)
	fresh := false
	for _, s := range msg.reports {
		has := l.seqs.at(s.node)
		if *has = max(*has, s.seq); len(s.body) == 0 || s.seq <= g.reports.at(s.node).seq { // It is from a digest, or a copy.
			continue
		}
		if s.node == g.config.Self && g.config.Outbid != nil {
			if r, err := s.open(); err == nil {
				g.config.Outbid(r.Addrs)
			}
		}
		if !g.board.Offered(s.node, s.seq) {
			continue
		}
		s.body = bytes.Clone(s.body) // The next message takes its place.
		var r *news.Report
		if r, err = s.open(); err != nil {
			break
		}
		g.board.Pin(r)
		*g.reports.at(s.node), fresh = s, true
	}
	if fresh {
		g.changed()
	}
	return err
}

// patient fails on silence, but not on a long message over a slow network.
type patient struct{ conn net.Conn }

func (p patient) Read(b []byte) (int, error) {
	// Go wakes for a deadline even after it has been put off, so let it fall on a beat.
	const grain = mendEvery / 2
	if err := p.conn.SetReadDeadline(pause.Beat(grain).Add(silenceMax - grain)); err != nil {
		return 0, err
	}
	return p.conn.Read(b)
}
