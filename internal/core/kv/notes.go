package kv

// A note is something that a state keeps about its group as a whole. Tags are stored in snapshots: never renumber them.
type noteTag uint8

const (
	findingsNote noteTag = iota
	markNote
	vouchNote // The state has applied a Vouch.
	catalogNote
	dutyNote
	sourceNote // This alone differs between sound replicas.

	noteTagsEnd
)

// notes are replaced whole, so a copy of the array is a frozen one. An empty note is none.
type notes [noteTagsEnd]string

func (n *notes) set(tag noteTag, value []byte) { n[tag] = string(value) }

func (n *notes) get(tag noteTag) []byte { return []byte(n[tag]) }

// snapshotVersion is the oldest that can hold the notes. No note is logged before its format level, so no earlier release meets the newer one.
func (n *notes) snapshotVersion() uint64 {
	if *n == (notes{}) {
		return snapshotVersion
	}
	return snapshotVersionWithNotes
}

func (w *snapshotWriter) notes(n *notes) {
	if n.snapshotVersion() < snapshotVersionWithNotes {
		return
	}
	for tag, value := range n {
		if value != "" {
			w.numbers(uint64(tag) + 1)
			w.bytes([]byte(value))
		}
	}
	w.numbers(0)
}

func (r *snapshotReader) notes(n *notes) {
	if r.version < snapshotVersionWithNotes {
		return
	}
	for tag := r.number(); tag > 0 && r.require(tag <= uint64(noteTagsEnd)); tag = r.number() {
		n.set(noteTag(tag-1), r.bytes())
	}
}
