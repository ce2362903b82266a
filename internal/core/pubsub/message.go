// Package pubsub decides what subscribers are sent, when their commands are confirmed, and when they are closed.
//
//	publisher -> the log of the channel's group -> each replica's Hub -> a Listener -> subscribers
//
// A Hub is the part of a node that has the messages of its replicas, and knows which it lacks. A Listener is the part of an
// address that keeps one user's subscriptions at the right hubs. Neither has I/O or a clock, so the simulator runs both.
// The rules are in spec/subscriptions.md.
package pubsub

import (
	"cmp"
	"time"

	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Topic is what one subscription is to.
type Topic struct {
	Kind Kind
	Name string
}

// A Kind says which of SUBSCRIBE, PSUBSCRIBE and SSUBSCRIBE names a topic. The numbers are sent between nodes.
type Kind uint8

const (
	Channel Kind = iota
	Pattern
	ShardChannel
	TopicKinds
)

// Among its messages, a hub tells a listener what those cover. Each of these is sent as a Message, whose payload has Extents.
const (
	// Gap says that the hub cannot send some messages, of which the last is at the place or before it.
	// Its Channel is their access.Scope. If that is not every channel, it stands for the one loss at that place.
	Gap = TopicKinds + iota
	// Progress says that no more messages or gaps will come, up to the place.
	Progress
)

// Prefix returns the letter, if any, that begins the names of the kind's commands and replies.
func (k Kind) Prefix() string { return [...]string{"", "p", "s"}[k] }

// Slots returns those of the channels that the topic may fit. That is either one slot or all of them.
func (t Topic) Slots() placement.SlotRange {
	if t.Kind == Pattern {
		first, last := placement.PatternSlots([]byte(t.Name))
		return placement.SlotRange{First: first, Last: last}
	}
	slot := placement.Slot([]byte(t.Name))
	return placement.SlotRange{First: slot, Last: slot}
}

// mayHear is false only if no message of the scope can reach the topic.
func (t Topic) mayHear(scope access.Scope) bool {
	if t.Kind == Pattern {
		return scope.Meets(t.Name)
	}
	return scope.Has(t.Name)
}

func compareTopics(a, b Topic) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name))
}

// A Message is one that has reached a topic.
type Message struct {
	Topic
	Channel, Payload string

	// Only listeners get these.
	Place    Place
	Replayed bool
	Age      time.Duration // If it is Replayed, the hub has had it for so long.
}

// Bytes is about what the message takes in memory.
func (m *Message) Bytes() int { return 128 + len(m.Name) + len(m.Channel) + len(m.Payload) }
