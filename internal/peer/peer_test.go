package peer

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/placement"
)

// events is a Handler that tells what it is handed.
type events chan string

func (e events) Frame(from placement.NodeID, frame []byte) { e <- fmt.Sprintf("%d: %s", from, frame) }
func (e events) Lost(node placement.NodeID)                { e <- fmt.Sprintf("%d lost", node) }

func (e events) Bulk(from placement.NodeID, head []byte, body io.Reader) error {
	n, err := io.Copy(io.Discard, body)
	e <- fmt.Sprintf("%d: %s and %d bytes", from, head, n)
	return err
}

func (e events) expect(t *testing.T, want ...string) {
	t.Helper()
	for _, w := range want {
		if got := <-e; got != w {
			t.Fatalf("got %q, want %q", got, w)
		}
	}
}

// pair returns node 1, which can reach node 2, and what node 2 receives.
func pair(t *testing.T) (*Transport, events) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	received, log := make(events, 16), slog.New(slog.DiscardHandler)
	go (&Transport{Self: 2, Handler: received, Log: log}).Serve(t.Context(), l)
	return &Transport{Self: 1, Log: log, Dial: func(ctx context.Context, _ placement.NodeID) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", l.Addr().String())
	}}, received
}

func TestFramesArriveInOrderAndAClosedStreamIsReported(t *testing.T) {
	sender, received := pair(t)
	ctx, stop := context.WithCancel(t.Context())
	big := strings.Repeat("x", 9<<20) // more than a socket takes at once
	for _, frame := range []string{"a", "", big, "b"} {
		sender.Send(ctx, 2, []byte(frame))
	}
	received.expect(t, "1: a", "1: ", "1: "+big, "1: b")
	for _, frame := range []string{big, "c"} {
		sender.Send(ctx, 2, []byte(frame))
	}
	received.expect(t, "1: "+big, "1: c")
	stop()
	received.expect(t, "1 lost")
}

func TestBulk(t *testing.T) {
	sender, received := pair(t)
	if err := sender.SendBulk(t.Context(), 2, []byte("head"), bytes.NewReader(make([]byte, 1<<20))); err != nil {
		t.Fatal(err)
	}
	received.expect(t, "1: head and 1048576 bytes")
}

func TestStrangersAndOtherVersionsAreTurnedAway(t *testing.T) {
	sender, received := pair(t)
	for _, hello := range []string{"GET / HTTP", magic + "\x02\x01\x01\x00"} {
		conn, _ := sender.Dial(t.Context(), 2)
		conn.Write(appendFrame([]byte(hello), []byte("forged")))
		io.Copy(io.Discard, conn) // until it hangs up
		conn.Close()
	}
	sender.Send(t.Context(), 2, []byte("real"))
	received.expect(t, "1: real")
}

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(nil, []byte("frame")))
	f.Fuzz(func(t *testing.T, input []byte) {
		frame, err := readFrame(bufio.NewReader(bytes.NewReader(input)), nil)
		if err == nil && !bytes.HasPrefix(input, appendFrame(nil, frame)) {
			t.Fatalf("read %q from %q", frame, input)
		}
	})
}
