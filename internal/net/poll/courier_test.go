package poll

import (
	"bytes"
	"io"
	"math/rand/v2"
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

func TestCouriersKeepTheOrder(t *testing.T) {
	p, s, far := connect(t)
	received := make(chan []byte)
	go func() {
		all, _ := io.ReadAll(far)
		received <- all
	}()
	s.Ready = func(Readiness) {}
	var sent []byte
	write := func(size int) {
		piece := bytes.Repeat([]byte{byte(rand.Uint())}, size)
		s.Write(piece)
		sent = append(sent, piece...)
	}
	for _, size := range []int{1, 100, 16 << 20, 100, 1} { // the largest is more than a courier can send
		p.Defer(s)
		write(size)
		p.Dispatch()
		write(10)
		for len(s.Unsent()) > 0 {
			s.Drain()
			p.Wait(time.Millisecond)
		}
	}
	s.Release()
	if got := <-received; !bytes.Equal(got, sent) {
		t.Errorf("%d bytes arrived, which are not the %d sent", len(got), len(sent))
	}
}

// Were it closed at once, its number could be another client's by the time that the courier wrote.
func TestASocketStaysOpenUntilItsCourierIsBack(t *testing.T) {
	p, s, far := connect(t)
	p.Defer(s)
	s.Write([]byte("reply"))
	s.Release()
	p.Dispatch()
	p.away.Wait()
	p.Wait(0)
	if got, err := io.ReadAll(far); string(got) != "reply" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

// A connection that closes after its last reply has nothing else to wake it.
func TestACouriersReturnWakesTheLoopAndIsReported(t *testing.T) {
	p, s, _ := connect(t)
	defer s.Release()
	var told Readiness
	s.Ready = func(is Readiness) { told = is }
	p.Defer(s)
	s.Write([]byte("reply"))
	p.Dispatch()
	const patience = 20 * time.Second
	start := time.Now()
	for s.deferred {
		p.Wait(patience)
	}
	if waited := time.Since(start); told != Writable || waited >= patience {
		t.Errorf("the socket was told %d, after %v", told, waited)
	}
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
