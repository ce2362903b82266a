package kv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// savedFiles are a state's checkpoints.
type savedFiles [][]byte

func (files savedFiles) readers() (all []io.Reader) {
	for _, file := range files {
		all = append(all, bytes.NewReader(file))
	}
	return all
}

// add takes a checkpoint, and requires that the files add up to the state, whether they are loaded or merged. It returns the new file's size.
func (files *savedFiles) add(t *testing.T, s *State) int {
	t.Helper()
	whole := s.FreezeAsCheckpoint(uint64(len(*files)) + 1)
	defer whole.End()
	var file bytes.Buffer
	if len(*files) == 0 {
		_, _ = whole.WriteTo(&file)
	} else {
		_, _ = whole.Patch().WriteTo(&file)
	}
	*files = append(*files, file.Bytes())
	loaded, err := LoadChain(files.readers())
	if err != nil {
		t.Fatal(err)
	}
	defer loaded.Close()
	if !bytes.Equal(snapshot(loaded.view()), snapshot(whole)) {
		t.Fatal("the checkpoints add up to another state")
	}
	return file.Len()
}

// A patchRig has many seats, a large hash, a large string and many retry records.
type patchRig struct {
	*testing.T
	live  *State
	saved savedFiles
}

var largeHash, largeString = []byte("{train:0}:fares"), []byte("{train:0}:map")

func newPatchRig(t *testing.T) *patchRig {
	r := &patchRig{T: t, live: holdSeats(20_000)}
	commit(r.live, 0, putting(0, 20_000, Never), func(d *Draft) {
		tx := d.Tx(placement.Slot(largeHash))
		tx.Create(largeHash, Hash, Never)
		for i := range 20_000 {
			tx.Elements(largeHash).Put(fmt.Append(nil, i), []byte("a fare"))
		}
		tx.Put(largeString, make([]byte, 200_000), Never)
	})
	r.saved.add(t, r.live)
	return r
}

// costs requires that a change takes at most so many bytes to save.
func (r *patchRig) costs(what string, bytesMax int, change func(*Draft)) {
	r.Helper()
	commit(r.live, r.live.now+time.Millisecond, change)
	if written := r.saved.add(r.T, r.live); written > bytesMax {
		r.Errorf("%s took %d bytes of a state of %d", what, written, r.live.Size())
	}
}

func TestAPatchGrowsWithTheChanges(t *testing.T) {
	r := newPatchRig(t)
	r.costs("nothing", 100, func(*Draft) {})
	r.costs("500 writes beside the large values", 500*35, putting(0, 500, Never))
	r.costs("500 new keys", 500*40, putting(20_000, 20_500, Never))
	r.costs("one key written often", 250, func(d *Draft) {
		for i := range 1000 {
			d.Put(seat(7), fmt.Append(nil, i), Never)
		}
	})
	r.costs("500 deletes", 500*10, func(d *Draft) {
		for i := range 500 {
			d.Tx(placement.Slot(seat(i + 700))).Delete(seat(i + 700))
		}
	})
	r.costs("edits of a large hash", 300, func(d *Draft) {
		fares := d.Tx(placement.Slot(largeHash)).Elements(largeHash)
		fares.Put([]byte("17"), []byte("dearer"))
		fares.Remove([]byte("18"))
		fares.RemoveRange(100, 200)
	})
	r.costs("new expiries of large values", 300, func(d *Draft) {
		d.Tx(placement.Slot(largeHash)).Expire(largeHash, 60_000)
		d.Tx(placement.Slot(largeString)).Expire(largeString, 60_000)
	})
	r.costs("a retry record", 150, func(d *Draft) {
		d.Remember(Record{Token: tokenAt(today, 1<<30), Expiry: RetryWindowMillis, Reply: Value{Small: make([]byte, 10)}})
	})
}

// A digest shows whether a retry record and a key share a value, so a restart must leave that as it is.
func TestPatchesKeepALargeValueShared(t *testing.T) {
	r := newPatchRig(t)
	remember := func(serial uint64) func(*Draft) {
		return func(d *Draft) {
			tx := d.Tx(placement.Slot(largeString))
			v, _, _ := tx.Get(largeString)
			d.Remember(Record{Token: tokenAt(today, serial), Slot: tx.Slot(), Expiry: RetryWindowMillis, Reply: Value{Large: v.Large}, Key: largeString})
		}
	}
	const anything = 1 << 20
	r.costs("a first record", anything, remember(1<<30))
	r.costs("nothing", anything, func(*Draft) {})
	r.costs("a second record", anything, remember(1<<31))
	r.costs("a new name", anything, func(d *Draft) { d.Tx(placement.Slot(largeString)).Rename(largeString, []byte("{train:0}:plan")) })
	for _, serial := range []uint64{1 << 30, 1 << 31} {
		token := tokenAt(today, serial)
		r.live.Apply(Effect{Kind: Detach, Key: token[:]}.append(nil))
		r.costs("a record that lets go", anything, func(*Draft) {})
	}
	r.costs("nothing, once none is shared", 100, func(*Draft) {})
}

func TestAPatchIsRefusedIfCutShortOrForAnotherState(t *testing.T) {
	s := holdSeats(50)
	parent := s.Freeze()
	s.NoteChangesSince(5)
	commit(s, time.Millisecond, putting(40, 60, Never))
	patch := s.FreezeAsCheckpoint(6).Patch()
	var file bytes.Buffer
	_, _ = patch.WriteTo(&file)
	if index, _, err := ParentOf(bytes.NewReader(file.Bytes())); index != 5 || err != nil {
		t.Errorf("its parent is %d: %v", index, err)
	}
	for size := range file.Len() {
		cut := savedFiles{snapshot(parent), file.Bytes()[:size]}
		if _, err := LoadChain(cut.readers()); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("cut to %d bytes, it gave %v", size, err)
		}
	}
	if _, err := LoadChain(savedFiles{snapshot(s.view()), file.Bytes()}.readers()); !errors.Is(err, ErrOtherParent) {
		t.Errorf("on another state it gave %v", err)
	}
	if _, err := Load(&file); err == nil {
		t.Error("it passed for a snapshot")
	}
}

func TestAFrozenStatesPatchStaysAsItWas(t *testing.T) {
	r := newPatchRig(t)
	edit := func(name string) func(*Draft) {
		return func(d *Draft) { d.Tx(placement.Slot(largeHash)).Elements(largeHash).Put([]byte(name), nil) }
	}
	commit(r.live, 0, putting(0, 10, 5000), edit("early"))
	var before, after bytes.Buffer
	patch := r.live.FreezeAsCheckpoint(99).Patch()
	_, _ = patch.WriteTo(&before)
	commit(r.live, 0, putting(10, 400, 5000), edit("late"))
	if _, _ = patch.WriteTo(&after); !bytes.Equal(before.Bytes(), after.Bytes()) {
		t.Error("it has changed")
	}
}

// B3701.
func TestTheEditsOfAHugeCollectionAreHeldOnceAndByNoOtherReader(t *testing.T) {
	const size = 40 << 20
	s, hash := New(), shapes["one hash"]
	defer s.Close()
	hash.overwrite(s, size, 'a')
	var files savedFiles
	files.add(t, s)
	hash.overwrite(s, size/6, 'b')
	backup := s.Freeze()
	defer backup.End()
	edits := s.slots.at(7).keys.changed.larges[string(seat(0))]
	if backup.slots[0].changed != nil || edits.bytes < size/6 || cap(edits.last) > 2<<20 {
		t.Errorf("the backup has them too, or of %d bytes of edits a piece has %d", edits.bytes, cap(edits.last))
	}
	if bytes := files.add(t, s); bytes > size/4 {
		t.Errorf("the patch has %d bytes", bytes)
	}
}
