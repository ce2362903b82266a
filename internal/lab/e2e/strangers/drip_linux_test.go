package strangers

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// drip sends single bytes on so many connections, from one thread on one core, and never finishes a request.
func drip(ctx context.Context, addr string, connections, core int) {
	runtime.LockOSThread() // and the thread ends with the goroutine
	var only unix.CPUSet
	only.Set(core)
	unix.SchedSetaffinity(0, &only)
	to := netip.MustParseAddrPort(addr)
	sockets := make([]int, connections)
	for i := 0; ctx.Err() == nil; i = (i + 1) % connections {
		if sockets[i] == 0 {
			sockets[i], _ = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
			unix.SetsockoptInt(sockets[i], unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
			unix.Bind(sockets[i], &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 66}})
			unix.Connect(sockets[i], &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())})
		}
		if _, err := unix.SendmsgN(sockets[i], []byte("a"), nil, nil, unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT); err != nil && err != unix.EAGAIN {
			unix.Close(sockets[i])
			sockets[i] = 0
		}
	}
	for _, socket := range sockets {
		if socket > 0 {
			unix.Close(socket)
		}
	}
}

// Three equal machines, each of one core that three other programs also want. A fourth has no password.
func TestStrangersWhoDripCauseElections(t *testing.T) {
	e2e.RequireTool(t, "taskset")
	var allowed unix.CPUSet
	e2e.NoError(t, unix.SchedGetaffinity(0, &allowed))
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	if len(cores) < 4 {
		t.Skip("it needs four cores")
	}
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 30, Secure: true, Prepare: func(n *lab.Node) {
		pin := []string{"taskset", "-c", fmt.Sprint(cores[0])}
		n.Argv, cores = append(pin, n.Argv...), cores[1:]
		for range 3 {
			hog := &lab.Process{Log: filepath.Join(t.TempDir(), "log"), Argv: append(pin, "sh", "-c", "while :; do :; done")}
			e2e.NoError(t, hog.Start())
			t.Cleanup(hog.Kill)
		}
	}})
	const length = 20 * time.Second
	terms := sumOfTerms(t, c)
	if time.Sleep(length); sumOfTerms(t, c) != terms {
		t.Skip("this machine causes elections by itself")
	}

	n := c.Nodes[0]
	ctx, stop := context.WithTimeout(t.Context(), length)
	defer stop()
	cpu := n.Usage().CPU
	go drip(ctx, n.HTTP, 500, cores[0])
	<-ctx.Done()
	t.Logf("the node took %d%% of its core", 100*(n.Usage().CPU-cpu)/length)
	if elections := sumOfTerms(t, c) - terms; elections > 0 {
		t.Errorf("there were no elections in %v without strangers, and %d with them", length, elections)
	}
}
