package poll

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A Line is a connection that one loop watches in place of Go's poller, so that its packets wake no other thread.
// Any goroutine may use it. Read never waits, and fails with EAGAIN as that of a Socket does. Deadlines have no effect.
type Line struct {
	net.Conn // It is closed, and only gives the addresses.
	of       *Lines
	socket   *Socket
	fd       int

	mayHaveInput, hasEnded atomic.Bool
	readable, writable     chan struct{}
	done                   chan struct{}

	mu     sync.RWMutex // Each system call holds it, since the descriptor's number may be another's soon after Close.
	closed bool
}

// Lines are those of one loop.
type Lines struct {
	poller     *Poller
	hasChanges atomic.Bool

	mu             sync.Mutex
	opened, closed []*Line
	ended          bool
}

// NewLines is for a loop that will call Tend in every turn.
func NewLines(p *Poller) *Lines { return &Lines{poller: p} }

// Take turns a connection into a line, for any goroutine. The loop's Wait calls ready whenever that may have new input.
// After errors.ErrUnsupported the connection is as it was, and otherwise it is closed.
func (all *Lines) Take(conn net.Conn, ready func()) (*Line, error) {
	if _, isSocket := conn.(*net.TCPConn); !isSocket || Once == 0 {
		return nil, errors.ErrUnsupported
	}
	s := Wrap(conn)
	if err := s.Detach(); err != nil {
		return nil, err
	}
	l := &Line{Conn: conn, of: all, socket: s, fd: s.fd, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1), done: make(chan struct{})}
	s.Ready = func(is Readiness) {
		if is&(Ended|Broken) != 0 {
			l.hasEnded.Store(true)
		}
		l.Recheck()
		ready()
	}
	all.post(&all.opened, l)
	return l, nil
}

func (all *Lines) post(list *[]*Line, l *Line) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if *list = append(*list, l); all.ended {
		all.release()
		return
	}
	all.hasChanges.Store(true)
	all.poller.Wake()
}

// Tend watches the new lines, and frees the descriptors of those that have been closed.
func (all *Lines) Tend() {
	if !all.hasChanges.Load() {
		return
	}
	all.mu.Lock()
	opened, closed := all.opened, all.closed
	all.opened, all.closed = nil, nil
	all.hasChanges.Store(false)
	all.mu.Unlock()
	for _, l := range opened {
		if all.poller.Watch(l.socket, Once|Writable) != nil {
			l.Close()
		}
	}
	for _, l := range closed {
		all.poller.Discard(l.socket)
	}
}

// End is for when the loop has ended. From then on, a line frees its descriptor as it is closed.
func (all *Lines) End() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.ended = true
	all.release()
}

func (all *Lines) release() {
	for _, l := range all.closed {
		l.socket.Release()
	}
	all.opened, all.closed = nil, nil
}

// Recheck has the line's users ask the kernel again. That serves while the loop is too busy to hear of it.
func (l *Line) Recheck() {
	l.mayHaveInput.Store(true)
	for _, waiter := range [...]chan struct{}{l.readable, l.writable} {
		select {
		case waiter <- struct{}{}:
		default:
		}
	}
}

// Read spends no system call after a short read, until the loop has heard of more.
func (l *Line) Read(p []byte) (int, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.closed {
		return 0, net.ErrClosed
	}
	if !l.mayHaveInput.Swap(false) && !l.hasEnded.Load() {
		return 0, unix.EAGAIN
	}
	n, err := read(l.fd, p)
	if n == len(p) {
		l.mayHaveInput.Store(true)
	} else if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

// AwaitInput returns once Read is worth trying again.
func (l *Line) AwaitInput() { l.await(l.readable) }

func (l *Line) await(news chan struct{}) {
	select {
	case <-news:
	case <-l.done:
	}
}

// WriteAtOnce writes what the kernel takes without waiting. It leaves it to Write to report a broken socket.
func (l *Line) WriteAtOnce(p []byte) (sent int) {
	sent, _ = l.write(p)
	return sent
}

// Write waits for the network, so the loop must not call it.
func (l *Line) Write(p []byte) (sent int, _ error) {
	for sent < len(p) {
		n, err := l.write(p[sent:])
		if sent += n; err == unix.EAGAIN {
			l.await(l.writable)
		} else if err != nil {
			return sent, err
		}
	}
	return sent, nil
}

func (l *Line) write(p []byte) (int, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.closed {
		return 0, net.ErrClosed
	}
	return write(l.fd, p)
}

// Done is closed once the line is.
func (l *Line) Done() <-chan struct{} { return l.done }

// Close ends the connection at once, although only the loop frees its descriptor.
func (l *Line) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return net.ErrClosed
	}
	l.closed = true
	_ = unix.Shutdown(l.fd, unix.SHUT_RDWR) // It may have been reset.
	close(l.done)
	l.of.post(&l.of.closed, l)
	return nil
}
