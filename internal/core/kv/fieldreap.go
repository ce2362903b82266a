package kv

// Lapsed fields are reaped by the leader, with logged removals, so that replicas stay alike and feeds hear of it.
// Every replica keeps its hashes in order of their soonest deadlines, so that any leader can find them.

// timedHashes are those of a table that have a field with a deadline. Their timers go by the slot's fieldClock, and its own by log time.
type timedHashes struct {
	timer
	slot     uint16
	bytes    int64
	byKey    map[string]*timedHash
	schedule schedule[*timedHash]
}

type timedHash struct {
	timer
	key string
}

// timedHashBytes is about what it takes to list a hash, apart from its key.
const timedHashBytes = 112

// listTimed follows any change to a TimedHash.
func (t *table) listTimed(key []byte, v Value) {
	elements := v.elements()
	cursor := elements.Cursor()
	first, _, _ := cursor.At(0)
	if len(first) <= deadlineBytes || first[0] != byDeadline {
		t.unlistTimed(key)
		return
	}
	if t.timed == nil {
		t.timed = &timedHashes{timer: timer{soonest: Never}, slot: t.slot, byKey: map[string]*timedHash{}}
		t.pool.timed.add(t.timed, &t.timed.timer)
	}
	deadline, _ := cutDeadlineName(first)
	h := t.timed.byKey[string(key)]
	if h == nil {
		h = &timedHash{timer{soonest: Never}, string(key)}
		t.timed.byKey[h.key] = h
		t.timed.schedule.add(h, &h.timer)
		t.chargeTimed(timedHashBytes + int64(len(key)))
	}
	if h.soonest != int64(deadline) {
		h.soonest = int64(deadline)
		t.timed.schedule.fix(&h.timer)
		t.rescheduleTimed()
	}
}

func (t *table) unlistTimed(key []byte) {
	if t.timed == nil {
		return
	}
	if h := t.timed.byKey[string(key)]; h != nil {
		delete(t.timed.byKey, h.key)
		t.timed.schedule.remove(&h.timer)
		t.chargeTimed(-timedHashBytes - int64(len(key)))
		t.rescheduleTimed()
	}
}

// unlistIfTimed is for a record that is about to go.
func (t *table) unlistIfTimed(p *page, l layout) {
	if t.timed != nil && Type(p.data()[l.head]&typeMask) == TimedHash {
		t.unlistTimed(l.keyIn(p.data()))
	}
}

func (t *table) unlistAllTimed() {
	if t.timed != nil {
		t.chargeTimed(-t.timed.bytes)
		t.timed.schedule = nil
		t.rescheduleTimed()
	}
}

func (t *table) chargeTimed(bytes int64) {
	t.timed.bytes += bytes
	t.pool.timedBytes += bytes
}

func (t *table) rescheduleTimed() {
	switch {
	case t.timed == nil:
	case len(t.timed.schedule) == 0:
		t.pool.timed.remove(&t.timed.timer)
		t.timed = nil
	default:
		t.timed.soonest = t.fieldClock.expiryOf(uint64(t.timed.schedule.soonest()))
		t.pool.timed.fix(&t.timed.timer)
	}
}

// followFieldClock comes after a change to a slot's attributes. A staged slot's clock is still the giver's, so nothing there is due.
func (s *slot) followFieldClock() {
	s.keys.fieldClock = fieldClockOf(s.attributes[FieldClock])
	if tenureOf(s.attributes[Ownership]).Stage == Staged {
		s.keys.fieldClock = fieldClock{origin: stagedOffset}
	}
	s.keys.rescheduleTimed()
}

// ReapFields removes about so many lapsed fields, but none of a key that is lent. It reports whether it has stopped at its limit.
func (d *Draft) ReapFields(fieldsMax int, isLent func(key []byte) bool) (full bool) {
	state, start := d.over.state, len(d.effects)
	if state.restoration.Closed {
		return false
	}
	for hashes := range state.keys.timed.due(d.now.Milliseconds()) {
		tx := d.Tx(hashes.slot)
		if !tx.Serves() {
			continue
		}
		for h := range hashes.schedule.due(int64(tx.fieldClock().at(d.now.Milliseconds()))) {
			if key := []byte(h.key); !isLent(key) {
				fieldsMax -= tx.Fields(key).Reap(fieldsMax)
			}
			if fieldsMax <= 0 || len(d.effects)-start >= reapBytesMax {
				return true
			}
		}
	}
	return false
}

// lapseNote is the Value of the effects that reap a TimedHash. No replica reads it, but a reader of the log could not otherwise tell them from a client's.
var lapseNote = []byte{1}

// IsLapse reports whether the effect removes a TimedHash that has expired, or the deadline of a field that has. The field's removal comes next.
func (e Effect) IsLapse() bool { return (e.Kind == Remove || e.Kind == Deadline) && len(e.Value) > 0 }

// Reap removes some of the lapsed fields, at most so many, and returns their number. A hash that has no others goes in one step.
// The key must not be lent.
func (f Fields) Reap(fieldsMax int) (reaped int) {
	tx, key := f.elements.tx, f.elements.key
	if tx.draft.over.find(tx.slot, key).value.Type != TimedHash {
		return 0
	}
	if tx.reap(key) || tx.reapIfAllLapsed(key) {
		return 1
	}
	start := tx.Written()
	for name := range f.Soonest(min(f.Lapsed(), fieldsMax)) {
		f.elements.write(Effect{Kind: Deadline, Key: key, Name: name, Value: lapseNote})
		f.elements.Remove(name)
		if reaped++; tx.Written()-start >= reapBytesMax {
			break
		}
	}
	return reaped
}
