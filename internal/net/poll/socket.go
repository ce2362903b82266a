package poll

import (
	"errors"
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Socket is an ordinary connection while it shakes hands. Once detached it
// is a bare descriptor that never blocks: Read fails with EAGAIN, which
// crypto/tls takes as temporary, and Write keeps what the kernel will not take.
type Socket struct {
	net.Conn
	// Ready is called from Wait, while a Poller watches the socket.
	Ready func(Readiness)

	fd         int // -1 until detached
	allowance  int // how many bytes may yet be read in this turn
	emptied    bool
	stopsShort bool   // The end of the input, or an urgent byte, has been reported Once, so a short read does not show that nothing is left.
	unsent     []byte // written, but not yet taken by the kernel
	passed     int    // how much of its buffer lies before that
	taken      uint64 // how much the kernel has taken in all
	corked     bool
	isPatient  bool // See ProbePatiently.
	watched    Readiness
	outbox     *outbox // It is set during Post.
	letter     *letter // This is the last write, if that is still in an outbox.
}

// Wrap returns conn as a Socket, to put TLS on top of.
func Wrap(conn net.Conn) *Socket { return &Socket{Conn: conn, fd: -1} }

// Under returns the Socket beneath conn's layers of TLS, and what to read and write it through.
func Under(conn net.Conn) (*Socket, io.ReadWriter) {
	for layer := conn; ; {
		switch l := layer.(type) {
		case *Socket:
			return l, conn
		case interface{ NetConn() net.Conn }:
			layer = l.NetConn()
		default:
			s := Wrap(conn)
			return s, s
		}
	}
}

// Allow lets this many more bytes be read, so that no one socket can fill a turn.
func (s *Socket) Allow(bytes int) { s.allowance, s.emptied = bytes, false }

// Emptied reports whether the last Read took all that the kernel had.
func (s *Socket) Emptied() bool { return s.emptied }

// HasInput reports whether a Read would find bytes, or the end. It asks the kernel only if the last Read has not shown that.
func (s *Socket) HasInput() bool {
	if s.emptied {
		return false
	}
	n, err := unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}}, 0)
	return n > 0 || err != nil || s.fd < 0
}

// Unsent is what the kernel has not yet taken.
func (s *Socket) Unsent() []byte { return s.unsent }

// Cork keeps all that is written among the Unsent. Once that is turned off, Drain sends it. It is not for use with Post.
func (s *Socket) Cork(on bool) { s.corked = on }

// IsCorked reports whether that is on.
func (s *Socket) IsCorked() bool { return s.corked }

// Taken is how many bytes the kernel has taken since the socket was detached.
func (s *Socket) Taken() uint64 { return s.taken }

// HeldBytes is the size of the whole buffer that Unsent lies in.
func (s *Socket) HeldBytes() int { return s.passed + cap(s.unsent) }

// Detach takes the descriptor away from Go's poller, which would otherwise
// wake a thread for every packet.
func (s *Socket) Detach() error {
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

func (s *Socket) Read(p []byte) (int, error) {
	if s.fd < 0 {
		return s.Conn.Read(p)
	}
	if s.allowance <= 0 || s.emptied { // do not spend a call to be told so
		return 0, unix.EAGAIN
	}
	n, err := read(s.fd, p)
	s.allowance, s.emptied = s.allowance-n, n < len(p) && (!s.stopsShort || n == 0)
	switch {
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *Socket) Write(p []byte) (int, error) {
	if s.fd < 0 {
		return s.Conn.Write(p)
	}
	if s.Recall(); s.outbox != nil && len(s.unsent) == 0 && s.outbox.post(s, p) {
		return len(p), nil
	}
	var sent int
	var err error
	if len(s.unsent) == 0 {
		if sent, err = s.send(p); err != nil {
			return 0, err
		}
	}
	s.keep(p, sent)
	return len(p), nil
}

// keep is for a write of which the kernel has taken so much.
func (s *Socket) keep(p []byte, sent int) {
	s.taken += uint64(sent)
	if len(s.unsent)+len(p)-sent > cap(s.unsent) { // it moves to a new buffer
		s.passed = 0
	}
	s.unsent = append(s.unsent, p[sent:]...)
}

// Drain sends what it can of the backlog.
func (s *Socket) Drain() (sent int, err error) {
	if len(s.unsent) > 0 {
		sent, err = s.send(s.unsent)
		s.advance(sent)
	}
	return sent, err
}

func (s *Socket) advance(sent int) {
	s.taken += uint64(sent)
	if s.unsent, s.passed = s.unsent[sent:], s.passed+sent; len(s.unsent) == 0 {
		s.unsent, s.passed = nil, 0
	}
}

func (s *Socket) send(p []byte) (int, error) {
	if s.corked {
		return 0, nil
	}
	n, err := write(s.fd, p)
	if err == nil {
		return n, nil
	}
	if err == unix.EAGAIN {
		err = nil
	}
	return 0, err
}

// CloseWrite ends the stream in one direction.
func (s *Socket) CloseWrite() {
	s.Recall()
	unix.Shutdown(s.fd, unix.SHUT_WR)
}

// ProbePatiently has the kernel send as many probes as it can before it takes a silent peer for gone, which is some minutes' worth.
func (s *Socket) ProbePatiently() {
	const probesMax = 127
	if !s.isPatient {
		s.isPatient = true
		_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, probesMax) // It fails only for a connection that has ended.
	}
}

// Abandon has Release, or the end of the process, reset the connection, so that the kernel sends nothing more of it.
func (s *Socket) Abandon() {
	_ = unix.SetsockoptLinger(s.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
}

// Release closes a detached socket, which no Poller may be watching.
func (s *Socket) Release() {
	if s.Recall(); s.fd >= 0 {
		unix.Close(s.fd)
	}
	s.unsent = nil
}
