package audience

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/base/shrink"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// subscriptionBytes is about what one takes besides its name, in its table and in the listener.
	subscriptionBytes    = 768
	subscriptionBytesMax = 64 << 20 // This is for one connection.

	errSubscriptions command.Failure = "ERR one connection may have about 80,000 subscriptions; use a pattern, or more connections"
	errPatternSize   command.Failure = "ERR a pattern may be at most 256 bytes"
	errPatternsAlike command.Failure = "ERR too many patterns begin with the same text, and a message is tried against them all; put what tells them apart before the first wildcard"
	errListenMixed   command.Failure = "ERR LISTEN is for Tappet's forwarders, and needs a connection of its own"
)

// A Conn is a subscriber's connection.
type Conn interface {
	// Outlet returns the version of the protocol, and whether a message must now wait for a reply.
	Outlet() (_ resp.Version, owesReply bool)
	// Wake says that there is a backlog to write.
	Wake()
	// Drop ends the connection, because it is to miss messages. It calls End, and now or later Close.
	Drop(why string)
}

// A Subscriber is what a connection has once it has sent SUBSCRIBE or its like. Those methods that say so also take a nil one.
type Subscriber struct {
	room    *Room
	conn    Conn
	table   *table // It changes only while there are no topics.
	listens bool   // It is another forwarder's listener, which has sent LISTEN.

	topics    map[pubsub.Topic]int
	deletions int // See shrink.Delete.
	counts    [pubsub.TopicKinds]int
	bytes     int

	past   pubsub.Subscriber
	change *pubsub.Change // It is set while a command waits for the listener.
	backlog
	ended, closed bool
}

// Admit returns a subscriber with no topics.
func (r *Room) Admit(conn Conn) *Subscriber {
	s := &Subscriber{room: r, conn: conn}
	r.everyone[s] = struct{}{}
	return s
}

// Count returns how many topics of a kind it has, or 0 if it is nil.
func (s *Subscriber) Count(kind pubsub.Kind) int {
	if s == nil {
		return 0
	}
	return s.counts[kind]
}

// HasTopics reports whether it is getting messages. A nil one is not.
func (s *Subscriber) HasTopics() bool { return s != nil && (len(s.topics) > 0 || s.IsLeaving()) }

// Topics yields those whose messages it is getting.
func (s *Subscriber) Topics() iter.Seq[pubsub.Topic] {
	topics := slices.Collect(maps.Keys(s.topics))
	if s.change != nil {
		for _, e := range s.change.Edits {
			topics = append(topics, e.Topic)
		}
	}
	return slices.Values(topics)
}

// IsLeaving reports whether its command may wait for as long as an outage lasts. That of a nil one does not.
func (s *Subscriber) IsLeaving() bool {
	return s != nil && s.change != nil && slices.ContainsFunc(s.change.Edits, func(e pubsub.Edit) bool { return e.Drain })
}

// IsAtHub reports whether it is a listener that gets its messages from this node's own replicas.
func (s *Subscriber) IsAtHub() bool { return s.table == s.room.hubTable }

// HeldBytes leaves out the text of its backlog, which the room counts. It is 0 for a nil one.
func (s *Subscriber) HeldBytes() int {
	if s == nil {
		return 0
	}
	return s.bytes + 8*(cap(s.parcels)+cap(s.later))
}

// enter joins a table, unless the subscriber has topics in another.
func (s *Subscriber) enter(in *table, listens bool) error {
	if len(s.topics) == 0 {
		delete(s.room.listeners, s)
		s.table, s.listens, s.topics = in, listens, map[pubsub.Topic]int{}
	}
	if s.listens != listens {
		return errListenMixed
	}
	return nil
}

func checkTopic(t pubsub.Topic) error {
	switch {
	case t.Kind == pubsub.Pattern && len(t.Name) > glob.PatternBytesMax:
		return errPatternSize
	case len(t.Name) > command.ChannelBytesMax:
		return command.ErrChannelSize
	}
	return nil
}

// A Request is a command that has been accepted, and is to be given to Confirm.
type Request struct {
	edits   []pubsub.Edit
	replies []byte
	// Compared and Scanned count the bytes that were gone through to answer it.
	Compared, Scanned int
}

// Bytes is what the request holds until it is confirmed.
func (q *Request) Bytes() int { return len(q.replies) + len(q.edits)*subscriptionBytes }

// Subscribe takes SUBSCRIBE, PSUBSCRIBE or SSUBSCRIBE.
func (s *Subscriber) Subscribe(who User, kind pubsub.Kind, names [][]byte) (*Request, error) {
	if err := s.enter(s.room.tableOf(who), false); err != nil {
		return nil, err
	}
	topics, bytes := topicsOf(kind, names), s.bytes
	for _, t := range topics {
		if err := checkTopic(t); err != nil {
			return nil, err
		}
		if bytes += subscriptionBytes + len(t.Name); bytes > subscriptionBytesMax {
			return nil, errSubscriptions
		}
	}
	if !s.table.hasRoomFor(topics) {
		return nil, errPatternsAlike
	}
	return s.setAll(kind, "subscribe", topics, 1), nil
}

// Unsubscribe takes the opposite of one of those. With no names, it leaves every topic of the kind.
func (s *Subscriber) Unsubscribe(who User, kind pubsub.Kind, names [][]byte) (*Request, error) {
	if err := s.enter(s.room.tableOf(who), false); err != nil {
		return nil, err
	}
	topics := topicsOf(kind, names)
	if len(names) == 0 {
		topics = slices.DeleteFunc(slices.Collect(maps.Keys(s.topics)), func(t pubsub.Topic) bool { return t.Kind != kind })
	}
	return s.setAll(kind, "unsubscribe", topics, 0), nil
}

func topicsOf(kind pubsub.Kind, names [][]byte) (topics []pubsub.Topic) {
	for _, name := range names {
		topics = append(topics, pubsub.Topic{Kind: kind, Name: string(name)})
	}
	return topics
}

func (s *Subscriber) setAll(kind pubsub.Kind, verb string, topics []pubsub.Topic, n int) *Request {
	q := new(Request)
	version, _ := s.outlet()
	begin := func() []byte { return resp.AppendBulk(version.AppendPush(q.replies, 3), kind.Prefix()+verb) }
	for _, t := range topics {
		s.set(q, t, n)
		q.replies = resp.AppendInt(resp.AppendBulk(begin(), t.Name), s.shown(kind))
	}
	if len(topics) == 0 {
		q.replies = resp.AppendInt(version.AppendNull(begin()), s.shown(kind))
	}
	return q
}

// shown is the number in a confirmation. Shard channels are counted apart from the rest.
func (s *Subscriber) shown(kind pubsub.Kind) int64 {
	if kind == pubsub.ShardChannel {
		return int64(s.counts[kind])
	}
	return int64(s.counts[pubsub.Channel] + s.counts[pubsub.Pattern])
}

// LeaveAll is for RESET. It has no replies of its own.
func (s *Subscriber) LeaveAll() *Request {
	q := new(Request)
	delete(s.room.listeners, s)
	for _, t := range slices.Collect(maps.Keys(s.topics)) {
		s.set(q, t, 0)
	}
	return q
}

// set has the connection stand for so many subscribers of a topic. A listener drains its topics by itself before it leaves them.
func (s *Subscriber) set(q *Request, t pubsub.Topic, n int) {
	before := s.topics[t]
	if n == before {
		return
	}
	more := min(n, 1) - min(before, 1)
	s.counts[t.Kind] += more
	s.bytes += more * (subscriptionBytes + len(t.Name))
	if s.topics[t] = n; n == 0 {
		shrink.Delete(&s.topics, t, &s.deletions)
	}
	s.table.count(t, n-before)
	q.edits = append(q.edits, pubsub.Edit{Topic: t, From: before, To: n, Drain: n == 0 && !s.listens && !s.ended})
}

// Confirm queues a request's replies once the hubs know of it, and then calls done. Messages start at that very place
// among the replies, and stop before it. The command has already waited so long behind others. If the subscriber ends while it is leaving, it gets no replies.
func (s *Subscriber) Confirm(q *Request, waited time.Duration, done func(confirmed bool)) {
	a, leaves := s.table, slices.ContainsFunc(q.edits, func(e pubsub.Edit) bool { return e.Drain })
	finish := func(missed []pubsub.Message, lost bool) {
		s.change = nil
		for _, e := range q.edits {
			a.seat(s, e.Topic, s.topics[e.Topic] > 0)
		}
		confirmed := !s.ended || !leaves
		if confirmed {
			s.QueueReplies(q.replies)
		}
		if done(confirmed); lost {
			s.interrupt()
		} else if len(missed) > 0 && !s.ended {
			version, owesReply := s.outlet()
			s.send(&parcel{text: bytes.Clone(s.room.encode(version, missed))}, owesReply)
			s.room.Shed()
		}
	}
	if len(q.edits) == 0 || a.listener == nil {
		finish(nil, false)
		return
	}
	s.change = &pubsub.Change{Subscriber: &s.past, Edits: q.edits, Waited: waited, Done: func(missed []pubsub.Message, lost bool) {
		recipient{s.room, a}.queue(nil, func() { finish(missed, lost) })
	}}
	if slices.ContainsFunc(q.edits, func(e pubsub.Edit) bool { return e.To == 0 }) {
		s.change.Left = func() { recipient{s.room, a}.queue(nil, func() { s.unseat(a, q) }) }
	}
	a.listener.Change(s.change)
}

// unseat stops the messages of the topics that a request leaves.
func (s *Subscriber) unseat(a *table, q *Request) {
	for _, e := range q.edits {
		if e.To == 0 {
			a.seat(s, e.Topic, false)
		}
	}
}

func (s *Subscriber) interrupt() {
	if !s.ended {
		s.conn.Drop(errMissed)
	}
}

// End is for a connection that takes no more commands. It ends the subscriptions, and does not tell the client. It takes a nil subscriber.
func (s *Subscriber) End() {
	if s == nil || s.ended {
		return
	}
	s.ended = true
	s.releaseAll(&s.later)
	if s.change != nil {
		s.table.listener.Abandon(s.change)
	}
	q := s.LeaveAll()
	s.unseat(s.table, q)
	if s.topics = nil; len(q.edits) > 0 && s.table.listener != nil {
		s.table.listener.Change(&pubsub.Change{Subscriber: &s.past, Edits: q.edits, Done: func([]pubsub.Message, bool) {}})
	}
}

// Close also drops the backlog. It takes a nil subscriber.
func (s *Subscriber) Close() {
	if s != nil {
		s.End()
		s.closed = true
		s.releaseAll(&s.parcels)
		delete(s.room.everyone, s)
	}
}
