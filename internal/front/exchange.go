package front

import (
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
)

// exchangeWorkMax bounds the work that waits in an Exchange, going by what clients were charged for it. The store serves
// in order of arrival, so any backlog must stay with the connections, where whoever has had least goes first.
// With twice as much, a turn's requests no longer fit the cache, and a node that has fallen behind gets slower.
const exchangeWorkMax = 750 * time.Microsecond

// An Exchange lies between a server's loop and a store that runs on another thread. Requests cross it in lists,
// and come back so once they are answered. Each side takes its lock about twice in a turn, however many there are.
type Exchange struct {
	loop *loop

	mu                 sync.Mutex
	wakeStore          func() // It is nil while the exchange is closed.
	requests, answered []*group.Request
	work               time.Duration // This is what the requests were charged.

	delivering []*group.Request // Only the loop uses this,
	owed       time.Duration    // and this, which is loop.owed as of the last trade.
	taken      []*group.Request // Only the store uses this.
}

// RunWithExchange runs the server's loop until end is called. While the exchange is not open, every request is answered Busy.
func (s *Server) RunWithExchange() (x *Exchange, end func()) {
	x = &Exchange{loop: s.loop}
	return x, s.loop.run(x.trade)
}

// trade leaves requests for the store, and delivers the answers that it has left.
func (x *Exchange) trade(requests []*group.Request) (hasRoom bool) {
	x.mu.Lock()
	wakeStore := x.wakeStore
	if len(requests) > 0 {
		x.requests = append(x.requests, requests...)
		x.work += x.loop.owed - x.owed
	}
	if wakeStore == nil {
		x.refuseAll()
	}
	x.delivering, x.answered = x.answered, x.delivering[:0]
	x.owed, hasRoom = x.loop.owed, x.work < exchangeWorkMax
	x.mu.Unlock()

	if len(requests) > 0 && wakeStore != nil {
		wakeStore()
	}
	group.DeliverAll(x.delivering)
	clear(x.delivering)
	return hasRoom
}

func (x *Exchange) refuseAll() {
	for _, req := range x.requests {
		req.End(group.Busy, 0)
	}
	x.answered, x.requests, x.work = append(x.answered, x.requests...), nil, 0
}

// Open has requests wait for Take from now on. The exchange calls wake whenever there are new ones.
func (x *Exchange) Open(wake func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.wakeStore = wake
}

// Take returns the requests that have come since the last call. The slice is valid until the next.
func (x *Exchange) Take() []*group.Request {
	clear(x.taken)
	x.mu.Lock()
	wasFull := x.work >= exchangeWorkMax
	x.taken, x.requests, x.work = x.requests, x.taken[:0], 0
	x.mu.Unlock()
	if wasFull {
		x.loop.poller.Wake()
	}
	return x.taken
}

// Answer has requests that have ended delivered in order, on the server's loop. It does not keep the slice.
func (x *Exchange) Answer(ended []*group.Request) {
	x.mu.Lock()
	x.answered = append(x.answered, ended...)
	x.mu.Unlock()
	x.loop.poller.Wake()
}

// Close undoes Open. The store must have answered all that it has taken.
func (x *Exchange) Close() {
	x.mu.Lock()
	x.wakeStore = nil
	x.refuseAll()
	x.mu.Unlock()
	x.loop.poller.Wake()
}
