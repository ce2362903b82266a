package dispatch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/resp"
)

// vigilPace is how often a node is pinged while calls are blocked there.
const vigilPace = 200 * time.Millisecond

// A vigil looks after the tries at one node. Their own connections are silent whether the node is well or not. So it
// pings the node for all of them, which has the patrol ask for routes if it fails, and ends those that belong elsewhere.
type vigil struct {
	mu      sync.Mutex
	tries   map[*Call]context.CancelFunc
	idle    []idleConnection // The oldest is first.
	running bool
}

type idleConnection struct {
	*connection
	since time.Time
}

// begin returns the context of a try, and a function to call when that is over.
func (v *vigil) begin(n *node, call *Call) (_ context.Context, end func()) {
	c := n.client
	ctx, cancel := context.WithTimeout(c.ctx, min(time.Until(call.state.Deadline()), resp.TryMax+c.options.AttemptTimeout))
	disarm := context.AfterFunc(cmp.Or(call.ctx, context.Background()), cancel)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.start(n)
	v.tries[call] = cancel
	return ctx, func() {
		disarm()
		cancel()
		v.mu.Lock()
		defer v.mu.Unlock()
		delete(v.tries, call)
	}
}

// start needs v.mu.
func (v *vigil) start(n *node) {
	if !v.running {
		v.running, v.tries = true, map[*Call]context.CancelFunc{}
		go v.run(n)
	}
}

// connection returns one that no other call uses.
func (v *vigil) connection(ctx context.Context, n *node) (*connection, error) {
	v.mu.Lock()
	last := len(v.idle) - 1
	if last < 0 {
		v.mu.Unlock()
		n.client.giveUpSpare()
		return n.client.connect(ctx, n.addr, n.client.cluster)
	}
	defer v.mu.Unlock()
	conn := v.idle[last].connection
	v.idle = slices.Delete(v.idle, last, last+1)
	return conn, nil
}

// keep takes back a connection for a later try.
func (v *vigil) keep(n *node, conn *connection) {
	if conn.spent {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.start(n)
	v.idle = append(v.idle, idleConnection{conn, time.Now()})
}

// closeIdle closes the connections that have not been used since the given time.
func (v *vigil) closeIdle(since time.Time) { v.closeIdleBeyond(0, since) }

// sparesMax bounds the idle connections that are kept for over a vigilPace. Each takes a file that no limit counts.
const sparesMax = 32

// giveUpSpare closes an idle connection for one that is about to be made, unless few are idle at all nodes together.
// Otherwise waits that move from queue to queue would each hold a file for every leader.
func (c *Client) giveUpSpare() {
	var fullest *vigil
	var most, all int
	for _, n := range c.routes.known() {
		n.vigil.mu.Lock()
		idle := len(n.vigil.idle)
		n.vigil.mu.Unlock()
		if all += idle; idle > most {
			fullest, most = &n.vigil, idle
		}
	}
	if all <= 2*sparesMax {
		return
	}
	fullest.mu.Lock()
	defer fullest.mu.Unlock()
	if len(fullest.idle) > 0 {
		fullest.closeOldest()
	}
}

// closeOldest needs v.mu.
func (v *vigil) closeOldest() {
	go v.idle[0].Close() // Closing TLS writes, and so may block.
	v.idle[0], v.idle = idleConnection{}, v.idle[1:]
}

func (v *vigil) closeIdleBeyond(kept int, since time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for len(v.idle) > kept && !v.idle[0].since.After(since) {
		v.closeOldest()
	}
}

// run lasts for as long as there are tries or connections.
func (v *vigil) run(n *node) {
	var unanswered atomic.Int64 // pings, in a row
	for running := true; running; {
		if pause.For(n.client.ctx, vigilPace) {
			v.closeIdle(time.Now().Add(-staleAfter)) // A firewall may have forgotten an older one.
			v.closeIdleBeyond(sparesMax, time.Now().Add(-vigilPace))
		} else {
			v.closeIdle(time.Now())
		}
		var pings bool
		pings, running = v.review(n)
		if !pings || n.client.closed.Load() {
			continue
		}
		if time.Duration(unanswered.Add(1))*vigilPace > detourAfter {
			n.client.routes.stranded(n)
		}
		n.probeLink().ask(time.Now(), func(_ *Reply, err error) {
			if err == nil {
				unanswered.Store(0)
			}
		}, "PING")
	}
}

// review ends the tries that belong elsewhere, and reports whether the node is to be pinged.
func (v *vigil) review(n *node) (pings, running bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if n.inDoubt(time.Now()) {
		for call, cancel := range v.tries {
			if n.client.routes.target(call) != n {
				cancel()
			}
		}
	}
	pings = len(v.tries) > 0
	v.running = pings || len(v.idle) > 0
	return pings, v.running
}
