package lobby

import (
	"cmp"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A socket is a guest's connection. Go's poller wakes a thread for each packet that comes to one, whether or not anyone
// reads, and no turn would pay for that. So a guest that cannot read yet mutes its socket, which leaves only a bare descriptor.
type socket struct {
	local, remote net.Addr

	mu            sync.Mutex
	conn          net.Conn // closed while it is muted
	muted, closed bool
	bare          int
	deadline      time.Time
}

func (s *socket) mute() {
	s.mu.Lock()
	defer s.mu.Unlock()
	conn, ok := s.conn.(*net.TCPConn)
	if !ok || s.closed || s.muted {
		return
	}
	raw, _ := conn.SyscallConn() // even of a closed connection
	_ = raw.Control(func(fd uintptr) {
		if bare, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			s.bare, s.muted = bare, true
		}
	})
	if s.muted {
		conn.Close()
	}
}

// unmute leaves the connection closed if it fails.
func (s *socket) unmute() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.muted {
		return
	}
	s.muted = false
	file := os.NewFile(uintptr(s.bare), "guest")
	defer file.Close()
	if conn, err := net.FileConn(file); err == nil {
		s.conn = conn
		conn.SetDeadline(s.deadline)
	}
}

func (s *socket) current() net.Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conn
}

// writeNow takes only what the kernel has room for.
func (s *socket) writeNow(p []byte) (n int, err error) {
	ended := s.raw().Write(func(fd uintptr) bool {
		n, err = unix.Write(int(fd), p)
		return true
	})
	if err == unix.EAGAIN || err == unix.EINTR {
		err = nil
	}
	return max(n, 0), cmp.Or(ended, err)
}

func (s *socket) close() error {
	s.mu.Lock()
	conn, muted, bare := s.conn, s.muted, s.bare
	s.closed, s.muted = true, false
	s.mu.Unlock()
	if muted {
		return unix.Close(bare)
	}
	return conn.Close() // it waits for a read to end, which may need the lock
}

func (s *socket) SetDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deadline = t
	return s.conn.SetDeadline(t)
}

// SetReadDeadline and SetWriteDeadline are for a guest that has been admitted.
func (s *socket) SetReadDeadline(t time.Time) error  { return s.current().SetReadDeadline(t) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.current().SetWriteDeadline(t) }

func (s *socket) LocalAddr() net.Addr  { return s.local }
func (s *socket) RemoteAddr() net.Addr { return s.remote }

// CloseWrite ends the stream in one direction.
func (s *socket) CloseWrite() error { return s.current().(*net.TCPConn).CloseWrite() }

// SetKeepAliveConfig is for a guest that has been admitted.
func (s *socket) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	return s.current().(*net.TCPConn).SetKeepAliveConfig(config)
}

// SyscallConn lets an admitted guest's descriptor be taken over.
func (s *socket) SyscallConn() (syscall.RawConn, error) {
	return s.current().(*net.TCPConn).SyscallConn()
}

func (s *socket) raw() syscall.RawConn {
	raw, _ := s.SyscallConn() // even of a closed connection
	return raw
}
