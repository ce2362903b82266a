package resp

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Topic is what one subscription is to.
type Topic struct {
	Kind TopicKind
	Name string
}

// A TopicKind says which of SUBSCRIBE, PSUBSCRIBE and SSUBSCRIBE names a topic. The numbers are sent in LISTEN.
type TopicKind uint8

const (
	Channel TopicKind = iota
	Pattern
	ShardChannel
	TopicKinds
)

// Prefix returns the letter, if any, that begins the names of the kind's commands and replies.
func (k TopicKind) Prefix() string { return [...]string{"", "p", "s"}[k] }

// A Message is one that has reached a topic.
type Message struct {
	Topic
	Channel, Payload string

	// Only forwarders get these.
	Place    Place
	Replayed bool
	Age      time.Duration // If it is Replayed, the node has had it for so long.
}

// Repeat follows Listen to ask for the recent messages of some topics. Each has a kind, a name and the greatest age, in nanoseconds.
// It is only for a node that tells its progress.
const Repeat = "REPEAT"

// A Recipient takes what a forwarder hears from the leaders. Its methods are called from any goroutine, and must not block.
type Recipient interface {
	// Deliver is given one leader's messages. No more are read from it until these have been taken.
	Deliver([]Message) (taken <-chan struct{})
	// Interrupt says that messages of these topics may have been missed.
	Interrupt([]Topic)
}

// A Reign names one leader's time with a slot.
type Reign struct{ Handoff, Term uint64 }

// After reports whether r began after an earlier one had ended.
func (r Reign) After(earlier Reign) bool {
	return r.Handoff > earlier.Handoff || r.Handoff == earlier.Handoff && r.Term > earlier.Term
}

// AppendMessage appends a message as its subscriber gets it. For a forwarder, whose version is Exact, it has every field in order.
func (v Version) AppendMessage(b []byte, m Message) []byte {
	switch {
	case v == Exact:
		b = AppendBulk(AppendBulk(AppendBulk(AppendInt(AppendArray(b, 10), int64(m.Kind)), m.Name), m.Channel), m.Payload)
		b = AppendInt(AppendInt(AppendInt(b, int64(m.Place.Handoff)), int64(m.Place.Term)), int64(wire.Bit(m.Replayed)))
		return AppendInt(AppendInt(AppendInt(b, int64(m.Place.Stamp)), int64(m.Place.Number)), int64(m.Age))
	case m.Kind == Pattern:
		b = AppendBulk(AppendBulk(v.AppendPush(b, 4), "pmessage"), m.Name)
	case m.Kind == ShardChannel:
		b = AppendBulk(v.AppendPush(b, 3), "smessage")
	default:
		b = AppendBulk(v.AppendPush(b, 3), "message")
	}
	return AppendBulk(AppendBulk(b, m.Channel), m.Payload)
}

// AppendPush starts an array that answers no command. Its n elements must follow.
func (v Version) AppendPush(b []byte, n int) []byte {
	if v == V3 {
		return appendNumber(b, '>', int64(n))
	}
	return AppendArray(b, n)
}

// Listen names the command by which a forwarder subscribes for all its clients together:
//
//	LISTEN [kind name subscribers]...
//	LISTEN slots
//	LISTEN REPEAT [kind name age]...
//
// The first says how many subscribers each topic now has, and zero unsubscribes. The node then sends the messages that it publishes.
// The second has it repeat its recent messages for a SlotSet, just before the reply. That is a string with the node's Claim,
// which follows its Progress. For the third, see Repeat.
const Listen = "listen"

// SubscribersMax is the most that LISTEN may give for one topic.
const SubscribersMax = math.MaxInt32

// A SlotSet has a bit for each slot.
type SlotSet [placement.Slots / 8]byte

func (s *SlotSet) Add(slot uint16)      { s[slot/8] |= 1 << (slot % 8) }
func (s *SlotSet) Has(slot uint16) bool { return s[slot/8]&(1<<(slot%8)) != 0 }

// An Outbox has the messages that a Batch has published on the channels of other slots. Its sender is to pass them on.
// It comes just before the reply, as a string whose first byte on the wire is OutboxKind.
type Outbox []byte

const OutboxKind = '&'

// With returns the outbox with one more command, which is in the encoding of Batch.Commands.
func (o Outbox) With(slot uint16, command []byte) Outbox {
	return wire.AppendBytes(binary.AppendUvarint(o, uint64(slot)), command)
}

// Append appends the outbox as it is sent.
func (o Outbox) Append(b []byte) []byte { return appendBlob(b, OutboxKind, o) }

// Batches returns one for each slot, with its commands in order.
func (o Outbox) Batches() []*Batch {
	bySlot := map[uint16]*Batch{}
	for d := wire.NewDecoder(o); d.More(); {
		slot := uint16(d.Uint() % placement.Slots)
		if bySlot[slot] == nil {
			bySlot[slot] = &Batch{Slot: slot, Mode: AsTransaction, Writes: true}
		}
		bySlot[slot].Commands = append(bySlot[slot].Commands, d.Bytes()...)
	}
	return slices.Collect(maps.Values(bySlot))
}

// A Claim has the ranges of slots whose messages a node believes that it publishes.
type Claim []byte

// With returns the claim with one more range.
func (c Claim) With(first, last uint16) Claim {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(c, first), last)
}

// Has reports whether a slot is in one of the ranges.
func (c Claim) Has(slot uint16) bool {
	for ; len(c) >= 4; c = c[4:] {
		if binary.BigEndian.Uint16(c) <= slot && slot <= binary.BigEndian.Uint16(c[2:]) {
			return true
		}
	}
	return false
}
