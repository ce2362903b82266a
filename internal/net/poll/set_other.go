//go:build !linux || poll

package poll

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Ended is never reported here, where only reading shows the end of the input.
const Ended Readiness = 0

// urgent is needed only with Once.
const urgent Readiness = 0

// Once means nothing here, where a socket is reported for as long as it is ready.
const Once Readiness = 0

// A set on poll(2) is slow with many connections, but lets any Unix run a
// cluster for development. On Linux, `go test -tags poll` tests it.
// That is all the tag gains, so it is off; give it after changing this file. The
// slowness was not measured. See journal/loop.md.
type set struct {
	bell, button *os.File
	watched      map[int]Readiness
	fds          []unix.PollFd
}

func newSet() (*set, error) {
	bell, button, err := os.Pipe()
	return &set{bell: bell, button: button, watched: map[int]Readiness{}}, err
}

func (s *set) watch(fd int, _, to Readiness) error {
	if s.watched[fd] = to; to == Unwatched {
		delete(s.watched, fd)
	}
	return nil
}

// No socket is watched Once, so none is left to these.
func (s *set) forget()    {}
func (s *set) remove(int) {}

func (s *set) poll(milliseconds int) bool {
	s.fds = append(s.fds[:0], unix.PollFd{Fd: int32(s.bell.Fd()), Events: unix.POLLIN})
	for fd, awaited := range s.watched {
		s.fds = append(s.fds, unix.PollFd{Fd: int32(fd), Events: int16(awaited)})
	}
	n, _ := unix.Poll(s.fds, milliseconds)
	if s.fds[0].Revents != 0 {
		s.bell.Read(make([]byte, 512))
	}
	return n > 0
}

func (s *set) report(report func(fd int, is Readiness)) {
	for _, fd := range s.fds[1:] {
		if fd.Revents != 0 {
			report(int(fd.Fd), Readiness(fd.Revents))
		}
	}
}

func (s *set) collect(timeout time.Duration) bool { return s.poll(int(timeout.Milliseconds())) }
func (s *set) park(timeout time.Duration)         { s.poll(1 + int(timeout.Milliseconds())) }
func (s *set) interrupt()                         { s.button.Write([]byte{0}) }

func doze(d time.Duration) { Nap(d) }

func (s *set) close() {
	s.button.Close()
	s.bell.Close()
}

func read(fd int, p []byte) (int, error)  { return unix.Read(fd, p) }
func write(fd int, p []byte) (int, error) { return unix.Write(fd, p) }

// HasUnacknowledged is false here, where only a reset shows that bytes have not arrived.
func (s *Socket) HasUnacknowledged() bool { return false }

// Delivery counts the bytes that have been written, and here takes all that the kernel has to be acknowledged.
func (s *Socket) Delivery() (written, acknowledged uint64, isOnItsWay bool) {
	return s.taken + uint64(len(s.unsent)), s.taken, false
}

// PeerHasEnded is false here, where only reading shows the end of the input.
func (s *Socket) PeerHasEnded() bool { return false }
