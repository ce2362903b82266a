package kv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/core/placement"
)

type spillFile struct {
	*os.File
	damage func(read []byte) error
}

func (f spillFile) Close() { _ = f.File.Close() }

func (f spillFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if f.damage != nil {
		err = f.damage(p)
	}
	return n, err
}

func spillerOf(damage func([]byte) error) *arena.Spiller {
	return &arena.Spiller{Open: func() (arena.File, error) {
		f, err := os.CreateTemp("", "spill")
		if err != nil {
			return nil, err
		}
		return spillFile{f, damage}, os.Remove(f.Name())
	}}
}

func spillAll(s *arena.Spiller) {
	for step := s.Spill(); step.Written+step.Freed > 0; step = s.Spill() {
	}
}

func heldBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc) + arena.Measure().Used
}

// A shape writes the i'th of some items, each of which has so many bytes.
type shape struct {
	itemBytes int
	write     func(tx Tx, i int, value []byte)
}

func fieldsOf(keys int) func(Tx, int, []byte) {
	return func(tx Tx, i int, value []byte) {
		key := seat(i % keys)
		if _, _, found := tx.Get(key); !found {
			tx.Create(key, Hash, Never)
		}
		tx.Elements(key).Put(seat(i), value)
	}
}

var shapes = map[string]shape{
	"small strings": {200, func(tx Tx, i int, value []byte) { tx.Put(seat(i), value, Never) }},
	"large strings": {4000, func(tx Tx, i int, value []byte) { tx.Put(seat(i), value, Never) }},
	"many hashes":   {200, fieldsOf(500)},
	"one hash":      {200, fieldsOf(1)},
}

// overwrite writes all items of one slot, in an order that touches every page early.
func (sh shape) overwrite(s *State, bytesInAll int, fill byte) {
	value := bytes.Repeat([]byte{fill}, sh.itemBytes)
	for some := range slices.Chunk(rand.New(rand.NewPCG(uint64(fill), 0)).Perm(bytesInAll/sh.itemBytes), 50) {
		commit(s, 0, func(d *Draft) {
			for _, i := range some {
				sh.write(d.Tx(7), i, value)
			}
		})
	}
}

// readings are the ways in which a frozen state is read.
var readings = map[string]func(f *Frozen, w io.Writer) error{
	"snapshot": func(f *Frozen, w io.Writer) error { _, err := f.WriteTo(w); return err },
	"patch":    func(f *Frozen, w io.Writer) error { _, err := f.Patch().WriteTo(w); return err },
	"export": func(f *Frozen, w io.Writer) error {
		for part := range f.Share().Export(placement.SlotRange{Last: 7}).Parts(func() int { return 1 << 16 }) {
			_, _ = w.Write(part)
		}
		return f.Err()
	},
	"base": func(f *Frozen, w io.Writer) error {
		for piece := range f.Base(1 << 16) {
			_, _ = w.Write(piece)
		}
		return f.Err()
	},
}

func readingsOf(t *testing.T, f *Frozen) string {
	sums := map[string]uint64{}
	for name, read := range readings {
		hash := xxhash.New()
		if err := read(f, hash); err != nil {
			t.Errorf("its %s: %v", name, err)
		}
		sums[name] = hash.Sum64()
	}
	return fmt.Sprint(sums)
}

// B3000 to B3002, and B3340. Without the spiller, each of the two readers keeps a copy of everything.
func TestFrozenStatesKeepLittleInMemoryThoughAllIsOverwritten(t *testing.T) {
	size := 48 << 20
	if arena.Checked {
		size /= 16
	}
	for name, sh := range shapes {
		t.Run(name, func(t *testing.T) {
			s, spiller := New(), spillerOf(nil)
			defer s.Close()
			s.NoteChangesSince(1)
			sh.overwrite(s, size, 'a')
			spillAll(spiller) // Other tests have left some.
			arena.SetBrake(func() { spillAll(spiller) })
			defer arena.SetBrake(nil)

			before, frozen, want := heldBytes(), []*Frozen{}, []string{}
			for _, fill := range []byte("bc") {
				f := s.FreezeAsCheckpoint(uint64(fill))
				defer f.End()
				frozen, want = append(frozen, f), append(want, readingsOf(t, f))
				var reader sync.WaitGroup
				var meanwhile string
				reader.Go(func() { meanwhile = readingsOf(t, f) })
				sh.overwrite(s, size, fill)
				if reader.Wait(); meanwhile != want[len(want)-1] {
					t.Error("it read differently while it was being spilled")
				}
			}
			if grown := heldBytes() - before; grown > int64(size)/2 && !arena.Checked {
				t.Errorf("two frozen states of %d MiB hold %d", size>>20, grown>>20)
			}
			commit(s, 0, func(d *Draft) { d.Tx(7).Flush() })
			for i, f := range frozen {
				if readingsOf(t, f) != want[i] || !f.Spills() {
					t.Errorf("state %d has changed, or does not say that it spills", i)
				}
			}
		})
	}
}

func TestWhatOnlyAFrozenStateHoldsIsCounted(t *testing.T) {
	if arena.Checked {
		t.Skip("this build's arena is on the heap")
	}
	const size = 32 << 20
	for name, sh := range shapes {
		t.Run(name, func(t *testing.T) {
			spillAll(spillerOf(nil))
			empty, s := arena.Measure(), New()
			sh.overwrite(s, size, 'a')
			f := s.Freeze()
			commit(s, 0, func(d *Draft) {
				sh.write(d.Tx(7), 0, nil)
				d.Tx(7).Expire(seat(0), 1<<40)
				d.Tx(7).Rename(seat(0), seat(-1))
			})
			commit(s, 0, func(d *Draft) { d.Tx(7).Rename(seat(-1), seat(0)) })
			if kept := arena.Measure().Kept(); kept > 100<<10 {
				t.Errorf("a few small changes count for %d bytes", kept)
			}
			before := heldBytes()
			sh.overwrite(s, size, 'b')
			if grown, kept := heldBytes()-before, arena.Measure().Kept(); kept < grown*2/3 || kept > grown*3/2 {
				t.Errorf("it has grown by %d MiB, and counts %d", grown>>20, kept>>20)
			}
			f.End()
			f = s.Freeze()
			if commit(s, 0, func(d *Draft) { d.Tx(7).Flush() }); arena.Measure().Kept() < size*2/3 {
				t.Errorf("after a flush it counts %d MiB", arena.Measure().Kept()>>20)
			}
			f.End()
			if s.Close(); arena.Measure().Kept() != 0 || arena.Measure().Values != empty.Values {
				t.Errorf("it began at %+v, and has ended at %+v", empty, arena.Measure())
			}
		})
	}
}

func TestWhatIsLostOfASpillFailsEachReader(t *testing.T) {
	spillers := map[string]*arena.Spiller{
		"no file":       {Open: func() (arena.File, error) { return nil, errors.New("no room") }},
		"a flipped bit": spillerOf(func(read []byte) error { read[len(read)/2] ^= 1; return nil }),
		"a short file":  spillerOf(func([]byte) error { return io.EOF }),
	}
	for kind, sh := range shapes {
		for fault, spiller := range spillers {
			for name, read := range readings {
				s := New()
				s.NoteChangesSince(1)
				sh.overwrite(s, 2<<20, 'a')
				f := s.FreezeAsCheckpoint(2)
				var whole, cut bytes.Buffer
				_ = read(f, &whole)
				sh.overwrite(s, 2<<20, 'b')
				spillAll(spiller)
				if err := read(f, &cut); err == nil || errors.Is(err, io.EOF) || cut.Len() >= whole.Len() || !bytes.HasPrefix(whole.Bytes(), cut.Bytes()) {
					t.Errorf("%s, %s: the %s has %d bytes of %d, or wrong ones, and gave %v", kind, fault, name, cut.Len(), whole.Len(), err)
				}
				f.End()
				s.Close()
			}
		}
	}
}

type writerFunc func([]byte)

func (w writerFunc) Write(p []byte) (int, error) { w(p); return len(p), nil }

// The reader is in the middle of a page, or of a collection, each time that all it has is spilled and its memory is used again.
func TestAReaderIsNotDisturbedInTheMiddleOfWhatIsSpilled(t *testing.T) {
	for name, sh := range shapes {
		for _, at := range []int{1, 3, 20} {
			s, spiller := New(), spillerOf(nil)
			sh.overwrite(s, 2<<20, 'a')
			f, pieces := s.Freeze(), 0
			var got []byte
			want := snapshot(f)
			_, err := f.WriteTo(writerFunc(func(p []byte) {
				if got, pieces = append(got, p...), pieces+1; pieces == at {
					for _, fill := range []byte("bc") {
						sh.overwrite(s, 2<<20, fill)
						spillAll(spiller)
					}
					s.Tidy()
					sh.overwrite(s, 4<<20, 'd')
				}
			}))
			if err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s: it changed after %d pieces: %v", name, at, err)
			}
			f.End()
			s.Close()
		}
	}
}

func TestASpilledSnapshotStillShowsThatARecordSharesAValue(t *testing.T) {
	s, key := New(), []byte("job")
	defer s.Close()
	commit(s, 0, func(d *Draft) { d.Tx(7).Put(key, make([]byte, 5000), Never) })
	token := tokenAt(today, 1)
	commit(s, 0, func(d *Draft) {
		d.Remember(Record{Token: token, Slot: 7, Expiry: RetryWindowMillis, Reply: Value{Small: make([]byte, 10)}})
	})
	s.Apply(Effect{Kind: Attach, Slot: 7, Key: key, Value: token[:]}.append(nil))
	f := s.Freeze()
	defer f.End()
	want := snapshot(f)
	commit(s, 0, func(d *Draft) { d.Tx(7).Delete(key) })
	if spillAll(spillerOf(nil)); len(want) > 6000 || !bytes.Equal(snapshot(f), want) {
		t.Errorf("it had %d bytes, and has %d", len(want), len(snapshot(f)))
	}
}

func TestAStateThatDropsItsKeysEndsItsReaders(t *testing.T) {
	s := holdSeats(manySeats)
	defer s.Close()
	f, old := s.Freeze(), s.keys.arena
	s.DropKeys()
	if written, err := f.WriteTo(io.Discard); err == nil || written > 0 || s.Count() > 0 {
		t.Errorf("it has %d keys, and its reader wrote %d bytes: %v", s.Count(), written, err)
	}
	if f.End(); old.Users() > 0 {
		t.Error("its pages are still held")
	}
}
