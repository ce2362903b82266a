package kv

import (
	"cmp"
	"encoding/binary"
	"io"
	"iter"
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/wire"
)

// This program writes version 7 of the format for a state that has notes, and otherwise version 6, which has no place for them.
// Numbers are varints, and bytes follow their length:
//
//	snapshot   = version, log time, restoration, open spans, closed spans, ledger, notes, inbox, slot..., 0, record..., 0, awaited
//	ledger     = the time of the last crossing, count, (name, value)...
//	notes      = (tag + 1, bytes)..., 0
//	inbox      = nothing but for a mirror, and then: bytes..., 0
//	awaited    = nothing before a Vouch, and then: the time until which some are forgotten, record..., 0, record..., 0
//	slot       = its number + 1, seed, (attribute + 1, bytes)..., 0, record..., 0
//	record     = type + 1, expiry + 1 or 0 for never, key, (string | collection)
//	string     = small bytes, the number of its large value or 0, that value's bytes if it is new
//	collection = count, (name, value)...
//
// The records after the slots are the retry records. Large values are numbered from 1 as they first appear. A snapshot leaves out
// what has expired and says nothing of pages or trees, so equal states have equal snapshots. An expiry is a log time
// and not a length, so the format can also hold a key that has expired, for a feed that has yet to report it.
const snapshotVersion, snapshotVersionWithNotes = 6, 7

// A Frozen is a state as it was at one instant. It is safe for concurrent use, and must be ended.
type Frozen struct {
	reader *arena.Reader // It keeps the pages.
	clock
	restoration Restoration
	ran         tokenTimes
	ledger      ledgerItems
	notes       notes
	inbox       inbox
	slots       []frozenSlot
	retries     retryView
	awaited     awaitedView // It is empty before a Vouch.

	// These are for its Patch.
	parent origin
	size   int64
	added  retryView // The retry records that the parent lacks, and all that are in no segment. It is nil if all records are to be written.
}

type frozenSlot struct {
	number       uint16
	keepsExpired bool // It has a feed.
	description
	keys    view
	changed *tableChanges // It is nil if nothing has.
}

func (s *slot) view() frozenSlot {
	return frozenSlot{number: s.keys.slot, keepsExpired: s.keys.keeps, description: s.description, keys: s.keys.view()}
}

// Freeze returns the state as it is now. It copies no data: a page, or a node of a tree, is copied when it next changes.
func (s *State) Freeze() *Frozen {
	s.epoch++
	f := s.view()
	f.reader = s.keys.arena.Freeze()
	s.keys.keep(f)
	return f
}

// view returns the state's contents. They are valid only until it changes.
func (s *State) view() *Frozen {
	f := &Frozen{clock: s.clock, restoration: s.restoration, ran: s.ran.clone(), ledger: s.ledger.clone(), notes: s.notes, inbox: s.inbox.clone(), retries: s.retries.view()}
	if s.notes.vouches() {
		f.awaited = s.retries.awaited.view()
	}
	f.slots = make([]frozenSlot, 0, len(s.keys.schedule)+len(s.keys.keeping))
	for _, slot := range s.slots.from(0) {
		f.slots = append(f.slots, slot.view())
	}
	return f
}

// Digest hashes all that could affect a reply. Replicas that applied the same entries have the
// same digest. It reads the whole state, so it is for tests and audits.
func (s *State) Digest() uint64 {
	f := s.view()
	f.notes.set(sourceNote, nil)
	return digestOf(f)
}

// WriteTo writes a snapshot, with no checksum.
func (f *Frozen) WriteTo(out io.Writer) (written int64, err error) {
	defer f.hold()()
	w := f.newWriter(out)
	w.shared = largesOfRecords(f.retries, &f.awaited)
	w.head(f)
	for i := 0; i < len(f.slots) && w.err == nil; i++ {
		w.slot(&f.slots[i])
	}
	w.numbers(0)
	return w.finish(f, f.retries)
}

func (f *Frozen) newWriter(out io.Writer) *snapshotWriter {
	room := arena.TakeRoom()
	return &snapshotWriter{out: out, clock: f.clock, moment: f.moment(), room: room, buffer: room[:0], larges: map[*Large]uint64{}}
}

// head writes all that comes before the slots.
func (w *snapshotWriter) head(f *Frozen) {
	w.numbers(f.notes.snapshotVersion(), uint64(f.now))
	w.buffer = f.ran.closed.append(f.ran.open.append(f.restoration.append(w.buffer)))
	w.ledger(&f.ledger)
	w.notes(&f.notes)
	w.inbox(f)
}

// finish writes all that comes after them, and closes the writer.
func (w *snapshotWriter) finish(f *Frozen, retries retryView) (written int64, err error) {
	w.records(retries.all(), false)
	w.numbers(0)
	if f.notes.vouches() {
		w.awaited(&f.awaited)
	}
	w.close()
	return w.written, w.err
}

// close is the last that is done with a writer.
func (w *snapshotWriter) close() {
	w.flush()
	w.room.GiveBack()
}

func (spans Spans) append(b []byte) []byte {
	b = wire.AppendUints(b, uint64(len(spans)))
	for _, s := range spans {
		b = wire.AppendUints(b, uint64(s.From), uint64(s.To), uint64(s.closesAt))
	}
	return b
}

// A snapshotWriter writes nothing after its first error.
type snapshotWriter struct {
	out io.Writer
	clock
	moment *arena.Moment
	keys   *view // These are the slot's that is being written.

	larges     map[*Large]uint64
	largeCount uint64
	// Unless this is nil, it has the only large values that can appear twice. To remember others would keep them in memory.
	shared map[*Large]bool

	room    *arena.Room // The buffer begins there.
	buffer  []byte
	written int64
	err     error
}

// snapshotPieceBytes takes about 0.2 ms to make. Between pieces, the writer may let more urgent work have its core.
const snapshotPieceBytes = 16 << 10

func (w *snapshotWriter) numbers(all ...uint64) { w.buffer = wire.AppendUints(w.buffer, all...) }

func (w *snapshotWriter) bytes(b []byte) {
	w.buffer = append(binary.AppendUvarint(w.buffer, uint64(len(b))), b...)
	if len(w.buffer) >= snapshotPieceBytes {
		w.flush()
	}
}

func (w *snapshotWriter) flush() {
	if w.err = cmp.Or(w.err, w.moment.Err()); w.err == nil {
		var n int
		n, w.err = w.out.Write(w.buffer)
		w.written += int64(n)
	}
	w.buffer = w.buffer[:0]
}

func (w *snapshotWriter) slot(s *frozenSlot) {
	if !w.blank(s) {
		w.description(s)
		w.records(s.keys.all(), s.keepsExpired)
		w.numbers(0)
	}
}

func (w *snapshotWriter) description(s *frozenSlot) {
	w.keys = &s.keys
	w.numbers(uint64(s.number)+1, s.seed)
	for attribute, value := range s.attributes {
		if len(value) > 0 {
			w.numbers(uint64(attribute) + 1)
			w.bytes(value)
		}
	}
	w.numbers(0)
}

// blank reports whether a slot is like one that was never used, as it may be on another replica.
func (w *snapshotWriter) blank(s *frozenSlot) bool {
	if s.seed != 0 || slices.ContainsFunc(s.attributes[:], func(value []byte) bool { return len(value) > 0 }) {
		return false
	}
	for r := range s.keys.all() {
		if !w.expired(r.expiry) {
			return false
		}
	}
	return true
}

func (w *snapshotWriter) records(all iter.Seq[record], withExpired bool) {
	for r := range all {
		if w.err != nil {
			return
		} else if w.expired(r.expiry) && !withExpired {
			continue
		}
		w.numbers(uint64(r.value.Type)+1, storedExpiry(r.expiry))
		w.bytes(r.key)
		if r.value.Type == String {
			w.bytes(r.value.Small)
			w.large(r.value.Large)
		} else {
			w.collection(r.value)
		}
	}
}

func storedExpiry(expiry int64) uint64 { return uint64(expiry+1) & math.MaxInt64 }

func (w *snapshotWriter) large(l *Large) {
	if l == nil {
		w.numbers(0)
	} else if number, seen := w.larges[l]; seen {
		w.numbers(number)
	} else {
		if w.largeCount++; w.shared == nil || w.shared[l] {
			w.larges[l] = w.largeCount
		}
		w.numbers(w.largeCount)
		w.bytes(l.bytes)
	}
}

func (w *snapshotWriter) collection(v Value) {
	if v.Large != nil {
		count, all := w.keys.elementsOf(v)
		w.numbers(uint64(count))
		all(w.element)
		return
	}
	elements := v.elements() // Small ones are many, and this way they make no garbage.
	w.numbers(uint64(elements.Len()))
	for name, value := range elements.All() {
		w.element(name, value)
	}
}

func (w *snapshotWriter) element(name, value []byte) bool {
	w.buffer = wire.AppendBytes(w.buffer, name)
	w.bytes(value)
	return w.err == nil
}
