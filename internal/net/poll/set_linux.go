//go:build !poll

package poll

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Ended says that the peer will send no more, even if its input has yet to be read.
const Ended Readiness = unix.POLLRDHUP

// urgent says that the input has a byte of TCP's urgent data, at which a read stops.
const urgent Readiness = unix.EPOLLPRI

// Once has a socket reported only when something new has come, and always watched for input. Its loop must
// remember that it is readable until it is Emptied, and then makes no system call to change what is watched.
const Once Readiness = unix.EPOLLET

// A set is an epoll set. A loop that parks waits for it through Go's own poller.
// But that wakes a thread for every event that it sees, so it sees the set only
// through a gate, a second set, which is open only while the loop is parked.
//
// Timeouts come through the gate too, from an alarm in the kernel. That wakes
// one thread once, where one of Go's timers wakes three, and two of them twice.
type set struct {
	fd, gateFD, alarmFD, bellFD int
	gate                        *os.File
	alarmAt                     time.Time
	size                        int
	events                      []unix.EpollEvent // with room for all, so that no crowd can hide a peer
}

func newSet() (*set, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	s := &set{fd: fd, size: 1}
	if s.gateFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		unix.Close(fd)
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	s.alarmFD, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	bell, bellErr := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	s.bellFD = bell // each ring is an edge, so it need never be read
	err = errors.Join(err, bellErr, unix.SetNonblock(s.gateFD, true),
		unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, bell, &unix.EpollEvent{Fd: -1, Events: unix.EPOLLIN | unix.EPOLLET}),
		s.setGate(unix.EPOLL_CTL_ADD, s.fd, Unwatched), s.setGate(unix.EPOLL_CTL_ADD, s.alarmFD, Readable))
	s.gate = os.NewFile(uintptr(s.gateFD), "epoll")
	return s, err
}

func (s *set) setGate(op, fd int, to Readiness) error {
	return unix.EpollCtl(s.gateFD, op, fd, &unix.EpollEvent{Events: uint32(to)})
}

// setAlarm leaves one that has yet to ring, if it will do so in time.
func (s *set) setAlarm(timeout time.Duration) error {
	now := time.Now()
	if left := s.alarmAt.Sub(now); left > 0 && left <= timeout+timerSlack {
		return nil
	}
	s.alarmAt = now.Add(timeout)
	return unix.TimerfdSettime(s.alarmFD, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}, nil)
}

func (s *set) watch(fd int, from, to Readiness) error {
	event := unix.EpollEvent{Fd: int32(fd), Events: uint32(to)}
	switch {
	case from == Unwatched:
		s.size++
		return unix.EpollCtl(s.fd, unix.EPOLL_CTL_ADD, fd, &event)
	case to == Unwatched:
		s.size--
		return unix.EpollCtl(s.fd, unix.EPOLL_CTL_DEL, fd, &event)
	}
	return unix.EpollCtl(s.fd, unix.EPOLL_CTL_MOD, fd, &event)
}

// forget and remove are watch in two parts, for a descriptor that leaves the set. Any goroutine may do the second.
func (s *set) forget()       { s.size-- }
func (s *set) remove(fd int) { _ = unix.EpollCtl(s.fd, unix.EPOLL_CTL_DEL, fd, nil) }

// collect reports whether any descriptor is ready within the timeout. The scheduler is not told of the
// wait, so it must be short; the signal by which the collector stops a goroutine ends it.
func (s *set) collect(timeout time.Duration) bool {
	s.events = slices.Grow(s.events[:0], s.size)
	events := unsafe.SliceData(s.events)
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.fd), uintptr(unsafe.Pointer(events)), uintptr(s.size), uintptr(timeout.Milliseconds()), 0, 0)
	if errno == 0 {
		s.events = s.events[:n]
	}
	return len(s.events) > 0
}

func (s *set) report(report func(fd int, is Readiness)) {
	for _, event := range s.events {
		report(int(event.Fd), Readiness(event.Events))
	}
}

// park collects once there is something to collect. It opens the gate
// only after the point from which Go's poller cannot miss what comes through.
func (s *set) park(timeout time.Duration) {
	if raw, err := s.gate.SyscallConn(); err == nil {
		opened := false
		_ = raw.Read(func(uintptr) (done bool) { // called again once the gate is ready
			opened = !opened && s.setAlarm(timeout) == nil && s.setGate(unix.EPOLL_CTL_MOD, s.fd, Readable) == nil
			return !opened || s.collect(0) // what came just before it opened may make no edge
		})
	}
	_ = s.setGate(unix.EPOLL_CTL_MOD, s.fd, Unwatched)
	if len(s.events) == 0 { // Some are reported only once.
		s.collect(0)
	}
}

// doze is a Nap of which, as with collect, the scheduler is not told.
func doze(d time.Duration) {
	timeout := unix.NsecToTimespec(int64(d))
	unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}

var ring = binary.NativeEndian.AppendUint64(nil, 1)

func (s *set) interrupt() { _, _ = transfer(unix.SYS_WRITE, s.bellFD, ring, 0) }

func (s *set) close() {
	s.gate.Close()
	unix.Close(s.bellFD)
	unix.Close(s.alarmFD)
	unix.Close(s.fd)
}

// These calls never block, so the scheduler need not hear of them. Those that are only for sockets skip the kernel's checks for files.

func read(fd int, p []byte) (int, error)  { return transfer(unix.SYS_RECVFROM, fd, p, 0) }
func write(fd int, p []byte) (int, error) { return transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL) }

func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, error) {
	n, _, errno := syscall.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// HasUnacknowledged reports whether the kernel has taken bytes that the peer's kernel has not acknowledged.
// Every packet carries an acknowledgement, so the answer is exact for the moment at which the peer last sent input, or ended it.
func (s *Socket) HasUnacknowledged() bool {
	bytes, _ := unix.IoctlGetInt(s.fd, unix.SIOCOUTQ)
	return bytes > 0
}

// Delivery counts the bytes that have been written and acknowledged. It also reports whether some that the peer has room for are not acknowledged.
func (s *Socket) Delivery() (written, acknowledged uint64, isOnItsWay bool) {
	queued, _ := unix.IoctlGetInt(s.fd, unix.SIOCOUTQ)
	if queued > 0 {
		unsent, _ := unix.IoctlGetInt(s.fd, unix.SIOCOUTQNSD)
		isOnItsWay = queued > unsent || s.peerHasRoomFor(unsent)
	}
	return s.taken + uint64(len(s.unsent)), s.taken - min(s.taken, uint64(queued)), isOnItsWay
}

// peerHasRoomFor shows that bytes are unsent only because this machine drops them, by its firewall or for want of a route.
func (s *Socket) peerHasRoomFor(unsent int) bool {
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && int(info.Snd_wnd) >= min(unsent, int(info.Snd_mss))
}

// PeerHasEnded reports whether the peer will send no more, even if its input has yet to be read.
func (s *Socket) PeerHasEnded() bool {
	for {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLRDHUP}}, 0)
		if err != unix.EINTR {
			return n > 0
		}
	}
}
