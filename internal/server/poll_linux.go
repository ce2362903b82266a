//go:build !poll

package server

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A poller is an epoll set that is itself waited for through Go's poller. So a
// waiting loop is a parked goroutine, not a thread that sits on a processor.
type poller struct {
	fd      int
	file    *os.File
	raw     syscall.RawConn
	collect func(fd uintptr) bool // made once, to save an allocation a wait
	events  [256]unix.EpollEvent
	count   int
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	unix.SetNonblock(fd, true)
	p := &poller{fd: fd, file: os.NewFile(uintptr(fd), "epoll")}
	p.collect = func(fd uintptr) bool {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		if errno == 0 {
			p.count = int(n)
		}
		return n != 0
	}
	p.raw, err = p.file.SyscallConn()
	return p, err
}

// watch changes what is awaited of a descriptor. Breakage is always reported.
func (p *poller) watch(fd int, from, to readiness) error {
	event := unix.EpollEvent{Fd: int32(fd), Events: uint32(to)}
	switch {
	case from == unwatched:
		return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &event)
	case to == unwatched:
		return unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, &event)
	}
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_MOD, fd, &event)
}

// wait returns once it has reported some descriptors, or after a wake.
func (p *poller) wait(report func(fd int, is readiness)) {
	p.count = 0
	if p.raw.Read(p.collect) != nil {
		p.file.SetReadDeadline(time.Time{})
		p.collect(uintptr(p.fd))
	}
	for _, event := range p.events[:p.count] {
		report(int(event.Fd), readiness(event.Events))
	}
}

// wake ends the present or the next wait, with no system call.
func (p *poller) wake() { p.file.SetReadDeadline(time.Unix(1, 0)) }

func (p *poller) close() { p.file.Close() }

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
