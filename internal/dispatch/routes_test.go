package dispatch

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// halfOf gives the group, of two, that a fake node's GET is for.
func halfOf(command string) int {
	return int(placement.Slot([]byte(strings.TrimPrefix(command, "GET ")))) / (placement.Slots / 2)
}

// Two nodes have swapped their groups, and whoever is asked has not heard, as on the small side of a split.
func TestOneRedirectionDoesForAGroupThoughTheSlotsAreStale(t *testing.T) {
	var f atomic.Pointer[fakeCluster]
	f.Store(startFake(t, 2, func(node int, command string) string {
		if halfOf(command) == node {
			return "-MOVED 0 " + f.Load().addrs[1-node]
		}
		return "$-1"
	}))
	f.Load().view.Store(&[]int{0, 1})
	c := f.Load().dial(t, Options{Timeout: 20 * time.Second})
	const calls = 200
	redirected := 0
	for i := range calls {
		redirected += c.do(t.Context(), get(fmt.Sprint(i))).Attempts - 1
		time.Sleep(time.Millisecond)
	}
	if redirected > calls/10 { // two, and a few for each time that a busy machine makes a node look stalled
		t.Errorf("%d calls were redirected %d times", calls, redirected)
	}
}

func TestSlotsThatAreBeingDividedAreFollowedOneByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &routes{}
		r.init(&Client{options: Options{Addrs: []string{"giver:1", "taker:1"}}})
		giver, taker := r.nodes[0], r.nodes[1]
		r.assign(giver, 0, 99, time.Now())
		r.moved(giver, 99, "99 taker:1")
		r.moved(taker, 0, "0 giver:1")
		r.moved(giver, 99, "99 taker:1")
		if r.leader(99) != taker || r.leader(1) != giver {
			t.Errorf("slot 99 goes to %s, and slot 1 to %s", r.leader(99).addr, r.leader(1).addr)
		}
	})
}

// Package client tests which commands only read.
func TestAReadNeverSharesALinkWithAWrite(t *testing.T) {
	c := startFake(t, 1, inTurn(goSilent)).dial(t, Options{})
	linkOf := func(p Payload, spans bool) *link {
		call := &Call{Command: p}
		call.state.Spans = spans
		return c.routes.leader(0).linkFor(call, time.Now())
	}
	for _, spans := range [][2]bool{{false, false}, {false, true}, {true, false}, {true, true}} {
		if r, w := linkOf(read, spans[0]), linkOf(write, spans[1]); r == w || r.lanes == w.lanes {
			t.Errorf("a read could wait behind a write, if they span slots so: %v", spans)
		}
	}
}
