package dispatch

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func TestCallsGoRoundALeaderOnlyWhileItCannotBeReached(t *testing.T) {
	const straight, round = 1, 2
	f := startFake(t, 2, inTurn(":1"))
	f.plain.Store(&startFake(t, 1, inTurn(":2")).addrs[0])
	var mended atomic.Bool
	c := f.dial(t, Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == f.addrs[0] && !mended.Load() {
			return nil, errors.New("no route")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	way, err := c.incr(t.Context(), "k")
	if way != round {
		t.Fatalf("got %d: %v", way, err)
	}
	mended.Store(true)
	for began := time.Now(); way != straight; time.Sleep(detourPace) {
		way, err = c.incr(t.Context(), "k")
		if err != nil || time.Since(began) > 10*time.Second {
			t.Fatalf("calls do not go straight again: %v", err)
		}
	}
}

// A large command is slow to cross a thin network. A second copy by another way would only slow it further.
func TestALeaderThatCanBeReachedIsNotGoneRound(t *testing.T) {
	f := startFake(t, 2, func(int, string) string {
		time.Sleep(4 * detourAfter)
		return "+OK"
	})
	f.plain.Store(&startFake(t, 1, inTurn("+OK")).addrs[0])
	if r := f.dial(t, Options{AttemptTimeout: time.Hour}).do(t.Context(), write); r.Outcome != Done || r.Attempts != 1 {
		t.Errorf("%+v", r)
	}
}

func TestNoDetourLeadsToAnotherCluster(t *testing.T) {
	f, other := startFake(t, 2, inTurn(":1")), startOtherFake(t)
	f.plain.Store(&other.addrs[0])
	f.ports[0].Close()
	if _, err := f.dial(t, Options{Timeout: 4 * detourAfter}).incr(t.Context(), "sales"); err == nil || len(other.commands()) > 0 {
		t.Errorf("the call ended with %v, and the other cluster got %q", err, other.commands())
	}
}
