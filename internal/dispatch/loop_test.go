//go:build linux && !poll

package dispatch

import (
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/resp"
)

// A testLoop takes turns only while the test waits for its calls.
type testLoop struct {
	Loop
	t      *testing.T
	client *Client
	poller *poll.Poller
	lines  *poll.Lines
	owed   atomic.Int64
}

// newTestLoop has a leader that answers each batch with a string. The batch's commands are its length, or -1 for a reply with an outbox.
func newTestLoop(t *testing.T, connsPerNode int) *testLoop {
	f := startFake(t, 1, func(_ int, command string) string {
		length, err := strconv.Atoi(strings.Fields(command)[3])
		if err != nil {
			return hangUp
		}
		if length < 0 {
			return string(resp.OutboxKind) + "0\r\n\r\n+OK"
		}
		return strings.TrimSuffix(string(resp.AppendBulk(nil, strings.Repeat("v", length))), "\r\n")
	})
	poller, err := poll.New(0)
	if err != nil {
		t.Fatal(err)
	}
	l := &testLoop{t: t, poller: poller, lines: poll.NewLines(poller)}
	l.Count, l.Watch = 1, func(conn net.Conn, ready func()) (Line, error) { return l.lines.Take(conn, ready) }
	t.Cleanup(poller.Close)
	t.Cleanup(l.lines.End)
	if l.client, err = Dial(t.Context(), Options{Addrs: f.addrs, ConnsPerNode: connsPerNode, Timeout: time.Hour, AttemptTimeout: time.Hour}, Proxy); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.client.Close)
	return l
}

// start sends a batch that has so many bytes of padding, and whose reply is to be so long.
func (l *testLoop) start(caller, length, padding int) *Call {
	batch := &resp.Batch{Commands: []byte(strconv.Itoa(length) + " " + strings.Repeat("p", padding))}
	call := &Call{Batch: batch, Caller: caller, Loop: &l.Loop, Finished: func(call *Call) {
		if got := batch.Reply.StringBytes(); call.Err != nil || call.Attempts != 1 || got != length || strings.Trim(string(batch.Reply.First().Bytes), "v") != "" {
			l.t.Errorf("a reply of %d bytes came with %d, after %d attempts: %v", length, got, call.Attempts, call.Err)
		}
		l.owed.Add(-1)
	}}
	l.owed.Add(1)
	l.client.GoAll([]*Call{call})
	return call
}

func (l *testLoop) turn() {
	l.lines.Tend()
	l.Read()
	l.Write(false)
	l.poller.Wait(time.Millisecond)
}

func (l *testLoop) finish(meanwhile func()) {
	l.t.Helper()
	for began := time.Now(); l.owed.Load() > 0; meanwhile() {
		if time.Since(began) > time.Minute {
			l.t.Fatalf("%d calls have not ended", l.owed.Load())
		}
	}
}

func TestALoopEndsItsOwnCalls(t *testing.T) {
	t.Parallel()
	l := newTestLoop(t, 1)
	for range 100 { // The goroutine may take a reply that is late.
		call := l.start(1, 10, 0)
		if l.finish(l.turn); call.EndsOnLoop {
			return
		}
	}
	t.Error("only goroutines have read the replies")
}

func TestATwinCarriesRequestsAndRepliesOfAnyLength(t *testing.T) {
	t.Parallel()
	l := newTestLoop(t, 1)
	lengths := []int{0, 3 << 20, 1, tapReadBytes, tapReplyBytesMax - 20, 5, tapReplyBytesMax, longReplyBytesMin, 1 << 20, 7, 7}
	for i := range 3 * len(lengths) {
		l.start(1, lengths[i%len(lengths)], lengths[i*i%len(lengths)])
	}
	l.finish(l.turn)
}

// Its calls would otherwise run out of time, and a write that had been answered would end in doubt.
func TestCallsEndWhileTheirLoopIsHeldUp(t *testing.T) {
	t.Parallel()
	l := newTestLoop(t, 1)
	l.start(1, 1, 0)
	l.finish(l.turn)
	for _, length := range []int{10, 1 << 20} {
		l.start(1, length, 0)
		l.finish(func() { time.Sleep(time.Millisecond) })
	}
}

// A forwarder's Finished may wait for the loop, unless it is told that it runs there.
func TestACallThatPassesMessagesOnDoesNotEndInsideItsLoop(t *testing.T) {
	t.Parallel()
	l := newTestLoop(t, 1)
	turned := make(chan struct{})
	for range 20 {
		l.owed.Add(1)
		l.client.GoAll([]*Call{{Batch: &resp.Batch{Commands: []byte("-1")}, Loop: &l.Loop, Finished: func(call *Call) {
			defer l.owed.Add(-1)
			select {
			case <-turned:
			case <-time.After(20 * time.Second):
				t.Error("it has held up the loop")
			}
		}}})
		l.finish(func() { l.turn(); signal(turned) })
		if t.Failed() {
			return
		}
	}
}

func TestALoopHasOnlySoManyTwins(t *testing.T) {
	t.Parallel()
	l := newTestLoop(t, 2*twinsMax)
	for caller := range 2 * twinsMax {
		l.start(caller+1, caller, 0)
	}
	l.finish(l.turn)
	l.client.mu.Lock()
	links := l.client.links
	l.client.mu.Unlock()
	twins := 0
	for _, each := range links {
		each.mu.Lock()
		if each.loop != nil && each.conn != nil {
			twins++
			each.conn.Close()
		}
		each.mu.Unlock()
	}
	if twins != twinsMax {
		t.Errorf("%d twins are connected, not %d", twins, twinsMax)
	}
	for began := time.Now(); l.twins.Load() > 0; l.turn() {
		if time.Since(began) > time.Minute {
			t.Fatalf("%d twins keep their places without a connection", l.twins.Load())
		}
	}
}
