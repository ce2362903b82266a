package front

import (
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A new leader serves publishers before listeners have found it. So a hub keeps its latest messages, and repeats them for those that ask.
const (
	recentBytesMax = 8 << 20
	recentAgeMax   = time.Minute
)

type recentMessages struct {
	messages []recentMessage // The oldest is first.
	bytes    int
	dropped  droppedChannels
}

type recentMessage struct {
	command.Message
	place resp.Place
	at    time.Duration
}

func (m *recentMessage) bytes() int { return 256 + len(m.Channel) + len(m.Payload) }

func (m *recentMessage) to(t *topic) resp.Message {
	return resp.Message{Topic: t.Topic, Channel: string(m.Channel), Payload: string(m.Payload), Place: m.place}
}

// An announcement sends messages to the forwarders that listen here. Those that follow one another on a topic go as one parcel.
type announcement struct {
	compared int // See bulletinComparedMax.
	topic    *topic
	run      []resp.Message
}

func (l *loop) announce(m recentMessage) {
	r, a := &l.recent, &l.announcing
	if len(r.messages) == cap(r.messages) {
		r.messages = slices.Grow(r.messages, 3*len(r.messages)) // Appending would copy each of a long queue four times.
	}
	r.messages, r.bytes = append(r.messages, m), r.bytes+m.bytes()
	l.trimRecent()
	left := max(0, bulletinComparedMax-a.compared)
	if m.place.Number > 0 {
		left = min(left, command.MessageComparedMax)
	}
	compared := l.hub.match(m.Message, left, func(t *topic) {
		if t != a.topic {
			l.finishAnnouncing()
		}
		a.topic, a.run = t, append(a.run, m.to(t))
	})
	if a.compared += compared; compared > left {
		l.givePatternsUp(m)
	}
}

// bulletinComparedMax bounds the matching of one bulletin's messages. Patterns that cost more are not allowed to hold up the node, or to fail a publisher.
const bulletinComparedMax = 2 * command.ComparedMax

// givePatternsUp tells the listeners that have patterns of a gap, since not all of those have been tried on the message.
func (l *loop) givePatternsUp(m recentMessage) {
	to := topic{conns: maps.Clone(l.coverage.listeners.conns)}
	maps.DeleteFunc(to.conns, func(c *conn, _ struct{}) bool { return c.subscriber.counts[resp.Pattern] == 0 })
	m.place.Number++ // A listener may have had this message for some other topic.
	l.finishAnnouncing()
	l.broadcast(&to, resp.Extents{}.With(m.Slot, m.place).As(resp.Gap))
}

func (l *loop) finishAnnouncing() {
	if a := &l.announcing; a.topic != nil {
		l.broadcast(a.topic, a.run...)
		clear(a.run)
		a.topic, a.run = nil, a.run[:0]
	}
}

func (l *loop) trimRecent() {
	r := &l.recent
	for len(r.messages) > 0 && (r.bytes > recentBytesMax || l.now-r.messages[0].at > recentAgeMax) {
		s := l.coverage.of(r.messages[0].Slot)
		s.lack(r.messages[0].place)
		s.trimmed = r.messages[0].at
		r.dropped.note(r.messages[0].Channel, s.trimmed)
		r.bytes -= r.messages[0].bytes()
		r.messages[0], r.messages = recentMessage{}, r.messages[1:]
	}
	if len(r.messages) == 0 {
		r.messages = nil
		r.dropped.forget()
	}
}

// appendRepeats appends the recent messages of some topics, each up to its age. One with no place stands for those that may have been dropped.
func (c *conn) appendRepeats(b []byte, ages map[resp.Topic]time.Duration) []byte {
	l, compared := c.loop, 0
	l.readClock()
	var ageMax time.Duration
	for t, age := range ages {
		ageMax = max(ageMax, age)
		at := min(l.coverage.of(placement.Slot([]byte(t.Name))).trimmed, l.recent.dropped.latest(t.Name))
		if t.Kind != resp.Pattern && at > 0 && l.now-at <= age {
			b = resp.Exact.AppendMessage(b, resp.Message{Topic: t, Channel: t.Name, Replayed: true, Age: l.now - at})
		}
	}
	scanned := len(l.recent.messages)
	for i := 0; i < len(l.recent.messages) && compared <= command.ComparedMax; i++ {
		m := &l.recent.messages[i]
		if l.now-m.at > ageMax {
			continue
		}
		scanned += m.bytes()
		compared += l.hub.match(m.Message, command.ComparedMax-compared, func(t *topic) {
			if age, asked := ages[t.Topic]; asked && l.now-m.at <= age && len(b) < 2*recentBytesMax {
				b = m.appendAgain(b, t, l.now)
			}
		})
	}
	c.charge(command.TimeToCompare(compared) + time.Duration(scanned)*byteTime)
	return b
}

func (m *recentMessage) appendAgain(b []byte, t *topic, now time.Duration) []byte {
	again := m.to(t)
	again.Replayed, again.Age = true, now-m.at
	return resp.Exact.AppendMessage(b, again)
}

// appendReplay appends those recent messages of some slots that fit the connection's topics. Before them, it says which it cannot repeat.
func (c *conn) appendReplay(b []byte, slots *resp.SlotSet) []byte {
	l, compared := c.loop, 0
	l.readClock()
	var messages []byte
	leftOut := map[uint16]resp.Place{}
	for _, m := range l.recent.messages {
		if !slots.Has(m.Slot) {
			continue
		}
		compared += l.hub.match(m.Message, command.ComparedMax-compared, func(t *topic) {
			if c.subscriber.topics[t.Topic] > 0 && len(messages) < 2*recentBytesMax {
				messages = m.appendAgain(messages, t, l.now)
			}
		})
		if compared > command.ComparedMax || len(messages) >= 2*recentBytesMax {
			leftOut[m.Slot] = m.place
		}
	}
	c.charge(command.TimeToCompare(compared) + time.Duration(l.recent.bytes)*byteTime)

	var gaps resp.Extents
	view := l.view()
	for slot := range uint16(placement.Slots) {
		if view == nil || !slots.Has(slot) {
			continue
		}
		s := slotCoverage{lacked: l.coverage.lacked(slot, view)}
		s.lack(leftOut[slot])
		gaps = gaps.With(slot, s.lacked)
	}
	gap := gaps.As(resp.Gap)
	gap.Replayed = true
	return append(resp.Exact.AppendMessage(b, gap), messages...)
}
