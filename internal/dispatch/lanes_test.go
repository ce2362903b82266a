package dispatch

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// The node holds a request for one group through an election. Replies come in order.
func TestACallDoesNotWaitForAnotherGroupsElection(t *testing.T) {
	held, elected := make(chan struct{}, 1), make(chan struct{})
	defer close(elected)
	f := startFake(t, 1, func(_ int, command string) string {
		if halfOf(command) == halfOf("GET a") {
			signal(held)
			<-elected
		}
		return "$-1"
	})
	f.view.Store(&[]int{0, 0})
	c := f.dial(t, Options{Timeout: 1500 * time.Millisecond})
	c.Go(&Call{Command: get("a")})
	<-held
	if _, err := c.get(t.Context(), "b"); err != nil {
		t.Errorf("it waited: %v", err)
	}
}

// The first write has run, and its answer is behind the held one.
func TestAWriteKeepsItsTokenAndItsTurnAsItChangesLanes(t *testing.T) {
	var queued sync.WaitGroup
	queued.Add(1)
	f := startFake(t, 1, func(_ int, command string) string {
		if strings.HasSuffix(command, " INCRBY a 1") {
			queued.Done()
			return goSilent
		}
		return "+OK"
	})
	f.view.Store(&[]int{0, 0})
	c := f.dial(t, Options{Timeout: time.Minute, AttemptTimeout: time.Hour})
	c.Go(&Call{Command: incr("a")})
	queued.Wait()

	session, ended := c.Session(), make(chan *Call, 2)
	for _, value := range []string{"1", "2"} {
		session.Go(&Call{Command: set("b", value), Finished: func(call *Call) { ended <- call }})
	}
	first, second := <-ended, <-ended
	if first.Outcome != Done || second.Outcome != Done {
		t.Fatalf("%+v, and then %+v", first.Result, second.Result)
	}
	var tokens []string
	for _, command := range f.commands() {
		if strings.HasSuffix(command, " b 1") {
			tokens = append(tokens, unmarked(command))
		}
	}
	if len(slices.Compact(tokens)) != 1 {
		t.Errorf("each of these could apply: %q", tokens)
	}
}

// The node holds the first write, so its refusal of the second comes late.
func TestAWriteAcrossSlotsWaitsForItsRefusal(t *testing.T) {
	f := startFake(t, 1, func(_ int, command string) string {
		if command == "CLIENT UNORDERED" {
			return "+OK"
		}
		return goSilent
	})
	c := f.dial(t, Options{Timeout: time.Minute, AttemptTimeout: time.Hour})
	write := func(slot uint16, text string) {
		c.Go(&Call{Batch: &resp.Batch{Slot: slot, Commands: []byte(text), Writes: true, Spans: true}, Caller: 1})
	}
	began := time.Now()
	write(1, "first")
	write(2, "second")
	for copies := 0; copies < 2; time.Sleep(5 * time.Millisecond) {
		if copies = strings.Count(strings.Join(f.commands(), " "), "second"); time.Since(began) > 30*time.Second {
			t.Fatal("it never took a lane")
		}
	}
	if waited := time.Since(began); waited < refusalWithin {
		t.Errorf("it was sent again after %v, so no refusal can show that it is not done", waited)
	}
}

func TestLanesAreBounded(t *testing.T) {
	const groups = 2 * lanesMax
	for name, paused := range map[string]bool{"a node that holds one group": false, "a node that is paused": true} {
		t.Run(name, func(t *testing.T) {
			f := startFake(t, 1, func(_ int, command string) string {
				if command == "GET a" {
					return goSilent
				}
				return "$-1"
			})
			f.view.Store(new(make([]int, groups)))
			var dials atomic.Int32
			var stuck atomic.Bool
			c := f.dial(t, Options{Timeout: time.Minute, AttemptTimeout: time.Hour, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if dials.Add(1); stuck.Load() {
					<-ctx.Done()
				}
				return new(net.Dialer).DialContext(ctx, "tcp", addr)
			}})
			if _, err := c.get(t.Context(), "b"); err != nil {
				t.Fatal(err)
			}
			dials.Store(0)
			stuck.Store(paused)
			c.Go(&Call{Command: get("a")})

			var calls sync.WaitGroup
			for i := range 10 * groups {
				if key := fmt.Sprint(i); c.routes.group(placement.Slot([]byte(key))) != c.routes.group(placement.Slot([]byte("a"))) {
					calls.Add(1)
					c.Go(&Call{Command: get(key), Finished: func(call *Call) {
						if !paused && call.Err != nil || call.Attempts > 2 {
							t.Errorf("%+v", call.Result)
						}
						calls.Done()
					}})
				}
			}
			most := lanesMax
			if paused {
				time.Sleep(3 * heldAfter)
				c.Close()
				most = 1
			}
			if calls.Wait(); int(dials.Load()) > most+ownLinks {
				t.Errorf("it opened %d connections", dials.Load())
			}
		})
	}
}

// Each of these connections owes an answer for long, but a second copy would only add to the wait.
func TestNoLaneIsOpenedWhereItWouldDoHarm(t *testing.T) {
	const partOfALargeReply = "$100000\r\nits beginning"
	large := func(key string) command { return set(key, strings.Repeat("x", smallBytesMax)) }
	for name, tc := range map[string]struct {
		first, second command
		answer        string
		overloaded    bool
	}{
		"a large request is crossing":      {large("a"), incr("b"), goSilent, false},
		"a large reply is crossing":        {incr("a"), incr("b"), partOfALargeReply, false},
		"a read's large reply is crossing": {get("a"), get("b"), partOfALargeReply, false},
		"a large request waits":            {incr("a"), large("b"), goSilent, false},
		"the node is overloaded":           {incr("a"), incr("b"), goSilent, true},
		"the node is overloaded by reads":  {get("a"), get("b"), goSilent, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFake(t, 1, inTurn(tc.answer, goSilent))
			f.view.Store(&[]int{0, 0})
			c := f.dial(t, Options{Timeout: time.Minute, AttemptTimeout: time.Hour})
			n := c.routes.leader(0)
			shared := n.linkFor(&Call{Command: tc.first}, time.Now())
			c.Go(&Call{Command: tc.first})
			for len(f.commands()) == 0 || tc.answer != goSilent && !shared.receiving.Load() {
				time.Sleep(time.Millisecond)
			}
			if tc.overloaded {
				shared.mu.Lock()
				shared.load = load{until: time.Now().Add(time.Hour)}
				shared.mu.Unlock()
			}
			second := &Call{Command: tc.second}
			c.begin(second, time.Now())
			second.Attempts = 1 // no limit refuses a retry
			c.start(second, time.Now())
			time.Sleep(3 * heldAfter)
			n.mu.Lock()
			defer n.mu.Unlock()
			if len(shared.lanes.links) > 0 {
				t.Error("it opened a lane")
			}
		})
	}
}
