package kv

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// Other tests compare replicas by it.
func TestADigestShowsADifference(t *testing.T) {
	if holdSeats(1).Digest() == holdSeats(2).Digest() {
		t.Error("two states have the same")
	}
}

// A fickleWriter fails one call, and no other.
type fickleWriter struct{ calls, failing, bytes, longest int }

func (w *fickleWriter) Write(p []byte) (int, error) {
	if w.calls++; w.calls == w.failing {
		return 0, io.ErrShortWrite
	}
	w.bytes, w.longest = w.bytes+len(p), max(w.longest, len(p))
	return len(p), nil
}

func TestASnapshotIsWrittenInPiecesAndEndsAtItsFirstError(t *testing.T) {
	w := &fickleWriter{failing: 2}
	written, err := holdSeats(5000).Freeze().WriteTo(w)
	if err != io.ErrShortWrite || written != int64(w.bytes) || w.calls != 2 || w.longest>>10 != 16 {
		t.Errorf("it wrote %d bytes, as %+v: %v", written, w, err)
	}
}

// A snapshotText is a snapshot of version 5 that is made by hand.
type snapshotText struct {
	version, now  uint64
	closed        Spans
	keys, retries []byte
}

func (s snapshotText) bytes() []byte {
	return slices.Concat(s.closed.append(wire.AppendUints(nil, s.version, s.now, 0, 0, 0, 0, 0)), s.keys, []byte{0}, s.retries, []byte{0})
}

// recordText takes the number of a large value, and that value if it is new.
func recordText(keyBytes, smallBytes int, large ...byte) []byte {
	record := append(wire.AppendBytes(nil, make([]byte, keyBytes)), make([]byte, smallBytes)...)
	return slices.Concat(wire.AppendUints(nil, uint64(len(record)), 0), large, record)
}

// A checksum does not vouch for a backup that somebody has made up, nor for a peer's bug.
func TestLoadRefusesWhatNoStateCouldHaveWritten(t *testing.T) {
	const tokenBytes, v = len(Token{}), 5
	for _, good := range []snapshotText{
		{v, 1, Spans{{From: 0, To: 0}, {From: 1, To: 1}}, recordText(KeyBytesMax, 0, 1, 1, 'x'), recordText(tokenBytes, slotBytes, 1)},
		{version: v, retries: recordText(tokenBytes, slotBytes+RecordBytesMax, 0)},
	} {
		if _, err := Load(bytes.NewReader(good.bytes())); err != nil {
			t.Fatal(err)
		}
	}
	for name, bad := range map[string]snapshotText{
		"a time before the beginning":   {version: v, now: math.MaxUint64},
		"a time that would overflow":    {version: v, now: uint64(math.MaxInt64 - time.Minute)},
		"a span that ends too soon":     {version: v, closed: Spans{{From: 2, To: 1}}},
		"spans that overlap":            {version: v, closed: Spans{{From: 1, To: 2}, {From: 2, To: 3}}},
		"a long key":                    {version: v, keys: recordText(KeyBytesMax+1, 0, 0)},
		"a key longer than its record":  {version: v, keys: []byte{1, 0, 0, 5}},
		"a key with two values":         {version: v, keys: recordText(1, 1, 1, 1, 'x')},
		"a large value that never came": {version: v, keys: recordText(1, 0, 2)},
		"a huge record":                 {version: v, keys: wire.AppendUints(nil, math.MaxUint64, 0, 0)},
		"a short token":                 {version: v, retries: recordText(tokenBytes-1, slotBytes, 0)},
		"a retry record with no slot":   {version: v, retries: recordText(tokenBytes, slotBytes-1, 0)},
		"a long retry record":           {version: v, retries: recordText(tokenBytes, slotBytes+RecordBytesMax+1, 0)},
	} {
		if _, err := Load(bytes.NewReader(bad.bytes())); !errors.Is(err, errDamaged) || errors.Is(err, io.EOF) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for name, bad := range map[string][]byte{
		"no version":               make([]byte, 8),
		"a bad record, as its end": append(wire.AppendUints(nil, v, 0, 0, 0, 0, 0, 0, 0, 0), 1, 0, 0, 5),
	} {
		if _, err := Load(bytes.NewReader(bad)); !errors.Is(err, errDamaged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// So a passing error of the disk is not taken for damage.
func TestLoadReportsItsFirstError(t *testing.T) {
	whole := snapshotText{5, 1, Spans{{From: 1, To: 2}}, recordText(KeyBytesMax, 0, 0), recordText(len(Token{}), slotBytes, 0)}.bytes()
	for n := range whole {
		if _, err := Load(bytes.NewReader(whole[:n])); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("cut at %d: %v", n, err)
		}
	}
	endless := wire.AppendUints(nil, snapshotVersion, 0, 0, 0, 0, 0, math.MaxUint64)
	if _, err := Load(bytes.NewReader(endless)); err == nil {
		t.Error("it found all those spans")
	}
}

// Its record is dropped, so nothing else would stop it.
func TestATokenOfAnEarlierVersionIsSpentBeforeAnyEntryIsApplied(t *testing.T) {
	s, err := Load(bytes.NewReader(slices.Concat([]byte{4}, make([]byte, 11), recordText(len(Token{}), 1, 0), []byte{0})))
	if err != nil || !s.Spent(0) {
		t.Error("it could run again: ", err)
	}
}

func TestNeitherADigestNorASweepChangesWhatIsFrozen(t *testing.T) {
	s := holdSeats(3)
	commit(s, 0, putting(3, 50, Never))
	frozen := s.Freeze()
	want := snapshot(frozen)
	s.Digest()
	if commit(s, time.Second); !bytes.Equal(snapshot(frozen), want) || s.Keys() != 47 || s.Expiring() != 0 {
		t.Errorf("the snapshot changed, or %d keys are left, with %d expiring", s.Keys(), s.Expiring())
	}
}

func TestLoadRefusesASlotThatNoStateCouldHaveWritten(t *testing.T) {
	const seed, text, hash = 9, uint64(String) + 1, uint64(Hash) + 1
	load := func(slots ...uint64) error {
		header := wire.AppendUints(nil, snapshotVersion, 0, 0, 0, 0, 0, 0, 0, 0, 0)
		_, err := Load(bytes.NewReader(wire.AppendUints(wire.AppendUints(header, slots...), 0, 0)))
		return err
	}
	good := []uint64{1, seed, 1, 1, 'o', 0, text, 0, 1, 'a', 1, 'v', 0, 0, Slots, seed, 0, hash, 0, 0, 2, 0, 0, 1, 'n', 0, 0}
	if err := load(good...); err != nil {
		t.Fatal(err)
	}
	for name, bad := range map[string][]uint64{
		"a slot beyond the last":        {Slots + 1, seed, 0, 0},
		"a slot that comes twice":       {1, seed, 0, 0, 1, seed, 0, 0},
		"an unknown attribute":          {1, seed, uint64(attributesEnd) + 1, 0, 0, 0},
		"an unknown type":               {1, seed, 0, uint64(typesEnd) + 1, 0, 0, 0, 0},
		"an element that comes twice":   {1, seed, 0, hash, 0, 0, 2, 0, 0, 0, 0, 0},
		"a key with two values":         {1, seed, 0, text, 0, 0, 1, 'v', 1, 1, 'l', 0},
		"a large value that never came": {1, seed, 0, text, 0, 0, 0, 2, 0},
		"a long key":                    append([]uint64{1, seed, 0, text, 0, KeyBytesMax + 1}, make([]uint64, KeyBytesMax+4)...),
	} {
		if err := load(bad...); !errors.Is(err, errDamaged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
