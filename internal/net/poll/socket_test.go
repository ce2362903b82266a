package poll

import (
	"io"
	"net"
	"testing"
	"time"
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
