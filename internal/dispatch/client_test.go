package dispatch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/resp"
)

func unmarked(command string) string {
	if !strings.HasPrefix(command, "FIRST ") {
		return command
	}
	return strings.SplitN(command, " ", 3)[2]
}

// mostWords leaves no room for the mark.
var mostWords = append(command{"DEL"}, slices.Repeat([]string{"k"}, resp.ArgumentsMax-len([]string{"ONCE", "k", "token", "DEL"}))...)

// Whatever an attempt without the mark is told, a copy of it can run elsewhere.
func TestAWriteThatWasNotMarkedIsNeverNotDone(t *testing.T) {
	f := startFake(t, 1, inTurn("-CLUSTERDOWN x", "-OOM x"))
	if r := f.dial(t, Options{}).do(t.Context(), mostWords); r.Outcome != Unknown || len(slices.Compact(f.commands())) != 1 {
		t.Errorf("sent %.60q, and got %+v", f.commands(), r)
	}
}

func TestATokenIsRenewedOnlyIfNoCopyCanRun(t *testing.T) {
	now := time.Now()
	after := func(d time.Duration, call *Call) string {
		now = now.Add(d)
		return string(call.appendAttempt(nil, &ticket{text: "t"}, 0, now, nil))
	}
	marked, bare := &Call{Command: write}, &Call{Command: mostWords}
	if c := new(Client); c.prepare(marked) != nil || c.prepare(bare) != nil {
		t.Fatal("a call was refused")
	}
	first, renewed := after(0, marked), after(time.Minute, marked)
	marked.state.Lost()
	if _, kept, _ := strings.Cut(after(time.Minute, marked), "ONCE"); renewed == first || !strings.HasSuffix(renewed, kept) {
		t.Errorf("sent %q", []string{first, renewed, kept})
	}
	if first := after(0, bare); after(time.Minute, bare) != first {
		t.Error("a write that was not marked got a new token")
	}
}

// The resend of an attempt that may have run must leave a record. One that was turned away is followed by a new token.
func TestOnlyATokensFirstAttemptIsMarked(t *testing.T) {
	for _, answer := range []string{"-UNCERTAIN x", hangUp} {
		f := startFake(t, 1, inTurn("-TRYAGAIN x", answer, "-TRYAGAIN x", "+OK"))
		f.dial(t, Options{}).do(t.Context(), write)
		sent := f.commands()
		if len(sent) != 4 || !strings.HasPrefix(sent[0], "FIRST 127.0.0.1:") || !strings.HasPrefix(sent[1], "FIRST 127.0.0.1:") ||
			unmarked(sent[1]) == unmarked(sent[0]) || sent[2] != unmarked(sent[1]) || sent[3] != sent[2] {
			t.Errorf("after %s: sent %q", answer, sent)
		}
	}
}

func TestTheMarkTakesNoWritePastTheLimits(t *testing.T) {
	const unmarked = len("*6\r\n$4\r\nONCE\r\n$1\r\nk\r\n$36\r\n\r\n$3\r\nSET\r\n$1\r\nk\r\n$1234567\r\n\r\n") + 36
	for _, largest := range []command{
		mostWords,
		set("k", strings.Repeat("v", resp.CommandBytesMax-unmarked)),
	} {
		call := &Call{Command: largest}
		if largest.Prepare(&call.request); !call.request.fits(0, 0) {
			t.Error("it would not be sent")
		}
		if _, _, err := resp.ParseCommand(call.appendAttempt(nil, &ticket{text: "ticket"}, 0, time.Now(), nil), nil); err != nil {
			t.Error(err)
		}
	}
}

// The attempt timeout is longer than the call, so only asking another node can save it.
func TestLeavesALeaderThatFails(t *testing.T) {
	for _, failure := range []string{goSilent, hangUp, "-CLUSTERDOWN x", "moved"} {
		t.Run(failure, func(t *testing.T) {
			var f *fakeCluster
			f = startFake(t, 3, func(node int, _ string) string {
				switch {
				case node == 2:
					return "+OK"
				case failure == "moved":
					return "-MOVED 7629 " + f.addrs[2]
				case failure == hangUp:
					f.ports[0].Close()
				}
				f.leader.Store(2)
				return failure
			})
			if r := f.dial(t, Options{AttemptTimeout: time.Hour}).do(t.Context(), write); r.Outcome != Done {
				t.Fatal(r.Err)
			}
		})
	}
}

func TestASlowLeaderIsNotSentTheWriteAgain(t *testing.T) {
	f := startFake(t, 3, func(int, string) string { time.Sleep(4 * stallAfter); return "+OK" })
	if r := f.dial(t, Options{}).do(t.Context(), write); r.Outcome != Done || r.Attempts != 1 {
		t.Fatalf("%+v", r)
	}
}

func TestALateReplyGoesToNoOtherCall(t *testing.T) {
	release := make(chan struct{})
	f := startFake(t, 1, func(_ int, command string) string { <-release; return "$5\r\n" + command })
	c := f.dial(t, Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := c.get(ctx, "a"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
	close(release)
	if got, err := c.get(t.Context(), "b"); got != "GET b" {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestASessionKeepsItsOrderThroughRetries(t *testing.T) {
	var n atomic.Int32
	f := startFake(t, 1, func(int, string) string { return []string{"+OK", "-TRYAGAIN x", hangUp}[n.Add(1)%3] })
	s := f.dial(t, Options{}).Session()
	var wg sync.WaitGroup
	for i := range 10 {
		wg.Add(1)
		s.Go(&Call{Command: set("k", fmt.Sprint(i)), Finished: func(*Call) { wg.Done() }})
	}
	wg.Wait()
	var order []string
	for _, command := range f.commands() {
		order = append(order, command[len(command)-1:])
	}
	if len(order) != 30 || !slices.IsSorted(order) || len(s.last) != 0 {
		t.Fatalf("sent %v, and remembers %d keys", order, len(s.last))
	}
}

func TestOverloadIsNotAnsweredWithAStorm(t *testing.T) {
	c := startFake(t, 1, inTurn("-TRYAGAIN x")).dial(t, Options{Timeout: time.Minute})
	const calls, saved = 1000, 100
	c.budget.debt.Store((retriesSavedMax - saved) * retryCost)
	var wg sync.WaitGroup
	var attempts atomic.Int64
	for range calls {
		wg.Add(1)
		c.Go(&Call{Command: write, Finished: func(call *Call) {
			if attempts.Add(int64(call.Attempts)); !errors.Is(call.Err, ErrOverloaded) || call.Outcome != NotDone {
				t.Error(call.Err)
			}
			wg.Done()
		}})
	}
	if wg.Wait(); attempts.Load() != calls+saved {
		t.Fatalf("%d attempts", attempts.Load())
	}
}

func TestCancelAndCloseEndCalls(t *testing.T) {
	sent := make(chan struct{}, 2)
	c := startFake(t, 1, func(int, string) string { sent <- struct{}{}; return goSilent }).dial(t, Options{Timeout: time.Hour})
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-sent; cancel(); <-sent; c.Close() }()
	if r := c.do(ctx, write); r.Outcome != Unknown || !errors.Is(r.Err, context.Canceled) {
		t.Errorf("cancelled: %+v", r)
	}
	if r := c.do(t.Context(), write); r.Outcome != Unknown || !errors.Is(r.Err, ErrClosed) {
		t.Errorf("closed meanwhile: %+v", r)
	}
	if r := c.do(t.Context(), write); r.Outcome != NotDone || !errors.Is(r.Err, ErrClosed) {
		t.Errorf("closed before: %+v", r)
	}
}

func TestConnectsOnlyWhereItMust(t *testing.T) {
	f := startFake(t, 50, inTurn("+OK"))
	var dialled atomic.Int32
	c := f.dial(t, Options{Dial: func(_ context.Context, addr string) (net.Conn, error) {
		dialled.Add(1)
		return net.Dial("tcp", addr)
	}})
	if c.do(t.Context(), write); dialled.Load() > 10 {
		t.Fatalf("%d connections for one call", dialled.Load())
	}
}

func TestCallsGatherOnlyBehindEarlierOnes(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		busyLinks  int64
		unanswered []time.Duration // how long ago each was sent
		want       time.Duration
	}{
		"a lone call":        {100, nil, 0},
		"a small cluster":    {5, []time.Duration{8 * ms, ms}, 0},
		"a large cluster":    {60, []time.Duration{8 * ms, ms}, 2 * ms},
		"a quick node":       {60, []time.Duration{ms}, ms / 2},
		"a node that stalls": {10_000, []time.Duration{time.Second, 0}, gapMax},
	} {
		now, l := time.Now(), &link{node: &node{client: new(Client)}}
		l.node.client.busyLinks.Store(c.busyLinks)
		l.unsent.push(new(Call))
		for _, ago := range c.unanswered {
			l.sent.push(attempt{at: now.Add(-ago)})
		}
		if got := max(0, l.gather(now)); got != c.want {
			t.Errorf("%s: gathers for %v, not %v", name, got, c.want)
		}
	}
}

// Otherwise each node that was ever replaced would slow every later failover.
func TestStopsAskingNodesThatLeadNothing(t *testing.T) {
	var f *fakeCluster
	f = startFake(t, 10, func(node int, _ string) string {
		if node == len(f.addrs)-1 {
			return "+OK"
		}
		f.leader.Store(int32(node + 1))
		return "-CLUSTERDOWN x"
	})
	c, err := dialApp(t.Context(), Options{Addrs: f.addrs[:1]})
	if err != nil {
		t.Fatal(err)
	}
	r := c.do(t.Context(), write)
	if c.Close(); r.Outcome != Done || len(c.routes.nodes) != 2 {
		t.Fatalf("%v, and would ask %d nodes", r.Err, len(c.routes.nodes))
	}
}

// A node on the small side of a split may name only nodes on its side.
func TestOneAnswerDoesNotHideTheNodesThatServe(t *testing.T) {
	c := &Client{options: Options{Addrs: []string{"seed:7001"}}}
	c.routes.init(c)
	hear := func(from *node, leader string) {
		everything := Reply{items: []Reply{{number: 0}, {number: 16383}, {items: []Reply{{text: leader}, {number: 7001}}}}}
		if err := c.routes.learn(from, time.Now(), &Reply{items: []Reply{everything}}); err != nil {
			t.Fatal(err)
		}
	}
	hear(c.routes.nodes[0], "serving")
	serving := c.routes.byAddr["serving:7001"]
	hear(serving, "minority")
	if c.routes.leader(0) != serving || !slices.Contains(c.routes.nodes, serving) {
		t.Fatal("the node that serves lost its slots, or would never be asked again")
	}
	if !slices.Contains(c.routes.nodes, c.routes.byAddr["minority:7001"]) {
		t.Fatal("the node that was named would not be asked, though the answer may be right")
	}
}

func TestDialSaysWhatIsWrong(t *testing.T) {
	f := startFake(t, 1, inTurn("-WRONGPASS no"))
	if _, err := dialApp(t.Context(), Options{Addrs: f.addrs, Password: "x"}); err == nil || !strings.Contains(err.Error(), "WRONGPASS") {
		t.Errorf("wrong password: %v", err)
	}
	f.ports[0].Close()
	if _, err := dialApp(t.Context(), Options{Addrs: f.addrs, Timeout: time.Second}); err == nil || !strings.Contains(err.Error(), "refused") {
		t.Errorf("nobody there: %v", err)
	}
}

// BenchmarkGo measures the client alone, against a node that answers without looking.
func BenchmarkGo(b *testing.B) {
	f := startFake(b, 1, nil)
	var probe Request
	write.Prepare(&probe)
	size := len(probe.appendTo(nil, "t", 0))
	var discovered atomic.Bool
	c := f.dial(b, Options{Dial: func(_ context.Context, addr string) (net.Conn, error) {
		if !discovered.Load() {
			return net.Dial("tcp", addr)
		}
		near, far := net.Pipe()
		go func() {
			in, oks := make([]byte, 2*batchBytesMax), []byte(strings.Repeat("+OK\r\n", batchBytesMax))
			far.Read(in) // the greeting
			fmt.Fprintf(far, "$40\r\n%08x%s\r\n$1\r\nt\r\n", 1, clusterid.Mark(f.id()))
			for n, err := far.Read(in); err == nil; n, err = far.Read(in) {
				far.Write(oks[:n/size*5])
			}
		}()
		return near, nil
	}})
	discovered.Store(true)
	free := make(chan *Call, 1000)
	for range cap(free) {
		free <- &Call{Command: write, Finished: func(call *Call) { free <- call }}
	}
	b.ReportAllocs()
	for b.Loop() {
		c.Go(<-free)
	}
}
