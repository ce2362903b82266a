package dispatch

import (
	"context"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Four callers each keep one call in progress, which PendingMax allows.
func TestFinishedStartsACallAtPendingMax(t *testing.T) {
	const callers, total = 4, 1000
	c := startFake(t, 1, inTurn("+OK")).dial(t, Options{PendingMax: callers})
	var done atomic.Int64
	var all sync.WaitGroup
	again := func(call *Call) {
		if call.Outcome != Done {
			t.Error(call.Err)
		}
		if done.Add(1) >= total {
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

// Each caller starts its call again however it ended. None may recur, starve the others, or keep Close waiting.
func TestCallersWhoNeverGiveUp(t *testing.T) {
	const total = 50
	c := startFake(t, 1, inTurn("+OK")).dial(t, Options{PendingMax: 2})
	var done atomic.Int64
	var stop atomic.Bool
	var all sync.WaitGroup
	served := make(chan struct{})
	again := func(call *Call) {
		if call.Outcome == Done && done.Add(1) == total {
			close(served)
		}
		if deep := runtime.Callers(100, make([]uintptr, 1)) > 0; deep {
			t.Error("a call ended over 100 frames deep")
		} else if !stop.Load() {
			c.Go(call)
			return
		}
		all.Done()
	}
	for _, call := range []Call{
		{Command: write}, {Command: write}, {Command: write}, {Command: write}, {Command: write},
		{Command: write, Deadline: time.Now().Add(-time.Second)},
		{Command: command{"SET"}},
	} {
		all.Add(1)
		call.Finished = again
		c.Go(&call)
	}
	if !t.Failed() {
		<-served
	}
	c.Close()
	stop.Store(true)
	all.Wait()
}

// A caller starts calls faster than its Finished takes their refusals.
func TestRefusedCallsTakeNoGoroutineEach(t *testing.T) {
	const calls = 20_000
	c := startFake(t, 1, inTurn(goSilent)).dial(t, Options{PendingMax: 1})
	var tally sync.Mutex
	before := runtime.NumGoroutine()
	tally.Lock()
	defer tally.Unlock()
	for range calls {
		c.Go(&Call{Command: write, Finished: func(*Call) { tally.Lock(); defer tally.Unlock() }})
	}
	if n := runtime.NumGoroutine() - before; n > calls/10 {
		t.Errorf("%d calls took %d goroutines", calls, n)
	}
}

// Each call that ends frees the next of its session, which is over too.
func TestCloseWithALongSession(t *testing.T) {
	const calls = 1_000_000 // the default PendingMax allows them
	c := startFake(t, 1, inTurn(goSilent)).dial(t, Options{Timeout: time.Hour})
	s := c.Session()
	for range calls {
		s.Go(&Call{Command: read})
	}
	c.Close()
}

// A node has stopped reading, so a write to its socket is stuck.
func TestCloseEndsAStuckConnection(t *testing.T) {
	stuck := make(chan struct{}, 1) // On a slow machine, the client gives one connection up and gets stuck on the next.
	f := startFake(t, 1, func(int, string) string { signal(stuck); <-t.Context().Done(); return hangUp })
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
		c.Go(&Call{Command: set("k", strings.Repeat("v", 1<<20))})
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

// The calls run out of time while they wait their turn.
func TestASessionsBacklogEndsOnABoundedStack(t *testing.T) {
	session := startFake(t, 1, inTurn(goSilent)).dial(t, Options{}).Session()
	deadline, frames := time.Now().Add(time.Second), make(chan int, 1)
	for range 10_000 {
		session.Go(&Call{Command: incr("sales"), Deadline: deadline})
	}
	session.Go(&Call{Command: get("sales"), Deadline: deadline, Finished: func(*Call) {
		frames <- runtime.Callers(0, make([]uintptr, 100_000))
	}})
	if n := <-frames; n > 1000 {
		t.Fatalf("the last of 10,001 calls ended %d frames deep", n)
	}
}
