package pubsub

import (
	"hash/maphash"
	"slices"
	"time"
)

// Clients such as Celery cause a message without waiting for their subscription to be confirmed. If the hub was slow to learn of it,
// that message may have come first. So a change keeps the messages that come while it waits, and has the hub repeat those from before that.

const (
	// catchUpAfter spares a prompt subscription that further round.
	catchUpAfter = 10 * time.Millisecond
	// heldBytesMax bounds what all of a listener's changes keep.
	heldBytesMax = 8 << 20
)

// A catchUp is a Change's part in that.
type catchUp struct {
	since          time.Duration // The subscriber asked at this time.
	repeats        versions      // These end the repeating.
	repeated, held []Message
	bytes          int
	lost           bool // A hub has dropped some of the messages.
	overflowed     bool // There was no room to keep them, so the subscription begins only with its confirmation.
}

// hasCaughtUp is for a change whose hubs know of it. It leaves out patterns that need every slot, since those could have all messages repeated.
func (l *Listener) hasCaughtUp(c *Change, now time.Duration) bool {
	if c.repeats == nil && now-c.since > catchUpAfter {
		c.repeats = versions{}
		for i, t := range c.topics {
			if s := &l.sources[t.slots.First]; c.Edits[i].joins() && t.hasOneSlot() && s.assured {
				c.repeats[s.tap] = s.tap.askToRepeat(t.Topic, c.since)
			}
		}
	}
	return c.repeats.areConfirmed()
}

// hold is for a message that the topic's other subscribers are getting.
func (l *Listener) hold(c *Change, from *source, m Message) {
	if mayBeOld := m.Replayed && !from.assured || !m.Replayed && from.tap.confirmed < c.versions[from.tap]; !mayBeOld {
		l.keep(c, &c.held, m)
	}
}

// holdRepeated is for one that a hub has repeated for some subscriber of its topic. One with no place stands for those that the hub has dropped.
func (l *Listener) holdRepeated(c *Change, from *source, m Message) {
	p := from.tap
	switch version := c.repeats[p]; {
	case version <= p.confirmed || version > p.sent || m.Age > p.sentAt-c.since:
	case m.Place == Place{}:
		c.lost = true
	case m.Place.After(from.ended) && m.Place.After(c.Subscriber.endingOf(m.Topic)):
		l.keep(c, &c.repeated, m)
	}
}

func (l *Listener) keep(c *Change, list *[]Message, m Message) {
	if c.overflowed {
		return
	}
	m.Replayed = false
	*list, c.bytes, l.heldBytes = append(*list, m), c.bytes+m.Bytes(), l.heldBytes+m.Bytes()
	if c.overflowed = l.heldBytes > heldBytesMax; c.overflowed {
		l.takeMissed(c)
	}
}

// takeMissed returns a change's messages in order. It drops the repeats of those that have come anyway, or that the slot's next source will replay.
func (l *Listener) takeMissed(c *Change) []Message {
	heldFrom := map[Topic]Place{}
	for _, m := range slices.Backward(c.held) {
		heldFrom[m.Topic] = m.Place
	}
	missed := append(slices.DeleteFunc(c.repeated, func(m Message) bool {
		first, held := heldFrom[m.Topic]
		return held && !first.After(m.Place) || m.Place.After(l.sources[m.Slots().First].heard)
	}), c.held...)
	l.heldBytes -= c.bytes
	c.repeated, c.held, c.bytes = nil, nil, 0
	return missed
}

// A Subscriber is what a listener remembers of one connection between its changes. The zero value is ready.
type Subscriber struct{ endings []ending }

// An ending is how far a slot had got when a subscriber left one of its topics. It may come back, and must get nothing twice.
type ending struct {
	topic uint64 // This is its hash.
	slot  uint16
	at    Place
}

// endingsMax bounds those that a subscriber keeps. Older ones count for all the subscribers of their slots.
const endingsMax = 16

var seed = maphash.MakeSeed()

func (l *Listener) noteEnding(who *Subscriber, t *topic) {
	if len(who.endings) == endingsMax {
		oldest := who.endings[0]
		l.sources[oldest.slot].ended = later(l.sources[oldest.slot].ended, oldest.at)
		who.endings = slices.Delete(who.endings, 0, 1)
	}
	who.endings = append(who.endings, ending{maphash.Comparable(seed, t.Topic), t.slots.First, l.sources[t.slots.First].heard})
}

func (who *Subscriber) endingOf(t Topic) (at Place) {
	hash := maphash.Comparable(seed, t)
	for _, e := range who.endings {
		if e.topic == hash {
			at = e.at
		}
	}
	return at
}
