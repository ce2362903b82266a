package kv

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// A model is a state written as plainly as possible. Its values are never changed in place, so a clone is a savepoint.
type model map[modelKey]modelValue

type modelKey struct {
	slot uint16
	key  string
}

type modelValue struct {
	Type
	text     string
	elements map[string]string
	expiry   int64
}

func (m model) at(now time.Duration) model {
	live := maps.Clone(m)
	maps.DeleteFunc(live, func(_ modelKey, v modelValue) bool { return clock{now}.expired(v.expiry) })
	return live
}

var (
	modelSlots = []uint16{0, 300, Slots - 1}
	modelKeys  = []string{"", "a", "b"}
)

// A trial runs random drafts on a leader that commits late, and on a follower that is often rebuilt from its snapshot.
type trial struct {
	*testing.T
	*rand.Rand
	leader, follower *State
	overlay          *Overlay
	now              time.Duration
	names            int // Elements have so many different names.

	latest, committed model
	proposed          []proposal

	frozen      *Frozen
	frozenBytes []byte

	saved savedFiles // These are the leader's checkpoints.
}

type proposal struct {
	entry []byte
	model
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func (t *trial) text() string {
	size := t.IntN(30)
	if t.IntN(40) == 0 {
		size = pick(t.Rand, 300, smallBytesMax, smallBytesMax+1, 3000)
	}
	return strings.Repeat(pick(t.Rand, "x", "y", "z"), size)
}

func (t *trial) name() string { return strings.TrimPrefix(fmt.Sprint(t.IntN(t.names)), "0") }

func (t *trial) expiry() int64 { return pick(t.Rand, Never, Never, t.now.Milliseconds()+t.Int64N(30)) }

// write makes one random change to both, and returns what a watcher must hear of.
func (t *trial) write(tx Tx, m model) (changed []modelKey) {
	k, other := modelKey{tx.Slot(), pick(t.Rand, modelKeys...)}, modelKey{tx.Slot(), pick(t.Rand, modelKeys...)}
	key := []byte(k.key)
	v, present := m[k]
	set := func(k modelKey, v modelValue) {
		_, was := m[k]
		delete(m, k)
		if v.expiry > t.now.Milliseconds() {
			m[k] = v
		}
		if _, is := m[k]; was || is {
			changed = append(changed, k)
		}
	}
	switch action := t.IntN(40); {
	case action == 0:
		v = modelValue{text: t.text(), expiry: t.expiry()}
		tx.Put(key, []byte(v.text), v.expiry)
		set(k, v)
	case action == 1:
		t.expect("Delete", tx.Delete(key), present)
		set(k, modelValue{})
	case action <= 3:
		v.expiry = t.expiry()
		tx.Expire(key, v.expiry)
		if present {
			set(k, v)
		}
	case action <= 6:
		t.expect("Rename", tx.Rename(key, []byte(other.key)), present)
		if present && k != other {
			set(other, v)
			set(k, modelValue{})
		}
	case action == 7:
		t.expect("Copy", copyKey(tx, key, []byte(other.key)), present)
		if present && k != other {
			set(other, v)
		}
	case action == 8 && t.IntN(3) == 0:
		tx.Flush()
		maps.DeleteFunc(m, func(in modelKey, _ modelValue) bool { return in.slot == k.slot })
		changed = append(changed, modelKey{k.slot, "all"})
	case action == 9 && t.IntN(3) == 0: // These are enough keys to split pages, and to expire in a wave.
		v = modelValue{text: t.text(), expiry: t.expiry()}
		for range t.names {
			k.key = "seat " + t.name()
			tx.Put([]byte(k.key), []byte(v.text), v.expiry)
			set(k, v)
		}
	case present && v.Type == String && action < 30:
		from, part := t.IntN(len(v.text)+40), t.text()
		text := append([]byte(v.text), make([]byte, max(0, from+len(part)-len(v.text)))...)
		copy(text[from:], part)
		tx.Splice(key, text, from, from+len(part))
		v.text = string(text)
		set(k, v)
	case action == 10 || v.Type == String:
		v = modelValue{Type: pick(t.Rand, Hash, Stream), elements: map[string]string{}, expiry: t.expiry()}
		tx.Create(key, v.Type, v.expiry)
		set(k, v)
	default:
		v.elements = maps.Clone(v.elements)
		if t.edit(tx.Elements(key), v.elements) {
			set(k, v)
		}
	}
	return changed
}

func (t *trial) edit(e Elements, m map[string]string) (changed bool) {
	putPercent := pick(t.Rand, 0, 50, 100)
	for range pick(t.Rand, 1, 1, 3, t.names/2) {
		name, value := t.name(), t.text()
		_, present := m[name]
		_, found := e.Get([]byte(name))
		t.expect("Get", found, present)
		if t.IntN(100) < putPercent {
			e.Put([]byte(name), []byte(value))
			m[name], changed = value, true
		} else if present {
			e.Remove([]byte(name))
			delete(m, name)
			changed = true
		}
	}
	if names := slices.Sorted(maps.Keys(m)); len(names) > 0 && t.IntN(8) == 0 {
		from := t.IntN(len(names))
		to := from + 1 + t.IntN(len(names)-from)
		e.RemoveRange(from, to)
		for _, name := range names[from:to] {
			delete(m, name)
		}
		changed = true
	}
	return changed
}

// script makes some changes and runs other scripts, and may then fail.
func (t *trial) script(d *Draft, m model, depth int) (_ model, changed []modelKey) {
	tx := d.Tx(modelSlots[max(0, t.IntN(6)-3)])
	before, savepoint := maps.Clone(m), tx.Savepoint()
	for range t.IntN(4) {
		changed = append(changed, t.write(tx, m)...)
		if depth < 2 && t.IntN(4) == 0 {
			var more []modelKey
			m, more = t.script(d, m, depth+1)
			changed = append(changed, more...)
		}
	}
	if t.IntN(5) == 0 {
		tx.Rollback(savepoint)
		return before, nil
	}
	return m, changed
}

func (t *trial) draft() {
	t.now += pick(t.Rand, 0, 0, 1, time.Millisecond)
	d := t.overlay.Draft(t.now)
	m, changed := t.script(d, t.latest.at(t.now), 0)
	t.check(d.Tx(0), m)

	got, want := map[modelKey]bool{}, map[modelKey]bool{}
	for c := range d.Changed() {
		if c.All {
			c.Key = []byte("all")
		}
		got[modelKey{c.Slot, string(c.Key)}] = true
	}
	for _, k := range changed {
		want[k] = true
	}
	if !maps.Equal(got, want) || d.Changes() != (len(want) > 0) {
		t.Fatalf("it has changed %v, not %v", got, want)
	}
	if t.IntN(6) == 0 {
		d.Discard()
	} else {
		d.Admit()
		t.latest = m
	}
}

func (t *trial) propose() {
	t.overlay.Stamp(t.now)
	t.proposed = append(t.proposed, proposal{bytes.Clone(t.overlay.Seal()), t.latest})
	t.now++
}

func (t *trial) commit(entries int) {
	for _, p := range t.proposed[:entries] {
		t.leader.Apply(p.entry)
		t.follower.Apply(p.entry)
		t.committed = p.at(t.leader.Now())
	}
	if entries%2 == 1 {
		spillAll(spillerOf(nil))
	}
	t.overlay.Trim()
	t.proposed = t.proposed[entries:]
	if t.IntN(2) == 0 {
		t.saved.add(t.T, t.leader)
	}
	t.check(pick(t.Rand, t.leader, t.follower).Tx(0), t.committed)
	t.expect("the group's count", t.leader.Count(), len(t.committed))
	t.expect("the follower's digest", t.follower.Digest(), t.leader.Digest())
}

func (t *trial) changeLeader() {
	t.propose()
	t.leader, t.follower, t.saved = t.follower, t.leader, nil
	t.overlay = NewOverlay(t.leader)
	t.overlay.SetSecret(t.Uint64())
	for _, p := range t.proposed {
		t.expect("Inherit", t.overlay.Inherit(p.entry), true)
	}
}

func (t *trial) freeze() {
	t.checkBase()
	if t.frozen != nil && !bytes.Equal(snapshot(t.frozen), t.frozenBytes) {
		t.Fatal("what was frozen has changed")
	}
	t.frozen = t.leader.Freeze()
	t.frozenBytes = snapshot(t.frozen)
	t.follower = reload(t.T, t.follower)
}

func (t *trial) expect(what string, got, want any) {
	if got != want {
		t.Helper()
		t.Fatalf("%s gave %.100v, not %.100v", what, got, want)
	}
}

// check compares all that a view shows with a model.
func (t *trial) check(view Tx, m model) {
	scanned := map[modelKey]bool{}
	for tx := range view.Slots(0) {
		before := len(scanned)
		found := func(f Found) {
			k := modelKey{tx.Slot(), string(f.Key)}
			if v, present := m[k]; !present || v.Type != f.Type || scanned[k] {
				t.Fatalf("a scan found %v, which is absent, of another type or was found before", k)
			}
			scanned[k] = true
		}
		count := t.IntN(t.names)
		for position := tx.Scan(0, count, found); position != 0; {
			position = tx.Scan(position, count, found)
		}
		t.expect("Count", tx.Count(), len(scanned)-before)
	}
	t.expect("a scan", len(scanned), len(m))
	for _, slot := range modelSlots {
		for _, key := range append([]string{"seat " + t.name()}, modelKeys...) {
			want, present := m[modelKey{slot, key}]
			v, expiry, found := view.In(slot).Get([]byte(key))
			if found != present || v.Type != want.Type || string(v.Bytes()) != want.text || present && expiry != want.expiry {
				t.Fatalf("%q holds a %v of %.20q until %d, not %.100v", key, v.Type, v.Bytes(), expiry, want)
			}
			t.checkElements(view.In(slot).Elements([]byte(key)), want.elements)
		}
	}
}

func (t *trial) checkElements(e Elements, m map[string]string) {
	names := slices.Sorted(maps.Keys(m))
	t.expect("Exceeds", e.Exceeds(len(names)), false)
	t.expect("Exceeds one fewer", e.Exceeds(len(names)-1), true)
	t.expect("Len", e.Len(), len(names))
	for range 3 {
		name := t.name()
		rank, present := slices.BinarySearch(names, name)
		value, found := e.Get([]byte(name))
		t.expect("Get", found == present && string(value) == m[name], true)
		t.expect("Rank", e.Rank([]byte(name)), rank)
		at, _, found := e.At(rank)
		t.expect("At", found == (rank < len(names)) && (!found || string(at) == names[rank]), true)
	}
	for _, direction := range []Direction{Ascending, Descending} {
		from, to := pick(t.Rand, -1, t.IntN(len(names)+1)), pick(t.Rand, len(names)+1, t.IntN(len(names)+1))
		var got, want []string
		for name, value := range e.Range(from, to, direction) {
			t.expect("a value of Range", string(value), m[string(name)])
			got = append(got, string(name))
		}
		for rank := max(from, 0); rank < min(to, len(names)); rank++ {
			want = append(want, names[rank])
		}
		if direction == Descending {
			slices.Reverse(want)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("from %d to %d in direction %d it has %q, not %q", from, to, direction, got, want)
		}
	}
}

func (t *trial) run() {
	for range 400 {
		switch step := t.IntN(30); {
		case step < 18:
			t.draft()
		case step < 24:
			t.propose()
		case step < 28:
			t.commit(t.IntN(len(t.proposed) + 1))
		case step < 29:
			t.changeLeader()
		default:
			t.freeze()
		}
	}
	d := t.overlay.Draft(t.now)
	for k := range t.latest {
		d.Tx(k.slot).Delete([]byte(k.key))
	}
	d.Admit()
	t.latest = model{}
	for range 100 {
		t.propose()
		t.now += time.Second
	}
	t.commit(len(t.proposed))
	t.freeze()
	if t.leader.keys.tally != (tally{}) || t.overlay.Memory() != 0 {
		t.Fatalf("with no keys it counts %+v, and %d bytes in the overlay", t.leader.keys.tally, t.overlay.Memory())
	}
}

func FuzzBothViewsAgreeWithAModel(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random, leader := rand.New(rand.NewPCG(seed, 0)), New()
		(&trial{
			T: t, Rand: random, leader: leader, follower: New(), overlay: NewOverlay(leader), now: 1,
			names: pick(random, 4, 10, 80, 500), latest: model{}, committed: model{},
		}).run()
	})
}

// copyKey writes to one key while it walks another, as the command COPY does.
func copyKey(tx Tx, from, to []byte) bool {
	v, expiry, present := tx.Get(from)
	switch {
	case !present || string(from) == string(to):
	case v.Type == String:
		tx.Put(to, v.Bytes(), expiry)
	default:
		tx.Create(to, v.Type, expiry)
		for name, value := range tx.Elements(from).All() {
			tx.Elements(to).Put(name, value)
		}
	}
	return present
}
