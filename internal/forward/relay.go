package forward

import (
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/resp"
)

// NewRelay returns a forwarder that runs on the loop of a cluster address, which has the given poller. It serves no port of its own.
func NewRelay(poller *poll.Poller, logins *Logins) front.Relay {
	return newForwarder(poller.Wake, logins, func() string { return "" })
}

func newForwarder(wake func(), logins *Logins, trouble func() string) *Server {
	return &Server{wake: wake, logins: logins, trouble: trouble, streams: map[streamID]*stream{}, room: semaphore.NewWeighted(returnedBytesMax)}
}

// Forward is part of front.Relay.
func (s *Server) Forward(requests []*group.Request) {
	if len(requests)+len(s.streams) > 0 {
		s.turn(requests, group.DeliverAll)
	}
}

// ReportLoss is part of front.Relay.
func (s *Server) ReportLoss(who front.Credentials, slot uint16) {
	losses, _ := s.logins.losses.LoadOrStore(who, new(client.Losses))
	losses.(*client.Losses).Report(s.logins.ctx, slot, func(call *client.Call) { s.logins.start(who, call) })
}

// Listen is part of front.Relay. The listener lasts until the logins are closed.
func (s *Server) Listen(who front.Credentials, to resp.Recipient) front.Listener {
	return client.NewListener(s.logins.ctx, func() (*client.Client, error) { return s.logins.await(who, time.Now().Add(patience)) }, to)
}
