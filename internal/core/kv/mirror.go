package kv

import (
	"bytes"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A mirror is a group that repeats the effects of another site's. Nothing that has been applied can be undone, so they first wait in
// its inbox, until they are known to belong to a whole cut. See spec/standby.md.
//
// The entries that do this are a Directive each. They have no stamp, since log time must stay that of the group which is mirrored.

// A Mode says whether a group serves. Modes are stored in logs and snapshots: never renumber them.
type Mode uint8

const (
	Open   Mode = iota
	Fenced      // It serves nothing, and its data stands still.
	Mirror      // It serves nothing, and its data follows another group's.
)

// A Duty is a group's part in a pair of sites. A group that was never given one has the zero value.
type Duty struct {
	Mode Mode
	Turn uint64 // This is the placement.Site's, as of the latest change of mode.
	Era  uint64
	// OpenedAt is the index of the entry that opened the group in that era, or 0 if it was never closed before.
	OpenedAt uint64

	// The rest is for a mirror. If it is Seeded, it has received its source's log up to an entry, or up to its opening if Index is 0.
	Seeded      bool
	Lineage     uint64
	Index, Term uint64
	// It can be brought to any cut above Floor, up to and including Reached.
	Floor, Reached placement.Mark
	// BaseItems counts the inbox's items since a base began, until that is complete.
	BaseItems uint64
}

// Duty returns the committed one.
func (s *State) Duty() Duty {
	if s.notes[dutyNote] == "" {
		return Duty{}
	}
	d := wire.NewDecoder(s.notes.get(dutyNote))
	return Duty{Mode(d.Uint()), d.Uint(), d.Uint(), d.Uint(), d.Uint() != 0, d.Uint(), d.Uint(), d.Uint(), placement.Mark(d.Uint()), placement.Mark(d.Uint()), d.Uint()}
}

func (n *notes) mode() Mode {
	if n[dutyNote] == "" {
		return Open
	}
	return Mode(n[dutyNote][0])
}

// Mode is that of its Duty.
func (s *State) Mode() Mode { return s.notes.mode() }

// Era is that of the group's Duty.
func (tx Tx) Era() uint64 { return tx.state.Duty().Era }

// A Directive is an entry for a group that is closed, or that is to close.
type Directive []byte

// Appoint replaces the duty. Only a mirror keeps an inbox.
func (d Directive) Appoint(duty Duty) Directive {
	return Effect{Kind: Appoint, Value: wire.AppendUints(nil, uint64(duty.Mode), duty.Turn, duty.Era, duty.OpenedAt,
		wire.Bit(duty.Seeded), duty.Lineage, duty.Index, duty.Term, uint64(duty.Floor), uint64(duty.Reached), duty.BaseItems)}.append(d)
}

// Mark logs a mark.
func (d Directive) Mark(m placement.Mark) Directive {
	return Effect{Kind: Mark, N: uint64(m)}.append(d)
}

// Receive takes up to so many items off the end of the inbox, and then adds some effects as one item.
func (d Directive) Receive(dropped uint64, effects []byte) Directive {
	return Effect{Kind: Receive, Value: effects, N: dropped}.append(d)
}

// Erase empties the state, but for its duty and its inbox.
func (d Directive) Erase() Directive { return Effect{Kind: Install, N: erasing}.append(d) }

// SpendUntil is like that of a State.
func (d Directive) SpendUntil(now int64) Directive {
	return exhaustion(max(0, now-2*RetryWindowMillis), now).append(d)
}

// ReplaceCatalog is like that of a State.
func (d Directive) ReplaceCatalog(catalog string) Directive {
	return Effect{Kind: Offer, Value: []byte(catalog), N: 1}.append(d)
}

// advanceBytesMax is about how much of the inbox one entry applies, which takes some milliseconds.
const advanceBytesMax = 512 << 10

// Advance brings the state closer to a cut. It adds nothing if the state is there, or has no more in its inbox.
func (d Directive) Advance(s *State, cut placement.Mark) Directive {
	bytes := 0
	for _, item := range s.inbox.items {
		before, reached := BeforeMark(item, cut)
		if len(before) > 0 {
			d = Effect{Kind: Advance, N: uint64(cut)}.append(d)
		}
		if bytes += len(item); reached || bytes >= advanceBytesMax {
			break
		}
	}
	return d
}

// InboxBytes is part of Size.
func (s *State) InboxBytes() int64 { return s.inbox.bytes }

// An inbox is a queue of items, each of which is some effects. The bytes of an item never change.
type inbox struct {
	items [][]byte
	bytes int64
}

func (in inbox) clone() inbox { return inbox{slices.Clone(in.items), in.bytes} }

func (in *inbox) add(item []byte) {
	if len(item) > 0 {
		in.items, in.bytes = append(in.items, bytes.Clone(item)), in.bytes+int64(len(item))
	}
}

func (s *State) appoint(e *Effect) {
	if s.notes.set(dutyNote, e.Value); s.Mode() != Mirror {
		s.inbox = inbox{}
	}
}

func (s *State) receive(e *Effect) {
	in := &s.inbox
	kept := len(in.items) - int(min(e.N, uint64(len(in.items))))
	for _, item := range in.items[kept:] {
		in.bytes -= int64(len(item))
	}
	in.items = slices.Delete(in.items, kept, len(in.items))
	in.add(e.Value)
}

// advanceMirror applies the first item, up to the mark. What that says of the source's own duty and replicas does not count here.
func (s *State) advanceMirror(e *Effect) {
	if len(s.inbox.items) == 0 {
		return
	}
	in, own, window := s.inbox, s.notes, s.window
	before, reached := BeforeMark(in.items[0], placement.Mark(e.N))
	if in.items[0], in.bytes = in.items[0][len(before):], in.bytes-int64(len(before)); !reached {
		in.items[0], in.items = nil, in.items[1:]
	}
	s.window = s.innerWindow
	s.Apply(before)
	s.window, s.innerWindow = window, s.window
	s.inbox = in
	s.notes.keepOwn(&own)
}

// The table of kinds cannot name a function that reads effects itself.
func init() { kinds[Advance].apply = (*State).advanceMirror }

// keepOwn copies the notes that are about this group, and not about its data.
func (n *notes) keepOwn(from *notes) {
	n[dutyNote], n[findingsNote], n[sourceNote] = from[dutyNote], from[findingsNote], from[sourceNote]
}

func (w *snapshotWriter) inbox(f *Frozen) {
	if f.notes.mode() == Mirror {
		for _, item := range f.inbox.items {
			w.bytes(item)
		}
		w.bytes(nil)
	}
}

func (r *snapshotReader) inbox(s *State) {
	if s.inbox = (inbox{}); s.Mode() == Mirror {
		for item := r.bytes(); len(item) > 0 && r.err == nil; item = r.bytes() {
			s.inbox.add(item)
		}
	}
}
