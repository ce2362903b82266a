// Package peer carries frames between nodes over TCP: one long-lived stream
// from each node to each peer, and a connection of its own for each snapshot,
// so that bulk never delays a vote or a write.
//
// Goroutines open the connections. From then on the streams belong to the one
// loop that waits on the poller and calls Arrived and Send, and never block it. Frames may be lost
// whenever a connection breaks; Raft expects that.
package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/wire"
)

// A connection opens with the magic, the format level of all that follows, its purpose and the caller's node.
const (
	magic      = "tappet"
	helloBytes = len(magic) + 4

	forFrames, forBulk, forResuming = 1, 2, 3

	// A slow dial is given time, but does not hold up the next: after a split,
	// it may be waiting for TCP to try again.
	dialTimeout  = 5 * time.Second
	dialPatience = time.Second
	redialPause  = 50 * time.Millisecond
	idleTimeout  = 10 * time.Second // a connection that moves nothing for this long is closed
)

// Config is what a Transport needs. Its connections are plain sockets, or TLS over a poll.Socket.
type Config struct {
	Self placement.NodeID
	Dial func(context.Context, placement.NodeID) (net.Conn, error)
	// Bulk takes what SendBulk sent, on a goroutine of its own, and must read body to its end.
	Bulk   func(from placement.NodeID, head []byte, body io.Reader) error
	Poller *poll.Poller
	Log    *slog.Logger
}

// A Transport is one node's end of all its connections.
type Transport struct {
	Config
	ctx     context.Context
	dialers sync.WaitGroup

	rooms, baselines, saveTimes sync.Map // by node
	inbounds                    sync.Map // by transferID

	mu     sync.Mutex
	opened []*stream // for the loop to adopt

	streams
}

// New returns a Transport that stops opening connections when ctx ends.
func New(ctx context.Context, c Config) *Transport {
	return &Transport{Config: c, ctx: ctx, streams: newStreams()}
}

// Serve accepts connections until the context ends, and then closes the listener.
func (t *Transport) Serve(l net.Listener) {
	defer context.AfterFunc(t.ctx, func() { l.Close() })()
	var greeters sync.WaitGroup
	defer greeters.Wait()
	for {
		conn, err := l.Accept()
		if errors.Is(err, net.ErrClosed) || t.ctx.Err() != nil {
			return
		} else if err != nil {
			t.Log.Warn("cannot accept a peer", "error", err)
			time.Sleep(redialPause)
			continue
		}
		greeters.Go(func() {
			defer conn.Close() // which leaves a detached socket open
			defer context.AfterFunc(t.ctx, func() { conn.Close() })()
			t.warnIfMalformed(t.greet(conn), conn.RemoteAddr())
		})
	}
}

func (t *Transport) warnIfMalformed(err error, from any) {
	if errors.Is(err, wire.ErrMalformed) {
		t.Log.Warn("turned a peer away", "from", from, "reason", err)
	}
}

// streamFormat is the level at which the framing of a stream last changed. Package cluster has compared the nodes' own levels by now.
const streamFormat = byte(format.First)

func (t *Transport) greet(conn net.Conn) error {
	var hello [helloBytes]byte
	if _, err := io.ReadFull(patient{conn}, hello[:]); err != nil {
		return err
	}
	rest := hello[len(magic):]
	from := placement.NodeID(binary.LittleEndian.Uint16(rest[2:]))
	switch {
	case string(hello[:len(magic)]) != magic:
		return fmt.Errorf("%w: not a Tappet node", wire.ErrMalformed)
	case rest[0] != streamFormat:
		return fmt.Errorf("%w: its stream has format %d, and this node reads format %d", wire.ErrMalformed, rest[0], streamFormat)
	case rest[1] == forBulk:
		return t.receiveBulk(from, patient{conn})
	case rest[1] == forResuming:
		return t.resumeBulk(from, patient{conn})
	}
	s := &stream{node: from, inbound: true}
	if err := s.detach(conn); err != nil {
		return err
	}
	t.handOver(s)
	return nil
}

// dial always hands the loop a stream: without a socket, if it failed.
func (t *Transport) dial(to placement.NodeID) {
	s := &stream{node: to, dialledAt: time.Now()}
	ctx, cancel := context.WithTimeout(t.ctx, dialTimeout)
	defer cancel()
	conn, err := t.connect(ctx, to, forFrames, nil)
	if err == nil {
		err = s.detach(conn)
	}
	if err != nil {
		time.Sleep(redialPause)
	}
	t.handOver(s)
}

// connect opens a connection, and sends the hello and the bytes that follow it.
func (t *Transport) connect(ctx context.Context, to placement.NodeID, purpose byte, first []byte) (net.Conn, error) {
	conn, err := t.Dial(ctx, to)
	if err != nil {
		return nil, err
	}
	hello := binary.LittleEndian.AppendUint16(append([]byte(magic), streamFormat, purpose), uint16(t.Self))
	if _, err := (patient{conn}).Write(append(hello, first...)); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (t *Transport) handOver(s *stream) {
	t.mu.Lock()
	t.opened = append(t.opened, s)
	t.mu.Unlock()
	t.Poller.Wake()
}

// Close ends every stream. The context must have ended, and Serve returned.
func (t *Transport) Close() {
	t.dialers.Wait()
	t.adoptOpened()
	for s := range t.open {
		t.drop(s)
	}
}

// A patient connection waits for as long as it makes progress.
type patient struct{ net.Conn }

func (c patient) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(idleTimeout))
	return c.Conn.Read(p)
}

func (c patient) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(idleTimeout))
	return c.Conn.Write(p)
}
