package peer

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/placement"
)

const (
	queuedBytesMax = 32 << 20 // for one peer; beyond it, frames are dropped
	redialPause    = 50 * time.Millisecond
)

// A stream queues frames for one peer, and writes all that it has at once.
type stream struct {
	wake chan struct{}

	mu     sync.Mutex
	queued []byte
	conn   net.Conn // nil while there is none
}

// Send queues a copy of the frame and never blocks. Send and Reconnect are for
// one goroutine. The stream that it may start lasts until ctx ends.
func (t *Transport) Send(ctx context.Context, to placement.NodeID, frame []byte) {
	s := t.outbox[to]
	if s == nil {
		if t.outbox == nil {
			t.outbox = map[placement.NodeID]*stream{}
		}
		s = &stream{wake: make(chan struct{}, 1)}
		t.outbox[to] = s
		t.workers.Go(func() { t.write(ctx, to, s) })
	}
	s.mu.Lock()
	if len(s.queued) < queuedBytesMax {
		s.queued = appendFrame(s.queued, frame)
	}
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Reconnect drops the stream's connection; the next frame makes a new one.
func (t *Transport) Reconnect(to placement.NodeID) {
	if s := t.outbox[to]; s != nil {
		s.setConn(nil)
	}
}

func (s *stream) setConn(conn net.Conn) {
	s.mu.Lock()
	old := s.conn
	s.conn = conn
	s.mu.Unlock()
	if old != nil {
		go old.Close() // closing TLS can block
	}
}

func (t *Transport) write(ctx context.Context, to placement.NodeID, s *stream) {
	defer s.setConn(nil)
	defer context.AfterFunc(ctx, func() { s.setConn(nil) })()
	var frames []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		s.mu.Lock()
		conn := s.conn
		frames, s.queued = s.queued, frames[:0]
		s.mu.Unlock()

		var err error
		if conn == nil {
			if conn, err = t.connect(ctx, to, forFrames); err != nil {
				time.Sleep(redialPause)
				continue
			}
			s.setConn(conn)
		}
		if _, err = (patient{conn}).Write(frames); err != nil {
			s.setConn(nil)
		}
	}
}
