package front

import (
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
)

// exchangeWorkMax bounds the work that waits in an Exchange, going by what clients were charged for it. The store serves
// in order of arrival, so any backlog must stay with the connections, where whoever has had least goes first.
const exchangeWorkMax = 1500 * time.Microsecond

// An Exchange lies between a server's loop and a store that runs on another thread. Requests cross it in parcels,
// and so do their answers. Each side takes its lock about twice in a turn, however many there are.
type Exchange struct {
	loop *loop

	mu        sync.Mutex
	wakeStore func() // It is nil while the exchange is closed.
	requests  []*group.RequestParcel
	work      time.Duration // This is what those were charged.
	answers   []*group.AnswerParcel

	// Only the server's loop uses these.
	delivering []*group.AnswerParcel
	owed       time.Duration // This is loop.owed as of the last trade.

	store *storeSide
}

// Only the store's thread uses a storeSide.
type storeSide struct {
	unpacking []*group.RequestParcel
	taken     []*group.Request
	standIns  group.StandIns
}

var (
	requestParcels = sync.Pool{New: func() any { return new(group.RequestParcel) }}
	answerParcels  = sync.Pool{New: func() any { return new(group.AnswerParcel) }}
)

// RunWithExchange runs the server's loop until end is called. While the exchange is not open, every request is answered Busy.
func (s *Server) RunWithExchange() (x *Exchange, end func()) {
	x = &Exchange{loop: s.loop, store: new(storeSide)}
	return x, s.loop.run(x.trade)
}

// trade leaves requests for the store, and delivers the answers that it has left.
func (x *Exchange) trade(requests []*group.Request) (hasRoom bool) {
	sent := len(requests) == 0 || x.send(requests, x.loop.owed-x.owed)
	x.owed = x.loop.owed

	x.mu.Lock()
	x.delivering, x.answers = x.answers, x.delivering[:0]
	hasRoom = x.work < exchangeWorkMax
	x.mu.Unlock()
	for _, parcel := range x.delivering {
		parcel.Deliver()
		answerParcels.Put(parcel)
	}
	clear(x.delivering)

	if !sent {
		for _, req := range requests {
			req.TurnAway(group.Busy)
		}
	}
	return hasRoom
}

// send reports whether the exchange was open.
func (x *Exchange) send(requests []*group.Request, work time.Duration) bool {
	parcel := requestParcels.Get().(*group.RequestParcel)
	parcel.Pack(requests)
	x.mu.Lock()
	wakeStore := x.wakeStore
	if wakeStore == nil {
		x.mu.Unlock()
		return false
	}
	x.requests, x.work = append(x.requests, parcel), x.work+work
	x.mu.Unlock()
	wakeStore()
	return true
}

// Open has requests wait for Take from now on. The exchange calls wake whenever there are new ones.
func (x *Exchange) Open(wake func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.wakeStore = wake
}

// Take returns the requests that have come since the last call. The slice is valid until the next.
func (x *Exchange) Take() []*group.Request {
	s := x.store
	x.mu.Lock()
	wasFull := x.work >= exchangeWorkMax
	s.unpacking, x.requests, x.work = x.requests, s.unpacking[:0], 0
	x.mu.Unlock()
	if wasFull {
		x.loop.poller.Wake()
	}

	clear(s.taken)
	s.taken = s.taken[:0]
	for _, parcel := range s.unpacking {
		s.taken = parcel.Unpack(s.taken, &s.standIns)
		requestParcels.Put(parcel)
	}
	clear(s.unpacking)
	return s.taken
}

// Answer has requests that have ended delivered in order, on the server's loop. It does not keep the slice.
func (x *Exchange) Answer(ended []*group.Request) {
	parcel := answerParcels.Get().(*group.AnswerParcel)
	parcel.Pack(ended, &x.store.standIns)
	x.mu.Lock()
	x.answers = append(x.answers, parcel)
	x.mu.Unlock()
	x.loop.poller.Wake()
}

// Close undoes Open. The store must have answered all that it has taken.
func (x *Exchange) Close() {
	x.Open(nil)
	untaken := x.Take()
	for _, req := range untaken {
		req.End(group.Busy, 0)
	}
	x.Answer(untaken)
}
