package client

import (
	"context"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// inOwnProcess runs the test again in a process of its own, and reports whether this is that process.
func inOwnProcess(t *testing.T) bool {
	const mark = "TAPPET_TEST_IN_OWN_PROCESS"
	if os.Getenv(mark) == t.Name() {
		return true
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.timeout", "2m")
	cmd.Env = append(os.Environ(), mark+"="+t.Name())
	if out, err := cmd.CombinedOutput(); err != nil {
		said, _, _ := strings.Cut(string(out), "\n\n")
		t.Errorf("%v: %s", err, said)
	}
	return false
}

// "Finished may start calls". Four callers each keep one call in progress, which PendingMax allows. But a call counts until its
// Finished has returned, so the next is refused within Go, whose Finished starts another, and so on until the stack overflows.
func TestFinishedStartsACallAtPendingMax(t *testing.T) {
	known.Bug(t, 23, `stack exceeds`)
	if !inOwnProcess(t) {
		return
	}
	const callers, total = 4, 1000
	c := startFake(t, 1, inTurn("+OK")).dial(t, Options{PendingMax: callers})
	var done atomic.Int64
	var all sync.WaitGroup
	again := func(call *Call) {
		if call.Outcome == Done && done.Add(1) >= total {
			all.Done()
		} else {
			c.Go(call)
		}
	}
	for range callers {
		all.Add(1)
		c.Go(&Call{Command: write, Finished: again})
	}
	all.Wait()
}

// A call that ends frees the next of its session from within its own end. If that is over too, so does it.
func TestCloseWithALongSession(t *testing.T) {
	known.Bug(t, 23, `stack exceeds`)
	if !inOwnProcess(t) {
		return
	}
	const calls = 1_000_000 // the default PendingMax allows them
	c := startFake(t, 1, inTurn(goSilent)).dial(t, Options{Timeout: time.Hour})
	s := c.Session()
	for range calls {
		s.Go(&Call{Command: read})
	}
	c.Close()
}

// A node has stopped reading, so a write to its socket is stuck. Nothing closes that socket once the patrol has ended.
func TestCloseLeavesAStuckConnection(t *testing.T) {
	known.Bug(t, 23, `after Close, 1 connection is open`)
	stuck := make(chan struct{})
	f := startFake(t, 1, func(int, string) string { close(stuck); <-t.Context().Done(); return hangUp })
	var open atomic.Int64
	c := f.dial(t, Options{Dial: func(_ context.Context, addr string) (net.Conn, error) {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			return nil, err
		}
		open.Add(1)
		return countedConn{conn, sync.OnceFunc(func() { open.Add(-1) })}, nil
	}})
	for range 64 {
		c.Go(&Call{Command: Command{Kind: Set, Keys: write.Keys, Values: []string{strings.Repeat("v", 1<<20)}}})
	}
	<-stuck
	time.Sleep(300 * time.Millisecond)
	c.Close()
	for start := time.Now(); open.Load() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > 5*time.Second {
			t.Fatalf("5 s after Close, %d connection is open, with its two goroutines", open.Load())
		}
	}
}

type countedConn struct {
	net.Conn
	closed func()
}

func (c countedConn) Close() error { c.closed(); return c.Conn.Close() }

// Calls that run out of time while they wait in a session each end inside the one before, so the stack grows with
// the backlog. With 900,000 of them, which PendingMax allows, the program dies of "fatal error: stack overflow".
func TestASessionsBacklogEndsOnABoundedStack(t *testing.T) {
	known.Bug(t, 23, `frames deep`)
	session := startFake(t, 1, inTurn(goSilent)).dial(t, Options{}).Session()
	deadline, frames := time.Now().Add(time.Second), make(chan int, 1)
	for range 10_000 {
		session.Go(&Call{Command: Command{Kind: Incr, Keys: []string{"sales"}}, Deadline: deadline})
	}
	session.Go(&Call{Command: Command{Kind: Get, Keys: []string{"sales"}}, Deadline: deadline, Finished: func(*Call) {
		frames <- runtime.Callers(0, make([]uintptr, 100_000))
	}})
	if n := <-frames; n > 1000 {
		t.Fatalf("the last of 10,001 calls ended %d frames deep", n)
	}
}
