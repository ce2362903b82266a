package gossip

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/placement"
)

const (
	heartbeat = time.Second
	// silenceMax is how long a link may carry nothing before it counts as broken.
	silenceMax = 3500 * time.Millisecond
	// sendGap follows each message, so that a burst of news travels in batches.
	sendGap       = 20 * time.Millisecond
	frameBytesMax = 32 << 20
)

// A link is a connection with another node. Both ends behave alike.
type link struct {
	conn    net.Conn
	peer    placement.NodeID
	dialled bool // by this end, which alone may decide that it is not needed
	since   time.Time
	woken   chan struct{}

	// What the other end is known to have, under Gossip.mu.
	seqs    map[placement.NodeID]uint64
	version uint64 // of the map; 0 until it has said
}

// A message holds whatever the other end lacks; with nothing, it is a heartbeat.
type message struct {
	Version uint64    `json:"version"` // of the sender's map
	Map     []byte    `json:"map,omitempty"`
	Reports []*Report `json:"reports,omitempty"`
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
	l := &link{conn, peer, dialled, time.Now(), make(chan struct{}, 1), map[placement.NodeID]uint64{}, 0}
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
	beat := time.NewTimer(0)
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
		if msg := g.lacking(l); due || msg.Map != nil || msg.Reports != nil {
			if WriteFrame(l.conn, msg) != nil {
				return
			}
			// Beats fall on the same instants on all links, to wake an idle process once.
			beat.Reset(heartbeat - time.Since(epoch)%heartbeat)
			if !due {
				time.Sleep(sendGap)
			}
		}
	}
}

var epoch = time.Now()

func (g *Gossip) lacking(l *link) *message {
	g.mu.Lock()
	defer g.mu.Unlock()
	msg := &message{Version: g.m.Version}
	if l.version != 0 && l.version < g.m.Version {
		msg.Map, l.version = g.encoded, g.m.Version
	}
	for id, r := range g.reports {
		if r.Seq > l.seqs[id] {
			msg.Reports, l.seqs[id] = append(msg.Reports, r), r.Seq
		}
	}
	return msg
}

func (g *Gossip) listen(l *link) error {
	r := bufio.NewReader(patient{l.conn})
	for {
		var msg message
		if err := ReadFrame(r, &msg, frameBytesMax); err != nil {
			return err
		}
		g.receive(l, &msg)
		if msg.Map != nil && msg.Version > g.version() {
			m, err := placement.Decode(msg.Map)
			if err != nil {
				return err
			}
			g.adopt(m, msg.Map)
		}
	}
}

func (g *Gossip) receive(l *link, msg *message) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if l.version = max(l.version, msg.Version); l.version < g.m.Version {
		l.wake()
	}
	fresh := false
	for _, r := range msg.Reports {
		if r == nil {
			continue
		}
		l.seqs[r.Node] = max(l.seqs[r.Node], r.Seq)
		if r.Node == g.config.Self {
			g.seqSeen = max(g.seqSeen, r.Seq) // the next report outbids an earlier life
		} else if last := g.reports[r.Node]; last == nil || r.Seq > last.Seq {
			g.reports[r.Node], fresh = r, true
		}
	}
	if fresh {
		g.changed()
	}
}

// patient fails on silence, but not on a long message over a slow network.
type patient struct{ conn net.Conn }

func (p patient) Read(b []byte) (int, error) {
	if err := p.conn.SetReadDeadline(time.Now().Add(silenceMax)); err != nil {
		return 0, err
	}
	return p.conn.Read(b)
}

// WriteFrame sends v as its length and its JSON.
func WriteFrame(w io.Writer, v any) error {
	body, err := json.Marshal(v)
	if err == nil {
		_, err = w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	}
	return err
}

// ReadFrame is the inverse of WriteFrame. It reads no further than the frame.
func ReadFrame(r io.Reader, v any, bytesMax uint32) error {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > bytesMax {
		return fmt.Errorf("a message of %d bytes: the other end is not a Tappet peer port, or only one end uses TLS", size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return err
	}
	return json.Unmarshal(body, v)
}
