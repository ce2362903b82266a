package wal

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/wire"
)

func data(batch uint64) []byte { return bytes.Repeat([]byte{byte(batch)}, 1000) }

// open returns the log and the batches that it replayed.
func open(t testing.TB, dir string) (l *Log, batches []uint64, err error) {
	l, err = Open(Config{FS: OS{}, Dir: dir, ID: "test", SegmentBytes: 4096}, func(m Mark, got []byte) error {
		if !bytes.Equal(got, data(m.Batch)) {
			t.Errorf("batch %d came back changed", m.Batch)
		}
		batches = append(batches, m.Batch)
		return nil
	})
	if err == nil {
		t.Cleanup(func() { l.Close() })
	}
	return l, batches, err
}

// fill appends batches 1 to n, four to a segment, and keeps the last few or, with 0, all.
func fill(t testing.TB, n, kept uint64) (dir string, segments []string) {
	dir = t.TempDir()
	l, _, err := open(t, dir)
	for batch := uint64(1); batch <= n && err == nil; batch++ {
		if err = l.Append(batch, data(batch)); kept > 0 && batch > kept {
			l.Release(batch - kept + 1)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	segments, _ = filepath.Glob(filepath.Join(dir, "*.log"))
	return dir, segments
}

func flip(t *testing.T, name string, offset int) {
	b, _ := os.ReadFile(name)
	b[offset] ^= 1
	if err := os.WriteFile(name, b, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestReusedSegmentsReplayOnlyTheirOwnFrames(t *testing.T) {
	dir, segments := fill(t, 101, 6)
	_, batches, err := open(t, dir)
	if err != nil || !slices.IsSorted(batches) || !slices.Contains(batches, 96) || batches[len(batches)-1] != 101 {
		t.Fatalf("replayed %v, %v", batches, err)
	}
	if len(segments) > 4 {
		t.Errorf("%d segments are left", len(segments))
	}
}

func TestATornLastFrameIsWrittenOver(t *testing.T) {
	dir, segments := fill(t, 10, 0)
	flip(t, segments[2], 1024+700)
	l, batches, err := open(t, dir)
	if err != nil || len(batches) != 9 {
		t.Fatalf("replayed %v, %v", batches, err)
	}
	if err := l.Append(11, data(11)); err != nil {
		t.Fatal(err)
	}
	if _, batches, err = open(t, dir); err != nil || !slices.Equal(batches[8:], []uint64{9, 11}) {
		t.Fatalf("replayed %v, %v", batches, err)
	}
}

func TestAFlipInAnyEarlierFrameIsDamage(t *testing.T) {
	dir, segments := fill(t, 10, 0)
	for frame := range 9 {
		for _, offset := range []int{0, 5, 9, 13, 17, 600} {
			name, at := segments[frame/4], frame%4*1024+offset
			flip(t, name, at)
			if _, _, err := open(t, dir); !errors.Is(err, wire.ErrDamaged) {
				t.Errorf("frame %d, byte %d: got %v", frame, offset, err)
			}
			flip(t, name, at)
		}
	}
	if _, batches, err := open(t, dir); err != nil || len(batches) != 10 {
		t.Fatalf("opening a damaged log changed it: %v, %v", batches, err)
	}
}

func TestAMissingSegmentIsDamage(t *testing.T) {
	dir, segments := fill(t, 10, 0)
	os.Remove(segments[1])
	if _, _, err := open(t, dir); !errors.Is(err, wire.ErrDamaged) {
		t.Fatal(err)
	}
}

func FuzzScan(f *testing.F) {
	_, segments := fill(f, 3, 0)
	seed, _ := os.ReadFile(segments[0])
	f.Add(seed)
	f.Fuzz(func(t *testing.T, contents []byte) {
		l := &Log{Config: Config{ID: "test"}}
		_ = l.scan(segment{number: 1}, contents, func(m Mark, got []byte) error {
			if !bytes.Equal(got, data(m.Batch)) {
				t.Errorf("batch %d was never written so", m.Batch)
			}
			return nil
		})
	})
}
