package pubsub

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A new leader serves publishers before listeners have found it. So a hub keeps its latest messages, and repeats them for those that ask.
const (
	recentBytesMax = 8 << 20
	recentAgeMax   = time.Minute
	// repeatedBytesMax bounds one answer, in which a message may come once for each of many topics.
	repeatedBytesMax = 2 * recentBytesMax
)

type recentMessages struct {
	messages []recentMessage // The oldest is first.
	bytes    int
	dropped  droppedChannels
}

type recentMessage struct {
	command.Message
	place Place
	at    time.Duration
	// A loss that concerns only some channels keeps its place among the messages, since Hub.lacked is for whole slots. The Payload is its scope.
	isLoss bool
}

func (m *recentMessage) asGap() Message {
	gap := Extents{}.With(m.Slot, m.place).As(Gap)
	gap.Channel = string(m.Payload)
	return gap
}

func (m *recentMessage) bytes() int { return 256 + len(m.Channel) + len(m.Payload) }

func (m *recentMessage) to(t Topic) Message {
	return Message{Topic: t, Channel: string(m.Channel), Payload: string(m.Payload), Place: m.place}
}

// An announcement is the sending of one bulletin's messages. Those that follow one another on a topic go together.
type announcement struct {
	compared int // See bulletinComparedMax.
	run      []Message
}

// bulletinComparedMax bounds the matching of one bulletin's messages. Patterns that cost more are not allowed to hold up the node, or to fail a publisher.
const bulletinComparedMax = 2 * command.ComparedMax

func (h *Hub) keep(m recentMessage) {
	r := &h.recent
	if len(r.messages) == cap(r.messages) {
		r.messages = slices.Grow(r.messages, 3*len(r.messages)) // Appending would copy each of a long queue four times.
	}
	r.messages, r.bytes = append(r.messages, m), r.bytes+m.bytes()
	h.Trim(m.at)
}

func (h *Hub) announceLoss(m recentMessage) {
	h.keep(m)
	h.finishAnnouncing()
	h.audience.SendGap(m.asGap(), false)
}

func (h *Hub) announce(m recentMessage) {
	h.keep(m)
	a := &h.announcing
	left := min(max(0, bulletinComparedMax-a.compared), command.MessageComparedMax)
	compared := h.audience.Match(m.Message, left, func(t Topic) {
		if len(a.run) > 0 && t != a.run[0].Topic {
			h.finishAnnouncing()
		}
		a.run = append(a.run, m.to(t))
	})
	if a.compared += compared; compared > left { // Not all the patterns have been tried.
		m.place.Number++ // A listener may have had this message for some other topic.
		h.finishAnnouncing()
		h.audience.SendGap(Extents{}.With(m.Slot, m.place).As(Gap), true)
	}
}

func (h *Hub) finishAnnouncing() {
	if a := &h.announcing; len(a.run) > 0 {
		h.audience.Send(a.run[0].Topic, a.run)
		clear(a.run)
		a.run = a.run[:0]
	}
}

// Trim drops the recent messages that are too old or too many.
func (h *Hub) Trim(now time.Duration) {
	r := &h.recent
	for len(r.messages) > 0 && (r.bytes > recentBytesMax || now-r.messages[0].at > recentAgeMax) {
		s := h.of(r.messages[0].Slot)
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

// A Repetition is recent messages for one listener, and what it took to find them.
type Repetition struct {
	Messages          []Message
	Compared, Scanned int // These are bytes.
	bytes             int
}

func (r *Repetition) isFull() bool {
	return r.Compared > command.ComparedMax || r.bytes >= repeatedBytesMax
}

// search adds a message once for each wanted topic that it fits.
func (r *Repetition) search(audience Audience, m *recentMessage, now time.Duration, wants func(Topic) bool) {
	r.Scanned += m.bytes()
	r.Compared += audience.Match(m.Message, command.ComparedMax-r.Compared, func(t Topic) {
		if r.bytes < repeatedBytesMax && wants(t) {
			again := m.to(t)
			again.Replayed, again.Age = true, now-m.at
			r.Messages, r.bytes = append(r.Messages, again), r.bytes+again.Bytes()
		}
	})
}

// Repeat answers Round.Repeats. A message with no place stands for those of its channel that may have been dropped.
func (h *Hub) Repeat(repeats []Repeat, now time.Duration) (r Repetition) {
	ages, ageMax := map[Topic]time.Duration{}, time.Duration(0)
	for _, t := range repeats {
		ages[t.Topic], ageMax = t.Age, max(ageMax, t.Age)
		at := min(h.of(placement.Slot([]byte(t.Name))).trimmed, h.recent.dropped.latest(t.Name))
		if t.Kind != Pattern && at > 0 && now-at <= t.Age {
			r.Messages = append(r.Messages, Message{Topic: t.Topic, Channel: t.Name, Replayed: true, Age: now - at})
		}
	}
	r.Scanned = len(h.recent.messages)
	for i := 0; i < len(h.recent.messages) && !r.isFull(); i++ {
		if m := &h.recent.messages[i]; now-m.at <= ageMax && !m.isLoss {
			r.search(h.audience, m, now, func(t Topic) bool {
				age, asked := ages[t]
				return asked && now-m.at <= age
			})
		}
	}
	return r
}

// Replay answers Round.Replay, for a listener that has the wanted topics. It begins with a Gap, which says what cannot be repeated.
func (h *Hub) Replay(slots *SlotSet, wants func(Topic) bool, now time.Duration, view *placement.View) Repetition {
	r := Repetition{Messages: make([]Message, 1), Scanned: len(h.recent.messages)}
	leftOut := map[uint16]Place{}
	for i := range h.recent.messages {
		if m := &h.recent.messages[i]; slots.Has(m.Slot) {
			if !m.isLoss {
				r.search(h.audience, m, now, wants)
			} else if !r.isFull() {
				gap := m.asGap()
				gap.Replayed = true
				r.Messages, r.bytes = append(r.Messages, gap), r.bytes+gap.Bytes()
			}
			if r.isFull() {
				leftOut[m.Slot] = m.place
			}
		}
	}
	var gaps Extents
	for slot := range slots.All() {
		if view != nil {
			gaps = gaps.With(slot, later(h.lacked(slot, view), leftOut[slot]))
		}
	}
	r.Messages[0] = gaps.As(Gap)
	r.Messages[0].Replayed = true
	return r
}
