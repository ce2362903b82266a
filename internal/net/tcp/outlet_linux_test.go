package tcp_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/net/tcp/tcptest"
)

func openOutlet(t *testing.T) (*tcp.Outlet, net.Conn) {
	listener := tcptest.Listen(t)
	near, err := tcp.Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	outlet := &tcp.Outlet{Conn: near}
	if err != nil || !outlet.Unblock() {
		t.Fatal("there is no outlet:", err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return outlet, far
}

// clog returns what it has written. Nobody reads meanwhile, so a Write that waited would never return.
func clog(outlet *tcp.Outlet) (written []byte) {
	for piece := make([]byte, 100_003); !outlet.IsClogged(); written = append(written, piece...) {
		rand.Read(piece)
		outlet.Write(piece)
	}
	return written
}

func TestAnOutletKeepsWhatTheKernelWillNotTakeInOrder(t *testing.T) {
	outlet, far := openOutlet(t)
	first, later := clog(outlet), []byte(rand.Text())
	received := make(chan []byte)
	go func() {
		all, _ := io.ReadAll(far)
		received <- all
	}()
	drained := make(chan error)
	go func() { drained <- outlet.Drain() }()
	outlet.Write(later)
	if err := <-drained; err != nil || outlet.Drain() != nil || outlet.IsClogged() {
		t.Fatal("it was not drained:", err)
	}
	outlet.CloseWrite()
	if got := <-received; !bytes.Equal(got, slices.Concat(first, later)) {
		t.Errorf("%d bytes came, which are not the %d that were written", len(got), len(first)+len(later))
	}
}

func TestDrainReportsABrokenSocket(t *testing.T) {
	outlet, far := openOutlet(t)
	clog(outlet)
	if far.Close(); outlet.Drain() == nil {
		t.Error("all seems to have been sent")
	}
}
