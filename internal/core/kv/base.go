package kv

import (
	"bufio"
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// A base is a state in the form of effects, which bring an erased mirror to that state a little at a time.
// Its keys come first, while log time is still 0. So each life is the key's expiry itself, even if that has passed and is owed to a feed.

// These are the N of an Install. Its Value is in the format of a snapshot.
const (
	erasing      = iota
	headPart     // All that the state has apart from its slots, its ledger's items and its records.
	retriesPart  // Some retry records.
	forgetsPart  // The time until which awaited records are forgotten. It drops those that the retry records have left.
	freshPart    // Some awaited records whose retry records have yet to expire.
	overduePart  // Some of the others.
	basePartsEnd // No part has this number.
)

// Base yields the effects in pieces of about so many bytes, each of which is the caller's own. The state must not be a mirror's.
// They are whole only if f then has no Err.
func (f *Frozen) Base(pieceBytes int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var piece []byte
		for e := range f.baseEffects(pieceBytes) {
			if piece = e.append(piece); len(piece) >= pieceBytes {
				if !yield(piece) {
					return
				}
				piece = nil
			}
		}
		yield(piece)
	}
}

func (f *Frozen) baseEffects(pieceBytes int) iter.Seq[Effect] {
	var parts []iter.Seq[Effect]
	for i := range f.slots {
		parts = append(parts, f.slotEffects(&f.slots[i]))
	}
	var whole []Effect
	for _, name := range f.ledger.names() {
		whole = append(whole, Effect{Kind: Enter, Key: []byte(name), Value: f.ledger.items[name]})
	}
	parts = append(parts, slices.Values(append(whole, f.headEffect())), f.recordEffects(retriesPart, f.retries.all(), pieceBytes))
	if f.notes.vouches() {
		parts = append(parts, slices.Values([]Effect{{Kind: Install, N: forgetsPart, Value: wire.AppendUints(nil, uint64(f.awaited.forgotten))}}),
			f.recordEffects(freshPart, slices.Values(f.awaited.fresh), pieceBytes), f.recordEffects(overduePart, slices.Values(f.awaited.late), pieceBytes))
	}
	return func(yield func(Effect) bool) {
		for _, part := range parts {
			for e := range part {
				if f.Err() != nil || !yield(e) {
					return
				}
			}
		}
	}
}

func (f *Frozen) slotEffects(s *frozenSlot) iter.Seq[Effect] {
	return func(yield func(Effect) bool) {
		if s.seed != 0 && !yield(Effect{Kind: Seed, Slot: s.number, N: s.seed}) {
			return
		}
		for attribute, value := range s.attributes {
			if len(value) > 0 && !yield(Effect{Kind: Describe, Slot: s.number, N: uint64(attribute), Value: value}) {
				return
			}
		}
		for r := range s.keys.all() {
			if (!f.expired(r.expiry) || s.keepsExpired) && !s.keyEffects(r, clock{}.lifeUntil(r.expiry), yield) {
				return
			}
		}
	}
}

// part returns an Install with what the function writes.
func (f *Frozen) part(number uint64, write func(*snapshotWriter)) Effect {
	var value bytes.Buffer
	w := f.newWriter(&value)
	write(w)
	w.close()
	return Effect{Kind: Install, N: number, Value: value.Bytes()}
}

func (f *Frozen) headEffect() Effect {
	return f.part(headPart, func(w *snapshotWriter) {
		w.numbers(uint64(f.now))
		w.buffer = f.ran.closed.append(f.ran.open.append(f.restoration.append(w.buffer)))
		w.numbers(uint64(f.ledger.crossedAt))
		notes := f.notes
		notes[dutyNote] = "\x00" // The mirror keeps its own. But without any note, the writer would leave out the end of the list.
		w.notes(&notes)
	})
}

func (f *Frozen) recordEffects(number uint64, all iter.Seq[record], pieceBytes int) iter.Seq[Effect] {
	return func(yield func(Effect) bool) {
		var some []record
		bytes := 0
		flush := func() bool {
			defer func() { some, bytes = some[:0], 0 }()
			return yield(f.part(number, func(w *snapshotWriter) {
				w.records(slices.Values(some), number != retriesPart)
				w.numbers(0)
			}))
		}
		for r := range all {
			some, bytes = append(some, r), bytes+len(r.key)+len(r.value.Small)
			if r.value.Large != nil {
				bytes += len(r.value.Large.bytes)
			}
			if bytes >= pieceBytes && !flush() {
				return
			}
		}
		flush()
	}
}

func (s *State) install(e *Effect) {
	r := snapshotReader{in: bufio.NewReader(bytes.NewReader(e.Value)), version: snapshotVersionWithNotes}
	own, awaited := s.notes, &s.retries.awaited
	switch e.N {
	case erasing:
		in := s.inbox
		s.Reset()
		s.inbox = in
	case headPart:
		r.header(s)
		s.ledger.crossedAt = time.Duration(r.number())
		r.notes(&s.notes)
		s.ran.closeDue(s.now.Milliseconds())
		awaited.forgetUntil(s.ran.closedUntil())
	case retriesPart:
		r.retries(s)
	case forgetsPart:
		*awaited = awaitedRecords{forgotten: int64(r.number())}
	case freshPart:
		r.awaitedInto(s, &awaited.fresh)
	case overduePart:
		r.awaitedInto(s, &awaited.late)
	}
	s.notes.keepOwn(&own)
	s.assume(r.err == nil, e)
}
