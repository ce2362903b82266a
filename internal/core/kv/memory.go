package kv

import (
	"errors"
	"io"

	"github.com/harrowgate/tappet/internal/base/arena"
)

// A state's pages are outside Go's heap, so it must be told when they are no longer needed: a State is closed, and a Frozen is ended.
// No key or small value that has come from either may be used after that, nor one of a State after it has changed. See journal/arena.md.

// Close frees the state's memory, once its Frozens have ended. To read a key after that panics. Another call does nothing.
func (s *State) Close() {
	for _, slot := range s.slots.from(0) {
		clear(slot.keys.pages)
	}
	s.keys.arena.Close()
}

// Reset makes the state an empty one.
func (s *State) Reset() {
	s.Close()
	*s = *New()
}

// DropKeys frees the memory of all keys, for a state that is about to be replaced. Nothing may be applied to it afterwards.
// Its Frozens would keep all of that memory, so they get an Err.
func (s *State) DropKeys() {
	s.keys.arena.FailReaders(errDropped)
	s.keys.arena.Close()
	s.keys = pool{arena: arena.New()}
	for number, slot := range s.slots.from(0) {
		slot.keys = table{slot: number}
		s.keys.adopt(&slot.keys)
	}
}

var errDropped = errors.New("the state has been given up for a newer one")

// Holders counts the state itself, unless it is closed, and each time that it was frozen and is still being read.
// It may be called from any goroutine. With none, all of its pages have been freed.
func (s *State) Holders() int { return s.keys.arena.Users() }

// Each Apply may empty one of the arena's slabs, which takes about 20 µs. That keeps up with what it frees, unless that is a whole slot.
const applyTidiesMax, tidiesMax = 1, 48

// Untidy reports whether the state holds memory that Tidy would give back.
func (s *State) Untidy() bool { return s.keys.arena.Untidy() }

// Tidy gives some of it back, for a state to which little is applied. It counts as a change.
func (s *State) Tidy() { s.tidy(tidiesMax) }

func (s *State) tidy(slabsMax int) {
	if len(s.keys.keepers) > 0 || s.keys.dropped != nil {
		s.keys.tidyKeepers()
	}
	s.keys.arena.Tidy(slabsMax)
	if arena.Checked {
		s.keys.shake()
	}
}

// WriteTo writes a snapshot of the state as it is, without freezing it.
func (s *State) WriteTo(out io.Writer) (int64, error) { return s.view().WriteTo(out) }

// End says that f will not be read again, and lets its state use the memory again. Any goroutine may call it. Another call does nothing.
func (f *Frozen) End() { f.reader.End() }

// Share returns the same instant for another reader, who must end it too.
func (f *Frozen) Share() *Frozen {
	shared := *f
	shared.reader = f.reader.Share()
	return &shared
}

// Err is not nil if part of the state was spilled to a file, and could not be read back, or after DropKeys. An Export or a Base has then ended early.
func (f *Frozen) Err() error { return f.moment().Err() }

// Spills reports whether what f keeps has outgrown the memory. Each second then costs the disk more than haste would, so its reader should not pace itself.
func (f *Frozen) Spills() bool { return f.reader.Moment().Spills() }

func (f *Frozen) moment() *arena.Moment {
	if f.reader == nil {
		return nil
	}
	return f.reader.Moment()
}

// hold keeps the pages from being freed until the result is called, even by an End that comes too early.
func (f *Frozen) hold() (letGo func()) {
	if f.reader == nil { // It is a view of a state that stands still.
		return func() {}
	}
	return f.reader.Share().End
}
