//go:build !poll

package poll

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A set is an epoll set. A loop waits for it through Go's own poller, as a
// parked goroutine and not a thread that sits on a processor. But Go's poller
// wakes a thread for every event that it sees, so it sees the set only through
// a gate, a second set, which is open only while the loop sleeps.
//
// Timeouts come through the gate too, from an alarm in the kernel. That wakes
// one thread once, where one of Go's timers wakes three, and two of them twice.
type set struct {
	fd, gateFD, alarmFD int
	gate                *os.File
	alarmAt             time.Time
	events              [1024]unix.EpollEvent
	count               int
}

func newSet() (*set, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	s := &set{fd: fd}
	if s.gateFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		unix.Close(fd)
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	s.alarmFD, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err = errors.Join(err, unix.SetNonblock(s.gateFD, true),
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
		return unix.EpollCtl(s.fd, unix.EPOLL_CTL_ADD, fd, &event)
	case to == Unwatched:
		return unix.EpollCtl(s.fd, unix.EPOLL_CTL_DEL, fd, &event)
	}
	return unix.EpollCtl(s.fd, unix.EPOLL_CTL_MOD, fd, &event)
}

// collect reports whether any descriptor is ready now.
func (s *set) collect() bool {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.fd), uintptr(unsafe.Pointer(&s.events)), uintptr(len(s.events)), 0, 0, 0)
	if s.count = int(n); errno != 0 {
		s.count = 0
	}
	return s.count > 0
}

func (s *set) report(report func(fd int, is Readiness)) {
	for _, event := range s.events[:s.count] {
		report(int(event.Fd), Readiness(event.Events))
	}
}

// sleep collects once there is something to collect. It asks whether to sleep
// only after the point from which neither interrupt nor the alarm can be missed.
func (s *set) sleep(timeout time.Duration, wanted func() bool) {
	_ = s.gate.SetReadDeadline(time.Time{})
	if raw, err := s.gate.SyscallConn(); err == nil {
		opened := false
		_ = raw.Read(func(uintptr) (done bool) { // called again once the gate is ready
			opened = !opened && wanted() && s.setAlarm(timeout) == nil && s.setGate(unix.EPOLL_CTL_MOD, s.fd, Readable) == nil
			return !opened
		})
	}
	_ = s.setGate(unix.EPOLL_CTL_MOD, s.fd, Unwatched)
	s.collect()
}

func (s *set) interrupt() { _ = s.gate.SetReadDeadline(time.Unix(1, 0)) }

func (s *set) close() {
	s.gate.Close()
	unix.Close(s.alarmFD)
	unix.Close(s.fd)
}

// These calls never block, so the scheduler need not hear of them.

func read(fd int, p []byte) (int, error)  { return transfer(unix.SYS_READ, fd, p) }
func write(fd int, p []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, p) }

func transfer(call uintptr, fd int, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
