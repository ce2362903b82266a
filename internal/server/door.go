package server

import (
	"cmp"
	"container/list"
	"context"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/poll"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	connectionsDefault = 1 << 16
	// Clients must never take the descriptors that the log and the peers need.
	filesReserved = 2048
	// A TLS handshake costs a goroutine and buffers, before anyone is known.
	tlsStrangersMax = 8192
)

// The door counts connections. One is a stranger until it has sent a command
// as someone who is allowed to. When there is no room, the oldest stranger
// gives way, so a flood of idle connections locks nobody out.
type door struct {
	connectionsMax, strangersMax int

	mu          sync.Mutex
	connections int
	strangers   list.List // of *poll.Socket, oldest first
}

func (d *door) init(config Config) error {
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	open := int(min(files.Cur, 1<<30))
	d.connectionsMax = min(cmp.Or(config.ConnectionsMax, connectionsDefault), open-min(open/2, filesReserved))
	d.strangersMax = d.connectionsMax
	if config.TLS != nil {
		d.strangersMax = tlsStrangersMax
	}
	return nil
}

// enter returns the socket's place among the strangers, or nil if there is no room.
func (d *door) enter(s *poll.Socket) *list.Element {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.connections >= d.connectionsMax || d.strangers.Len() >= d.strangersMax {
		oldest := d.strangers.Front()
		if oldest == nil {
			return nil
		}
		d.strangers.Remove(oldest).(*poll.Socket).Interrupt()
	}
	d.connections++
	return d.strangers.PushBack(s)
}

func (d *door) recognize(stranger *list.Element) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.strangers.Remove(stranger)
}

// leave must come before the socket is closed, or a descriptor that has been
// reused could be interrupted.
func (d *door) leave(stranger *list.Element) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.connections--
	if stranger != nil {
		d.strangers.Remove(stranger)
	}
}

func (d *door) population() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.connections
}

// admit takes a new client as far as a loop.
func (s *Server) admit(ctx context.Context, client net.Conn) {
	c := &conn{socket: poll.Wrap(client), version: resp.V2, session: s.sessions.Add(1)}
	c.stream = c.socket
	if c.stranger = s.door.enter(c.socket); c.stranger == nil {
		s.dropped.Add(1)
		client.Write(resp.AppendError(nil, "ERR max number of clients reached")) // too little to block
		client.Close()
		return
	}
	if s.config.TLS == nil {
		s.handOver(c)
		return
	}
	ctx, giveUp := context.WithTimeout(ctx, patienceTicks*s.config.tick)
	c.socket.GiveUp = giveUp
	go func() {
		defer giveUp()
		secure := s.config.TLS.Secure(c.socket)
		if secure.HandshakeContext(ctx) != nil {
			s.dropped.Add(1)
			s.door.leave(c.stranger)
			client.Close()
			return
		}
		c.stream = secure
		s.handOver(c)
	}()
}

func (s *Server) handOver(c *conn) {
	s.door.mu.Lock() // against socket.Interrupt
	err := c.socket.Detach()
	s.door.mu.Unlock()
	if err != nil || !s.pickLoop().adopt(c) {
		s.door.leave(c.stranger)
		c.socket.Release()
	}
}
