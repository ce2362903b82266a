package pubsub

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/base/shrink"
	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// TickEvery is how often a Listener's Tick is to be called. Silences are counted in ticks, so that a pause of this process is held against nobody.
const TickEvery = 20 * time.Millisecond

// A World is all that a Listener does outside itself. No method may block, or call the Listener before it returns.
type World interface {
	Recipient
	Now() time.Duration

	// RangeOf returns the slots that are believed to share a group with this one.
	RangeOf(slot uint16) placement.SlotRange
	// Nodes returns those whose cluster addresses are known.
	Nodes() []Node
	// AskEnd has the slots' leader run command.EndOfSlots. It calls then once, within a few seconds, as an event of
	// the Listener, with the node that has answered. The end may cover only the first few of the slots.
	AskEnd(slots placement.SlotRange, then func(by Node, end Extent, ok bool))

	// Open connects to a tap's node. All that comes back goes to Hear and Confirm, in order, and its end goes to Lose.
	Open(*Tap)
	// Send sends a round once the connection is open.
	Send(*Tap, Round)
	// Close ends the connection.
	Close(*Tap)
}

// A Recipient stands for the subscribers. It must act on its calls, and on those of each Change, in the order in which they are made.
type Recipient interface {
	// Deliver passes messages to the confirmed subscribers of their topics.
	Deliver([]Message)
	// Interrupt closes the confirmed subscribers of some topics, since that is how a client of Redis learns that it has missed messages.
	Interrupt([]Topic)
}

// A Node is an address to which a listener can connect.
type Node struct {
	Addr     string
	Plain    bool // It is a plain address, which passes messages on, but can neither repeat them nor tell its progress.
	WayRound bool // It is a plain address that serves only because a leader is out of reach.
}

// A Listener keeps one user's subscriptions at the leaders of their slots, whoever those come to be. It is for one goroutine at a time.
//
// Each slot that a topic needs has one source: a tap at the node that last answered a read of the slot. Messages from any other
// node are dropped. A source stays for as long as it answers and claims the slot, and a new one first repeats what has been missed.
//
// The listener alone decides whether a subscription may go on. It knows the place up to which it has had all of a slot's messages,
// and a source says up to which place it lacks any. If that is later, the slot's subscribers are interrupted.
type Listener struct {
	world      World
	silenceMax time.Duration

	topics    map[Topic]*topic
	bySlot    map[uint16]*topicSet // These are the topics that have one slot.
	named     SlotSet              // These are the keys of bySlot.
	patterns  topicSet             // These are the rest, and every tap has them.
	deletions int                  // See shrink.Delete.

	sources [placement.Slots]source
	taps    []*Tap
	probing map[uint16]bool // It goes by the first slot of a range.

	drains    []*Change // These wait to hear all that their subscribers are owed.
	changes   []*Change // These wait for their hubs to know of them.
	heldBytes int       // This is what the changes hold.
	early     []*Change // These were confirmed before all their hubs knew.
}

type topic struct {
	Topic
	slots       placement.SlotRange
	subscribers int       // The topic is forgotten when this falls to zero.
	established bool      // Its sources have been known to have it, so a further subscriber is safe at once.
	lacking     *SlotSet  // If it is set, a subscriber was confirmed before the sources of these slots had the topic.
	joining     []*Change // These keep copies of its messages until they are confirmed.
}

func (t *topic) hasOneSlot() bool { return t.slots.First == t.slots.Last }

type topicSet struct {
	all       map[*topic]struct{}
	deletions int // See shrink.Delete.
}

// NewListener returns one with no topics. It closes the subscribers of a slot that has had no source for silenceMax, unless that is zero.
func NewListener(world World, silenceMax time.Duration) *Listener {
	return &Listener{
		world: world, silenceMax: silenceMax, topics: map[Topic]*topic{}, bySlot: map[uint16]*topicSet{},
		patterns: topicSet{all: map[*topic]struct{}{}}, probing: map[uint16]bool{},
	}
}

// Tick does all that depends on time. It reports false if no more ticks are needed until the next Change.
func (l *Listener) Tick() (busy bool) {
	for _, p := range slices.Clone(l.taps) {
		l.tickTap(p)
	}
	l.tickSources()
	l.seekSources(l.wanted())
	for _, c := range l.drains {
		l.tickDrain(c)
	}
	l.settle()
	return len(l.topics)+len(l.taps)+len(l.changes) > 0
}

// settle ends every event that may have ended a wait, or have left something to send.
func (l *Listener) settle() {
	l.interruptEarly()
	l.releaseDrains()
	l.releaseChanges()
	l.sendRounds()
}

// count adds so many subscribers to a topic.
func (l *Listener) count(name Topic, more int) *topic {
	t := l.topics[name]
	if t == nil {
		t = &topic{Topic: name, slots: name.Slots()}
		l.add(t)
	}
	if t.subscribers += more; t.subscribers == 0 {
		l.remove(t)
	}
	return t
}

func (l *Listener) add(t *topic) {
	if len(l.patterns.all) == 0 {
		for slot := range slotsIn(t.slots) {
			if !l.named.Has(slot) {
				l.sources[slot].resume(slot, l.world.Now())
			}
		}
	}
	set, slot := &l.patterns, t.slots.First
	if t.hasOneSlot() {
		if !l.named.Has(slot) {
			l.named.Add(slot)
			l.bySlot[slot] = &topicSet{all: map[*topic]struct{}{}}
		}
		set = l.bySlot[slot]
	}
	l.topics[t.Topic], set.all[t] = t, struct{}{}
}

func (l *Listener) remove(t *topic) {
	shrink.Delete(&l.topics, t.Topic, &l.deletions)
	if !t.hasOneSlot() {
		shrink.Delete(&l.patterns.all, t, &l.patterns.deletions)
		return
	}
	set := l.bySlot[t.slots.First]
	if shrink.Delete(&set.all, t, &set.deletions); len(set.all) == 0 {
		delete(l.bySlot, t.slots.First)
		l.named.Remove(t.slots.First)
	}
}

// topicsOf yields the topics that have only this slot, in no order.
func (l *Listener) topicsOf(slot uint16) iter.Seq[*topic] {
	var all map[*topic]struct{}
	if l.named.Has(slot) {
		all = l.bySlot[slot].all
	}
	return maps.Keys(all)
}

var everySlot = placement.SlotRange{Last: placement.Slots - 1}

// wanted yields the slots that some topic needs.
func (l *Listener) wanted() iter.Seq[uint16] {
	if len(l.patterns.all) > 0 {
		return slotsIn(everySlot)
	}
	return l.named.All()
}

// interrupt ends the confirmed subscriptions that may have missed a message of the slots.
func (l *Listener) interrupt(slots []uint16) { l.interruptWithin(access.EveryChannel, slots) }

func (l *Listener) interruptWithin(scope access.Scope, slots []uint16) {
	if len(slots) == 0 {
		return
	}
	topics := slices.Collect(maps.Keys(l.patterns.all))
	for _, slot := range slots {
		topics = slices.AppendSeq(topics, l.topicsOf(slot))
	}
	l.interruptTopics(slices.DeleteFunc(topics, func(t *topic) bool { return !t.mayHear(scope) }))
}

func (l *Listener) interruptTopics(topics []*topic) {
	if len(topics) == 0 {
		return
	}
	names := make([]Topic, len(topics))
	for i, t := range topics {
		names[i] = t.Topic
	}
	slices.SortFunc(names, compareTopics)
	l.world.Interrupt(names)
}

// Hear takes what has come on a tap, and keeps the slice. With no messages, it only shows that the node is there.
func (l *Listener) Hear(p *Tap, messages []Message) {
	if p.ended {
		return
	}
	p.silence = 0
	var broken []uint16
	messages = slices.DeleteFunc(messages, func(m Message) bool {
		switch m.Kind {
		case Gap:
			if scope := access.Scope(m.Channel); scope == access.EveryChannel {
				broken = l.appendBroken(broken, p, &m)
			} else {
				l.interruptWithin(scope, l.appendBroken(nil, p, &m))
			}
		case Progress:
			p.progress = m.Extents()
		default:
			return !l.take(p, m)
		}
		return true
	})
	l.interrupt(broken)
	for i := range messages {
		messages[i].Replayed = false // It is new to any listener further on.
	}
	if len(messages) > 0 {
		l.world.Deliver(messages)
	}
}

// take reports whether a message is to be delivered.
func (l *Listener) take(from *Tap, m Message) bool {
	slot := placement.Slot([]byte(m.Channel))
	s := &l.sources[slot]
	accepted := s.accepts(from, &m)
	if len(l.changes)+len(l.early) == 0 || l.topics[m.Topic] == nil {
		return accepted
	}
	t := l.topics[m.Topic]
	for _, c := range t.joining {
		if accepted {
			l.hold(c, s, m)
		} else if m.Replayed && s.tap == from && s.isLive() {
			l.holdRepeated(c, s, m)
		}
	}
	return accepted && (t.lacking == nil || !t.lacking.Has(slot)) // Otherwise it may follow a gap, for which the subscribers are about to be closed.
}
