package strangers

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// knock connects and resets until the test ends, from each of so many addresses for half a second in turn.
// An address is counted only as its connections are accepted, by when the next one has filled the kernel's queue.
func knock(t *testing.T, addr string, addresses int) {
	ctx, to := t.Context(), netip.MustParseAddrPort(addr)
	for range 3 {
		go func() {
			for ctx.Err() == nil {
				from := 66 + byte(time.Now().UnixMilli()/500%int64(addresses))
				socket, _ := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
				unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
				unix.SetsockoptLinger(socket, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
				unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, from}})
				unix.Connect(socket, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())})
				unix.Close(socket)
			}
		}()
	}
	time.Sleep(3 * time.Second) // for the flood to build up
}

// One address is the control: the same flood, and the same load on the machine.
func TestFourAddressesKeepClientsOut(t *testing.T) {
	for _, addresses := range []int{1, 4} {
		t.Run(fmt.Sprint(addresses), func(t *testing.T) {
			c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 1, Groups: 2, Secure: true})
			knock(t, c.Nodes[0].Addr, addresses)
			var all sync.WaitGroup
			waits := make([]time.Duration, 30)
			for i := range waits {
				all.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
					defer cancel()
					start := time.Now()
					e2e.Attempt(ctx, resp.Dialer(c.Login), c.Nodes[0].Addr, "PING")
					waits[i] = time.Since(start).Round(100 * time.Millisecond)
				})
				time.Sleep(230 * time.Millisecond)
			}
			all.Wait()
			slices.Sort(waits)
			t.Logf("three logins in four took at most %v", waits[len(waits)*3/4])
			if waits[len(waits)*3/4] > 3*time.Second {
				t.Errorf("logins from another address, which give up after 8 s, took %v", waits)
			}
		})
	}
}

func TestEightAddressesKeepAMajorityApart(t *testing.T) {
	for _, addresses := range []int{1, 8} {
		t.Run(fmt.Sprint(addresses), func(t *testing.T) {
			c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 3, Secure: true})
			c.Nodes[1].Kill()
			c.Nodes[2].Kill()
			knock(t, c.Nodes[0].Peer, addresses)
			e2e.NoError(t, c.Nodes[1].Start())
			start := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			err := c.Nodes[1].Await(ctx, c.Nodes[1].Ready)
			took := time.Since(start)
			t.Logf("the wait for two nodes to serve took %v", took)
			if took > 5*time.Second {
				t.Errorf("two nodes of three did not serve for %v: %v", took.Round(time.Second), err)
			}
		})
	}
}
