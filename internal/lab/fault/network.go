package fault

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	retransmitTime = 200 * time.Millisecond // Linux's least
	heldBytesMax   = 4 << 20                // a socket's buffer
)

// A Dial opens a stream to a peer's address.
type Dial = func(ctx context.Context, addr string) (net.Conn, error)

// Network returns a Dial whose streams fare as TCP does on a bad network. What
// is written is held up but not lost: if the connection lives, it all arrives, in
// order, however stale. The other end learns of Close only after that.
func (in *Injector) Network(real Dial) Dial {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		stream, err := real(ctx, addr)
		if err != nil {
			return nil, err
		}
		return behindSocket(&conn{Conn: stream, in: in, to: addr})
	}
}

// behindSocket returns a real socket that leads to c, because a node works its
// peers' descriptors itself.
func behindSocket(c net.Conn) (net.Conn, error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		c.Close()
		return nil, err
	}
	var ends [2]net.Conn
	for i, fd := range fds {
		f := os.NewFile(uintptr(fd), "fault")
		var failed error
		ends[i], failed = net.FileConn(f)
		err = errors.Join(err, failed, f.Close())
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	go func() {
		_, _ = io.Copy(c, ends[1])
		c.Close()
	}()
	go func() {
		_, _ = io.Copy(ends[1], c)
		ends[1].Close()
	}()
	return ends[0], nil
}

type conn struct {
	net.Conn
	in *Injector
	to string

	mu        sync.Mutex
	held      []packet // while there are any, a goroutine delivers them
	heldBytes int
	busyUntil time.Time // with what is held, on a throttled link
	deadline  time.Time // for writes
	err       error
}

// A packet with no data is the end of the stream.
type packet struct {
	data      []byte
	due       time.Time
	throttled bool // so it goes as soon as the link is mended
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for err == nil && slices.Contains(c.in.current.Load().Cut, c.to) {
		time.Sleep(pollInterval)
		c.mu.Lock()
		if c.err != nil {
			n, err = 0, c.err
		}
		c.mu.Unlock()
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	s := c.in.current.Load()
	if rand.Float64() < s.ResetRate {
		c.in.feel(s, Dropped)
		_, _ = c.Write(p[:len(p)/2]) // a torn frame; the error below covers it
		c.Close()
		return 0, syscall.ECONNRESET
	}
	delay := s.Distances[c.to]
	if s.Delay > 0 {
		delay += s.Delay/2 + rand.N(s.Delay/2+1)
	}
	if delay > 0 {
		c.in.feel(s, Delayed)
	}
	if rand.Float64() < s.DropRate {
		c.in.feel(s, Dropped)
		delay += retransmitTime
	}

	c.mu.Lock()
	if s.BytesPerSecond > 0 {
		c.in.feel(s, Delayed)
		queued := max(0, time.Until(c.busyUntil)) + time.Duration(len(p))*time.Second/time.Duration(s.BytesPerSecond)
		c.busyUntil, delay = time.Now().Add(queued), delay+queued
	} else {
		c.busyUntil = time.Time{}
	}
	if delay == 0 && len(c.held) == 0 && c.err == nil && !slices.Contains(s.Cut, c.to) {
		err := c.Conn.SetWriteDeadline(c.deadline)
		c.mu.Unlock()
		if err != nil {
			return 0, err
		}
		return c.Conn.Write(p)
	}
	defer c.mu.Unlock()
	for c.heldBytes >= heldBytesMax && c.err == nil {
		if !c.deadline.IsZero() && time.Now().After(c.deadline) {
			return 0, os.ErrDeadlineExceeded
		}
		c.mu.Unlock()
		time.Sleep(pollInterval)
		c.mu.Lock()
	}
	if c.err != nil || len(p) == 0 {
		return 0, c.err
	}
	c.hold(packet{slices.Clone(p), time.Now().Add(delay), s.BytesPerSecond > 0 && !s.Trickles})
	return len(p), nil
}

func (c *conn) hold(p packet) {
	c.held, c.heldBytes = append(c.held, p), c.heldBytes+len(p.data)
	if len(c.held) == 1 {
		go c.deliver(p)
	}
}

func (c *conn) deliver(p packet) {
	for {
		for time.Now().Before(p.due) && (!p.throttled || c.in.current.Load().BytesPerSecond > 0) {
			time.Sleep(min(time.Until(p.due), pollInterval))
		}
		for s := c.in.current.Load(); slices.Contains(s.Cut, c.to); s = c.in.current.Load() {
			c.in.feel(s, Blocked)
			<-s.over
		}
		if p.data == nil {
			c.Conn.Close()
			return
		}
		_ = c.Conn.SetWriteDeadline(time.Now().Add(time.Minute)) // so that this goroutine ends
		_, err := c.Conn.Write(p.data)

		c.mu.Lock()
		if c.err == nil {
			c.err = err
		}
		if c.held, c.heldBytes = c.held[1:], c.heldBytes-len(p.data); len(c.held) == 0 {
			c.mu.Unlock()
			return
		}
		p = c.held[0]
		c.mu.Unlock()
	}
}

func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != net.ErrClosed {
		c.err = net.ErrClosed
		if time.Until(c.busyUntil) > 0 && len(c.held) > 0 { // it has not left this machine, so a reset ends it
			c.held = c.held[:1]
		}
		c.hold(packet{})
	}
	return c.Conn.SetDeadline(time.Unix(1, 0)) // wakes this end's reader and writer
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline = t
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetWriteDeadline(t)
	return c.SetReadDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == net.ErrClosed {
		return c.err
	}
	return c.Conn.SetReadDeadline(t)
}
