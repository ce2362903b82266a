// Package peer carries frames between nodes over TCP: one long-lived stream
// from each node to each peer, and a connection of its own for each snapshot,
// so that bulk never delays a vote or a write.
//
// Frames may be lost whenever a connection breaks. Raft expects that.
package peer

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A connection opens with the magic, the version, its purpose and the caller's
// node. The version covers everything that follows, down to the messages.
const (
	magic      = "tappet"
	version    = 1
	helloBytes = len(magic) + 4

	forFrames, forBulk = 1, 2

	frameHeaderBytes = 8 // length and checksum
	frameBytesMax    = 128 << 20

	dialTimeout = time.Second
	idleTimeout = 10 * time.Second // a connection that moves nothing for this long is closed
)

// A Handler takes what arrives. It is called from many goroutines.
type Handler interface {
	// Frame may block, which slows the sender. The frame is valid only during the call.
	Frame(from placement.NodeID, frame []byte)
	// Lost says that the node's last stream has ended.
	Lost(placement.NodeID)
	// Bulk takes what Transport.SendBulk sent, and must read body to its end.
	Bulk(from placement.NodeID, head []byte, body io.Reader) error
}

// A Transport is one node's end of all its connections.
type Transport struct {
	Self    placement.NodeID
	Dial    func(context.Context, placement.NodeID) (net.Conn, error)
	Handler Handler
	Log     *slog.Logger

	workers sync.WaitGroup
	outbox  map[placement.NodeID]*stream // belongs to the goroutine that calls Send

	mu      sync.Mutex
	inbound map[placement.NodeID]int
}

// Serve accepts connections until ctx ends, and then closes the listener.
func (t *Transport) Serve(ctx context.Context, l net.Listener) {
	defer context.AfterFunc(ctx, func() { l.Close() })()
	var readers sync.WaitGroup
	defer readers.Wait()
	for {
		conn, err := l.Accept()
		if errors.Is(err, net.ErrClosed) || ctx.Err() != nil {
			return
		} else if err != nil {
			t.Log.Warn("cannot accept a peer", "error", err)
			time.Sleep(redialPause)
			continue
		}
		readers.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			if err := t.receive(conn); errors.Is(err, wire.ErrMalformed) {
				t.Log.Warn("turned a peer away", "from", conn.RemoteAddr(), "reason", err)
			}
		})
	}
}

// Wait returns once every stream has stopped, which they do when their context ends.
func (t *Transport) Wait() { t.workers.Wait() }

func (t *Transport) receive(conn net.Conn) error {
	r := bufio.NewReaderSize(patient{conn}, 64<<10)
	var hello [helloBytes]byte
	if _, err := io.ReadFull(r, hello[:]); err != nil {
		return err
	}
	rest := hello[len(magic):]
	from := placement.NodeID(binary.LittleEndian.Uint16(rest[2:]))
	switch {
	case string(hello[:len(magic)]) != magic:
		return fmt.Errorf("%w: not a Tappet node", wire.ErrMalformed)
	case rest[0] != version:
		return fmt.Errorf("%w: it speaks version %d of the peer protocol, and this node only %d", wire.ErrMalformed, rest[0], version)
	case rest[1] == forBulk:
		return t.receiveBulk(from, r, conn)
	}
	t.count(from, 1)
	defer func() {
		if t.count(from, -1) == 0 {
			t.Handler.Lost(from)
		}
	}()
	for frame := []byte(nil); ; {
		var err error
		if frame, err = readFrame(r, frame); err != nil {
			return err
		}
		t.Handler.Frame(from, frame)
	}
}

func (t *Transport) count(from placement.NodeID, change int) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.inbound == nil {
		t.inbound = map[placement.NodeID]int{}
	}
	t.inbound[from] += change
	return t.inbound[from]
}

func (t *Transport) connect(ctx context.Context, to placement.NodeID, purpose byte) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := t.Dial(ctx, to)
	if err != nil {
		return nil, err
	}
	hello := binary.LittleEndian.AppendUint16(append([]byte(magic), version, purpose), uint16(t.Self))
	if _, err := (patient{conn}).Write(hello); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func appendFrame(b, frame []byte) []byte {
	le := binary.LittleEndian
	return append(le.AppendUint32(le.AppendUint32(b, uint32(len(frame))), wire.Checksum(0, frame)), frame...)
}

// readFrame reuses the buffer, and grows it only as fast as data arrives.
func readFrame(r *bufio.Reader, buffer []byte) ([]byte, error) {
	header, err := r.Peek(frameHeaderBytes)
	if err != nil {
		return nil, err
	}
	size, sum := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
	if size > frameBytesMax {
		return nil, fmt.Errorf("%w: a frame of %d bytes", wire.ErrMalformed, size)
	}
	_, _ = r.Discard(frameHeaderBytes)
	for buffer = buffer[:0]; len(buffer) < int(size); {
		n := min(int(size)-len(buffer), 1<<20)
		buffer = slices.Grow(buffer, n)[:len(buffer)+n]
		if _, err := io.ReadFull(r, buffer[len(buffer)-n:]); err != nil {
			return nil, err
		}
	}
	if wire.Checksum(0, buffer) != sum {
		return nil, fmt.Errorf("%w: a frame with a wrong checksum", wire.ErrMalformed)
	}
	return buffer, nil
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
