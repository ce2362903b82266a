package security

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
)

// A Port puts TLS on the connections that a node accepts.
//
// A stranger can make a node compute a handshake. So a port's handshakes take
// turns, or thousands at once would queue for the processors ahead of the
// node's own work, and cost it its leaderships.
type Port struct {
	config func() *tls.Config
	advice string        // for a caller that does not speak TLS, in the protocol that it does
	turns  chan struct{} // holds one for each handshake that is computing
}

func newPort(config func() *tls.Config, advice string) *Port {
	return &Port{config, advice, make(chan struct{}, max(1, min(runtime.GOMAXPROCS(0)/2, 2)))}
}

// Secure does no I/O: the handshake comes with the connection's first use.
func (p *Port) Secure(conn net.Conn) *Conn {
	c := &Conn{advice: p.advice, raw: turnTaker{Conn: conn, turns: p.turns, closed: make(chan struct{})}}
	c.Conn = tls.Server(&c.raw, p.config())
	return c
}

// Listener secures all that l accepts.
func (p *Port) Listener(l net.Listener) net.Listener { return listener{l, p} }

type listener struct {
	net.Listener
	port *Port
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.port.Secure(conn), nil
}

// A Conn is TLS that a Port has accepted.
type Conn struct {
	*tls.Conn
	raw    turnTaker
	advice string
	shake  sync.Once
}

// HandshakeContext is as in package tls.
func (c *Conn) HandshakeContext(ctx context.Context) error {
	c.shake.Do(func() {
		err := c.Conn.HandshakeContext(ctx)
		c.raw.endTurn()
		c.raw.turns = nil
		if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
			io.WriteString(&c.raw, c.advice)
		}
	})
	return c.Conn.Handshake() // only repeats the result
}

func (c *Conn) Read(p []byte) (int, error) {
	if err := c.HandshakeContext(context.Background()); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

func (c *Conn) Write(p []byte) (int, error) {
	if err := c.HandshakeContext(context.Background()); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// Close leaves out TLS's farewell, which can wait 5 s for a caller that has
// hung. All our protocols are framed, so a message cut short is noticed anyway.
func (c *Conn) Close() error { return c.raw.Close() }

// A turnTaker holds a turn between reads, which is when a handshake computes.
// What it writes meanwhile is too little to block.
type turnTaker struct {
	net.Conn
	turns   chan struct{} // nil once the handshake is over
	hasTurn bool
	closed  chan struct{}
	closing sync.Once
}

func (t *turnTaker) NetConn() net.Conn { return t.Conn }

func (t *turnTaker) Read(p []byte) (int, error) {
	t.endTurn()
	n, err := t.Conn.Read(p)
	if err != nil || t.turns == nil {
		return n, err
	}
	select {
	case t.turns <- struct{}{}:
		t.hasTurn = true
		return n, nil
	case <-t.closed:
		return 0, net.ErrClosed
	}
}

func (t *turnTaker) endTurn() {
	if t.hasTurn {
		t.hasTurn = false
		<-t.turns
	}
}

func (t *turnTaker) Close() error {
	t.closing.Do(func() { close(t.closed) })
	return t.Conn.Close()
}
