// Package kv is the state that each group replicates: keys, their expiry, and the records that make
// a retried write apply once. It knows no commands. A State changes only by applying the effects in
// committed entries, which a leader makes with an Overlay.
//
// It has no I/O and no clock. Time arrives as a stamp in the log, so the state is a function of the
// log alone. What has expired is gone at once for every reader, while its memory is given back a few
// pages at a time; how far that has got may differ between replicas, and never shows.
package kv

import (
	"iter"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// KeyBytesMax is the length of the longest key.
const KeyBytesMax = 4 << 10

// A State is one replica's copy of a group's data. It is not safe for concurrent use.
type State struct {
	clock
	keys    table // ranked by slot, then by hash
	retries table // ranked by the token's time
	shelf   *shelf
	ran     tokenTimes

	restoration Restoration

	buffer     []byte
	window     []Effect // about to be applied
	prefetcher Prefetcher
}

// A clock is a log time. That comes from leaders' monotonic clocks, and is the only time by which anything expires.
type clock struct{ now time.Duration }

// Now returns the log time.
func (c clock) Now() time.Duration { return c.now }

func (c clock) expired(expiry int64) bool { return expiry <= c.now.Milliseconds() }

// New returns an empty state.
func New() *State {
	shared := new(shelf)
	return &State{keys: table{shelf: shared}, retries: table{shelf: shared}, shelf: shared}
}

// Keys returns the number of keys in memory, which for a moment can include expired ones.
func (s *State) Keys() int { return s.keys.records }

// Expiring returns how many of those have an expiry.
func (s *State) Expiring() int { return s.keys.expiring }

// Size returns the bytes of keys, values and retry records in memory, with their index.
// Room for growth adds about a third.
func (s *State) Size() int64 { return s.keys.bytes + s.retries.bytes + s.shelf.bytes }

func (s *State) advance(to time.Duration) {
	passed := max(0, to-s.now)
	s.now += passed
	s.ran.closeDue(s.now.Milliseconds())
	s.sweep(&s.keys, passed)
	s.sweep(&s.retries, passed)
}

func (s *State) sweep(t *table, passed time.Duration) {
	for n := t.allowance(passed); n > 0 && s.expired(t.schedule.soonest()); n-- {
		t.sweep(t.schedule[0], s.now.Milliseconds())
	}
}

// How long after the last entry a leader with nothing to write proposes an empty one.
const (
	tickGapMin      = 25 * time.Millisecond  // so a hold may end this late, and a busy group needs no ticks
	tickGapExpiring = 500 * time.Millisecond // bounds the log time that a change of leader loses
	tickGapRetries  = 5 * time.Second
)

// Due returns the log time at which the leader should propose an entry, if it has not by then.
func (s *State) Due() (at time.Duration, ok bool) {
	switch {
	case s.expired(s.retries.schedule.soonest()):
		return s.now + tickGapMin, true
	case s.keys.expiring > 0:
		latest := s.now + tickGapExpiring
		if soonest := s.keys.schedule.soonest(); soonest <= latest.Milliseconds() {
			return max(time.Duration(soonest)*time.Millisecond, s.now+tickGapMin), true
		}
		return latest, true
	case s.retries.records > 0:
		return s.now + tickGapRetries, true
	}
	return 0, false
}

// A key's rank is its slot and then a hash, so a slot's keys lie together, however many they are, and are
// spread evenly among themselves. It is also Scan's cursor, so it is the same on every node.
const (
	// CursorBits is the width of a cursor; the bits above are free to name the group.
	CursorBits = 48
	hashBits   = CursorBits - 14
)

func rankOf(key []byte) uint64 {
	return uint64(placement.Slot(key))<<hashBits | xxhash.Sum64(key)>>(64-hashBits)
}

// Get returns a key's value, which is valid until the state changes, and its expiry.
func (s *State) Get(key []byte) (v Value, expiry int64, present bool) {
	v, expiry, present = s.keys.get(rankOf(key), key)
	if !present || s.expired(expiry) {
		return Value{}, Never, false
	}
	return v, expiry, true
}

// Count returns the number of keys that have not expired.
func (s *State) Count() int { return s.countAt(s.clock) }

func (s *State) countAt(c clock) int {
	return s.keys.records - s.keys.schedule.expired(0, c.now.Milliseconds())
}

// A Scan finds no more than about this much, whatever it asks for, and passes over no more expired keys.
const (
	scanKeysMax    = 1000
	scanBytesMax   = 64 << 10
	scanExpiredMax = 10_000
)

// Scan finds about so many keys from a cursor on, and returns the next, or 0 at the end. A cursor is a rank and says
// nothing of pages, so a key that is present throughout a scan is found exactly once, whichever replicas answer.
func (s *State) Scan(cursor uint64, count int64, found func(key []byte)) (next uint64) {
	var last uint64
	left, bytes, expired := min(max(count, 1), scanKeysMax), 0, 0
	for record := range s.keys.from(cursor) {
		// A cursor cannot point between keys of one rank.
		if full := left <= 0 || bytes >= scanBytesMax || expired >= scanExpiredMax; full && record.rank != last {
			return record.rank
		}
		if s.expired(record.expiry) {
			expired++
		} else {
			found(record.key)
			left, bytes = left-1, bytes+len(record.key)
		}
		last = record.rank
	}
	return 0
}

// An Item is a key as All yields it. Its bytes are valid until the state changes.
type Item struct {
	Key, Value []byte
	MillisLeft int64 // 0 without an expiry
}

// All yields every key, in Scan's order.
func (s *State) All() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for r := range s.keys.from(0) {
			item := Item{Key: r.key, Value: r.value.Bytes()}
			if r.expiry != Never {
				item.MillisLeft = r.expiry - s.now.Milliseconds()
			}
			if !s.expired(r.expiry) && !yield(item) {
				return
			}
		}
	}
}

// MillisUp rounds a log time up, so that rounding never shortens a hold.
func MillisUp(d time.Duration) int64 { return (d + time.Millisecond - 1).Milliseconds() }
