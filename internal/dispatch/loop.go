package dispatch

import (
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// A forwarder's loops fill its cores, so a link's goroutines would wait for one behind them, and each call would cross between cores four times.
// So each loop has a twin of every link that it uses, which it reads and writes by itself. The twin's goroutines do only what must wait:
// connecting, long requests and replies, and a node that is slow to read. See journal/the-proxy-within-10-ms.md.

const (
	// LoopsMax is how many loops may share a client.
	LoopsMax = 8
	// twinsMax bounds the files that one loop's twins take, for all its clients together. Beyond it, the loop shares the links themselves.
	twinsMax = 32
	// neglectedAfter is how long a twin waits for a loop that may be held up. Its goroutines then step in, well before the node would seem to have stalled.
	neglectedAfter = stallAfter / 3
)

// A Line is a connection that a loop watches, as package poll makes it.
type Line interface {
	net.Conn
	WriteAtOnce([]byte) (sent int)
	AwaitInput()
	Recheck()
	Done() <-chan struct{}
}

// A Loop is a goroutine that starts calls with GoAll, and calls Read and Write in each of its turns.
type Loop struct {
	// Index is below Count, which is that of all the loops that use the same clients.
	Index, Count int
	// Watch is poll.Lines.Take.
	Watch func(_ net.Conn, ready func()) (Line, error)

	twins   atomic.Int64 // So many have a place.
	arrived []*tap       // These may have input.
	holding []*link      // These may have calls that are gathering.
}

// twinFor returns the link that the calls of a loop should take in place of this one.
func (l *link) twinFor(loop *Loop) *link {
	if loop == nil || l.lanes.spanning {
		return l
	}
	place := &l.twins[loop.Index]
	if place.Load() == nil {
		l.node.mu.Lock()
		if place.Load() == nil {
			place.Store(l.node.newLink(&link{lanes: l.lanes, loop: loop}))
		}
		l.node.mu.Unlock()
	}
	twin := place.Load()
	if !twin.hasPlace.Load() {
		if loop.twins.Load() >= twinsMax {
			return l
		}
		if !twin.hasPlace.Swap(true) {
			loop.twins.Add(1)
		}
	}
	return twin
}

// leavePlace is for a link that has no connection, and needs none.
func (l *link) leavePlace() {
	if l.hasPlace.Swap(false) {
		l.loop.twins.Add(-1)
	}
}

// hold is queue for a twin's own loop.
func (l *link) hold(calls []*Call) {
	if l.add(calls); !l.isHolding {
		l.isHolding, l.loop.holding = true, append(l.loop.holding, l)
	}
}

// Read ends the calls whose replies have come. It reports whether more may be waiting.
func (loop *Loop) Read() (more bool) {
	loop.arrived = slices.DeleteFunc(loop.arrived, func(t *tap) bool {
		t.hasArrived = t.readOnLoop()
		return !t.hasArrived
	})
	return len(loop.arrived) > 0
}

// Write sends the calls that have gathered for long enough. If it holds others back, the loop must take another turn within about a millisecond.
// One that is behind has left other work for its next turn.
func (loop *Loop) Write(isBehind bool) (holds bool) {
	loop.holding = slices.DeleteFunc(loop.holding, func(l *link) bool {
		if l.isHolding = l.gather(time.Now(), isBehind) > 0; !l.isHolding {
			l.writeOrWake()
		}
		return !l.isHolding
	})
	return len(loop.holding) > 0
}

// checkNeglect is for the patrol, and needs l.mu.
func (l *link) checkNeglect(now time.Time) {
	if l.conn == nil || l.conn.tap == nil {
		return
	}
	if l.unsent.len() > 0 && now.Sub(l.usedAt) > neglectedAfter {
		signal(l.wake)
	}
	if l.pace.silence > neglectedAfter {
		l.conn.tap.line.Recheck()
		signal(l.conn.tap.wake)
	}
}
