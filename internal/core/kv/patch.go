package kv

import (
	"io"
	"iter"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// A patch is what has changed in a state since an earlier checkpoint, its parent. It needs format level 13, and never leaves its node.
// Its parts are those of a snapshot, but it has only the slots that have changed, and of those only the stripes that have:
//
//	patch   = 8, the parent's index, the parent's log time, a snapshot's head, slot..., 0, retries
//	slot    = its number + 1, seed, (attribute + 1, bytes)..., 0, (0 if it is whole | stripes, kept..., 0, changed), record..., 0
//	stripes = how many the slot is cut into
//	kept    = 1, expiry + 1 or 0 for never, key, effects
//	changed = (the distance from the last changed stripe, or from -1)..., 0
//	retries = 1 if they add to the parent's or else 0, record..., 0, awaited
//
// The records replace all that the parent has in the changed stripes. A kept key has the large value that it had there, after the effects have edited that.
const patchVersion = 8

// An origin is a checkpoint. Its log time shows up another history's file of the same index.
type origin struct {
	index uint64
	now   time.Duration
}

// A Patch lasts until its Frozen has ended.
type Patch struct{ *Frozen }

// Patch returns what has changed since the state's last checkpoint. That is nil if it has had none, or unless f is from FreezeAsCheckpoint.
func (f *Frozen) Patch() *Patch {
	if f.parent.index == 0 {
		return nil
	}
	return &Patch{f}
}

// StateBytes is the Size of the whole state.
func (p *Patch) StateBytes() int64 { return p.size }

// Parent is the index of the checkpoint to which the patch applies.
func (p *Patch) Parent() uint64 { return p.parent.index }

// Measure returns the patch's size, unless that is over so many bytes. It takes as long as writing it would, and calls between after each piece.
func (p *Patch) Measure(bytesMax int64, between func()) (bytes int64, fits bool) {
	bytes, err := p.WriteTo(&boundedDiscard{bytesMax, between})
	return bytes, err == nil
}

type boundedDiscard struct {
	room    int64
	between func()
}

func (d *boundedDiscard) Write(p []byte) (int, error) {
	d.between()
	if d.room -= int64(len(p)); d.room < 0 {
		return 0, io.ErrShortWrite
	}
	return len(p), nil
}

// WriteTo writes the patch, with no checksum.
func (p *Patch) WriteTo(out io.Writer) (written int64, err error) {
	defer p.hold()()
	w := p.newWriter(out)
	w.numbers(patchVersion, p.parent.index, uint64(p.parent.now))
	w.head(p.Frozen)

	// A digest shows which keys and records share a large value, and only what is written together can share one.
	shared, retries := largesOfRecords(p.retries, &p.awaited), p.added
	w.shared = shared
	adds := retries != nil && len(shared) == 0
	if !adds {
		retries = p.retries
	}
	for i := 0; i < len(p.slots) && w.err == nil; i++ {
		s := &p.slots[i]
		if changed := s.changedOrSharing(shared); changed != nil {
			w.changedSlot(s, changed, shared)
		}
	}
	w.numbers(0, wire.Bit(adds))
	return w.finish(p.Frozen, retries)
}

// largesOfRecords returns the large values to which retry records refer.
func largesOfRecords(retries retryView, awaited *awaitedView) map[*Large]bool {
	larges := map[*Large]bool{}
	for _, records := range retries {
		for _, l := range records.larges {
			larges[l] = true
		}
	}
	for _, records := range [][]record{awaited.fresh, awaited.late} {
		for i := range records {
			if l := records[i].value.Large; l != nil {
				larges[l] = true
			}
		}
	}
	delete(larges, nil)
	return larges
}

// changedOrSharing returns the slot's changes, with the stripes of the keys that hold one of the large values.
func (s *frozenSlot) changedOrSharing(shared map[*Large]bool) *tableChanges {
	if s.changed == wholeTable || len(shared) == 0 || s.keys.shelf == nil || !s.keys.shelf.hasAny(shared) {
		return s.changed
	}
	c := &tableChanges{stripes: make(stripes, len(s.keys.pages)*pageRecordsMax/64)}
	if s.changed != nil {
		c.stripes, c.larges = slices.Clone(s.changed.stripes), s.changed.larges
	}
	for r := range s.keys.all() {
		if shared[r.value.Large] {
			c.stripes.add(r.rank)
		}
	}
	return c
}

func (w *snapshotWriter) changedSlot(s *frozenSlot, changed *tableChanges, shared map[*Large]bool) {
	w.description(s)
	if w.numbers(changed.stripes.count()); changed.whole {
		w.records(s.keys.all(), s.keepsExpired)
		w.numbers(0)
		return
	}
	kept := func(r *record) bool {
		if r.value.Large == nil || shared[r.value.Large] {
			return false
		}
		edits, noted := changed.larges[string(r.key)]
		return !noted || edits != nil
	}
	if s.keys.shelf != nil {
		for r := range s.keys.in(changed.stripes, kept) {
			if !w.expired(r.expiry) || s.keepsExpired {
				w.numbers(1, storedExpiry(r.expiry))
				w.bytes(r.key)
				w.edits(changed.larges[string(r.key)])
			}
		}
	}
	w.numbers(0)
	next := uint64(0)
	for stripe := range changed.stripes.all() {
		w.numbers(stripe + 1 - next)
		next = stripe + 1
	}
	w.numbers(0)
	w.records(s.keys.in(changed.stripes, func(r *record) bool { return !kept(r) }), s.keepsExpired)
	w.numbers(0)
}

// edits writes them as one string of bytes, which is empty for nil.
func (w *snapshotWriter) edits(l *editLog) {
	if l == nil {
		w.bytes(nil)
		return
	}
	w.numbers(uint64(l.bytes))
	for _, piece := range append(slices.Clip(l.full), l.last) {
		if w.buffer = append(w.buffer, piece...); len(w.buffer) >= snapshotPieceBytes {
			w.flush()
		}
	}
}

// in yields the wanted records of some stripes. Of the others it reads only the cells.
func (v *view) in(s stripes, wanted func(*record) bool) iter.Seq[record] {
	return func(yield func(record) bool) {
		var r record
		for page := range v.eachPage {
			for _, c := range page.cells {
				if !s.has(c.rank()) || c.vacant() {
					continue
				}
				if r = v.record(&page, c); wanted(&r) && !yield(r) {
					return
				}
			}
		}
	}
}
