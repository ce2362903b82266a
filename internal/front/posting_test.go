package front

import (
	"bytes"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/net/poll"
)

// offerToSend returns the bell of a thread that would send what the loops post.
func offerToSend(t testing.TB, loops poll.Pollers) *poll.Bell {
	bell, err := poll.NewBell()
	must(t, err)
	poll.Bells{bell}.SendFor(loops)
	t.Cleanup(poll.Bells{bell}.Close)
	return bell
}

// sendFor does that on a goroutine, as a node's idle helper would.
func sendFor(t testing.TB, loops poll.Pollers) (end func()) {
	bell := offerToSend(t, loops)
	var ended atomic.Bool
	var sending sync.WaitGroup
	sending.Go(func() {
		for !ended.Load() {
			bell.Wait(time.Time{})
		}
	})
	return func() {
		ended.Store(true)
		bell.Ring()
		sending.Wait()
	}
}

func TestALastReplyThatIsPostedToAFullSocketIsNotLost(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer far.Close()
	near, err := listener.Accept()
	must(t, err)
	for filler, n := make([]byte, 1<<20), 1; n > 0; n, _ = near.Write(filler) {
		near.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
	}

	pollers, err := poll.NewPollers(1, 0)
	must(t, err)
	defer pollers.Close()
	offerToSend(t, pollers)
	l := New(Config{Pollers: pollers}).first()
	for range 8 {
		l.regular(1)
	}
	c := l.regular(1)
	c.socket = poll.Wrap(near)
	must(t, c.socket.Detach())
	c.stream, c.ended = c.socket, true
	const last = "+the last\r\n"
	c.say([]byte(last))
	c.serve(goTime)

	received := make(chan []byte)
	go func() {
		got, _ := io.ReadAll(far)
		received <- got
	}()
	for c.phase != closed {
		c.writable = true
		c.serve(goTime)
	}
	if !bytes.HasSuffix(<-received, []byte(last)) {
		t.Error("the connection was closed without it")
	}
}
