// Package kv is the state machine that each group replicates: keys, their expiry, and the records
// that make a retried write apply once.
//
// It has no I/O and no clock. Time arrives as a Stamp on each log entry, so every reply is a function
// of the log alone. What has expired is gone at once for every command, while its memory is given
// back a few pages at a time; how far that has got may differ between replicas, and never shows.
package kv

import (
	"iter"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A Stamp is the time as a leader saw it when it proposed an entry.
type Stamp struct {
	Log    time.Duration // from leaders' monotonic clocks: the only time by which anything expires
	Wall   int64         // the leader's wall clock, in Unix milliseconds
	Agreed int64         // a voter's wall clock that the others do not outvote; 0 if not known
}

// A State is one replica's copy of a group's data. It is not safe for concurrent use.
type State struct {
	clocks
	keys    table // ranked by hash
	retries table // ranked by the token's time
	shelf   *shelf
	ran     tokenTimes

	restoration restoration

	// Reused by every command.
	command Command
	unheard Reply
	whole   Reply
	buffer  []byte
}

// clocks is the replicated state besides the tables.
type clocks struct {
	Stamp
	wallToLog int64 // log time less Unix time, in milliseconds; see followWall
}

// New returns an empty state.
func New() *State {
	shared := new(shelf)
	return &State{keys: table{shelf: shared}, retries: table{shelf: shared}, shelf: shared}
}

// Now returns the log time of the last Advance.
func (s *State) Now() time.Duration { return s.Log }

// Keys returns the number of keys in memory, which for a moment can include expired ones.
func (s *State) Keys() int { return s.keys.records }

// Expiring returns how many of those have an expiry.
func (s *State) Expiring() int { return s.keys.expiring }

// Size returns the bytes of keys, values and retry records in memory, with their index.
// Room for growth adds about a third.
func (s *State) Size() int64 { return s.keys.bytes + s.retries.bytes + s.shelf.bytes }

// Advance moves time on. Call it once for each log entry, before applying the entry's ops.
func (s *State) Advance(to Stamp) {
	s.Log = max(s.Log, to.Log)
	s.Wall = to.Wall
	if to.Agreed > 0 {
		s.Agreed = to.Agreed
	}
	s.followWall()
	s.ran.closeDue(s.Log.Milliseconds())
	s.sweep(&s.keys)
	s.sweep(&s.retries)
}

func (s *State) sweep(t *table) {
	for n := t.allowance(); n > 0 && s.expired(t.schedule.soonest()); n-- {
		t.sweep(t.schedule[0], s.Log.Milliseconds())
	}
}

// followWall keeps wallToLog still for as long as the stamps agree with it, so that one Unix time is one log
// time. Wall is cut to milliseconds, so steady clocks show a lead of Log over it that wavers within one.
// The true lead is at most that, so rounding up never shortens a hold.
func (c *clocks) followWall() {
	wall := max(c.Wall, 0)
	least, most := c.Log.Milliseconds()-wall, millisUp(c.Log)+1-wall
	if c.wallToLog < least || c.wallToLog > most {
		c.wallToLog = millisUp(c.Log) - wall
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
		return s.Log + tickGapMin, true
	case s.keys.expiring > 0:
		latest := s.Log + tickGapExpiring
		if soonest := s.keys.schedule.soonest(); soonest <= latest.Milliseconds() {
			return max(time.Duration(soonest)*time.Millisecond, s.Log+tickGapMin), true
		}
		return latest, true
	case s.retries.records > 0:
		return s.Log + tickGapRetries, true
	}
	return 0, false
}

func (c *clocks) expired(expiry int64) bool { return expiry <= c.Log.Milliseconds() }

// rankOf spreads keys evenly. It is also the SCAN cursor, so it is the same on every node, for good.
func rankOf(key []byte) uint64 { return xxhash.Sum64(key) >> (64 - CursorBits) }

// lookup returns a key's value, which is valid until the next change, and its expiry.
func (s *State) lookup(key []byte) (v value, expiry int64, present bool) {
	v, expiry, present = s.keys.get(rankOf(key), key)
	if !present || s.expired(expiry) {
		return value{}, never, false
	}
	return v, expiry, true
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
			item := Item{Key: r.key, Value: r.value.bytes()}
			if r.expiry != never {
				item.MillisLeft = r.expiry - s.Log.Milliseconds()
			}
			if !s.expired(r.expiry) && !yield(item) {
				return
			}
		}
	}
}

// millisUp rounds a log time up, so that rounding never shortens a hold.
func millisUp(d time.Duration) int64 { return (d + time.Millisecond - 1).Milliseconds() }
