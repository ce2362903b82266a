// Package forward is the plain address, both in a node and as `tappet proxy`. It shows a whole cluster as one standalone Redis.
//
// Package front speaks to its clients, and package dispatch speaks to the leaders, with its routes, tokens and retries.
// Between the two, this package keeps each connection's order, and says truthfully what became of a request:
//
//	front -> stream -> dispatch -> the leader's cluster address
//	  ^                  |
//	  +----- answer <----+
//
// The rules are in spec/effects.murphi.
package forward

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/poll"
)

// returnedBytesMax bounds the large replies that have come back and wait for a turn. Beyond it, no more are read.
const returnedBytesMax = 32 << 20

// A Server serves one plain address.
type Server struct {
	*front.Server
	pollers  poll.Pollers
	logins   *Logins
	tallying *front.Tallying
}

// An address is what the forwarders of one address share.
type address struct {
	logins   *Logins
	trouble  func() string
	tallying *front.Tallying
	room     *semaphore.Weighted // It counts returnedBytesMax.

	log                     *slog.Logger
	warnOfLoss, warnOfAside rate.Sometimes
	undelivered             atomic.Uint64
	withdrawalBytes         atomic.Int64
}

// A forwarder sends the requests of one loop. Only that loop touches it, but for the fields below mu.
type forwarder struct {
	*address
	wake func() // It asks for a turn.

	streams      map[streamID]*stream // Each has a batch on its way.
	unordered    streamID             // This is the last id given to a request that minds no order.
	spare, ready []*stream            // Every turn reuses these.
	ended        []*group.Request
	leaving      []*dispatch.Call
	sender       front.Credentials // All that are leaving are this user's.

	mu       sync.Mutex
	returned []*stream // Their batches have ended.
}

// New returns a server with so many loops, for a configuration that has Plain set. It fills in Pollers, NewRelay, Plain.Forward and Plain.AskLeaders.
func New(config front.Config, loops int, logins *Logins) (*Server, error) {
	pollers, err := poll.NewPollers(loops, front.TurnPace)
	if err != nil {
		return nil, err
	}
	config.Pollers, config.NewRelay = pollers, relays(logins, config.Plain.Trouble, config.Plain.Tallying, cmp.Or(config.Log, slog.Default()))
	config.Plain.Forward, config.Plain.AskLeaders = logins.forward, logins.askLeaders
	logins.server.Store(front.New(config))
	return &Server{logins.server.Load(), pollers, logins, config.Plain.Tallying}, nil
}

// Serve serves a TCP listener until ctx ends. It then answers the commands that it has taken, and closes the logins.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer s.pollers.Close()
	defer s.RunWithRelays()()
	defer s.logins.Close()
	if s.tallying != nil {
		var settling sync.WaitGroup
		serving, stop := context.WithCancel(context.Background())
		settling.Go(func() { s.keepSettling(serving) })
		defer settling.Wait()
		defer stop()
	}
	return s.Server.Serve(ctx, listener)
}

// turn passes on the answers that have come back, and sends what may go now. It queues all the
// new requests first, so that those of one pipeline leave as one batch.
func (s *forwarder) turn(requests []*group.Request) {
	s.mu.Lock()
	returned := s.returned
	s.returned = s.spare
	s.mu.Unlock()
	ready := s.ready[:0]
	for i, st := range returned {
		warmToSettle(returned[i:])
		isCopy := st.inquiry != nil
		if isCopy && st.resumes() {
			continue
		}
		if st.settle(isCopy); len(st.Queue) == 0 {
			st.close()
		} else {
			ready = append(ready, st)
		}
	}
	clear(returned)

	trouble, now := s.trouble(), time.Now()
	for _, req := range requests {
		if trouble != "" && !senderOf(req).WaitsOutTrouble() {
			senderOf(req).Refuse(trouble)
			s.ended = append(s.ended, req)
			continue
		}
		id := s.streamOf(req)
		st := s.streams[id]
		if st == nil {
			st = s.open(id)
			ready = append(ready, st)
		}
		deadline, patience := senderOf(req).Deadline()
		st.Queue = append(st.Queue, queued{req, now, deadline, patience})
	}
	if len(s.ended) > 0 {
		group.DeliverAll(s.ended)
		clear(s.ended)
		s.ended = s.ended[:0]
	}

	for _, st := range ready {
		st.sendNext()
	}
	s.flush()
	clear(ready)
	s.spare, s.ready = returned[:0], ready
}

// send adds a call to those that leave at the end of the turn. The calls of one user leave together, as long as no other's come between.
func (s *forwarder) send(who *front.Credentials, call *dispatch.Call) {
	if *who != s.sender {
		s.flush()
		s.sender = *who
	}
	s.leaving = append(s.leaving, call)
}

func (s *forwarder) flush() {
	if len(s.leaving) > 0 {
		s.logins.start(s.sender, s.leaving...)
		clear(s.leaving)
		s.leaving = s.leaving[:0]
	}
}

// giveBack hands the loop a stream whose batch has ended. It may be called from any goroutine.
func (s *forwarder) giveBack(st *stream) {
	s.mu.Lock()
	s.returned = append(s.returned, st)
	first := len(s.returned) == 1
	s.mu.Unlock()
	if first {
		s.wake()
	}
}
