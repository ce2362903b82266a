package pace

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
)

const ms = time.Millisecond

// A node has a clock that moves by what its requests take, and by a millisecond between turns.
type node struct {
	*Pacer
	clock        time.Duration
	costs        map[*group.Request]time.Duration
	ran, refused []*group.Request
}

func newNode() *node {
	n := &node{costs: map[*group.Request]time.Duration{}}
	n.Pacer = New(n)
	return n
}

func (n *node) Run(req *group.Request) {
	req.Took = n.costs[req]
	n.clock += req.Took
	n.ran = append(n.ran, req)
}

func (n *node) RunSideBySide(requests []*group.Request) []*group.Request { return requests }

func (n *node) Refuse(req *group.Request) { n.refused = append(n.refused, req) }

func (n *node) pipeline(session uint64, length int, cost time.Duration) (requests []*group.Request) {
	for range length {
		req := &group.Request{Session: session}
		requests, n.costs[req] = append(requests, req), cost
	}
	return requests
}

func (n *node) turn(arrived ...*group.Request) (took time.Duration) {
	n.clock += ms
	start := n.clock
	n.Begin(start)
	for _, req := range arrived {
		n.Submit(req)
	}
	n.Flush()
	return n.clock - start
}

func TestALongPipelineIsSpreadOverTurnsInOrder(t *testing.T) {
	n := newNode()
	requests := slices.Concat(n.pipeline(1, 100, ms), n.pipeline(1, 1, 50*ms), n.pipeline(1, 100, 0))
	if took := n.turn(requests...); took != TurnTime || n.Due() > n.clock {
		t.Fatalf("the turn took %v, and the next is due at %v", took, n.Due())
	}
	for range 200 {
		n.turn()
	}
	if !slices.Equal(n.ran, requests) || len(n.lanes)+len(n.bySession) > 0 {
		t.Errorf("%d of %d ran, perhaps out of order, and %d lanes are left", len(n.ran), len(requests), len(n.lanes))
	}
}

func TestAFloodOfSlowRequestsLeavesHalfOfTheTimeToOthers(t *testing.T) {
	n := newNode()
	var flood []*group.Request
	for session := range uint64(3) {
		flood = append(flood, n.pipeline(2+session, 100, 100*ms)...)
	}
	busy := n.turn(flood...)
	for n.clock < 2*group.WaitedMax+memory {
		quick := n.pipeline(1, 1, 0)[0]
		took := n.turn(quick)
		busy += took
		if took > 100*ms || n.clock > 400*ms && !slices.Contains(n.ran, quick) {
			t.Fatalf("a turn took %v, or left a quick request waiting", took)
		}
	}
	// Each connection's first slow request comes as a surprise.
	if busy > group.WaitedMax/2+3*100*ms || len(n.refused) != len(flood)-int(busy/(100*ms)) || len(n.lanes) > 0 {
		t.Errorf("the flood took %v, %d were refused, and %d lanes are left", busy, len(n.refused), len(n.lanes))
	}
}

// On a starved node, a request holds up its turn for much longer than it reports.
func TestARestGoesByTheRealLengthOfTheTurn(t *testing.T) {
	n := newNode()
	n.turn(n.pipeline(1, 2, 30*ms)...)
	n.clock += 100 * ms
	for ended := n.clock; n.clock < ended+130*ms; n.turn() {
		if len(n.ran) > 1 {
			t.Fatalf("the next slow request ran within %v", n.clock-ended)
		}
	}
}

type usuallyTakes struct {
	command.Script
	usual time.Duration
}

func (usuallyTakes) SHA() string                { return "" }
func (usuallyTakes) Source() string             { return "" }
func (s usuallyTakes) UsualTime() time.Duration { return s.usual }

func TestAQuickScriptThatLostItsCoreBeginsNoRest(t *testing.T) {
	for _, c := range []struct {
		usual, took time.Duration
		rests       bool
	}{{ms, 15 * ms, false}, {10 * ms, 15 * ms, true}, {ms, 50 * ms, true}} {
		n := newNode()
		req := n.pipeline(1, 1, c.took)[0]
		if err := req.Attach(usuallyTakes{usual: c.usual}); err != nil {
			t.Fatal(err)
		}
		n.turn(req)
		if n.turn(); n.Idle() == c.rests {
			t.Errorf("it is not so for %+v", c)
		}
	}
}

// B2032.
func TestACallerForWhomASlowScriptIsQuickGoesBeforeNewcomers(t *testing.T) {
	n := newNode()
	call := func(session uint64, cost time.Duration) *group.Request {
		req := n.pipeline(session, 1, cost)[0]
		if err := req.Attach(usuallyTakes{usual: 100 * ms}); err != nil {
			t.Fatal(err)
		}
		return req
	}
	first, second := call(1, 0), call(1, 0)
	for n.turn(call(2, 100*ms), first); !slices.Contains(n.ran, first); {
		n.turn()
	}
	n.turn(call(3, 100*ms), call(4, 100*ms), call(5, 100*ms))
	before := len(n.ran)
	for n.turn(second); !slices.Contains(n.ran, second); {
		n.turn()
	}
	if passed := slices.Index(n.ran, second) - before; passed > 0 {
		t.Errorf("it waited for %d more slow requests", passed)
	}
}
