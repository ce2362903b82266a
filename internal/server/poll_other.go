//go:build !linux || poll

package server

import (
	"os"

	"golang.org/x/sys/unix"
)

// A poller on poll(2) is slow with many connections, but lets any Unix run a
// cluster for development. On Linux, `go test -tags poll` tests it.
type poller struct {
	bell, button *os.File
	watched      map[int]readiness
}

func newPoller() (*poller, error) {
	bell, button, err := os.Pipe()
	return &poller{bell, button, map[int]readiness{}}, err
}

func (p *poller) watch(fd int, _, to readiness) error {
	if p.watched[fd] = to; to == unwatched {
		delete(p.watched, fd)
	}
	return nil
}

func (p *poller) wait(report func(fd int, is readiness)) {
	fds := []unix.PollFd{{Fd: int32(p.bell.Fd()), Events: unix.POLLIN}}
	for fd, awaited := range p.watched {
		fds = append(fds, unix.PollFd{Fd: int32(fd), Events: int16(awaited)})
	}
	unix.Poll(fds, -1)
	if fds[0].Revents != 0 {
		p.bell.Read(make([]byte, 512))
	}
	for _, fd := range fds[1:] {
		if fd.Revents != 0 {
			report(int(fd.Fd), readiness(fd.Revents))
		}
	}
}

func (p *poller) wake() { p.button.Write([]byte{0}) }

func (p *poller) close() {
	p.button.Close()
	p.bell.Close()
}

func read(fd int, p []byte) (int, error)  { return unix.Read(fd, p) }
func write(fd int, p []byte) (int, error) { return unix.Write(fd, p) }
