package pubsub

import (
	"slices"
	"time"
)

// A Round is what a listener asks of a hub at one time. The hub answers with the messages that it is
// to repeat, its Progress and its Claim. A listener has at most one unanswered round at each hub.
type Round struct {
	// Counts says how many subscribers each of these topics now has. Zero ends the subscription.
	Counts []Count
	// Drains is only for a plain address, which has no places of its own. It answers once it has drained these topics itself.
	Drains []Count
	// Replay, if set, asks for the recent messages of these slots, after a Gap that says which cannot be repeated.
	Replay *SlotSet
	// Repeats asks for the recent messages of single topics.
	Repeats []Repeat
}

// partTopicsMax keeps one part far below the size of the largest command.
const partTopicsMax = 256

// Parts divides a round into at least one, each with a single field. The hub answers them in order, and sends live messages in between.
//
// The replay must be last. The listener drops the live messages of those slots until the whole round
// has been answered, so one that came between the replay and a later part would be lost unnoticed.
func (r Round) Parts() (parts []Round) {
	for counts := range slices.Chunk(r.Counts, partTopicsMax) {
		parts = append(parts, Round{Counts: counts})
	}
	for drains := range slices.Chunk(r.Drains, partTopicsMax) {
		parts = append(parts, Round{Drains: drains})
	}
	for repeats := range slices.Chunk(r.Repeats, partTopicsMax) {
		parts = append(parts, Round{Repeats: repeats})
	}
	if r.Replay != nil || len(parts) == 0 {
		parts = append(parts, Round{Replay: r.Replay})
	}
	return parts
}

// A Count is the number of a topic's subscribers.
type Count struct {
	Topic
	Subscribers int
}

// A Repeat names a topic's messages up to an age.
type Repeat struct {
	Topic
	Age time.Duration
}
