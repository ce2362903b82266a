package kv

import (
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// An Overlay is a leader's uncommitted effects, over its State. It gathers admitted Drafts into
// entries, and shows what the state will be once they are all applied. It must end with the leadership.
//
// Each entry's stamps are later than those of the entries before it, so a stamp names an entry,
// and what is stamped no later than the state's time is committed.
type Overlay struct {
	state         *State
	keys, retries layer
	draft         Draft

	entry   []byte        // open: it has yet to be proposed
	stamped time.Duration // the latest stamp
	sealed  time.Duration // the latest that is not in the open entry
}

// NewOverlay is for a state that has the whole log.
func NewOverlay(s *State) *Overlay { return &Overlay{state: s, stamped: s.now, sealed: s.now} }

// Sealed returns the last stamp of the last entry that was sealed.
func (o *Overlay) Sealed() time.Duration { return o.sealed }

// Open returns the size of the open entry.
func (o *Overlay) Open() int { return len(o.entry) }

// Empty reports whether all that was admitted has been applied.
func (o *Overlay) Empty() bool { return o.stamped <= o.state.now }

// Bytes is about the memory that the overlay takes, and no less than what it will add to the state.
func (o *Overlay) Bytes() int64 { return o.keys.bytes + o.retries.bytes }

// RecordBytes returns the part of that, and of the state's Size, that retry records take.
func (o *Overlay) RecordBytes() int64 { return o.retries.bytes + o.state.retries.bytes }

// Stamp has the open entry move log time on. The time must be after Sealed, and never go back.
func (o *Overlay) Stamp(now time.Duration) {
	if len(o.entry) == 0 || now > o.stamped {
		o.entry, o.stamped = Effect{Kind: Stamp, N: uint64(now)}.append(o.entry), now
	}
}

// Seal returns the open entry, which is valid until the overlay is next used, and opens another.
func (o *Overlay) Seal() (entry []byte) {
	entry, o.entry, o.sealed = o.entry, wire.Reusable(o.entry), o.stamped
	return entry
}

// Trim lets go of what the state has since applied.
func (o *Overlay) Trim() {
	o.keys.trim(o.state.now)
	o.retries.trim(o.state.now)
}

// A layer is the uncommitted changes to one table.
type layer struct {
	changes []change       // in order
	first   int            // the number of changes[0]
	latest  map[string]int // the number of each key's last change
	bytes   int64
}

type change struct {
	key      string
	value    Value
	expiry   int64 // 0 if the key goes
	stamp    time.Duration
	replaced int // the number of the key's change before, or -1
	bytes    int64
}

const (
	changeOverheadBytes = 128
	idleChangesMax      = 1024 // an empty layer keeps room for so many
)

func (l *layer) get(key []byte) (v Value, expiry int64, found bool) {
	n, found := l.latest[string(key)]
	if !found {
		return Value{}, 0, false
	}
	c := &l.changes[n-l.first]
	return c.value, c.expiry, true
}

// end is the number of the next change.
func (l *layer) end() int { return l.first + len(l.changes) }

// add keeps the change's value, of which so many bytes are new.
func (l *layer) add(c change, valueBytes int) {
	if l.latest == nil {
		l.latest = map[string]int{}
	}
	c.replaced, c.bytes = -1, int64(changeOverheadBytes+len(c.key)+valueBytes)
	if n, found := l.latest[c.key]; found {
		c.replaced = n
	}
	l.latest[c.key] = l.end()
	l.changes, l.bytes = append(l.changes, c), l.bytes+c.bytes
}

// undo takes back the changes from the given number on.
func (l *layer) undo(from int) {
	for l.end() > from {
		c := &l.changes[len(l.changes)-1]
		if c.replaced < 0 {
			delete(l.latest, c.key)
		} else {
			l.latest[c.key] = c.replaced
		}
		l.changes, l.bytes, *c = l.changes[:len(l.changes)-1], l.bytes-c.bytes, change{}
	}
}

// trim drops the changes up to a stamp. A key leaves with its last change, not its first.
func (l *layer) trim(stamp time.Duration) {
	n := 0
	for ; n < len(l.changes) && l.changes[n].stamp <= stamp; n++ {
		c := &l.changes[n]
		if l.latest[c.key] == l.first+n {
			delete(l.latest, c.key)
		}
		l.bytes, *c = l.bytes-c.bytes, change{}
	}
	switch l.first += n; {
	case n < len(l.changes):
		l.changes = l.changes[n:]
	case cap(l.changes) <= idleChangesMax:
		l.changes = l.changes[:0]
	default:
		*l = layer{}
	}
}
