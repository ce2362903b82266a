package kv

import (
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// A state keeps the last findings that were logged about replicas that differ. What they say is up to package consensus.

// LogFindings opens an entry that has only them, at a time that would do for Stamp. No other may be open.
func (o *Overlay) LogFindings(now time.Duration, findings []byte) {
	o.Stamp(now)
	o.entry = Effect{Kind: Verdict, Value: findings}.append(o.entry)
}

// FindingsIn is asked of every entry, so it reads only the stamp and the kind of what follows.
func FindingsIn(entry []byte) (findings []byte, ok bool) {
	var e Effect
	d := wire.NewDecoder(entry)
	if !d.More() {
		return nil, false
	}
	if e.decode(&d); !d.More() || Kind(d.Rest()[0]) != Verdict {
		return nil, false
	}
	e.decode(&d)
	return e.Value, true
}

// Findings returns the last that were applied.
func (s *State) Findings() []byte { return s.notes.get(findingsNote) }

// ForgetFindings is for a state on which a group is founded again, and which all its replicas will then share.
func (s *State) ForgetFindings() { s.notes.set(findingsNote, nil) }

func (s *State) verdict(e *Effect) { s.notes.set(findingsNote, e.Value) }

// Source returns the replica from whose memory this state was copied, or 0 if it was not, or has been confirmed since (D5).
func (s *State) Source() uint64 {
	d := wire.NewDecoder(s.notes.get(sourceNote))
	return d.Uint()
}

// ForgetSource is for a state that has been confirmed.
func (s *State) ForgetSource() { s.notes.set(sourceNote, nil) }

// NameSource is for a state that is to be sent to another replica. One that is itself a copy keeps its source.
func (f *Frozen) NameSource(replica uint64) {
	if f.notes[sourceNote] == "" {
		f.notes.set(sourceNote, wire.AppendUints(nil, replica))
	}
}
