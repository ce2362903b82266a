package forward

import (
	"context"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/listen"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/resp"
)

// Relays returns front.Config.NewRelay for a cluster address.
func Relays(logins *Logins, log *slog.Logger) func(*poll.Poller) front.Relay {
	shared := newAddress(logins, func() string { return "" }, nil, log)
	return func(p *poll.Poller) front.Relay { return shared.newForwarder(p) }
}

func newAddress(logins *Logins, trouble func() string, tallying *front.Tallying, log *slog.Logger) *address {
	return &address{
		logins: logins, trouble: trouble, tallying: tallying, room: semaphore.NewWeighted(returnedBytesMax),
		log: log, warnOfLoss: rate.Sometimes{Interval: time.Second}, warnOfAside: rate.Sometimes{Interval: time.Second},
	}
}

func (a *address) newForwarder(p *poll.Poller) *forwarder {
	return &forwarder{address: a, wake: p.Wake, streams: map[streamID]*stream{}}
}

const _ = uint(dispatch.LoopsMax - front.LoopsMax) // Each loop needs a place for its twins.

// useLines has the loop read and write its own connections to the leaders. It is one of so many.
func (s *forwarder) useLines(lines *poll.Lines, index, count int) {
	s.lines, s.loop = lines, &dispatch.Loop{Index: index, Count: count, Watch: func(conn net.Conn, ready func()) (dispatch.Line, error) {
		return lines.Take(conn, ready)
	}}
}

// Forward is part of front.Relay.
func (s *forwarder) Forward(requests []*group.Request, isBehind bool) (holds bool) {
	if s.loop != nil {
		if s.lines.Tend(); s.loop.Read() {
			s.wake()
		}
	}
	if len(requests)+len(s.streams) > 0 {
		s.turn(requests)
	}
	return s.loop != nil && s.loop.Write(isBehind)
}

// PassOn is part of front.Relay.
func (s *forwarder) PassOn(who front.Credentials, outbox resp.Outbox, deadline time.Time, done func(settled bool)) {
	if c := s.logins.known(who); c != nil {
		c.PassOn(outbox, deadline, done)
		return
	}
	go func() {
		if c, err := s.logins.await(who, deadline); err != nil {
			done(false)
		} else {
			c.PassOn(outbox, deadline, done)
		}
	}()
}

// Ask is part of front.Relay.
func (s *forwarder) Ask(who front.Credentials, b *resp.Batch, deadline time.Time) error {
	return s.logins.forward(who, b, deadline)
}

// Listen is part of front.Relay. The listener lasts until the logins are closed.
func (s *forwarder) Listen(who front.Credentials, to listen.Recipient, silenceMax time.Duration) *listen.Listener {
	return listen.New(s.logins.ctx, reach{s.logins, who}, to, silenceMax)
}

// known returns a user's client, or nil while there is none.
func (l *Logins) known(who front.Credentials) *dispatch.Client {
	stored, _ := l.clients.Load(who)
	c, _ := stored.(*dispatch.Client)
	return c
}

// reach is the cluster as one user's listener sees it.
type reach struct {
	*Logins
	who front.Credentials
}

func (r reach) Ask(b *resp.Batch, deadline time.Time, done func(pubsub.Node, error)) {
	r.start(r.who, &dispatch.Call{Batch: b, Deadline: deadline, Finished: func(call *dispatch.Call) {
		var by pubsub.Node
		if call.Outcome == dispatch.Done {
			by.Addr, by.Plain, by.WayRound = call.AnsweredBy()
		}
		done(by, call.Err)
	}})
}

func (r reach) RangeOf(slot uint16) placement.SlotRange {
	if c := r.known(r.who); c != nil {
		return c.RangeOf(slot)
	}
	return placement.SlotRange{Last: placement.Slots - 1}
}

func (r reach) Nodes() (nodes []pubsub.Node) {
	if c := r.known(r.who); c != nil {
		for _, addr := range c.ClusterAddrs() {
			nodes = append(nodes, pubsub.Node{Addr: addr})
		}
	}
	return nodes
}

func (r reach) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := r.await(r.who, time.Now().Add(pubsub.ConfirmWithin))
	if err != nil {
		return nil, err
	}
	return c.Connect(ctx, addr)
}
