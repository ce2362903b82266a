package dispatch

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// A flow loses all that is written once the firewall has been replaced.
type flow struct {
	net.Conn
	through  int32
	firewall *atomic.Int32
}

func (f flow) Write(b []byte) (int, error) {
	if f.firewall.Load() != f.through {
		return len(b), nil
	}
	return f.Conn.Write(b)
}

func TestAnIdleConnectionThatAFirewallHasForgottenFailsNoCall(t *testing.T) {
	t.Parallel()
	var firewall atomic.Int32
	c := startFake(t, 1, inTurn(":1")).dial(t, Options{AttemptTimeout: time.Hour, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return flow{conn, firewall.Load(), &firewall}, err
	}})
	for range 2 {
		if _, err := c.incr(t.Context(), "n"); err != nil {
			t.Fatal(err)
		}
		firewall.Add(1)
		time.Sleep(1500 * time.Millisecond)
	}
}

func TestABatchDoesNotWaitForALentKeyInAnotherSlotOfItsGroup(t *testing.T) {
	t.Parallel()
	held := make(chan struct{}, 1)
	c := startFake(t, 1, func(_ int, command string) string {
		if strings.HasSuffix(command, "lent") {
			signal(held)
			return goSilent
		}
		return "+OK"
	}).dial(t, Options{AttemptTimeout: time.Hour})
	c.Go(&Call{Batch: &resp.Batch{Slot: 1, Commands: []byte("lent")}})
	<-held
	if r := c.Await(t.Context(), &Call{Batch: &resp.Batch{Slot: 2, Commands: []byte("free")}}); r.Err != nil {
		t.Error(r.Err)
	}
}

// All the groups could come to be led by one node, which may then fail.
func TestAClientAsksForTheOtherNodesThoughItKnowsManyLeaders(t *testing.T) {
	t.Parallel()
	f, asked := startFake(t, 4, inTurn("+OK")), make(chan struct{}, 1)
	f.view.Store(&[]int{0, 1, 2, 3})
	f.dial(t, Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return overheard{conn, "NODES", asked}, err
	}})
	select {
	case <-asked:
	case <-time.After(20 * time.Second):
		t.Error("it has no standbys")
	}
}

type overheard struct {
	net.Conn
	word string
	said chan struct{}
}

func (o overheard) Write(b []byte) (int, error) {
	if strings.Contains(string(b), o.word) {
		signal(o.said)
	}
	return o.Conn.Write(b)
}

func TestANodesForwarderGoesRoundOnlyOnce(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, inTurn("+OK"))
	f.plain.Store(&startFake(t, 1, inTurn("+OK")).addrs[0])
	f.ports[0].Close()
	c, err := Dial(t.Context(), Options{Addrs: f.addrs}, Node)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if r := c.Await(t.Context(), &Call{Batch: &resp.Batch{}}); r.Err != nil {
		t.Fatal(r.Err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), detourAfter)
	defer cancel()
	if r := c.Await(ctx, &Call{Batch: &resp.Batch{CameRound: true}}); r.Err == nil {
		t.Error("a batch went round twice")
	}
}
