// Package forward is the plain address, both in a node and as `tappet proxy`. It shows a whole cluster as one standalone Redis.
//
// Package front speaks to its clients, and package client speaks to the leaders, with its routes, tokens and retries.
// Between the two, this package keeps each connection's order, and says truthfully what became of a request:
//
//	front -> stream -> client -> the leader's cluster address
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
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/poll"
)

// returnedBytesMax bounds the large replies that have come back and wait for a turn. Beyond it, no more are read.
const returnedBytesMax = 32 << 20

// A Server serves one plain address. Its front has one thread, and its turns have another, which alone touches all but the fields below mu.
type Server struct {
	*front.Server
	poller  *poll.Poller
	woken   chan struct{}
	wake    func() // It asks for a turn.
	logins  *Logins
	trouble func() string

	log        *slog.Logger
	warnOfLoss rate.Sometimes

	streams      map[streamID]*stream // Each has a batch on its way.
	unordered    streamID             // This is the last id given to a request that minds no order.
	spare, ready []*stream            // Every turn reuses these.
	ended        []*group.Request
	scripts      scriptRoutes
	leaving      []*client.Call
	sender       front.Credentials // All that are leaving are this user's.

	room     *semaphore.Weighted // It counts returnedBytesMax.
	mu       sync.Mutex
	returned []*stream // Their batches have ended.
}

// New returns a server for a configuration that has Plain set. It fills in the Poller, the Relay, Plain.Forward and Plain.AskLeaders.
func New(config front.Config, logins *Logins) (*Server, error) {
	poller, err := poll.New(front.TurnPace)
	if err != nil {
		return nil, err
	}
	woken := make(chan struct{}, 1)
	s := newForwarder(func() {
		select {
		case woken <- struct{}{}:
		default:
		}
	}, logins, config.Plain.Trouble, cmp.Or(config.Log, slog.Default()))
	s.poller, s.woken = poller, woken
	config.Poller, config.Relay, config.Plain.Forward, config.Plain.AskLeaders = poller, s, logins.forward, logins.askLeaders
	s.Server = front.New(config)
	return s, nil
}

// Serve serves a TCP listener until ctx ends. It then answers the commands that it has taken, and closes the logins.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer s.poller.Close()
	exchange, endFront := s.RunWithExchange()
	defer endFront()
	exchange.Open(s.wake)
	served := make(chan struct{})
	defer func() { served <- struct{}{} }()
	go func() {
		for {
			select {
			case <-s.woken:
				s.turn(exchange.Take(), exchange.Answer)
			case <-served:
				return
			}
		}
	}()
	defer s.logins.Close()
	return s.Server.Serve(ctx, listener)
}

// turn passes on the answers that have come back, and sends what may go now. It queues all the
// new requests first, so that those of one pipeline leave as one batch.
func (s *Server) turn(requests []*group.Request, deliver func([]*group.Request)) {
	s.mu.Lock()
	returned := s.returned
	s.returned = s.spare
	s.mu.Unlock()
	ready := s.ready[:0]
	for i, st := range returned {
		warmToSettle(returned[i:])
		if st.settle(); len(st.Queue) == 0 {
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
		deliver(s.ended)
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
func (s *Server) send(who *front.Credentials, call *client.Call) {
	if *who != s.sender {
		s.flush()
		s.sender = *who
	}
	s.leaving = append(s.leaving, call)
}

func (s *Server) flush() {
	if len(s.leaving) > 0 {
		s.logins.start(s.sender, s.leaving...)
		clear(s.leaving)
		s.leaving = s.leaving[:0]
	}
}

// giveBack hands the loop a stream whose batch has ended. It may be called from any goroutine.
func (s *Server) giveBack(st *stream) {
	s.mu.Lock()
	s.returned = append(s.returned, st)
	first := len(s.returned) == 1
	s.mu.Unlock()
	if first {
		s.wake()
	}
}
