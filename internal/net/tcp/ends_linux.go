package tcp

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// descriptorsMax is far above what a node's clients take, and keeps the kernel's table of descriptors to 2 MiB.
	descriptorsMax = 1 << 18
	endsFirstMax   = 1024
)

// EndFirst has a connection end before the process's others do, if that dies. The connection stays open until release is called too.
//
// Linux closes a dead process's descriptors from the highest down, at about 15 µs each, so this keeps a duplicate near the top.
func EndFirst(conn net.Conn) (release func()) {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // fails only for a wrong argument
	top := int(min(files.Cur, descriptorsMax))
	release = func() {}
	control(conn, func(fd int) {
		if high, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, top-min(top/16, endsFirstMax)); err == nil {
			release = func() { unix.Close(high) }
		}
	})
	return release
}

// An EndWatch asks the kernel about some connections, and so knows of an end before the goroutine that reads it has run.
type EndWatch struct {
	fd   int
	file *os.File // This closes it, once the watch is garbage.
}

// NewEndWatch returns one that watches nothing yet.
func NewEndWatch() (*EndWatch, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &EndWatch{fd, os.NewFile(uintptr(fd), "epoll")}, nil
}

// Watch lasts until the connection is closed.
func (w *EndWatch) Watch(conn net.Conn) {
	control(conn, func(fd int) { // If this fails, its reader still sees the end.
		_ = unix.EpollCtl(w.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLRDHUP})
	})
}

// SeesEnd reports whether the other end of one of them has closed it or broken off. It does not wait.
func (w *EndWatch) SeesEnd() bool {
	var event [1]unix.EpollEvent
	n, _ := unix.EpollWait(w.fd, event[:], 0)
	return n > 0
}
