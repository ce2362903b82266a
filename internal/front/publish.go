package front

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

// A Relay is the part of a forwarder that publishing needs. Every address has one, since any node takes any channel.
type Relay interface {
	// Forward sends requests to their leaders, and answers earlier ones. A cluster address calls it in every turn.
	Forward([]*group.Request)
	// ReportLoss has the subscribers of a slot told that they may have missed a message.
	ReportLoss(who Credentials, slot uint16)
	// Listen returns a Listener that works under the given login.
	Listen(who Credentials, to resp.Recipient) Listener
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
	k.Audience = k.conn.loop.hub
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

// sendMessages is for a call that is done. Those for the channels of other slots go to their leaders before the client
// has its reply, and so ahead of its next ones. It reports whether the reply has to wait for that here.
func (k *call) sendMessages() (waits bool) {
	l, messages := k.conn.loop, k.Reply.Messages
	k.Reply.Messages = nil
	term, _, _ := k.Logged()
	l.readClock()
	l.announcing.compared = 0
	messages = slices.DeleteFunc(messages, func(m command.Message) bool {
		if m.Slot == k.Slot { // It has not been logged, as the cluster is not yet at format.Second.
			l.announce(recentMessage{m, resp.Place{Reign: resp.Reign{Handoff: m.Handoff, Term: term}}, l.now})
		}
		return m.Slot == k.Slot
	})
	l.finishAnnouncing()
	relays := command.RelaysFor(messages, k.Reply.Origin)
	if len(relays) == 0 {
		return false
	}
	if k.version == resp.Exact {
		var outbox resp.Outbox
		for _, batch := range relays {
			outbox = outbox.With(batch.Slot, batch.Encoded())
		}
		k.text = outbox.Append(k.text)
		return false
	}
	wait := &relayWait{call: k}
	wait.timer = time.AfterFunc(wait.timeLeft(), func() { l.soon(wait.expire) })
	for _, batch := range relays {
		wait.relay(batch)
	}
	return true
}

// A relayWait holds the reply of a script or a transaction that has published on the channels of other slots.
// It lasts for as long as the connection's messages are getting through, so a pipeline goes no faster than those do.
type relayWait struct {
	call  *call // It is nil once the wait is over.
	left  int
	timer *time.Timer
}

func (w *relayWait) timeLeft() time.Duration {
	c := w.call.conn
	return max(w.call.arrived, c.relayedAt) + group.Deadline - c.loop.now
}

func (w *relayWait) expire() {
	if w.call == nil {
		return
	}
	if w.call.conn.loop.readClock(); w.timeLeft() > 0 {
		w.timer.Reset(w.timeLeft())
	} else {
		w.end()
	}
}

// relay sends messages on behalf of the call's client, who is charged for it but gets no reply.
func (w *relayWait) relay(batch command.Batch) {
	c := w.call.conn
	k := c.newCall()
	k.Batch, k.Session, k.Caller, k.credentials = batch, c.session, relayedMessage{k, w}, w.call.credentials
	k.bytes = 2*callBytesMin + k.Bytes()
	c.hold(calls, k.bytes)
	c.loop.relayed = append(c.loop.relayed, &k.Request)
	w.left++
}

func (w *relayWait) end() {
	if k := w.call; k != nil {
		w.call = nil
		w.timer.Stop()
		k.Answered(nil)
	}
}

// A relayedMessage is the Sender of such a batch.
type relayedMessage struct {
	*call
	wait *relayWait
}

func (m relayedMessage) MindsOrder() bool { return true }

// Deadline leaves that open until the message is sent, since it has been committed, and may have a long queue before it.
func (m relayedMessage) Deadline() (_ time.Time, patience time.Duration) {
	return time.Time{}, UsualPatience
}

// Refuse leaves the request without an outcome, which is all that Answered needs.
func (m relayedMessage) Refuse(string) {}

func (m relayedMessage) Answered(*group.Request) {
	c := m.conn
	if m.Outcome != group.Done || m.Reply.First().Kind == reply.Error {
		c.server.config.Relay.ReportLoss(*m.credentials, m.Slot)
	} else if m.wait.left == 1 { // A request's own messages do not put off its deadline.
		c.loop.readClock()
		c.relayedAt = c.loop.now
	}
	m.release()
	if c.phase == closed {
		c.leaveIfDone()
	} else if c.paused {
		c.loop.enqueue(c)
	}
	if m.wait.left--; m.wait.left == 0 {
		m.wait.end()
	}
}

// relay trades with a cluster address's forwarder. A plain address's gets all the requests, as its store.
func (l *loop) relay() {
	if s := l.server; s.config.Relay != nil && !s.isPlain() {
		noteSenders(l.relayed)
		s.config.Relay.Forward(l.relayed)
		clear(l.relayed)
		l.relayed = l.relayed[:0]
	}
}

// connPublishing is what a connection keeps as a publisher and as a subscriber.
type connPublishing struct {
	subscriber *subscriber
	relayedAt  time.Duration // See relayWait.
	route      route         // It is that of the latest command that may have published.
}

// loopPublishing is what a loop keeps for its publishers and subscribers.
type loopPublishing struct {
	knowsCluster bool // See checkEarlySubscribers.

	hub         *audience
	audiences   map[Credentials]*audience // It changes only under the loop's mu, since PUBSUB reads it.
	coverage    *coverage
	recent      recentMessages
	announcing  announcement
	deliveries  []*delivery
	relayed     []*group.Request // These are for the Relay.
	parcelBytes int
	claimed     resp.Claim
	claimUntil  time.Duration
}

func newLoopPublishing() loopPublishing {
	return loopPublishing{hub: newAudience(), coverage: newCoverage(), audiences: map[Credentials]*audience{}}
}
