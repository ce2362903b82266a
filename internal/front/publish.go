package front

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/resp"
)

// A Relay is the part of a forwarder that publishing needs. Every address has one, since any node takes any channel.
type Relay interface {
	// Forward sends requests to their leaders, and answers earlier ones. A cluster address calls it in every turn.
	Forward([]*group.Request)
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
	var wait *relayWait
	var outbox resp.Outbox
	for _, m := range messages {
		slot := placement.Slot(m.Channel)
		if slot == k.Slot {
			l.announce(recentMessage{m, slot, resp.Reign{Handoff: m.Handoff, Term: term}, l.now})
			continue
		}
		batch := command.New(m.Command(), m.Channel, m.Payload)
		if batch.Slot = slot; k.version == resp.Exact {
			outbox = outbox.With(slot, batch.Encoded())
			continue
		}
		if wait == nil {
			wait = &relayWait{call: k}
			wait.timer = time.AfterFunc(k.arrived+group.Deadline-l.now, func() { l.soon(wait.end) })
		}
		wait.relay(batch)
	}
	l.finishAnnouncing()
	if outbox != nil {
		k.text = outbox.Append(k.text)
	}
	return wait != nil
}

// A relayWait holds the reply of a script or a transaction that has published on the channels of other slots.
type relayWait struct {
	call  *call // It is nil once the wait is over.
	left  int
	timer *time.Timer
}

// relay sends a PUBLISH on behalf of the call's client, who is charged for it but gets no reply.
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

// A relayedMessage is the Sender of such a PUBLISH. If that fails, the message is lost.
type relayedMessage struct {
	*call
	wait *relayWait
}

func (m relayedMessage) MindsOrder() bool { return true }

func (m relayedMessage) Refuse(string) {}

func (m relayedMessage) Answered(*group.Request) {
	c := m.conn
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
