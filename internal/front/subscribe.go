package front

import (
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/front/audience"
	"github.com/harrowgate/tappet/internal/listen"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// This file joins a server's first loop and its connections to package audience.

func init() {
	add := func(r *command.Row, take func(c *conn, s *audience.Subscriber, operands [][]byte) (*audience.Request, error)) {
		register(row{Row: r, role: security.ReadOnly, subscribes: func(c *conn, args [][]byte) error {
			q, err := take(c, c.asSubscriber(), args[1:])
			if err == nil {
				c.confirm(q, nil)
			}
			return err
		}})
	}
	for kind := range pubsub.TopicKinds {
		joins, leaves := named(kind.Prefix()+"subscribe", -2), named(kind.Prefix()+"unsubscribe", -1)
		if kind == pubsub.ShardChannel { // Cluster clients route by this.
			joins.Keys = command.KeyRange{First: 1, Last: -1, Step: 1}
			leaves.Keys = joins.Keys
		}
		add(joins, func(c *conn, s *audience.Subscriber, names [][]byte) (*audience.Request, error) {
			return s.Subscribe(*c.credentials, kind, names)
		})
		add(leaves, func(c *conn, s *audience.Subscriber, names [][]byte) (*audience.Request, error) {
			return s.Unsubscribe(*c.credentials, kind, names)
		})
	}
	add(named(listen.Command, -1), func(c *conn, s *audience.Subscriber, operands [][]byte) (*audience.Request, error) {
		return s.Listen(*c.credentials, operands, c.mayHear)
	})
	register(
		searchRow("pubsub", -2, audience.Search.Pubsub),
		searchRow("cluster|topics", 6, audience.Search.HubTopics),
	)
}

var topicSearcher = make(core, 1)

func searchRow(name string, arity int, run func(audience.Search, [][]byte) ([]byte, error)) row {
	return row{Row: named(name, arity), role: security.ReadOnly, weight: surveyWeight, slow: func(t task, args [][]byte) ([]byte, error) {
		mayHear := func(topic pubsub.Topic) bool { return allowsTopic(t.rights.Limits, topic) }
		return run(audience.Search{Room: t.first().room, Host: surveyHost{t}, MayHear: mayHear, InTurn: topicSearcher.run}, args)
	}}
}

func (c *conn) asSubscriber() *audience.Subscriber {
	if c.subscriber == nil {
		c.subscriber = c.loop.room.Admit(subscribed{c})
		c.socket.ProbePatiently()
	}
	if !c.subscriber.HasTopics() {
		c.subscribedAs = c.login
	}
	return c.subscriber
}

// confirm gives the connection a call that lasts until a request has been confirmed. If lastReply is set, it then makes the call's reply.
func (c *conn) confirm(q *audience.Request, lastReply func() []byte) {
	k := c.newCall()
	k.alone, k.bytes = true, q.Bytes()
	c.push(k)
	c.charge(command.TimeToCompare(q.Compared) + time.Duration(q.Scanned)*byteTime)
	if c.route != 0 {
		c.route, c.publishedBy = 0, c.rule.WaitsSince(0)
	}
	c.loop.readClock()
	c.subscriber.Confirm(q, c.loop.now-max(k.arrived, c.publishedBy), func(confirmed bool) {
		if confirmed && lastReply != nil {
			k.text = lastReply()
		}
		k.Answered(nil)
	})
}

// resetSubscriber is RESET for a connection that has topics. It leaves them as UNSUBSCRIBE does, under the login that it then gives up.
func (c *conn) resetSubscriber() {
	c.confirm(c.subscriber.LeaveAll(), func() []byte { return reset(c, nil, nil) })
}

// mayKeepTopics asks about two users, since the messages still come under the first login of a connection that has had another since.
func (c *conn) mayKeepTopics(users *security.Users) bool {
	return !c.subscriber.HasTopics() || c.mayHearAs(c.rights) && c.mayHearAs(users.RightsOf(c.subscribedAs))
}

func (c *conn) mayHearAs(rights security.Rights) bool {
	return !c.subscriber.HasTopics() || allowsTopics(rights, c.subscriber.Topics())
}

// checkLeaver closes a connection whose client has gone while it waits for an outage to end. Nothing is read from it meanwhile.
func (c *conn) checkLeaver() {
	if c.subscriber.IsLeaving() && c.head != nil && c.loop.now-c.head.arrived > group.Deadline && c.socket.PeerHasEnded() {
		c.end(sentAway)
	}
}

// leaveTroubledNode sends a subscriber elsewhere, once it has had what it is owed.
func (c *conn) leaveTroubledNode() {
	if s := c.subscriber; s.HasTopics() && !s.IsAtHub() && (c.head == nil || s.IsLeaving()) && !s.HasBacklog() {
		c.end(dropped)
	}
}

// onlySubscribes reports whether the client would take a reply for a message, and so may send only a few commands.
func (c *conn) onlySubscribes() bool { return c.subscriber.HasTopics() && c.version == resp.V2 }

// runSubscribed runs a command that means something else on such a connection, and reports whether it was one.
func (c *conn) runSubscribed(cmd *row, args [][]byte) bool {
	var trouble string
	if c.server.isPlain() {
		trouble = c.server.config.Plain.Trouble()
	}
	switch {
	case cmd.subscribes != nil || cmd.Name == "quit" || cmd.Name == "reset":
		return false
	case cmd.Name != "ping":
		c.refuse(fmt.Sprintf("ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", cmd.Name))
	case len(args) > 2:
		c.refuse(command.ErrArity("ping").Error())
	case trouble != "":
		c.refuse(trouble)
	default:
		c.say(resp.AppendCommand(c.loop.out[:0], "pong", string(slices.Concat(args[1:]...))))
	}
	return true
}

// Announce takes a replica's bulletin, from any goroutine.
func (s *Server) Announce(b group.Bulletin) { s.first().room.Announce(b) }

func (l *loop) openRoom() {
	s := l.server
	l.room = audience.NewRoom(roomHost{l}, s.isPlain(), func(who Credentials, to listen.Recipient) *listen.Listener {
		return l.relay.Listen(who, to, s.config.SubscriberSilence)
	})
}

// deliver passes on what the listeners have brought, for at most a turn's time.
func (l *loop) deliver() {
	if l.room != nil && l.room.HasDeliveries() {
		end := l.spent() + turnTimeMax
		l.room.Deliver(func() bool { return l.spent() < end })
	}
}

// roomHost is a loop as package audience sees it.
type roomHost struct{ *loop }

func (l roomHost) Soon(errand func()) { l.soon(errand) }
func (l roomHost) Wake()              { l.poller.Wake() }

func (l roomHost) Now() time.Duration {
	l.readClock()
	return l.now
}

func (l roomHost) View() *placement.View {
	if member := l.server.member.Load(); member != nil {
		return member.view()
	}
	return nil
}

// Claim has the slots that the node leads and can commit in. A leader that is cut off soon claims nothing.
func (l roomHost) Claim() pubsub.Claim {
	s, view := l.server, l.View()
	switch {
	case s.isPlain() && s.config.Plain.Trouble() == "":
		return pubsub.Claim{}.With(0, placement.Slots-1)
	case view == nil:
		return nil
	}
	conditions := s.config.Conditions()
	return pubsub.ClaimOf(view.Slots, func(g placement.GroupID) bool { return masterOf(view, g) == view.Self && conditions[g].Commits })
}
