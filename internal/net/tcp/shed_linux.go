package tcp

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const shedTime, backlogMin, backlogMax = 300 * time.Millisecond, 16, 1 << 16

type shedder struct {
	net.Listener
	since    time.Time
	accepted int
	backlog  int
}

// Shed keeps the kernel's queue as short as what has lately been accepted, and resets all of a queue that is far longer.
func Shed(l net.Listener) net.Listener {
	return &shedder{Listener: l, since: time.Now(), backlog: backlogMax}
}

func (s *shedder) Accept() (net.Conn, error) {
	if s.accepted++; time.Since(s.since) >= shedTime {
		raw, _ := s.Listener.(syscall.Conn).SyscallConn()
		_ = raw.Control(func(fd uintptr) { s.review(int(fd)) })
	}
	return s.Listener.Accept()
}

func (s *shedder) review(fd int) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	queued, pace := int(info.Unacked), max(backlogMin, int(time.Duration(s.accepted)*shedTime/time.Since(s.since)))
	if s.backlog = min(2*s.backlog, backlogMax); queued > 0 {
		s.backlog = pace
	}
	if queued > 3*pace {
		_ = unix.Shutdown(fd, unix.SHUT_RD)
	}
	_ = unix.Listen(fd, s.backlog)
	s.since, s.accepted = time.Now(), 0
}
