package poll

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// connect returns a poller, a detached socket, and its other end.
func connect(t *testing.T) (*Poller, *Socket, net.Conn) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer l.Close()
	far, err := net.Dial("tcp", l.Addr().String())
	must(err)
	t.Cleanup(func() { far.Close() })
	far.SetDeadline(time.Now().Add(time.Minute))
	near, err := l.Accept()
	must(err)
	s := Wrap(near)
	must(s.Detach())
	p, err := New(0)
	must(err)
	t.Cleanup(p.Close)
	return p, s, far
}

func TestTheEndOfABacklogCountsForItsWholeBuffer(t *testing.T) {
	_, s, far := connect(t)
	s.Write(make([]byte, 64<<20))
	held := s.HeldBytes()
	go io.Copy(io.Discard, far)
	for len(s.Unsent()) > 0 {
		if s.HeldBytes() != held {
			t.Fatalf("with %d bytes left, it counts %d of %d", len(s.Unsent()), s.HeldBytes(), held)
		}
		s.Drain()
	}
	if s.HeldBytes() != 0 {
		t.Errorf("it still counts %d bytes", s.HeldBytes())
	}
}

func TestAnEndThatComesWithInputIsNotMissed(t *testing.T) {
	p, s, far := connect(t)
	io.WriteString(far, "last words")
	far.Close()
	time.Sleep(10 * time.Millisecond) // Both are then reported together.
	var got []byte
	var err error
	s.Ready = func(Readiness) {
		buffer, n := make([]byte, 100), 0
		for s.Allow(1000); err == nil || err == unix.EAGAIN && !s.Emptied(); {
			n, err = s.Read(buffer)
			got = append(got, buffer[:n]...)
		}
		if err == unix.EAGAIN {
			err = nil
		}
	}
	p.Watch(s, Readable|Once)
	for range 3 {
		p.Wait(10 * time.Millisecond)
	}
	if string(got) != "last words" || err != io.EOF {
		t.Errorf("it has read %q and %v", got, err)
	}
}

func TestEveryDiscardedSocketIsClosed(t *testing.T) {
	p, _, _ := connect(t)
	var fars []net.Conn
	for range 3 * closesMax {
		_, s, far := connect(t)
		s.Ready = func(Readiness) { t.Error("a discarded socket is reported") }
		p.Watch(s, Readable|Once)
		p.Discard(s)
		fars = append(fars, far)
	}
	p.Wait(0)
	for _, far := range fars {
		if _, err := far.Read(make([]byte, 1)); err != io.EOF {
			t.Fatal(err)
		}
	}
}

// B3008
func TestInputBehindAnUrgentByteIsRead(t *testing.T) {
	p, s, far := connect(t)
	defer s.Release()
	raw, err := far.(syscall.Conn).SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			unix.Write(int(fd), []byte("before "))
			unix.Sendto(int(fd), []byte("!"), unix.MSG_OOB, nil)
			unix.Write(int(fd), []byte("after"))
		})
	}
	var got []byte
	s.Ready = func(Readiness) {
		room := make([]byte, 64)
		for s.Allow(len(room)); ; {
			n, err := s.Read(room)
			if got = append(got, room[:n]...); err != nil {
				return
			}
		}
	}
	if err := errors.Join(err, p.Watch(s, Readable|Once)); err != nil {
		t.Fatal(err)
	}
	for end := time.Now().Add(10 * time.Second); string(got) != "before after"; p.Wait(time.Second) {
		if time.Now().After(end) {
			t.Fatalf("only %q was read", got)
		}
	}
}
