package pubsub

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// ConfirmWithin keeps the answer to a SUBSCRIBE within the time that is promised for any command.
const ConfirmWithin = 1600 * time.Millisecond

// A Change is one command that changes a subscriber's topics. A subscriber has one at a time.
//
// First the topics that it marks are drained, for as long as that takes. Then the hubs are told, and it is confirmed once they know.
// If one is out of reach, it is confirmed after ConfirmWithin, and that hub is told when it can be.
type Change struct {
	Subscriber *Subscriber
	Edits      []Edit
	// Waited is how long the command has already waited behind others of its connection.
	Waited time.Duration
	// Left, if set, is called before the hubs are told. From then on, the subscriber must get no messages of the topics that it is leaving.
	// Otherwise it could get some after a gap, if another subscriber brought the topic back.
	Left func()
	// Done confirms it. From that call on, the subscriber gets the messages of its new topics.
	// It is first to be sent those that it has missed while it waited. If some of those are lost, it is to be closed.
	Done func(missed []Message, lost bool)

	topics   []*topic              // It has one for each edit.
	needed   []placement.SlotRange // Each of these slots must have a source that has confirmed the change.
	versions versions
	deadline time.Duration
	unknown  []*topic // These were confirmed before their hubs knew of them.
	lacking  *SlotSet // These are the slots of those hubs.
	drain
	catchUp
}

// An Edit changes how many subscribers of a topic a connection stands for. Only that of another forwarder stands for more than one.
type Edit struct {
	Topic
	From, To int
	// Drain says that the subscriber must first hear every message that was published before the change began.
	Drain bool
}

func (e Edit) joins() bool { return e.From == 0 && e.To > 0 }

// Change begins one.
func (l *Listener) Change(c *Change) {
	if slices.ContainsFunc(c.Edits, func(e Edit) bool { return e.Drain }) {
		l.beginDrain(c)
	} else {
		l.apply(c)
	}
	l.sendRounds()
}

// Abandon ends a change's drain, if it is in one. It is for a subscriber that is being closed, and so must be sent no confirmation.
func (l *Listener) Abandon(c *Change) {
	if i := slices.Index(l.drains, c); i >= 0 {
		l.drains = slices.Delete(l.drains, i, i+1)
		l.apply(c)
		l.sendRounds()
	}
}

// apply counts the change, and tells the hubs of it.
func (l *Listener) apply(c *Change) {
	now := l.world.Now()
	c.drain, c.topics, c.needed, c.versions = drain{}, nil, nil, versions{}
	c.since, c.deadline = now-c.Waited, now+ConfirmWithin
	for _, e := range c.Edits {
		t := l.count(e.Topic, e.To-e.From)
		if c.topics = append(c.topics, t); e.joins() {
			t.joining = append(t.joining, c)
		}
		for _, p := range l.tapsOf(t) {
			c.versions[p] = p.set(t.Topic, t.subscribers)
		}
		if e.To > 0 {
			c.need(t.slots)
		} else if t.hasOneSlot() {
			l.noteEnding(c.Subscriber, t)
		}
	}
	if c.Left != nil {
		c.Left()
	}
	if len(c.needed) == 0 && c.versions.areConfirmed() {
		l.confirm(c)
		return
	}
	l.changes = append(l.changes, c)
	for _, r := range c.needed {
		l.seekSources(slotsIn(r))
	}
}

func (c *Change) need(slots placement.SlotRange) {
	if slots == everySlot {
		c.needed = append(c.needed[:0], slots)
	} else if len(c.needed) == 0 || c.needed[0] != everySlot {
		c.needed = append(c.needed, slots)
	}
}

// releaseChanges confirms those whose waits are over.
func (l *Listener) releaseChanges() {
	now := l.world.Now()
	l.changes = slices.DeleteFunc(l.changes, func(c *Change) bool {
		over := l.knows(c) && l.hasCaughtUp(c, now) || now > c.deadline
		if over {
			l.confirm(c)
		}
		return over
	})
}

func (l *Listener) confirm(c *Change) {
	var lacking *SlotSet // It stays nil unless the time has run out.
	for _, r := range c.needed {
		for slot := range slotsIn(r) {
			if !l.knowsIn(c, slot) {
				if lacking == nil {
					lacking = new(SlotSet)
				}
				lacking.Add(slot)
			}
		}
	}
	for i, t := range c.topics {
		if c.Edits[i].joins() {
			t.joining = slices.DeleteFunc(t.joining, func(other *Change) bool { return other == c })
			known := lacking == nil || t.hasOneSlot() && !lacking.Has(t.slots.First)
			if t.established = t.established || known; !t.established && t.lacking == nil {
				t.lacking = lacking
				c.unknown = append(c.unknown, t)
			}
		}
	}
	if c.lacking, c.needed, c.topics = lacking, nil, nil; len(c.unknown) > 0 {
		l.early = append(l.early, c)
	}
	c.Done(l.takeMissed(c), c.lost)
}

// interruptEarly ends each subscription that was confirmed early, as soon as one of the hubs that it lacked knows of it.
// That group is then serving, and may have published meanwhile.
func (l *Listener) interruptEarly() {
	var topics []*topic
	l.early = slices.DeleteFunc(l.early, func(c *Change) bool {
		anyKnows := false
		for slot := range c.lacking.All() {
			if anyKnows = l.knowsIn(c, slot); anyKnows {
				break
			}
		}
		c.unknown = slices.DeleteFunc(c.unknown, func(t *topic) bool {
			ends := t.subscribers > 0 && anyKnows && (!t.hasOneSlot() || l.knowsIn(c, t.slots.First))
			if ends {
				topics, t.lacking = append(topics, t), nil
			}
			return ends || t.subscribers == 0
		})
		return len(c.unknown) == 0
	})
	l.interruptTopics(topics)
}

// knows reports whether every hub that a change needs has confirmed it.
func (l *Listener) knows(c *Change) bool {
	if !c.versions.areConfirmed() {
		return false
	}
	for _, r := range c.needed {
		for slot := range slotsIn(r) {
			if !l.knowsIn(c, slot) {
				return false
			}
		}
	}
	return true
}

func (l *Listener) knowsIn(c *Change, slot uint16) bool {
	s := &l.sources[slot]
	return s.delivers(slot) && s.isLive() && s.tap.confirmed >= c.versions[s.tap]
}
