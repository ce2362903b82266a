package peer

import (
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/placement"
	"github.com/harrowgate/tappet/internal/poll"
)

const (
	unsentBytesMax = 32 << 20 // for one peer; beyond it, frames are dropped
	readBytesMax   = 4 << 20  // from one peer in one turn
	readBytesMin   = 32 << 10
)

// An Arrival is a frame, or word that the node's last stream has ended.
type Arrival struct {
	From  placement.NodeID
	Frame []byte
	Lost  bool
}

// A stream is one connection, which carries frames one way.
type stream struct {
	node    placement.NodeID
	inbound bool
	socket  *poll.Socket  // nil while dialling
	conn    io.ReadWriter // the socket, or TLS over it
	// buffer is what has been read, of which taken bytes were passed on; or,
	// while dialling, what is to be sent.
	buffer []byte
	taken  int
	heard  bool // since the last sweep
}

// streams is the part of a Transport that belongs to the loop.
type streams struct {
	byFD     map[int]*stream
	outbound map[placement.NodeID]*stream
	inbound  map[placement.NodeID]int
	arrived  []Arrival
	scratch  []byte
	sweptAt  time.Time
}

func newStreams() streams {
	return streams{byFD: map[int]*stream{}, outbound: map[placement.NodeID]*stream{}, inbound: map[placement.NodeID]int{}, sweptAt: time.Now()}
}

func (s *stream) detach(conn net.Conn) error {
	socket, through := poll.Under(conn)
	err := socket.Detach()
	if err == nil {
		s.socket, s.conn = socket, through
	}
	return err
}

// Wait returns what has arrived, which is valid until the next call. It waits
// for something, for Wake or for the timeout.
func (t *Transport) Wait(timeout time.Duration) []Arrival {
	t.arrived = t.arrived[:0]
	t.poller.Wait(timeout, t.ready)
	t.adoptOpened()
	if time.Since(t.sweptAt) >= idleTimeout {
		t.sweep()
	}
	return t.arrived
}

func (t *Transport) ready(fd int, is poll.Readiness) {
	switch s := t.byFD[fd]; {
	case s.inbound:
		t.receive(s)
	case is != poll.Writable: // nothing is ever sent back, so it has closed
		t.drop(s)
	default:
		_, err := s.socket.Drain()
		t.settle(s, err)
	}
}

func (t *Transport) receive(s *stream) {
	if s.taken > 0 {
		s.buffer, s.taken = s.buffer[:copy(s.buffer, s.buffer[s.taken:])], 0
	}
	s.heard = true
	s.socket.Allow(readBytesMax)
	var ended error
	for ended == nil {
		s.buffer = slices.Grow(s.buffer, readBytesMin)
		var n int
		n, ended = s.conn.Read(s.buffer[len(s.buffer):cap(s.buffer)])
		s.buffer = s.buffer[:len(s.buffer)+n]
	}
	frame, size, err := cutFrame(s.buffer)
	for ; size > 0; frame, size, err = cutFrame(s.buffer[s.taken:]) {
		t.arrived, s.taken = append(t.arrived, Arrival{From: s.node, Frame: frame}), s.taken+size
	}
	if err != nil || !errors.Is(ended, syscall.EAGAIN) {
		t.warnIfMalformed(err, s.node)
		t.drop(s)
	}
}

// Send passes the frame to the kernel, or keeps a copy until it can.
func (t *Transport) Send(to placement.NodeID, frame []byte) {
	s := t.outbound[to]
	if s == nil {
		s = &stream{node: to}
		t.outbound[to] = s
		t.dialers.Go(func() { t.dial(to) })
	}
	if s.socket == nil && len(s.buffer) < unsentBytesMax {
		s.buffer = appendFrame(s.buffer, frame)
	} else if s.socket != nil && len(s.socket.Unsent()) < unsentBytesMax {
		t.scratch = appendFrame(t.scratch[:0], frame)
		t.write(s, t.scratch)
	}
}

func (t *Transport) write(s *stream, frames []byte) {
	_, err := s.conn.Write(frames)
	t.settle(s, err)
}

// settle watches a stream for what it now needs, or drops it after an error.
func (t *Transport) settle(s *stream, err error) {
	awaited := poll.Readable
	if len(s.socket.Unsent()) > 0 {
		awaited |= poll.Writable
	}
	if err != nil || t.poller.Watch(s.socket, awaited) != nil {
		t.drop(s)
	}
}

// Reconnect drops the stream to a node; the next frame opens a new one.
func (t *Transport) Reconnect(to placement.NodeID) {
	if s := t.outbound[to]; s != nil && s.socket != nil {
		t.drop(s)
	}
}

func (t *Transport) adoptOpened() {
	t.mu.Lock()
	opened := t.opened
	t.opened = nil
	t.mu.Unlock()
	for _, s := range opened {
		if s.socket == nil {
			delete(t.outbound, s.node)
			continue
		}
		t.byFD[s.socket.FD()] = s
		if !s.inbound {
			queued := t.outbound[s.node].buffer
			t.outbound[s.node] = s
			t.write(s, queued)
			continue
		}
		t.inbound[s.node]++
		if t.poller.Watch(s.socket, poll.Readable) == nil {
			t.receive(s) // TLS may have read past the hello
		} else {
			t.drop(s)
		}
	}
}

// sweep closes inbound streams that have gone quiet: their other end may be gone without a word.
func (t *Transport) sweep() {
	t.sweptAt = time.Now()
	for _, s := range t.byFD {
		if s.inbound && !s.heard {
			t.drop(s)
		}
		s.heard = false
	}
}

func (t *Transport) drop(s *stream) {
	delete(t.byFD, s.socket.FD())
	_ = t.poller.Watch(s.socket, poll.Unwatched)
	s.socket.Release()
	if !s.inbound {
		delete(t.outbound, s.node)
	} else if t.inbound[s.node]--; t.inbound[s.node] == 0 {
		t.arrived = append(t.arrived, Arrival{From: s.node, Lost: true})
	}
}
