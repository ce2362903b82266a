package tcp

import (
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A process that is short of CPU may get connections faster than it could even close them one by one. It would
// then serve only clients that have given up. But one system call resets all that wait in the kernel's backlog.
const (
	backlogCheckTime = 200 * time.Millisecond
	backlogWaitMax   = 3 * time.Second // The Go client hangs up after this long.
)

type shedder struct {
	net.Listener
	raw syscall.RawConn
	now func() time.Time

	checkedAt time.Time
	queued    int  // connections, at the last check
	accepted  int  // since then
	wasBehind bool // A single pause of the process can make one check fail, but not two in a row.
}

// Shed returns a listener that resets its whole backlog once that would take too long to accept. It is for one goroutine, but for Close.
func Shed(l net.Listener) net.Listener {
	if c, ok := l.(syscall.Conn); ok {
		if raw, err := c.SyscallConn(); err == nil {
			return &shedder{Listener: l, raw: raw, now: time.Now}
		}
	}
	return l
}

func (s *shedder) Accept() (_ net.Conn, err error) {
	if s.now().Sub(s.checkedAt) >= backlogCheckTime {
		_ = s.raw.Control(func(fd uintptr) { err = s.check(int(fd)) }) // If it is closed, Accept says so.
	}
	if err != nil {
		return nil, fmt.Errorf("cannot listen at %s again: %w: %w", s.Addr(), err, net.ErrClosed)
	}
	s.accepted++
	return s.Listener.Accept()
}

func (s *shedder) check(fd int) error {
	queued, now := 0, s.now()
	if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		queued = int(info.Unacked) // For a listener, this is the length of its backlog.
	}
	neverIdle := s.accepted < s.queued
	behind := neverIdle && now.Sub(s.checkedAt)*time.Duration(queued) > backlogWaitMax*time.Duration(s.accepted)
	sheds := behind && s.wasBehind
	if s.checkedAt, s.queued, s.accepted, s.wasBehind = now, queued, 0, behind; !sheds {
		return nil
	}
	s.queued = 0
	addr, err := unix.Getsockname(fd)
	if err != nil {
		return err
	}
	_ = unix.Shutdown(fd, unix.SHUT_RD) // If this fails, it is still listening.
	_ = unix.Bind(fd, addr)             // Only a port that the kernel chose has been given up.
	return unix.Listen(fd, -1)          // That asks for the longest backlog allowed.
}
