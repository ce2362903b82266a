package server

import (
	"errors"
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// A socket is an ordinary connection while it shakes hands. Once detached it
// is a bare descriptor that never blocks: Read fails with EAGAIN, which
// crypto/tls takes as temporary, and Write keeps what the kernel will not take.
type socket struct {
	net.Conn
	giveUp    func() // on the handshake, if there is one
	fd        int    // -1 until detached
	allowance int    // how many bytes may yet be read in this turn
	unsent    []byte // written, but not yet taken by the kernel
}

// detach takes the descriptor away from Go's poller, which would otherwise
// wake a thread for every packet.
func (s *socket) detach() error {
	defer s.Conn.Close()
	conn, ok := s.Conn.(syscall.Conn)
	if !ok {
		return errors.ErrUnsupported
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return errors.Join(controlErr, err)
}

func (s *socket) Read(p []byte) (int, error) {
	if s.fd < 0 {
		return s.Conn.Read(p)
	}
	if s.allowance <= 0 {
		return 0, unix.EAGAIN
	}
	n, err := read(s.fd, p)
	if s.allowance -= n; n < len(p) {
		s.allowance = 0 // the kernel has no more: do not spend a call to be told so
	}
	switch {
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *socket) Write(p []byte) (int, error) {
	if s.fd < 0 {
		return s.Conn.Write(p)
	}
	var sent int
	var err error
	if len(s.unsent) == 0 {
		if sent, err = s.send(p); err != nil {
			return 0, err
		}
	}
	s.unsent = append(s.unsent, p[sent:]...)
	return len(p), nil
}

// drain sends what it can of the backlog.
func (s *socket) drain() (sent int, err error) {
	sent, err = s.send(s.unsent)
	if s.unsent = s.unsent[sent:]; len(s.unsent) == 0 {
		s.unsent = nil
	}
	return sent, err
}

func (s *socket) send(p []byte) (int, error) {
	n, err := write(s.fd, p)
	if err == nil {
		return n, nil
	}
	if err == unix.EAGAIN {
		err = nil
	}
	return 0, err
}

// interrupt makes the socket's owner see the connection end.
func (s *socket) interrupt() {
	if s.fd >= 0 {
		unix.Shutdown(s.fd, unix.SHUT_RDWR)
		return
	}
	s.Conn.Close()
	if s.giveUp != nil {
		s.giveUp()
	}
}

func (s *socket) closeWrite() { unix.Shutdown(s.fd, unix.SHUT_WR) }

func (s *socket) release() {
	if s.fd >= 0 {
		unix.Close(s.fd)
	}
	s.unsent = nil
}
