package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A firewall or a proxy may drop a connection without a word, and that looks just like a short cut. To begin again after each
// would keep a long transfer from ever ending. So a transfer outlives its connection: the receiver sends a pulse, and a sender
// that misses it opens another connection, asks how much has arrived, and goes on from there.
const (
	pulseEvery = 500 * time.Millisecond
	silenceMax = 3 * pulseEvery
)

var (
	errForgotten = errors.New("the connection fell silent, and the other node no longer has the transfer")
	errMute      = errors.New("the connection fell silent, and so did a new one")
)

// A progress is how far a receiver has got.
type progress struct {
	Bytes, Acknowledged uint64
	Accepted            bool
}

// An outbound is the sender's end of a transfer. It is written the bytes, and what is read from it is the receiver's answers.
type outbound struct {
	transport *Transport
	to        placement.NodeID
	id        uint64
	ctx       context.Context
	end       context.CancelCauseFunc
	answers   chan byte

	acknowledged atomic.Uint64 // chunks
	complete     atomic.Bool   // all has been written

	mu       sync.Mutex // held while writing
	conn     net.Conn
	kept     bytes.Buffer // what may have to be sent again,
	keptFrom uint64       // from this offset on
}

func (t *Transport) newOutbound(to placement.NodeID) (*outbound, error) {
	o := &outbound{transport: t, to: to, id: rand.Uint64(), answers: make(chan byte, windowChunksMax+2)}
	o.ctx, o.end = context.WithCancelCause(t.ctx)
	conn, err := o.connect(forBulk, dialTimeout)
	if err != nil {
		o.end(err)
		return nil, err
	}
	o.conn = conn
	go func() { o.end(o.listen(conn)) }()
	return o, nil
}

// connect returns a connection that ends with the transfer.
func (o *outbound) connect(purpose byte, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(o.ctx, timeout)
	defer cancel()
	conn, err := o.transport.connect(ctx, o.to, purpose, binary.LittleEndian.AppendUint64(nil, o.id))
	if err == nil {
		context.AfterFunc(o.ctx, func() { conn.Close() })
		endWhenSilent(conn)
	}
	return conn, err
}

// Write leaves it to Read to report a broken connection, since listen may be replacing it.
func (o *outbound) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.keptFrom += uint64(len(o.kept.Next(int(o.acknowledged.Load()*chunkBytes - o.keptFrom))))
	o.kept.Write(p)
	o.send(p)
	return len(p), nil
}

func (o *outbound) send(p []byte) {
	if _, err := (patient{o.conn}).Write(p); errors.Is(err, os.ErrDeadlineExceeded) {
		o.end(err)
	}
}

func (o *outbound) Read(p []byte) (n int, err error) {
	p[0], err = o.answer(idleTimeout)
	return int(wire.Bit(err == nil)), err
}

// answer waits for the receiver's next. Those that came before the transfer ended still count.
func (o *outbound) answer(patience time.Duration) (byte, error) {
	select {
	case b := <-o.answers:
		return b, nil
	case <-time.After(patience):
		return 0, os.ErrDeadlineExceeded
	case <-o.ctx.Done():
	}
	if len(o.answers) > 0 {
		return <-o.answers, nil
	}
	return 0, context.Cause(o.ctx)
}

// listen passes on the receiver's answers, from whichever connection, and returns what ended the transfer.
func (o *outbound) listen(conn net.Conn) error {
	heard := make([]byte, 256)
	for patience := silenceMax; ; {
		_ = conn.SetReadDeadline(time.Now().Add(patience))
		n, err := conn.Read(heard)
		for _, b := range heard[:n] {
			o.hear(b)
		}
		patience = silenceMax
		if errors.Is(err, os.ErrDeadlineExceeded) {
			silent := conn
			if conn, err = o.resume(silent); conn == silent {
				patience = pulseEvery
			}
		}
		if err != nil {
			return err
		}
	}
}

func (o *outbound) hear(b byte) {
	if b == pulse {
		return
	}
	if b == chunkReceived {
		o.acknowledged.Add(1)
	}
	select {
	case o.answers <- b:
	case <-o.ctx.Done():
	}
}

// resume returns the connection to go on with. That is still the silent one while the node cannot be reached, as the cut may end.
func (o *outbound) resume(silent net.Conn) (net.Conn, error) {
	conn, err := o.connect(forResuming, 2*silenceMax)
	if err != nil {
		return silent, nil
	}
	var at progress
	_ = conn.SetReadDeadline(time.Now().Add(silenceMax))
	if err := binary.Read(conn, binary.LittleEndian, &at); errors.Is(err, os.ErrDeadlineExceeded) {
		if conn.Close(); o.complete.Load() { // All of it may have arrived, and then to send it again would gain nothing.
			return silent, nil
		}
		return nil, errMute
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errForgotten, err)
	}
	silent.Close()
	o.mu.Lock()
	if at.Bytes-o.keptFrom > uint64(o.kept.Len()) || at.Acknowledged > at.Bytes/chunkBytes {
		o.mu.Unlock()
		return nil, wire.ErrMalformed
	}
	o.conn = conn
	go func() { // This connection may be dropped too, so listen must go on.
		defer o.mu.Unlock()
		o.send(o.kept.Bytes()[at.Bytes-o.keptFrom:])
	}()
	for o.acknowledged.Load() < at.Acknowledged {
		o.hear(chunkReceived)
	}
	if at.Accepted {
		o.hear(bulkAccepted)
	}
	return conn, nil
}

// A transferID names a transfer at its receiver.
type transferID struct {
	from placement.NodeID
	id   uint64
}

func readTransferID(from placement.NodeID, conn patient) (transferID, error) {
	endWhenSilent(conn.Conn)
	transfer := transferID{from: from}
	err := binary.Read(conn, binary.LittleEndian, &transfer.id)
	return transfer, err
}

// An inbound is the receiver's end of a transfer. Whatever a connection does once it has been replaced is ignored.
type inbound struct {
	ended chan struct{}

	mu   sync.Mutex
	conn patient
	progress
}

// newInbound sends pulses, and lets the transfer be resumed, until end is called.
func (t *Transport) newInbound(transfer transferID, conn patient) (in *inbound, end func()) {
	in = &inbound{conn: conn, ended: make(chan struct{})}
	t.inbounds.Store(transfer, in)
	go func() {
		for err := error(nil); err == nil; {
			select {
			case <-in.ended:
				return
			case <-time.After(pulseEvery):
				_, err = in.Write([]byte{pulse})
			}
		}
	}()
	return in, func() {
		t.inbounds.Delete(transfer)
		close(in.ended)
	}
}

// resumeBulk moves a transfer to a new connection, and returns when it has ended.
func (t *Transport) resumeBulk(from placement.NodeID, conn patient) error {
	transfer, err := readTransferID(from, conn)
	known, ok := t.inbounds.Load(transfer)
	if err != nil || !ok {
		return err
	}
	in := known.(*inbound)
	in.mu.Lock()
	silent := in.conn
	in.conn, err = conn, binary.Write(conn, binary.LittleEndian, in.progress)
	in.mu.Unlock()
	silent.Close()
	<-in.ended
	return err
}

func (in *inbound) Read(p []byte) (int, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for {
		conn := in.conn
		in.mu.Unlock()
		n, err := conn.Read(p)
		if in.mu.Lock(); in.conn == conn {
			in.Bytes += uint64(n)
			return n, err
		}
	}
}

// Write takes one answer.
func (in *inbound) Write(answer []byte) (int, error) {
	in.mu.Lock()
	conn := in.conn
	in.Acknowledged += wire.Bit(answer[0] == chunkReceived)
	in.Accepted = in.Accepted || answer[0] == bulkAccepted
	in.mu.Unlock()
	n, err := conn.Write(answer)
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.conn != conn {
		return len(answer), nil
	}
	return n, err
}
