package peer

import (
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/poll"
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
	node      placement.NodeID
	inbound   bool
	socket    *poll.Socket  // nil if the dial failed
	conn      io.ReadWriter // the socket, or TLS over it
	dialledAt time.Time

	buffer []byte // what has been read,
	taken  int    // of which this much was passed on
	heard  bool   // since the last sweep
}

// A route is the way to one peer.
type route struct {
	stream    *stream // nil while there is none,
	queued    []byte  // and frames wait here
	dials     int     // under way
	dialledAt time.Time
}

// streams is the part of a Transport that belongs to the loop.
type streams struct {
	open     map[*stream]bool
	outbound map[placement.NodeID]*route
	inbound  map[placement.NodeID]int
	arrived  []Arrival
	scratch  []byte
	sweptAt  time.Time
}

func newStreams() streams {
	return streams{open: map[*stream]bool{}, outbound: map[placement.NodeID]*route{}, inbound: map[placement.NodeID]int{}, sweptAt: time.Now()}
}

func (s *stream) detach(conn net.Conn) error {
	socket, through := poll.Under(conn)
	err := socket.Detach()
	if err == nil {
		s.socket, s.conn = socket, through
	}
	return err
}

// Arrived returns what the poller's last Wait brought, which is valid until the next.
func (t *Transport) Arrived() (arrived []Arrival) {
	t.adoptOpened()
	if time.Since(t.sweptAt) >= idleTimeout {
		t.sweep()
	}
	arrived, t.arrived = t.arrived, t.arrived[:0]
	return arrived
}

func (t *Transport) adopt(s *stream) {
	t.open[s], s.socket.Ready = true, func(is poll.Readiness) { t.ready(s, is) }
}

func (t *Transport) ready(s *stream, is poll.Readiness) {
	switch {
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
	r := t.route(to)
	if r.stream == nil {
		if t.Reconnect(to); len(r.queued) < unsentBytesMax {
			r.queued = appendFrame(r.queued, frame)
		}
	} else if len(r.stream.socket.Unsent()) < unsentBytesMax {
		t.scratch = appendFrame(t.scratch[:0], frame)
		t.write(r.stream, t.scratch)
	}
}

func (t *Transport) route(to placement.NodeID) *route {
	if t.outbound[to] == nil {
		t.outbound[to] = &route{}
	}
	return t.outbound[to]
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
	if err != nil || t.Poller.Watch(s.socket, awaited) != nil {
		t.drop(s)
	}
}

// Reconnect opens a new stream to a node. The old one is kept until then: two
// nodes that each broke off while waiting to hear the other might never meet.
func (t *Transport) Reconnect(to placement.NodeID) {
	r := t.route(to)
	if r.dials == 0 || time.Since(r.dialledAt) >= dialPatience {
		r.dials, r.dialledAt, r.queued = r.dials+1, time.Now(), nil
		t.dialers.Go(func() { t.dial(to) })
	}
}

// Hangup closes the stream to a node, and throws away what waits to go on it, in the kernel too.
func (t *Transport) Hangup(to placement.NodeID) {
	if s := t.route(to).stream; s != nil {
		t.drop(s)
	}
}

func (t *Transport) adoptDialled(s *stream) {
	r := t.route(s.node)
	switch r.dials--; {
	case s.socket == nil:
	case r.stream != nil && r.stream.dialledAt.After(s.dialledAt):
		s.socket.Release()
	default:
		t.Hangup(s.node)
		s.socket.Abandon() // should the process die, its old heartbeats must not go on arriving
		queued := r.queued
		r.stream, r.queued = s, nil
		t.adopt(s)
		t.write(s, queued)
	}
}

func (t *Transport) adoptOpened() {
	t.mu.Lock()
	opened := t.opened
	t.opened = nil
	t.mu.Unlock()
	for _, s := range opened {
		if !s.inbound {
			t.adoptDialled(s)
			continue
		}
		t.adopt(s)
		t.inbound[s.node]++
		if t.Poller.Watch(s.socket, poll.Readable) == nil {
			t.receive(s) // TLS may have read past the hello
		} else {
			t.drop(s)
		}
	}
}

// sweep closes inbound streams that have gone quiet: their other end may be gone without a word.
// It also lets go of the buffers, which a burst may have swollen.
func (t *Transport) sweep() {
	t.sweptAt, t.scratch, t.arrived = time.Now(), nil, append([]Arrival(nil), t.arrived...)
	for s := range t.open {
		if s.inbound && !s.heard {
			t.drop(s)
		}
		s.heard, s.buffer, s.taken = false, append([]byte(nil), s.buffer[s.taken:]...), 0
	}
}

func (t *Transport) drop(s *stream) {
	delete(t.open, s)
	_ = t.Poller.Watch(s.socket, poll.Unwatched)
	s.socket.Release()
	if !s.inbound {
		t.route(s.node).stream = nil
	} else if t.inbound[s.node]--; t.inbound[s.node] == 0 {
		t.arrived = append(t.arrived, Arrival{From: s.node, Lost: true})
	}
}
