package fault

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// A real link that is mended lets its queue go at once. This one keeps the old pace, so a fault of 7 s lasts minutes.
func TestAThrottleEndsWhenItIsLifted(t *testing.T) {
	known.Bug(t, 41, `after the fault ended`)
	in, impose := follow(t)
	near, far := net.Pipe()
	conn, _ := in.Network(func(context.Context, string) (net.Conn, error) { return near, nil })(t.Context(), "b")
	defer conn.Close()
	impose(Conditions{BytesPerSecond: 8000})
	backlog := make([]byte, 1<<20)
	if _, err := conn.Write(backlog); err != nil {
		t.Fatal(err)
	}
	impose(Conditions{})
	far.SetReadDeadline(time.Now().Add(5 * time.Second))
	if n, err := io.ReadFull(far, backlog); err != nil {
		t.Fatalf("5 s after the fault ended, %d of %d bytes have arrived", n, len(backlog))
	}
}
