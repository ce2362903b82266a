package kv

import (
	"bytes"
	"iter"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Stage is where a slot stands with one group. Stages are stored in logs and snapshots: never renumber them.
//
//	the giver:  Unmoved or Taken <--Pause, Resume--> Paused --Give--> Given --Drop--> Dropped
//	the taker:  Unmoved or Dropped --Begin--> Staged --Take--> Taken
type Stage uint8

const (
	// Unmoved is a slot that has neither come to the group nor left it. The group serves it if asked. That is safe
	// because a table of slots names only the group that was founded with a slot, or one that is known to have taken it.
	Unmoved Stage = iota
	Staged        // The group has part of a copy, which no client sees.
	Taken         // The group serves the slot.
	Given         // The group has all the keys, but will never serve them again.
	Dropped       // The taker has the slot.
	Paused        // The group holds the slot's requests while the last of a copy is sent. It may yet serve them.
)

// A Tenure is a slot's Ownership attribute: the latest handoff of it in which the group has given or taken it.
// Pausing and staging leave the version and the partner as they were, so a group never forgets where it sent a slot until it has that back.
type Tenure struct {
	Stage   Stage
	Version uint64            // Each handoff of a slot has a higher one than the last.
	Partner placement.GroupID // This is the other group in the handoff.

	// The first slot of a staged range names the copy that is arriving, and counts its parts so far.
	// A slot that is paused or given names the copy that is leaving, and one that is given counts all its parts.
	Copy, Parts uint64
	// Vouched is set in that first slot if the copy has the awaited records. It is stored only if it is set.
	Vouched bool
}

// Serves reports whether the stage is one in which the slot is the group's own.
func (t Tenure) Serves() bool { return t.Stage == Unmoved || t.Stage == Taken }

// Resumed returns the tenure as it was before any Pause.
func (t Tenure) Resumed() Tenure {
	switch {
	case t.Stage != Paused:
		return t
	case t.Version == 0:
		return Tenure{}
	}
	return Tenure{Stage: Taken, Version: t.Version, Partner: t.Partner}
}

// handed returns the version of the handoff that the tenure shows to be over, or 0.
func (t Tenure) handed() uint64 {
	if t.Stage == Given {
		return 0
	}
	return t.Version
}

func tenureOf(attribute []byte) Tenure {
	if len(attribute) == 0 {
		return Tenure{}
	}
	d := wire.NewDecoder(attribute)
	return Tenure{Stage(d.Uint()), d.Uint(), placement.GroupID(d.Uint()), d.Uint(), d.Uint(), d.More()}
}

// Tenure returns the slot's.
func (tx Tx) Tenure() Tenure { return tenureOf(tx.Attribute(Ownership)) }

// SetTenure replaces it.
func (tx Tx) SetTenure(t Tenure) { tx.SetAttribute(Ownership, t.encode()) }

func (t Tenure) encode() []byte {
	if t.Stage == Unmoved {
		return nil
	}
	b := wire.AppendUints(nil, uint64(t.Stage), t.Version, uint64(t.Partner), t.Copy, t.Parts)
	if t.Vouched {
		b = append(b, 1)
	}
	return b
}

// Serves reports whether commands may use the slot. In a draft a Pause counts at once, and a Take or a Resume only when it is committed.
func (tx Tx) Serves() bool {
	serves := func(attribute []byte) bool { return len(attribute) == 0 || Stage(attribute[0]) == Taken }
	return serves(tx.committed().attributes[Ownership]) && serves(tx.Attribute(Ownership))
}

// ServesAlike reports whether the view Serves all the slots, and they are all at the stage of its own.
// Unless a tenure is about to change, it passes over the slots that were never used.
func (tx Tx) ServesAlike(slots placement.SlotRange) bool {
	stage := tx.Tenure().Stage
	if tx.draft != nil && slices.ContainsFunc(tx.draft.over.slots.changes, func(c change) bool { return bytes.Equal(c.key, attributeKey(Ownership)) }) {
		for slot := slots.First; slot <= slots.Last; slot++ {
			if !tx.In(slot).Serves() || tx.In(slot).Tenure().Stage != stage {
				return false
			}
		}
		return true
	}
	taken := 0
	for number, slot := range tx.state.slots.from(slots.First) {
		if number > slots.Last {
			break
		}
		if attribute := slot.attributes[Ownership]; len(attribute) > 0 {
			if taken++; Stage(attribute[0]) != Taken {
				return false
			}
		}
	}
	return taken == 0 || taken == slots.Len()
}

// Undecided reports whether the slot's requests must wait to learn which group is to serve them.
func (tx Tx) Undecided() bool {
	stage := tx.Tenure().Stage
	return stage == Paused || stage == Given || stage != Dropped && tenureOf(tx.committed().attributes[Ownership]).Stage == Paused
}

// Peek returns the leader's view of a slot between drafts. It is only for reading attributes.
func (o *Overlay) Peek(slot uint16) Tx {
	o.draft.over = o
	return o.draft.Tx(slot)
}

// Used yields the committed view of each slot that has ever had keys or attributes.
func (s *State) Used() iter.Seq[Tx] {
	return func(yield func(Tx) bool) {
		for number := range s.slots.from(0) {
			if !yield(s.Tx(number)) {
				return
			}
		}
	}
}

// Handed returns the version of the latest handoff in which the group has taken or dropped slots, or 0.
func (s *State) Handed() uint64 { return s.sumUpHandoffs().handed }

// Undecided reports whether some slot's requests must wait to learn which group is to serve them.
func (s *State) Undecided() bool { return s.sumUpHandoffs().undecided }

// handoffs is what all the slots' tenures come to.
type handoffs struct {
	handed    uint64
	undecided bool
}

func (s *State) sumUpHandoffs() *handoffs {
	if s.handoffs == nil {
		var sum handoffs
		for tx := range s.Used() {
			sum = handoffs{max(sum.handed, tx.Tenure().handed()), sum.undecided || tx.Undecided()}
		}
		s.handoffs = &sum
	}
	return s.handoffs
}

// Stage returns the one that the effect gives its slot, if it sets a tenure.
func (e Effect) Stage() (_ Stage, ok bool) {
	if e.Kind != Describe || Attribute(e.N) != Ownership {
		return 0, false
	}
	return tenureOf(e.Value).Stage, true
}
