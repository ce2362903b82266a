// Package kv is the state that each group replicates: keys, their expiry, and the records that make
// a retried write apply once. It knows no commands, which read and write it through a Tx. A State changes
// only by applying the effects in committed entries, which a leader makes with an Overlay.
//
// It has no I/O and no clock. Time arrives as a stamp in the log, so the state is a function of the
// log alone. What has expired is gone at once for every reader, while its memory is given back a few
// pages at a time; how far that has got may differ between replicas, and never shows.
package kv

import (
	"iter"
	"time"

	"github.com/harrowgate/tappet/internal/base/arena"
)

// KeyBytesMax is the length of the longest key.
const KeyBytesMax = 4 << 10

// A State is one replica's copy of a group's data. It is not safe for concurrent use.
type State struct {
	clock
	slots slotIndex
	keys  pool // The tables of all slots.

	retries retryLog
	ran     tokenTimes

	reserved   int64 // This is the room that feeds have yet to fill.
	unreckoned []*slot

	notices     notices
	ledger      ledgerItems
	notes       notes
	inbox       inbox
	restoration Restoration
	handoffs    *handoffs // It is kept until an attribute changes.
	epoch       uint64    // The number of times that the state has been frozen.

	noted   origin // The tables have the changes since this checkpoint. Its index is 0 if there is none.
	misfits int

	// Apply reuses these.
	borrowed, packed []byte
	window           window
	innerWindow      window // This is for an item of the inbox.
	prefetcher       Prefetcher

	unseen *Large // A Splice has made this during the present call of Apply, and only its key refers to it. So it may still change.
}

// New returns an empty state, which must be closed.
func New() *State {
	return &State{keys: pool{arena: arena.New()}, prefetcher: Prefetcher{writes: true}}
}

// Keys returns the number of keys in memory, which for a moment can include expired ones.
func (s *State) Keys() int { return s.keys.records }

// Expired returns how many expired keys this copy of the state has dropped. Replicas differ in it.
func (s *State) Expired() uint64 { return s.keys.lapsed }

// Expiring returns how many of those have an expiry.
func (s *State) Expiring() int { return s.keys.expiring }

// Count returns the number of keys that have not expired, in all slots.
func (s *State) Count() int { return s.countAt(s.clock) }

func (s *State) countAt(c clock) int { return s.keys.records - s.keys.expired(c.now.Milliseconds()) }

// Size returns the bytes of keys, values and retry records in memory, with their index. Room for growth adds
// about a sixteenth. A large value counts twice while both its key and retry records refer to it. A feed counts as full.
func (s *State) Size() int64 {
	return s.keys.bytes + s.keys.timedBytes + s.retries.bytes + s.retries.largeBytes + s.retries.keptBytes() + s.reserved + s.ledger.bytes + s.inbox.bytes
}

func (s *State) advance(to time.Duration) {
	passed := max(0, to-s.now)
	s.now += passed
	s.ran.closeDue(s.now.Milliseconds())
	s.keys.sweep(s.clock, passed)
	s.retries.sweep(s.clock)
}

// How long after the last entry a leader with nothing to write proposes an empty one.
const (
	tickGapMin      = 25 * time.Millisecond  // A hold may end this late, and a busy group needs no ticks.
	TickGapExpiring = 500 * time.Millisecond // A group with holds is stamped at least so often.
	tickGapRetries  = 5 * time.Second
)

// Due returns the log time at which the leader should propose an entry, if it has not by then.
func (s *State) Due() (at time.Duration, ok bool) {
	switch {
	case s.keys.expiring > 0 || len(s.keys.timed) > 0:
		latest := s.now + TickGapExpiring
		if soonest := min(s.keys.schedule.soonest(), s.keys.keeping.soonest(), s.keys.timed.soonest()); soonest <= latest.Milliseconds() {
			return max(time.Duration(soonest)*time.Millisecond, s.now+tickGapMin), true
		}
		return latest, true
	case s.retries.records > 0 || s.retries.keptBytes() > 0:
		return s.now + tickGapRetries, true
	}
	return 0, false
}

// An Item is a key as All yields it. Its bytes are valid until the state changes.
type Item struct {
	Slot       uint16
	Type       Type
	Key, Value []byte // Only a string has a Value. Tx.Elements reads a collection, and Tx.Fields a TimedHash.
	MillisLeft int64  // It is 0 for a key that has no expiry, and negative for one whose expiry is owed to a feed.
}

// All yields every key, in order of slot and then in Scan's order.
func (s *State) All() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for number, slot := range s.slots.from(0) {
			for r := range slot.keys.from(0) {
				expired := s.expired(r.expiry) || s.Tx(number).allLapsed(r.value, nil)
				if expired && !slot.keys.keeps {
					continue
				}
				item := Item{Slot: number, Type: r.value.Type, Key: r.key, MillisLeft: int64(s.lifeUntil(r.expiry))}
				if expired {
					item.MillisLeft = -1
				}
				if item.Type == String {
					item.Value = r.value.Bytes()
				}
				if !yield(item) {
					return
				}
			}
		}
	}
}
