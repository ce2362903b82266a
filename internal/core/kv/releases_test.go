package kv

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// Each folder of testdata is named after an earlier build, which wrote a snapshot, the log
// entries after it, and the contents that it had itself once it had applied them. Build 8d8a9ea wrote the same bytes as cd4e996.
func readRelease(t *testing.T, build string) (s *State, entries [][]byte, contents string) {
	read := func(name string) []byte {
		data, err := os.ReadFile(filepath.Join("testdata", build, name))
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	s, err := Load(bytes.NewReader(read("snapshot")))
	if err != nil {
		t.Fatal(err)
	}
	for d := wire.NewDecoder(read("log")); d.More(); {
		entries = append(entries, d.Bytes())
	}
	return s, entries, string(read("contents.txt"))
}

func contentsOf(s *State) string {
	var lines []string
	for item := range s.All() {
		v, _, _ := s.Tx(placement.Slot(item.Key)).Get(item.Key)
		lines = append(lines, fmt.Sprintf("key %.30q holds %.12q (%d bytes) for %d ms", item.Key, v.Bytes(), len(v.Bytes()), item.MillisLeft))
	}
	slices.Sort(lines)
	for serial := range uint64(4) {
		if reply, found := NewOverlay(s).Draft(s.Now()).Recall(tokenAt(today, serial)); found {
			lines = append(lines, fmt.Sprintf("token %d was told %q and %.12q", serial, reply.Small, Value{Large: reply.Large}.Bytes()))
		}
	}
	return strings.Join(lines, "\n") + fmt.Sprintf("\nrestoration %+v\n", s.Restoration())
}

func TestWhatEarlierReleasesWroteOpensWhole(t *testing.T) {
	for _, build := range []string{"cd4e996", "ecca3b1"} {
		s, entries, want := readRelease(t, build)
		s.Apply(entries...)
		for _, s := range []*State{s, reload(t, s)} {
			if got := contentsOf(s); got != want {
				t.Errorf("%s: it holds\n%s\nand not\n%s", build, got, want)
			}
			if !s.Tokens().cover(today) || !s.Spent(today-1e6) || !s.Spent(today-1e6+25) {
				t.Errorf("%s: some tokens could run again, as it knows only of %v", build, s.Tokens())
			}
		}
	}
}

// A new order would make a scan that is under way miss keys.
func TestASlotOfAnEarlierReleaseIsSeededOnlyOnceItIsEmpty(t *testing.T) {
	s, _, _ := readRelease(t, "cd4e996")
	slot, o := placement.Slot([]byte("train:0")), NewOverlay(s)
	var entries [][]byte
	propose := func(do func(Tx)) {
		d := o.Draft(o.Sealed() + time.Millisecond)
		do(d.Tx(slot))
		d.Admit()
		entries = append(entries, bytes.Clone(o.Seal()))
	}
	put := func(tx Tx) { tx.Put(seat(len(entries)), nil, Never) }

	propose(Tx.Flush)
	propose(put)
	s.Apply(entries[0])
	o.Trim()
	propose(put) // What is committed is empty now, but a key is on its way.
	propose(Tx.Flush)
	s.Apply(entries[1:]...)
	o.Trim()
	if s.slots.at(slot).seed != 0 {
		t.Fatal("it was seeded while it had keys")
	}
	propose(put)
	s.Apply(entries[len(entries)-1])
	if s.slots.at(slot).seed == 0 {
		t.Error("it was not seeded")
	}
}
