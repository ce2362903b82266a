//go:build !poll

package poll

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/net/tcp/tcptest"
)

func newLine(t *testing.T) (_ *Line, far net.Conn, turnUntil func(func() bool)) {
	port := tcptest.Listen(t)
	near, err := net.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	if far, err = port.Accept(); err != nil {
		t.Fatal(err)
	}
	p, err := New(0)
	if err != nil {
		t.Fatal(err)
	}
	all := NewLines(p)
	line, err := all.Take(near, func() {})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { far.Close(); line.Close(); all.End(); p.Close() })
	far.SetDeadline(time.Now().Add(time.Minute))
	return line, far, func(done func() bool) {
		t.Helper()
		for began := time.Now(); !done(); p.Wait(time.Millisecond) {
			if all.Tend(); time.Since(began) > time.Minute {
				t.Fatal("it did not happen")
			}
		}
	}
}

// The kernel reports the two only once.
func TestALineFindsAnEndThatComesWithItsLastInput(t *testing.T) {
	line, far, turnUntil := newLine(t)
	io.WriteString(far, "last")
	far.Close()
	turnUntil(line.hasEnded.Load)
	room := make([]byte, 10)
	if n, err := line.Read(room); string(room[:n]) != "last" {
		t.Fatalf("it read %q: %v", room[:n], err)
	}
	if _, err := line.Read(room); err != io.EOF {
		t.Errorf("after the last input it got %v", err)
	}
}

func TestAWriteToALineWaitsForRoom(t *testing.T) {
	const length = 32 << 20
	line, far, turnUntil := newLine(t)
	results := make(chan error, 2)
	go func() { _, err := line.Write(make([]byte, length)); results <- err }()
	go func() { _, err := io.CopyN(io.Discard, far, length); results <- err }()
	turnUntil(func() bool { return len(results) == 2 })
	if err := errors.Join(<-results, <-results); err != nil {
		t.Error(err)
	}
}

func TestAClosedLineIsNotUsedAgainAndIsFreedByItsLoop(t *testing.T) {
	line, far, turnUntil := newLine(t)
	turnUntil(line.mayHaveInput.Load)
	line.Close()
	if _, err := far.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("before the loop's turn, the other end got %v", err)
	}
	if _, err := line.Write([]byte("x")); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write got %v", err)
	}
	turnUntil(func() bool { return line.of.poller.sockets[line.fd] == nil })
	if name, _ := unix.Getsockname(line.fd); name != nil && name.(*unix.SockaddrInet4).Port == line.LocalAddr().(*net.TCPAddr).Port {
		t.Error("its descriptor is still open")
	}
}
