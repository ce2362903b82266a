package poll

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// offerToSend gives the loop a sender, which sends nothing until it waits.
func offerToSend(t *testing.T, loop *Poller) *Bell {
	b, err := NewBell()
	if err != nil {
		t.Fatal(err)
	}
	Bells{b}.SendFor(Pollers{loop})
	t.Cleanup(Bells{b}.Close)
	return b
}

func post(p *Poller, s *Socket, text []byte) {
	p.Post(s, func() error {
		_, err := s.Write(text)
		return err
	})
}

func TestAPostedWriteLeavesWhoeverSendsIt(t *testing.T) {
	for name, next := range map[string]func(*Poller, *Socket, *Bell){
		"an idle thread":      func(_ *Poller, _ *Socket, b *Bell) { b.Wait(time.Now().Add(time.Hour)) },
		"the end of the turn": func(p *Poller, _ *Socket, _ *Bell) { p.Wait(0) },
		"another write":       func(_ *Poller, s *Socket, _ *Bell) { s.Write([]byte("later")) },
		"the end of the text": func(_ *Poller, s *Socket, _ *Bell) { s.CloseWrite() },
		"leaving the loop":    func(p *Poller, s *Socket, _ *Bell) { p.Watch(s, Unwatched) },
		"closing":             func(_ *Poller, s *Socket, _ *Bell) { s.Release() },
		"closing in a crowd": func(p *Poller, s *Socket, _ *Bell) {
			p.closes = closesMax
			p.Discard(s)
		},
	} {
		p, s, far := connect(t)
		b := offerToSend(t, p)
		s.Ready = func(Readiness) {}
		p.Watch(s, Readable|Once)
		if post(p, s, []byte("first")); s.letter == nil {
			t.Fatal("the write was not posted")
		}
		next(p, s, b)
		got := make([]byte, len("first"))
		if _, err := io.ReadFull(far, got); string(got) != "first" {
			t.Errorf("after %s, the peer has %q: %v", name, got, err)
		}
	}
}

func TestPostedWritesKeepTheirOrderWhenTheKernelHasNoRoom(t *testing.T) {
	p, s, far := connect(t)
	b := offerToSend(t, p)
	var ended atomic.Bool
	var sending sync.WaitGroup
	sending.Go(func() {
		for !ended.Load() {
			b.Wait(time.Now())
		}
	})
	defer sending.Wait()
	defer b.Ring()
	defer ended.Store(true)

	var told Readiness
	s.Ready = func(is Readiness) { told |= is }
	p.Watch(s, Readable|Once)
	var want []byte
	for i := 0; len(s.Unsent()) == 0; i++ {
		text := fmt.Appendf(nil, "%*d", 1+i%letterBytesMax, i%10)
		want = append(want, text...)
		post(p, s, text)
	}
	if p.Wait(time.Minute); told&Writable == 0 {
		t.Error("the loop has not heard that a part is unsent")
	}
	received := make(chan []byte)
	go func() {
		got, _ := io.ReadAll(far)
		received <- got
	}()
	for len(s.Unsent()) > 0 {
		if _, err := s.Drain(); err != nil {
			t.Fatal(err)
		}
	}
	s.Release()
	if got := <-received; !bytes.Equal(got, want) || s.Taken() != uint64(len(want)) {
		t.Errorf("of %d bytes, the socket counts %d, and the peer has %d or has them out of order", len(want), s.Taken(), len(got))
	}
}
