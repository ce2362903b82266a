package dispatch

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestANewConnectionForAWaitReplacesAnIdleOneElsewhere(t *testing.T) {
	const waits = 200
	c := &Client{options: Options{Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }}}
	earlier, next := &node{client: c, addr: "n:1"}, &node{client: c, addr: "n:2"}
	c.routes.nodes = []*node{earlier, next}
	for range waits {
		conn, _ := net.Pipe()
		earlier.vigil.idle = append(earlier.vigil.idle, idleConnection{&connection{Conn: conn}, time.Now()})
	}
	for moved := 1; moved <= waits; moved++ {
		_, _ = next.vigil.connection(t.Context(), next)
		if idle := len(earlier.vigil.idle); idle != max(waits-moved, 2*sparesMax) {
			t.Fatalf("after %d waits have moved, %d connections are idle", moved, idle)
		}
	}
}

func TestAWaitGetsNoConnectionThatHasLongBeenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{ctx: t.Context(), options: Options{Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }}}
		n := &node{client: c, addr: "n:1"}
		conn, _ := net.Pipe()
		n.vigil.keep(n, &connection{Conn: conn})
		time.Sleep(2 * staleAfter)
		if _, err := n.vigil.connection(t.Context(), n); err == nil {
			t.Fatal("it got one that a firewall may have forgotten")
		}
	})
}
