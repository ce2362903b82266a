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
	"github.com/harrowgate/tappet/internal/resp"
)

// Relays returns front.Config.NewRelay for a cluster address.
func Relays(logins *Logins, log *slog.Logger) func(wake func()) front.Relay {
	return relays(logins, func() string { return "" }, nil, log)
}

func relays(logins *Logins, trouble func() string, tallying *front.Tallying, log *slog.Logger) func(wake func()) front.Relay {
	shared := &address{
		logins: logins, trouble: trouble, tallying: tallying, room: semaphore.NewWeighted(returnedBytesMax),
		log: log, warnOfLoss: rate.Sometimes{Interval: time.Second}, warnOfAside: rate.Sometimes{Interval: time.Second},
	}
	return func(wake func()) front.Relay {
		return &forwarder{address: shared, wake: wake, streams: map[streamID]*stream{}}
	}
}

// Forward is part of front.Relay.
func (s *forwarder) Forward(requests []*group.Request) {
	if len(requests)+len(s.streams) > 0 {
		s.turn(requests)
	}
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
