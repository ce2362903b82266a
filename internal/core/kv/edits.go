package kv

import "bytes"

// An Edit is what a draft has done to a key that has a feed's prefix, or that is a feed's stream. Writes in a row to one key are
// one edit, unless a savepoint comes between them. Its bytes are valid until the draft ends.
type Edit struct {
	Slot     uint16
	Key      []byte
	Old, New Content
	Expired  bool
	Declares bool // It has made a feed's stream. Package command sets this.
}

// A Content is as much as a feed says of what a key holds.
type Content struct {
	Present, IsString bool
	Bytes             []byte
}

func contentOf(v Value, present bool) Content {
	if !present || v.Type != String {
		return Content{Present: present}
	}
	return Content{true, true, v.Bytes()}
}

// An editList is a draft's edits.
type editList struct {
	edits []Edit
	taken int // TakeEdits has returned so many.
	fixed int // So many came before the latest savepoint.
}

// EditsSince returns the edits that came after a savepoint. The caller may blank one, so that no feed reports it.
func (tx Tx) EditsSince(p Savepoint) []Edit {
	if tx.draft == nil {
		return nil
	}
	return tx.draft.edits[tx.draft.points[p].edits:]
}

// TakeEdits returns the edits that it has not returned before.
func (tx Tx) TakeEdits() []Edit {
	d := tx.draft
	if d == nil {
		return nil
	}
	edits := d.edits[d.taken:]
	d.taken, d.fixed = len(d.edits), len(d.edits)
	return edits
}

// Reporting runs the writes that append edits to feeds. They are no edits themselves, and fill room that was set aside.
func (tx Tx) Reporting(write func()) {
	tx.draft.reporting = true
	tx.WithoutGrowth(write)
	tx.draft.reporting = false
}

// notesEdits is all that a write costs in a group with no feeds. A restore brings streams that already tell of its keys.
func (d *Draft) notesEdits() bool {
	state := d.over.state
	return (len(state.keys.keeping) > 0 || d.over.declared) && !d.reporting && !state.restoration.Closed
}

// writeNoting writes an effect, and notes what that does to keys.
func (tx Tx) writeNoting(e Effect) {
	declared := tx.Declarations()
	tx.exert(feedTime, len(declared.Feeds))
	var keys [2][]byte
	var olds [2]Content
	n := 0
	note := func(key []byte) {
		// An entry has no expiry, so a new one is no change. But a feed's stream must not get one.
		if declared.Find(key) >= 0 || !e.Kind.OnlyTimes() && declared.cover(key) {
			keys[n], olds[n] = key, tx.contentBeforeWrite(key)
			n++
		}
	}
	switch kinds[e.Kind].changes {
	case oneKey, oneElement:
		note(e.Key)
	case twoKeys:
		note(e.Key)
		note(e.Value)
	}
	tx.writeUnnoted(e)
	for i, key := range keys[:n] {
		v, _, _, present := tx.find(key)
		tx.draft.note(Edit{Slot: tx.slot, Key: key, Old: olds[i], New: contentOf(v, present)})
	}
}

// contentBeforeWrite first reports the key's expiry, if that is owed.
func (tx Tx) contentBeforeWrite(key []byte) Content {
	found, stored := tx.draft.over.lookUp(tx.slot, key)
	h := *found
	if stored && tx.draft.expired(h.expiry) {
		tx.reapWithParty(key, h.expiry)
		return Content{}
	}
	if tx.allLapsed(h.value, h.delta) {
		tx.reapIfAllLapsed(key)
		return Content{}
	}
	return contentOf(h.value, stored)
}

func (d *Draft) note(e Edit) {
	if n := len(d.edits); n > d.fixed {
		if last := &d.edits[n-1]; !last.Expired && !e.Expired && last.Slot == e.Slot && bytes.Equal(last.Key, e.Key) {
			last.New = e.New
			return
		}
	}
	e.Key = d.over.keys.keep(e.Key)
	d.edits = append(d.edits, e)
}

// OnlyTimes reports whether an effect changes nothing but when a key or a field expires.
func (k Kind) OnlyTimes() bool { return k == Renew || k == TimeFields || k == Deadline }
