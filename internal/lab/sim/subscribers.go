package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/pubsub"
)

// Some runs publish on the roaming slots, while subscribers come and go at a few addresses. Until it is closed, each must get every
// message that was sent after its subscription was confirmed and acknowledged before it asked to leave: once, and in order.

type publishing struct {
	hubs           map[placement.NodeID]*hub
	hasShortMemory bool
	addresses      []*address
	channels       []*channel
	topics         []pubsub.Topic
	subscribers    int
	ended          bool
}

type channel struct {
	name     string
	hint     *machine
	messages []*message // The payload of each is its index.
}

type message struct {
	sentAt, acknowledgedAt time.Duration // The second is zero if it never was.
}

func newPublishing(d dice) *publishing {
	p := &publishing{hubs: map[placement.NodeID]*hub{}, hasShortMemory: d.chance(0.3)}
	for _, tag := range roamingTags {
		for _, name := range []string{key(tag, "news"), key(tag, "sales")} {
			p.channels, p.topics = append(p.channels, &channel{name: name}), append(p.topics, pubsub.Topic{Name: name})
		}
	}
	p.topics = append(p.topics, pubsub.Topic{Kind: pubsub.Pattern, Name: key(roamingTags[0], "*")})
	if d.chance(0.2) { // It needs every slot, which makes a run much slower.
		p.topics = append(p.topics, pubsub.Topic{Kind: pubsub.Pattern, Name: "*news"})
	}
	return p
}

// setUpPublishing gives the nodes their hubs. They must not yet have moved a slot.
func (s *simulation) setUpPublishing() {
	s.publishing = newPublishing(s.dice)
	for _, m := range s.machines {
		m.process.engine.Config.Announce = s.hubFor(m.process)
	}
	for _, ch := range s.publishing.channels {
		ch.hint = s.machines[0]
	}
}

func (s *simulation) startPublishing() {
	s.setUpPublishing()
	p := s.publishing
	s.roamEvery(oneOf(s.dice, 300*ms, 2*sec, 20*sec))
	for _, ch := range p.channels {
		s.whilePublishing(oneOf(s.dice, 30*ms, 200*ms), func() { s.publishOn(ch) })
	}
	for range 2 {
		a := s.addAddress(oneOf(s.dice, 0, 2*sec))
		for range oneOf(s.dice, 1, 3, 6) {
			u, pace := a.addSubscriber(), oneOf(s.dice, 50*ms, 500*ms, 5*sec)
			s.whilePublishing(pace, u.act)
		}
		s.whilePublishing(oneOf(s.dice, 2*sec, 10*sec), a.suffer)
	}
}

// whilePublishing repeats something at random times, about so far apart.
func (s *simulation) whilePublishing(gap time.Duration, do func()) {
	s.after(s.upTo(2*gap), func() {
		if !s.lulled {
			do()
		}
		if !s.publishing.ended {
			s.whilePublishing(gap, do)
		}
	})
}

func (s *simulation) addAddress(silenceMax time.Duration) *address {
	a := &address{sim: s, slots: s.machines[0].process.view.Slots, hint: s.machines[0]}
	a.Listener = pubsub.NewListener(a, silenceMax)
	s.publishing.addresses = append(s.publishing.addresses, a)
	s.every(pubsub.TickEvery, func() { a.Tick() })
	return a
}

// suffer breaks one of the address's connections, or changes which node it cannot reach.
func (a *address) suffer() {
	switch s := a.sim; {
	case a.unreached != nil:
		a.unreached = nil
	case len(a.wires) > 0 && s.chance(0.3):
		oneOf(s.dice, a.wires...).close()
		s.marks["listener lost a connection"]++
	default:
		a.unreached, a.goesRound = a.hint, s.chance(0.7)
		s.marks["listener lost reach of a node"]++
	}
}

// publishOn sends the channel's next message once.
func (s *simulation) publishOn(ch *channel) *message {
	m, batch := &message{sentAt: s.now}, command.New("publish", ch.name, strconv.Itoa(len(ch.messages)))
	batch.Slot, ch.messages = placement.Slot([]byte(ch.name)), append(ch.messages, m)
	s.sendAside(ch.hint, batch, func(r *command.Reply, next *machine) {
		if ch.hint = next; r != nil {
			m.acknowledgedAt = s.now
		}
	})
	return m
}

// A subscriber is one client. When it is closed, it connects again.
type subscriber struct {
	address *address
	*listening
}

// A listening is one connection of a subscriber.
type listening struct {
	pubsub.Subscriber
	number        int
	subscriptions []*subscription // These have been confirmed.
	change        *pubsub.Change  // It is nil unless one is waiting.
	got           map[delivery]bool
}

type delivery struct {
	pubsub.Topic
	*message
}

type subscription struct {
	pubsub.Topic
	confirmedAt time.Duration
	checked     map[*channel]int // So many of each channel's first messages need not be looked at again.
}

func (a *address) addSubscriber() *subscriber {
	u := &subscriber{address: a}
	u.connect()
	a.subscribers = append(a.subscribers, u)
	return u
}

func (u *subscriber) connect() {
	p := u.address.sim.publishing
	p.subscribers++
	u.listening = &listening{number: p.subscribers, got: map[delivery]bool{}}
}

func (u *subscriber) String() string { return fmt.Sprint("subscriber ", u.number, " at ", u.address) }

func (l *listening) subscriptionTo(t pubsub.Topic) *subscription {
	if i := slices.IndexFunc(l.subscriptions, func(sub *subscription) bool { return sub.Topic == t }); i >= 0 {
		return l.subscriptions[i]
	}
	return nil
}

// act joins or leaves a few topics, unless the last command is still waiting.
func (u *subscriber) act() {
	s := u.address.sim
	var joined, left []pubsub.Topic
	for _, t := range s.publishing.topics {
		switch {
		case !s.chance(0.3):
		case u.subscriptionTo(t) == nil:
			joined = append(joined, t)
		default:
			left = append(left, t)
		}
	}
	switch {
	case u.change != nil:
	case len(left) > 0 && s.chance(0.5):
		u.leave(left...)
	case len(joined) > 0:
		u.join(oneOf(s.dice, 0, 0, sec), joined...)
	}
}

func (u *subscriber) join(waited time.Duration, topics ...pubsub.Topic) {
	s, l, c := u.address.sim, u.listening, &pubsub.Change{Waited: waited}
	for _, t := range topics {
		c.Edits = append(c.Edits, pubsub.Edit{Topic: t, To: 1})
	}
	c.Done = func(missed []pubsub.Message, lost bool) {
		s.note("%v has joined %v", u, topics)
		if l.change = nil; l != u.listening {
			s.after(0, func() { u.address.drop(l, topics) })
			return
		}
		for _, t := range topics {
			l.subscriptions = append(l.subscriptions, &subscription{t, s.now, map[*channel]int{}})
		}
		for _, m := range missed {
			u.take(m)
			s.marks["subscriber caught up"]++
		}
		if lost {
			u.close()
		}
	}
	u.begin(c)
}

func (u *subscriber) leave(topics ...pubsub.Topic) {
	s, l, c, askedAt := u.address.sim, u.listening, new(pubsub.Change), u.address.sim.now
	for _, t := range topics {
		c.Edits = append(c.Edits, pubsub.Edit{Topic: t, From: 1, Drain: true})
	}
	c.Done = func([]pubsub.Message, bool) { l.change = nil }
	c.Left = func() {
		if l != u.listening {
			return
		}
		s.note("%v has left %v", u, topics)
		for _, t := range topics {
			sub := l.subscriptionTo(t)
			for _, ch := range s.publishing.channels {
				u.requireAllUntil(askedAt, sub, ch)
			}
			l.subscriptions = slices.DeleteFunc(l.subscriptions, func(other *subscription) bool { return other == sub })
		}
		s.marks["subscriber left"]++
		if s.now > askedAt+pubsub.ConfirmWithin {
			s.marks["subscriber waited out an outage to leave"]++
		}
	}
	u.begin(c)
}

func (u *subscriber) begin(c *pubsub.Change) {
	u.address.sim.note("%v asks for %v", u, c.Edits)
	c.Subscriber, u.change = &u.Subscriber, c
	u.address.Change(c)
}

// close does as package front does: it abandons the command that is waiting, and drops the other topics.
func (u *subscriber) close() {
	a, l, change := u.address, u.listening, u.change
	a.sim.note("%v is closed", u)
	a.sim.marks["subscriber closed"]++
	u.connect()
	a.sim.after(0, func() {
		var topics []pubsub.Topic
		for _, sub := range l.subscriptions {
			if change == nil || !slices.Contains(change.Edits, pubsub.Edit{Topic: sub.Topic, From: 1, Drain: true}) {
				topics = append(topics, sub.Topic)
			}
		}
		a.Abandon(change)
		a.drop(l, topics)
	})
}

func (a *address) drop(l *listening, topics []pubsub.Topic) {
	c := &pubsub.Change{Subscriber: &l.Subscriber, Done: func([]pubsub.Message, bool) {}}
	for _, t := range topics {
		c.Edits = append(c.Edits, pubsub.Edit{Topic: t, From: 1})
	}
	a.Change(c)
}

func (a *address) Interrupt(topics []pubsub.Topic) {
	for _, u := range a.subscribers {
		if slices.ContainsFunc(topics, func(t pubsub.Topic) bool { return u.subscriptionTo(t) != nil }) {
			u.close()
		}
	}
}

func (a *address) Deliver(messages []pubsub.Message) {
	for _, m := range messages {
		for _, u := range a.subscribers {
			if u.subscriptionTo(m.Topic) != nil {
				u.take(m)
			}
		}
	}
}

func (u *subscriber) take(m pubsub.Message) {
	s := u.address.sim
	ch := s.publishing.channels[slices.IndexFunc(s.publishing.channels, func(ch *channel) bool { return ch.name == m.Channel })]
	n, _ := strconv.Atoi(m.Payload)
	d := delivery{m.Topic, ch.messages[n]}
	if s.trace != nil {
		s.note("  %v gets %+v", u, m)
	}
	if u.got[d] {
		s.violated("a subscription went wrong: %v got message %d of %s twice for %v", u, n, ch.name, m.Topic)
	}
	u.got[d] = true
	u.requireAllUntil(d.sentAt, u.subscriptionTo(m.Topic), ch)
	s.marks["message delivered"]++
}

// requireAllUntil requires each message that was sent after the subscription was confirmed, and acknowledged before the given time.
func (u *subscriber) requireAllUntil(until time.Duration, sub *subscription, ch *channel) {
	if !fits(sub.Topic, ch.name) {
		return
	}
	s := u.address.sim
	for n := sub.checked[ch]; n < len(ch.messages); n++ {
		m := ch.messages[n]
		settled := m.sentAt <= sub.confirmedAt || u.got[delivery{sub.Topic, m}]
		if !settled && m.acknowledgedAt > 0 && m.acknowledgedAt < until {
			s.violated("a subscription went wrong: %v is still connected, and has missed message %d of %s for %v", u, n, ch.name, sub.Topic)
		}
		if n == sub.checked[ch] && (settled || m.acknowledgedAt == 0 && s.now > m.sentAt+sec) {
			sub.checked[ch]++
		}
	}
}

// auditSubscribers is for a healed cluster. Every subscriber must be able to leave, with all that it is owed.
func (s *simulation) auditSubscribers() {
	p := s.publishing
	if p == nil || p.ended {
		return
	}
	p.ended = true
	for _, a := range p.addresses {
		a.unreached = nil
	}
	for _, a := range p.addresses {
		for _, u := range a.subscribers {
			u.awaitChange()
			var topics []pubsub.Topic
			for _, sub := range u.subscriptions {
				topics = append(topics, sub.Topic)
			}
			u.leave(topics...)
			u.awaitChange()
		}
	}
}

func (u *subscriber) awaitChange() {
	if s := u.address.sim; !s.within(10*sec, 10*ms, func() bool { return u.change == nil }) {
		s.violated("a subscription went wrong: in a healed cluster, %v waits for ever for %v", u, u.change.Edits)
	}
}
