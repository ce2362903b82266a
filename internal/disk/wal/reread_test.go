package wal

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/wire"
)

func unpaced(int) error { return nil }

// logOf has one segment, with frames of two blocks each. The second frame does not fill its last block.
func logOf(t *testing.T, first []byte) (Segment, []byte) {
	l, _, err := open(t, t.TempDir())
	if err = errors.Join(err, l.Append(1, first), l.Append(2, data(2)[:dataBytes-100]), l.Append(3, data(3))); err != nil {
		t.Fatal(err)
	}
	s := l.Segments()[0]
	contents, _ := os.ReadFile(s.Path)
	return s, contents
}

func TestRereadingFindsAnyDamageToAFrame(t *testing.T) {
	s, sound := logOf(t, data(1))
	if err := s.Reread(unpaced); err != nil {
		t.Fatal(err)
	}
	_, other := logOf(t, data(9))
	spoiled := [][]byte{nil, make([]byte, len(sound)), sound[:2048], sound[:3000], slices.Concat(other[:1024], sound[1024:])}
	for _, at := range []int{0, 4, 8, headerBytes - 1, headerBytes, 1023, 1024, 1947, 2048, 3071} {
		flipped := slices.Clone(sound)
		flipped[at] ^= 1
		spoiled = append(spoiled, flipped)
	}
	for i, contents := range spoiled {
		if err := errors.Join(os.WriteFile(s.Path, contents, 0o600), s.Reread(unpaced)); !errors.Is(err, wire.ErrDamaged) {
			t.Errorf("damage %d gives %v", i, err)
		}
	}
	if err := errors.Join(os.Remove(s.Path), s.Reread(unpaced)); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("a missing file gives %v", err)
	}
}

func TestARereadingThatIsStoppedFindsNoDamage(t *testing.T) {
	s, _ := logOf(t, data(1))
	stopped := errors.New("stopped")
	if err := s.Reread(func(int) error { return stopped }); !errors.Is(err, stopped) || errors.Is(err, wire.ErrDamaged) {
		t.Error(err)
	}
}

func TestACondemnedSegmentIsDeletedOnceItIsReleased(t *testing.T) {
	dir, names := fill(t, 9, 0)
	l, _, _ := open(t, dir)
	s := l.Segments()[0]
	if !s.Condemn() {
		t.Error("it is not in use")
	}
	file, err := os.Open(s.Path) // This keeps its inode from going to a new file.
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	condemned, _ := file.Stat()
	l.Release(9)
	for batch := uint64(10); batch < 24; batch++ {
		if err := l.Append(batch, data(batch)); err != nil {
			t.Fatal(err)
		}
		for _, needed := range l.Segments() {
			if info, _ := os.Stat(needed.Path); batch > 10 && (needed.Path == names[1] || os.SameFile(info, condemned)) {
				t.Fatalf("after batch %d, %s is in use", batch, needed.Path)
			}
		}
	}
	if _, err := os.Stat(s.Path); err == nil || s.Condemn() {
		t.Error("it is still there")
	}
}

// A full disk can cut a write short in its padding, and Open takes such a frame (B511).
func TestAFrameThatLacksOnlyPaddingIsNotDamaged(t *testing.T) {
	dir := t.TempDir()
	l, _, err := open(t, dir)
	if err = errors.Join(err, l.Append(1, data(1)[:dataBytes-100])); err != nil {
		t.Fatal(err)
	}
	s, end := l.Segments()[0], int64(headerBytes+dataBytes-100)
	if err := errors.Join(os.Truncate(s.Path, end), s.Reread(unpaced)); err != nil {
		t.Errorf("a whole frame gives %v", err)
	}
	if err := errors.Join(os.Truncate(s.Path, end-1), s.Reread(unpaced)); !errors.Is(err, wire.ErrDamaged) {
		t.Errorf("a frame without its last byte gives %v", err)
	}
}
