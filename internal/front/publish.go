package front

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/front/audience"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/listen"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// A Relay is the part of a forwarder that publishing, blocking pops and FUNCTION need. Every loop has one, since any node takes any channel.
type Relay interface {
	// Forward sends requests to their leaders, and answers earlier ones. Its loop calls it in every turn.
	Forward([]*group.Request)
	// PassOn publishes the messages of a request that has run. It calls done from any goroutine. They are settled if each slot has logged them, or a gap.
	PassOn(who Credentials, outbox resp.Outbox, deadline time.Time, done func(settled bool))
	// Ask is Plain.Forward for a cluster address. Any goroutine may call it.
	Ask(who Credentials, _ *resp.Batch, deadline time.Time) error
	// Listen returns a listener that works under the given login.
	Listen(who Credentials, to listen.Recipient, silenceMax time.Duration) *listen.Listener
	// GiveBack runs the pushes that undo a pop whose reply no client got, however long that takes. It returns at once.
	GiveBack(who Credentials, pushes []command.Batch)
	// Undelivered counts the times that items could not go back to their keys, for all the loops of the address. Any goroutine may call it.
	Undelivered() uint64
}

// A route is a way by which a connection's messages reach their leaders. Each keeps its own order.
type route uint8

const (
	byItself  route = iota + 1 // It is a lone PUBLISH.
	inRequest                  // It is in a script or a transaction.
)

func routeOf(r *command.Row) route {
	switch {
	case r.Flags&command.Publishes != 0:
		return byItself
	case r.Flags&command.Scripted != 0 || isExec(r) || r.Name == "once":
		return inRequest
	}
	return 0
}

// changesRoute reports whether a command must wait for those before it, lest its messages overtake theirs.
func (c *conn) changesRoute(next route) bool {
	if c.inMulti() {
		next = inRequest
	}
	if c.route != 0 && c.route != next && c.head != nil {
		return true
	}
	c.route = next
	return false
}

// readyToPublish is for a call that may publish, and names so many keys. If nothing else decides its slot, its channel does, and counts
// as a key. A cluster address forwards a lone PUBLISH even to itself, so that its order does not depend on who leads.
func (k *call) readyToPublish(keys int) int {
	plain := k.conn.server.isPlain()
	k.Audience = k.conn.server.first().room.Receivers()
	switch {
	case k.Flags()&command.Scripted != 0 || k.HasToken() || k.version == resp.Exact:
		return keys
	case !k.Transaction:
		k.relayed = keys == 0 && !plain
	case keys > 0 || !plain || k.Database() != 0: // If it were relayed, it could wait for its other channels on the very connection that those need.
		return keys
	}
	k.Slot = k.ChannelSlot(&k.conn.loop.decodedArgs)
	return 1
}

// mayPublish does not go by the flags of the request, which the store may be changing (B621).
func (k *call) mayPublish() bool { return k.Audience != nil }

// sendMessages is for a call that is done, and has published on the channels of other slots. Those messages go to their leaders before
// the client has its reply, and so ahead of its next ones. It reports whether the reply has to wait for that here.
func (k *call) sendMessages() (waits bool) {
	var outbox resp.Outbox
	for _, batch := range command.RelaysFor(k.Reply.Messages, k.Reply.Origin) {
		outbox = outbox.With(batch.Slot, batch.Encoded())
	}
	if k.Reply.Messages = nil; k.version == resp.Exact { // The forwarder or Go client that sent it passes them on.
		k.text = outbox.Append(k.text)
		return false
	}
	c := k.conn
	k.bytes += len(outbox)
	c.hold(budget.Calls, len(outbox))
	if c.relays = append(c.relays, relay{k, outbox}); len(c.relays) == 1 {
		c.relayNext()
	}
	return true
}

// A relay is a call whose reply waits for its messages.
type relay struct {
	*call
	outbox resp.Outbox
}

// joinedOutboxBytesMax bounds the relays that go together.
const joinedOutboxBytesMax = 64 << 10

// relayNext sends the oldest relays. A connection has one lot on its way at a time, which keeps its messages in order.
// Each success puts off the deadline of the rest, so a pipeline lasts for as long as its messages are getting through.
func (c *conn) relayNext() {
	first, n := c.relays[0], 1
	outbox := first.outbox
	for ; n < len(c.relays) && len(outbox)+len(c.relays[n].outbox) <= joinedOutboxBytesMax && c.relays[n].credentials == first.credentials; n++ {
		outbox = append(outbox, c.relays[n].outbox...)
	}
	deadline := c.server.started.Add(c.rule.WaitsSince(max(first.arrived, c.relayedAt)) + min(c.patience(nil), UsualPatience))
	c.loop.relay.PassOn(*first.credentials, outbox, deadline, func(settled bool) {
		c.loop.soon(func() { c.endRelays(n, settled) })
	})
}

const errMessagesLate = "UNCERTAIN it has run, but its messages have not reached their channels in time, and may be published late"

func (c *conn) endRelays(n int, settled bool) {
	if c.loop.readClock(); settled {
		c.relayedAt = c.loop.now
	}
	ended := slices.Clone(c.relays[:n])
	if c.relays = slices.Delete(c.relays, 0, n); len(c.relays) > 0 {
		c.relayNext()
	} else {
		c.relays = nil
	}
	for _, r := range ended {
		if !settled {
			r.Refuse(errMessagesLate)
		}
		r.Answered(nil)
	}
}

// tradeWithRelay is for a cluster address. The relay of a plain address gets all the requests, as its store.
func (l *loop) tradeWithRelay() {
	if l.relay != nil && !l.server.isPlain() {
		noteSenders(l.relayed)
		l.relay.Forward(l.relayed)
		clear(l.relayed)
		l.relayed = l.relayed[:0]
	}
}

// connPublishing is what a connection keeps as a publisher and as a subscriber.
type connPublishing struct {
	route     route // It is that of the latest command that may have published.
	relays    []relay
	relayedAt time.Duration // This is when some last succeeded.

	subscriber   *audience.Subscriber // It is nil until the connection subscribes.
	isInFanOut   bool
	subscribedAs security.Login
	publishedBy  time.Duration // The connection's own messages were out by then. A subscription that waited behind them must not hear them.
}

// loopPublishing is what a loop keeps for its publishers and subscribers.
type loopPublishing struct {
	room         *audience.Room // Only the first loop has one.
	fanning      []*conn        // See joinFanOut.
	relay        Relay
	relayed      []*group.Request // These are for the Relay.
	knowsCluster bool             // See checkEarlySubscribers.
}
