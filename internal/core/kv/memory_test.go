package kv

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func panics(run func()) (did bool) {
	defer func() { did = recover() != nil }()
	run()
	return false
}

// manySeats are enough to be outside Go's heap.
const manySeats = 60_000

func TestReadersOutlastEachOtherAndTheirState(t *testing.T) {
	s := holdSeats(manySeats)
	var frozen []*Frozen
	var want [][]byte
	for round := range 4 {
		frozen, want = append(frozen, s.Freeze()), append(want, snapshot(s.view()))
		commit(s, 0, putting(round*1000, manySeats, int64(2000+round)))
	}
	shared := frozen[1].Share()
	frozen[1].End()
	frozen[1] = shared
	for turn, i := range []int{2, 0, 3, 1} {
		if turn < 2 {
			commit(s, 0, putting(0, manySeats, Never), putting(manySeats, 2*manySeats, Never))
		} else {
			s.Close()
			holdSeats(manySeats).Close() // It takes whatever has been freed.
		}
		if !bytes.Equal(snapshot(frozen[i]), want[i]) || s.Holders() == 0 {
			t.Fatalf("reader %d has lost what it froze", i)
		}
		frozen[i].End()
	}
	if s.Holders() != 0 {
		t.Errorf("the state still has %d holders", s.Holders())
	}
}

func TestWhatHasEndedCannotBeRead(t *testing.T) {
	s := holdSeats(10)
	frozen := s.Freeze()
	export := frozen.Export(placement.SlotRange{Last: placement.Slots - 1})
	frozen.End()
	s.Close()
	for name, read := range map[string]func(){
		"a snapshot": func() { _, _ = frozen.WriteTo(io.Discard) },
		"an export":  func() { export(func(Effect) bool { return true }) },
		"a key":      func() { s.Tx(placement.Slot(seat(0))).Get(seat(0)) },
	} {
		if !panics(read) {
			t.Errorf("%s was read", name)
		}
	}
}

func TestPagesAreNotCopiedOnceTheirReaderHasEnded(t *testing.T) {
	s := holdSeats(3)
	s.Freeze().End()
	if commit(s, 0); s.keys.arena.Shared(&s.slots.at(placement.Slot(seat(0))).keys.pages[0].block) {
		t.Error("a page is still shared")
	}
}

func TestMemoryFollowsTheData(t *testing.T) {
	if arena.Checked {
		t.Skip("this build has slabs of another size")
	}
	const tickets = 400_000
	s := New()
	defer s.Close()
	expect := func(when string, percentMax int64) {
		t.Helper()
		for s.Untidy() {
			s.Tidy()
		}
		if held := s.keys.arena.Bytes(); 100*held > percentMax*s.Size() {
			t.Errorf("%s, %d bytes take %d", when, s.Size(), held)
		}
	}
	each := func(step int, write func(tx Tx, key []byte, i int)) {
		for first := 0; first < tickets; first += 1000 {
			commit(s, 0, func(d *Draft) {
				for i := first; i < first+1000; i += step {
					write(d.Tx(uint16(i/7%100)), seat(i), i)
				}
			})
		}
	}
	each(1, func(tx Tx, key []byte, _ int) { tx.Put(key, holder[:96], Never) })
	expect("after loading", 110)
	frozen := s.Freeze()
	each(1, func(tx Tx, key []byte, i int) { tx.Put(key, holder[:50+i%97], Never) })
	frozen.End()
	expect("after values of other sizes", 120)
	each(2, func(tx Tx, key []byte, _ int) { tx.Delete(key) })
	expect("after half were deleted", 140)
	commit(s, 0, func(d *Draft) {
		for slot := range uint16(50) {
			d.Tx(2 * slot).Flush()
		}
	})
	expect("after half of the slots were flushed", 145)
}

func TestAnEffectThatLacksItsKeyIsNoticed(t *testing.T) {
	token := tokenAt(today, 1)
	for _, e := range []Effect{
		{Kind: Renew, Key: []byte("absent"), N: 5},
		{Kind: Rename, Key: []byte("absent"), Value: []byte("other")},
		{Kind: PutElement, Key: []byte("absent"), Name: []byte("name")},
		{Kind: RemoveElement, Key: []byte("text"), Name: []byte("name")},
		{Kind: Attach, Key: []byte("absent"), Value: token[:]},
	} {
		s := New()
		s.force(Effect{Kind: Put, Key: []byte("text")})
		if stopped := panics(func() { s.force(e) }); stopped != arena.Checked || !stopped && s.Misfits() != 1 {
			t.Errorf("an effect of kind %d: it stopped: %v, and counts %d", e.Kind, stopped, s.Misfits())
		}
	}
}

func TestTheLargestKeysAreKnownThroughEveryChange(t *testing.T) {
	s := New()
	defer s.Close()
	step := func(want string, write func(tx Tx)) {
		t.Helper()
		commit(s, s.now+time.Second, func(d *Draft) { write(d.Tx(7)) })
		for _, state := range []*State{s, reload(t, s)} {
			var names []string
			for _, k := range state.Largest(3) {
				names = append(names, k.Key+":"+k.Type.String())
			}
			if fmt.Sprint(names) != want {
				t.Fatalf("the largest are %v, want %v", names, want)
			}
		}
	}
	step("[]", func(tx Tx) { tx.Put([]byte("small"), make([]byte, 2000), Never) })
	step("[e:string d:string c:string]", func(tx Tx) {
		for i, name := range []byte("abcde") {
			tx.Put([]byte{name}, make([]byte, 5000+2000*i), Never)
		}
		tx.Create([]byte("h"), Hash, Never)
	})
	step("[h:hash e:string d:string]", func(tx Tx) {
		for i := range 1000 {
			tx.Elements([]byte("h")).Put(seat(i), nil)
		}
	})
	step("[z:hash d:string c:string]", func(tx Tx) { tx.Rename([]byte("h"), []byte("z")); tx.Put([]byte("e"), nil, Never) })
	step("[d:string c:string b:string]", func(tx Tx) {
		tx.Elements([]byte("z")).RemoveRange(0, 900)
		tx.Expire([]byte("d"), tx.Now().Milliseconds()+1)
	})
	step("[c:string b:string a:string]", func(Tx) {})
	step("[]", func(tx Tx) { tx.Flush() })
	if listed := slices.Concat(s.keys.listed...); len(listed) > 0 {
		t.Errorf("%d values are still listed", len(listed))
	}
}

// B3005. These hashes are one leaf each, and stay too large for their pages.
func TestHashesThatHaveShrunkGiveBackTheirMemory(t *testing.T) {
	const hashes, fields, kept = 2000, 30, 10
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	s, before := New(), heap()
	defer s.Close()
	for _, kind := range []Kind{Create, PutElement, RemoveElement} {
		o := NewOverlay(s)
		d := o.Draft(s.Now() + 1)
		for i := range hashes {
			tx, key := d.Tx(0), []byte(strconv.Itoa(i))
			for field := range fields {
				switch name := []byte(strconv.Itoa(field)); {
				case kind == Create && field == 0:
					tx.Create(key, Hash, Never)
					tx.Elements(key).Put(name, make([]byte, 60))
				case kind == PutElement:
					tx.Elements(key).Put(name, make([]byte, 60))
				case kind == RemoveElement && field >= kept:
					tx.Elements(key).Remove(name)
				}
			}
		}
		d.Admit()
		s.Apply(o.Seal())
	}
	if held := heap() - before; held > s.Size()*3/2 { // Besides a quarter, that allows for the state's own tables.
		t.Errorf("they count for %d KiB, and take %d", s.Size()>>10, held>>10)
	}
}
