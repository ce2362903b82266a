package kv

import (
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A leader logs a mark that it has heard of before its next effect (C2 of spec/marks.md). Every effect follows a call of
// Overlay.Stamp, so that is the one place which does it. A mark therefore lies between two drafts, and may be in the middle of an entry.

// Mark returns the highest in the log so far.
func (s *State) Mark() placement.Mark {
	d := wire.NewDecoder(s.notes.get(markNote))
	return placement.Mark(d.Uint())
}

func (s *State) mark(e *Effect) { s.notes.set(markNote, wire.AppendUints(nil, e.N)) }

func (o *Overlay) mark(e Effect, _ clock) { o.marked = placement.Mark(e.N) }

// Hear takes in a mark that has been issued, and returns the highest that the overlay has heard of or logged.
func (o *Overlay) Hear(m placement.Mark) placement.Mark {
	o.heard = max(o.heard, o.marked, m)
	return o.heard
}

func (o *Overlay) logMark() {
	o.entry, o.marked = Effect{Kind: Mark, N: uint64(o.heard)}.append(o.entry), o.heard
}

// LogMark has the draft log a mark that has been heard of, even if it changes nothing.
func (d *Draft) LogMark() { d.needsStamp = d.needsStamp || d.over.heard > d.over.marked }

// BeforeMark returns the part of an entry that comes before its first mark of m or more, and reports whether it has one.
// That part can be applied as an entry is.
func BeforeMark(entry []byte, m placement.Mark) (before []byte, reached bool) {
	var e Effect
	for rest := entry; len(rest) > 0; {
		d := wire.NewDecoder(rest)
		if e.decode(&d); e.Kind == Mark && placement.Mark(e.N) >= m {
			return entry[:len(entry)-len(rest)], true
		} else if e.Kind == 0 { // Apply says what is wrong with it.
			break
		}
		rest = d.Rest()
	}
	return entry, false
}
