package fault

import (
	"context"
	"io"
	"net"
	"testing"
	"time"
)

// liftThrottle returns the far end of a stream whose backlog would have needed minutes.
func liftThrottle(t *testing.T, trickles bool, backlog []byte) net.Conn {
	in, impose := follow(t)
	near, far := net.Pipe()
	conn, _ := in.Network(func(context.Context, string) (net.Conn, error) { return near, nil })(t.Context(), "b")
	t.Cleanup(func() { conn.Close() })
	impose(Conditions{BytesPerSecond: 8000, Trickles: trickles})
	if _, err := conn.Write(backlog); err != nil {
		t.Fatal(err)
	}
	impose(Conditions{})
	return far
}

// A real link that is mended lets its queue go at once.
func TestAThrottleEndsWhenItIsLifted(t *testing.T) {
	backlog := make([]byte, 1<<20)
	far := liftThrottle(t, false, backlog)
	far.SetReadDeadline(time.Now().Add(5 * time.Second))
	if n, err := io.ReadFull(far, backlog); err != nil {
		t.Fatalf("5 s after the fault ended, %d of %d bytes have arrived", n, len(backlog))
	}
}

func TestAStreamThatTricklesOutlastsItsThrottle(t *testing.T) {
	backlog := make([]byte, 1<<20)
	far := liftThrottle(t, true, backlog)
	far.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
	if n, _ := io.ReadFull(far, backlog); n > len(backlog)/2 {
		t.Fatalf("%d of %d bytes have arrived", n, len(backlog))
	}
}
