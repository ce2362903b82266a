package front

import (
	"math"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
)

// exchangeWorkMax bounds the work that waits in an Exchange, going by what clients were charged for it. The store serves
// in order of arrival, so any backlog must stay with the connections, where whoever has had least goes first.
// With twice as much, a turn's requests no longer fit the cache, and a node that has fallen behind gets slower.
const exchangeWorkMax = 750 * time.Microsecond

// An Exchange lies between a server's loops and a store that runs on another thread. Requests cross it in lists,
// and come back so once they are answered. Each thread takes its lock about twice in a turn, however many there are.
type Exchange struct {
	desks []*desk

	mu          sync.Mutex
	wakeStore   func() // It is nil while the exchange is closed.
	requests    []*group.Request
	work        time.Duration // This is what the requests were charged.
	requestsMax int
	timer       timer

	taken []*group.Request // Only the store uses this.
}

// A desk is one loop's side of an Exchange.
type desk struct {
	loop *loop

	// The exchange's lock guards these.
	answered           []*group.Request
	hasLeft, hasNoRoom bool // Since the last Take, it has left requests, and it has been told to wait.

	delivering []*group.Request // Only the loop uses this,
	owed       time.Duration    // and this, which is loop.owed as of the last trade.
}

// RunWithExchange runs the server's loops until end is called. While the exchange is not open, every request is answered Busy.
func (s *Server) RunWithExchange() (x *Exchange, end func()) {
	x = &Exchange{requestsMax: math.MaxInt, timer: newTimer(s.started)}
	for _, l := range s.loops {
		x.desks = append(x.desks, &desk{loop: l})
	}
	return x, s.run(func(l *loop, requests []*group.Request) bool { return x.trade(x.desks[l.index], requests) })
}

// trade leaves requests for the store, and delivers the answers that it has left. Every loop has room for one turn's requests, so none can shut another out.
func (x *Exchange) trade(d *desk, requests []*group.Request) (hasRoom bool) {
	x.mu.Lock()
	wakeStore := x.wakeStore
	if wakeStore == nil {
		d.refuse(requests...)
	} else if len(requests) > 0 {
		x.requests, d.hasLeft = append(x.requests, requests...), true
		x.work += d.loop.owed - d.owed
		x.timer.leave(requests)
	}
	d.delivering, d.answered = d.answered, d.delivering[:0]
	d.owed, hasRoom = d.loop.owed, !d.hasLeft || x.work < exchangeWorkMax && len(x.requests) < x.requestsMax
	d.hasNoRoom = !hasRoom
	x.mu.Unlock()

	if len(requests) > 0 && wakeStore != nil {
		wakeStore()
	}
	group.DeliverAll(d.delivering)
	clear(d.delivering)
	return hasRoom
}

func (d *desk) refuse(requests ...*group.Request) {
	for _, req := range requests {
		req.End(group.Busy, 0)
	}
	d.answered = append(d.answered, requests...)
}

// deskOf gives the first loop the requests that have not come from a connection.
func (x *Exchange) deskOf(req *group.Request) *desk {
	if k, ok := req.Caller.(*call); ok {
		return x.desks[k.loopIndex]
	}
	return x.desks[0]
}

// Open has requests wait for Take from now on. The exchange calls wake whenever there are new ones.
func (x *Exchange) Open(wake func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.wakeStore = wake
}

// Limit ends a turn of the store. It has the loops take no more commands while so many requests wait. Each loop may pass that by what it takes in one turn.
func (x *Exchange) Limit(requests int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.requestsMax = requests
	x.timer.endTurn()
}

// Take returns the requests that have come since the last call. The slice is valid until the next.
func (x *Exchange) Take() []*group.Request {
	clear(x.taken)
	var waiting loopSet
	x.mu.Lock()
	x.taken, x.requests, x.work = x.requests, x.taken[:0], 0
	x.timer.beginTurn()
	for i, d := range x.desks {
		waiting[i], d.hasLeft, d.hasNoRoom = d.hasNoRoom, false, false
	}
	x.mu.Unlock()
	x.wake(waiting)
	return x.taken
}

// A loopSet goes by the loops' indexes.
type loopSet [LoopsMax]bool

func (x *Exchange) wake(loops loopSet) {
	for i, d := range x.desks {
		if loops[i] {
			d.loop.poller.Wake()
		}
	}
}

// Answer has requests that have ended delivered in order, each on the loop that it came from. It does not keep the slice.
func (x *Exchange) Answer(ended []*group.Request) {
	var answered loopSet
	x.mu.Lock()
	for _, req := range ended {
		d := x.deskOf(req)
		d.answered = append(d.answered, req)
		x.timer.answer(req)
	}
	for i, d := range x.desks {
		answered[i] = len(d.answered) > 0
	}
	x.mu.Unlock()
	x.wake(answered)
}

// Close undoes Open. The store must have answered all that it has taken.
func (x *Exchange) Close() {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, req := range x.requests {
		x.deskOf(req).refuse(req)
	}
	x.wakeStore, x.requests, x.work = nil, nil, 0
	for _, d := range x.desks {
		d.hasLeft = false
		d.loop.poller.Wake()
	}
}
