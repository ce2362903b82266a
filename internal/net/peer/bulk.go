package peer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/wire"
)

// A sender that gives up tries again, while its last body may still be in memory, waiting for a hung disk.
// So the receiver has limits of its own. They are for each sender, so that a sick one holds up no other.
const (
	bulksMax      = 64       // being received at once
	bulkBytesMax  = 32 << 20 // of those, all together,
	largeBulksMax = 2        // but for so many, which may be of any size
)

// endWhenSilent ends a transfer whose other end has been cut off for long, however patiently its save is waited for.
// A shorter limit would have recurring cuts end every snapshot.
func endWhenSilent(conn net.Conn) {
	socket, _ := poll.Under(conn)
	tcp.EndWhenSilent(socket.Conn, idleTimeout)
}

// SendBulk sends a head that would fit a frame and a body of any size, and returns once the
// other node has accepted them. It may be called from any goroutine.
func (t *Transport) SendBulk(to placement.NodeID, head []byte, body io.WriterTo) error {
	out, err := t.newOutbound(to)
	if err != nil {
		return err
	}
	defer out.end(nil)
	known, _ := t.baselines.LoadOrStore(to, new(baseline))
	c := &window{conn: out, baseline: known.(*baseline)}
	if err := wire.WriteChecked(c, "head", bytes.NewReader(head)); err != nil {
		return err
	}
	if err := wire.WriteChecked(c, "body", body); err != nil {
		return err
	}
	out.complete.Store(true)
	return t.awaitAcceptance(to, out)
}

const saveTimeMax = 10 * time.Minute

// awaitAcceptance passes over the last chunks' acknowledgements. A save may be stuck, and so is given up in time. But if each
// were, a busy group would send snapshots for ever. So a peer gets twice as long as its last one took, or was waited for.
func (t *Transport) awaitAcceptance(from placement.NodeID, out *outbound) (err error) {
	last, _ := t.saveTimes.LoadOrStore(from, time.Duration(0))
	start, wait := time.Now(), min(max(2*last.(time.Duration), idleTimeout), saveTimeMax)
	for answer := byte(chunkReceived); answer != bulkAccepted && err == nil; {
		answer, err = out.answer(wait)
	}
	if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.saveTimes.Store(from, time.Since(start))
	}
	return err
}

func (t *Transport) receiveBulk(from placement.NodeID, conn patient) error {
	transfer, err := readTransferID(from, conn)
	if err != nil {
		return err
	}
	in, end := t.newInbound(transfer, conn)
	defer end()
	if err := t.takeIn(from, in); err != nil {
		return err
	}
	if _, err = in.Write([]byte{bulkAccepted}); err == nil {
		_, _ = in.Read(make([]byte, 1)) // That answer may be lost too, so the transfer lasts until the sender hangs up.
	}
	return err
}

func (t *Transport) takeIn(from placement.NodeID, in *inbound) error {
	known, _ := t.rooms.LoadOrStore(from, newRoom())
	room := known.(*room)
	select {
	case room.bodies <- struct{}{}:
		defer func() { <-room.bodies }()
	case <-time.After(idleTimeout):
		return errNoRoom
	case <-t.ctx.Done():
		return t.ctx.Err()
	}
	c := &lodger{ctx: t.ctx, room: room, from: &acknowledger{conn: in}}
	defer c.leave()
	head, err := io.ReadAll(io.LimitReader(wire.ReadChecked(c, "head"), frameBytesMax))
	if err != nil {
		return err
	}
	return t.Bulk(from, head, wire.ReadChecked(c, "body"))
}

var errNoRoom = errors.New("earlier snapshots are still being taken in")

// A room is the memory for one sender's bodies. Each channel holds one for each that is taken.
type room struct{ bodies, chunks, large chan struct{} }

func newRoom() *room {
	return &room{make(chan struct{}, bulksMax), make(chan struct{}, bulkBytesMax/chunkBytes), make(chan struct{}, largeBulksMax)}
}

// A lodger takes room for each chunk before it reads it. If there is none, it goes on as a large body, so some always get to their end.
type lodger struct {
	ctx          context.Context
	room         *room
	from         *acknowledger
	read, chunks int
	large        bool
}

func (l *lodger) Read(p []byte) (int, error) {
	if !l.large && l.read == l.chunks*chunkBytes {
		if err := l.grow(); err != nil {
			return 0, err
		}
	}
	n, err := l.from.Read(p) // which stops at the end of a chunk
	l.read += n
	return n, err
}

func (l *lodger) grow() error {
	select {
	case l.room.chunks <- struct{}{}:
		l.chunks++
		return nil
	default:
	}
	select {
	case l.room.chunks <- struct{}{}:
		l.chunks++
	case l.room.large <- struct{}{}:
		l.leave()
		l.large = true
	case <-time.After(idleTimeout):
		return errNoRoom
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
	return nil
}

func (l *lodger) leave() {
	for ; l.chunks > 0; l.chunks-- {
		<-l.room.chunks
	}
	if l.large {
		<-l.room.large
	}
}
