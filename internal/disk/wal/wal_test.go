package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/wire"
)

const dataBytes = 1024 - headerBytes

func data(batch uint64) []byte { return bytes.Repeat([]byte{byte(batch)}, dataBytes) }

// A reader passes frames on, and collects the damage.
type reader struct {
	frame  func(Mark, []byte) error
	damage error
}

func (r *reader) Frame(m Mark, data []byte) error { return r.frame(m, data) }
func (r *reader) Segment(uint64)                  {}
func (r *reader) Gap(damage error)                { r.damage = errors.Join(r.damage, damage) }
func (r *reader) Beheaded(damage error, _ int)    { r.Gap(damage) }

func scan(id string, contents []byte, frame func(Mark, []byte) error) error {
	return (&replay{Log: &Log{Config: Config{ID: id, BlockBytes: 512}}, reader: &reader{frame: frame}, contents: contents}).scan(1)
}

// newest is what the owner of each directory would keep.
var newest = map[string]uint64{}

// open returns the log, the batches that it replayed, and any damage.
func open(t testing.TB, dir string) (l *Log, batches []uint64, err error) {
	r := &reader{frame: func(m Mark, got []byte) error {
		if !bytes.Equal(got, data(m.Batch)) {
			t.Errorf("batch %d came back changed", m.Batch)
		}
		batches = append(batches, m.Batch)
		return nil
	}}
	begin := func(segment uint64) error {
		newest[dir] = segment
		return nil
	}
	l, err = Open(Config{FS: OS{}, Dir: dir, ID: "test", BlockBytes: 512, SegmentBytes: 4096, Begin: begin, Newest: newest[dir]}, r)
	if err == nil {
		t.Cleanup(func() { l.Close() })
	}
	return l, batches, errors.Join(err, r.damage)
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
		for _, offset := range []int{0, 5, 9, 13, 17, 25, 600} {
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
	for _, kept := range []uint64{0, 10} {
		dir, segments := fill(t, 30, kept)
		needed := 0
		for _, name := range segments {
			os.Rename(name, name+".away")
			_, batches, err := open(t, dir)
			if whole := kept > 0 && len(batches) >= 11 && batches[len(batches)-11] == 20; whole == errors.Is(err, wire.ErrDamaged) {
				t.Errorf("without %s it replayed %v, %v", name, batches, err)
			} else if !whole {
				needed++
			}
			if end := name == slices.Max(segments); end && !strings.Contains(fmt.Sprint(err), name) {
				t.Errorf("%v does not name %s", err, name)
			}
			os.Rename(name+".away", name)
		}
		if needed < 3 {
			t.Errorf("only %d of %v were needed", needed, segments)
		}
	}
}

func FuzzScan(f *testing.F) {
	_, segments := fill(f, 3, 0)
	seed, _ := os.ReadFile(segments[0])
	f.Add(seed)
	f.Fuzz(func(t *testing.T, contents []byte) {
		_ = scan("test", contents, func(m Mark, got []byte) error {
			if !bytes.Equal(got, data(m.Batch)) {
				t.Errorf("batch %d was never written so", m.Batch)
			}
			return nil
		})
	})
}

// Two directories that were once one have the same id, and may go on to number different batches alike.
func TestASegmentOfAnotherHistoryIsDamage(t *testing.T) {
	_, segments := fill(t, 10, 0)
	fork, _ := fill(t, 3, 0)
	l, _, err := open(t, fork)
	if err != nil || l.Append(4, data(40)) != nil || l.Append(5, data(5)) != nil {
		t.Fatal("cannot make the fork")
	}
	if err := os.Rename(filepath.Join(fork, filepath.Base(segments[1])), segments[1]); err != nil {
		t.Fatal(err)
	}
	os.Remove(segments[2])
	if _, _, err := open(t, filepath.Dir(segments[0])); !errors.Is(err, wire.ErrDamaged) {
		t.Fatal(err)
	}
}

func TestBatchesThatDoNotRiseAreDamage(t *testing.T) {
	dir, _ := fill(t, 2, 0)
	l, _, _ := open(t, dir)
	if _, _, err := open(t, dir); err != nil || l.Append(2, data(2)) != nil {
		t.Fatal("cannot repeat a batch")
	}
	if _, _, err := open(t, dir); !errors.Is(err, wire.ErrDamaged) {
		t.Fatal(err)
	}
}

func TestALogMayEndAnywhereInItsLastFrame(t *testing.T) {
	for size, want := range map[int64]int{1024 + headerBytes - 1: 1, 1024 + 600: 1, 1024 + headerBytes + dataBytes: 2} {
		dir, segments := fill(t, 2, 0)
		if err := errors.Join(os.Truncate(segments[0], size), os.WriteFile(segments[0]+".copy", data(1), 0o600)); err != nil {
			t.Fatal(err)
		}
		if _, batches, err := open(t, dir); err != nil || len(batches) != want {
			t.Errorf("cut at %d, it replayed %v, %v", size, batches, err)
		}
	}
}

func TestARestartedLogReusesOnlyWhatIsReleased(t *testing.T) {
	dir, segments := fill(t, 12, 0)
	l, _, _ := open(t, dir)
	l.Release(5)
	for batch := uint64(13); batch <= 20; batch++ {
		if err := l.Append(batch, data(batch)); err != nil {
			t.Fatal(err)
		}
	}
	if _, batches, err := open(t, dir); err != nil || batches[0] != 5 {
		t.Fatalf("of %v it replayed %v, %v", segments, batches, err)
	}
}

// Someone makes room under a running node. One spare would have been reused, and most of many removed.
func TestASpareSegmentThatIsGoneStopsNoWrite(t *testing.T) {
	for _, spares := range []uint64{1, 8} {
		dir, segments := fill(t, 40, 0)
		l, _, _ := open(t, dir)
		l.Release(4*spares + 1)
		for batch := uint64(41); batch <= 60; batch++ {
			if err := l.Append(batch, data(batch)); err != nil {
				t.Fatal(err)
			}
			if batch == 41 {
				for _, name := range segments[:spares] {
					if err := os.Remove(name); err != nil {
						t.Fatal(err)
					}
				}
			}
		}
		if _, batches, err := open(t, dir); err != nil || batches[0] != 4*spares+1 || batches[len(batches)-1] != 60 {
			t.Errorf("it replayed %v, %v", batches, err)
		}
	}
}

// The newest frame is what the witness is compared with, and what the next one is chained to.
func TestTheNewestFrameIsNeverReleased(t *testing.T) {
	dir, segments := fill(t, 4, 0)
	if err := os.WriteFile(filepath.Join(dir, fmt.Sprintf(segmentName, 2)), nil, 0o600); err != nil { // begun just before a crash
		t.Fatal(err)
	}
	l, _, _ := open(t, dir)
	l.Release(9)
	if err := l.nextSegment(); err != nil {
		t.Fatal(err)
	}
	if _, batches, err := open(t, dir); err != nil || !slices.Contains(batches, 4) {
		t.Fatalf("of %v it replayed %v, %v", segments, batches, err)
	}
	if err := l.Append(5, data(5)); err != nil {
		t.Fatal(err)
	}
}

func TestARefusedBatchEndsTheReplay(t *testing.T) {
	dir, _ := fill(t, 2, 0)
	refusal := errors.New("no")
	if _, err := Open(Config{FS: OS{}, Dir: dir, ID: "test", BlockBytes: 512}, &reader{frame: func(Mark, []byte) error { return refusal }}); !errors.Is(err, refusal) {
		t.Fatal(err)
	}
}

func TestTheRealFileSystemReportsWhatIsMissingOrClosed(t *testing.T) {
	dir := t.TempDir()
	_, open := OS{}.Open(dir+"/missing", false)
	if sync := (OS{}).SyncDir(dir + "/missing"); !errors.Is(open, os.ErrNotExist) || !errors.Is(sync, os.ErrNotExist) {
		t.Errorf("got %v and %v", open, sync)
	}
	f, _ := OS{}.Open(dir+"/file", true)
	f.Close()
	if _, err := f.Size(); err == nil || f.Sync() == nil {
		t.Error("a closed file has a size, or syncs")
	}
}

func TestTheSmallestFrames(t *testing.T) {
	for batch, want := range map[uint64]bool{1: true, 0: false} { // with one salt in 2^32, zeros would pass for the second
		f := frame{Mark: Mark{Batch: batch}}
		unpadded := slices.Clip(f.encode(nil, salt("", 1))[:headerBytes])
		found := false
		if err := scan("", unpadded, func(Mark, []byte) error { found = true; return nil }); err != nil || found != want {
			t.Errorf("batch %d: found: %v, %v", batch, found, err)
		}
	}
}

// Zeros are the checksum of no data, so only the header's own tells it from a stranger.
func TestAnEmptyFrameOfAnotherSegmentIsNoFrame(t *testing.T) {
	f := frame{Mark: Mark{Batch: 1}}
	if _, ok := decodeFrame(f.encode(nil, salt("", 1)), salt("", 2)); ok {
		t.Error("it was taken for one")
	}
}

func TestAFileTakesNothingFromALeftover(t *testing.T) {
	name := filepath.Join(t.TempDir(), "file")
	err := errors.Join(os.WriteFile(name+".tmp", data(1), 0o600), WriteFile(OS{}, name, "", func(io.Writer) error { return nil }))
	if got, _ := os.ReadFile(name); err != nil || len(got) > 0 {
		t.Errorf("it has %d bytes: %v", len(got), err)
	}
}

func TestALogOfOneEmptySegmentOpens(t *testing.T) {
	dir, segments := fill(t, 1, 0)
	if err := os.Truncate(segments[0], 0); err != nil {
		t.Fatal(err)
	}
	if _, batches, err := open(t, dir); err != nil || len(batches) != 0 {
		t.Fatalf("replayed %v, %v", batches, err)
	}
}

func TestAMissingNewestSegmentKeepsItsNameAndIsStillMissed(t *testing.T) {
	dir, segments := fill(t, 30, 0)
	missing := slices.Max(segments)
	os.Remove(missing)
	l, _, _ := open(t, dir)
	l.Fork()
	if err := l.Append(31, data(31)); err != nil {
		t.Fatal(err)
	}
	if _, _, err := open(t, dir); !strings.Contains(fmt.Sprint(err), missing) {
		t.Errorf("%v does not name %s", err, missing)
	}
}

// A frame in a segment that its owner has not noted could go missing unseen.
func TestNothingIsSubmittedToASegmentThatHasNotBegun(t *testing.T) {
	dir, _ := fill(t, 20, 2)
	l, _, _ := open(t, dir)
	l.Begin = func(uint64) error { return io.ErrShortWrite }
	if l.Append(21, data(21)) == nil || l.fileBytes == 0 || l.Overwrites(dataBytes) {
		t.Errorf("it would write over a segment of %d bytes", l.fileBytes)
	}
}

// A crash can come between making a segment and noting it.
func TestASegmentThatWasNeverNotedKeepsItsName(t *testing.T) {
	dir, _ := fill(t, 8, 0)
	newest[dir] = 1
	l, _, _ := open(t, dir)
	if err := l.Append(9, data(9)); err != nil {
		t.Fatal(err)
	}
	if _, batches, err := open(t, dir); err != nil || len(batches) != 9 {
		t.Fatalf("replayed %v, %v", batches, err)
	}
}

// Its batches say nothing of the history that went on without it, and would keep the whole log from being released.
func TestASegmentThatIsPutBackHoldsUpNoRelease(t *testing.T) {
	dir, segments := fill(t, 4, 0)
	os.Rename(segments[0], segments[0]+".away")
	l, _, _ := open(t, dir)
	if err := l.Append(1, data(1)); err != nil {
		t.Fatal(err)
	}
	os.Rename(segments[0]+".away", segments[0])
	l, _, _ = open(t, dir)
	l.Release(2)
	if err := l.Append(2, data(2)); err != nil || !l.spare(0) {
		t.Errorf("it keeps %v: %v", l.segments, err)
	}
}

// A sizedFS lists the lengths of the writes.
type sizedFS struct {
	OS
	writes *[]int
	err    error // of each
}

type sizedFile struct {
	File
	sizedFS
}

func (s sizedFS) Open(name string, create bool) (File, error) {
	f, err := s.OS.Open(name, create)
	return sizedFile{f, s}, err
}

func (f sizedFile) WriteAt(p []byte, at int64) (int, error) {
	if *f.writes = append(*f.writes, len(p)); f.err != nil && len(*f.writes) == 1 {
		return 0, f.err
	}
	return f.File.WriteAt(p, at)
}

func TestZerosAreWrittenAheadOfSmallFramesAndTheFramesAfterGoOverThem(t *testing.T) {
	const block = 512
	for _, tc := range []struct {
		step         int
		frames, want []int // in blocks
	}{
		{32, []int{growingBlocks + 1, growingBlocks, 31, 1, 1}, []int{growingBlocks + 1, growingBlocks + 32, 31, 1, 33}},
		{8, []int{2, 1}, []int{2, 9}},
	} {
		var writes []int
		begun := 0
		l := &Log{Config: Config{
			FS: sizedFS{writes: &writes}, Dir: t.TempDir(), BlockBytes: block, SegmentBytes: int64(tc.step) * block * stepsPerSegment,
			Begin: func(uint64) error { begun++; return nil },
		}}
		for i, blocks := range tc.frames {
			if err := l.Append(uint64(i+1), bytes.Repeat([]byte{1}, blocks*block-headerBytes)); err != nil {
				t.Fatal(err)
			}
			writes[i] /= block
		}
		file, _ := os.ReadFile(l.path(1))
		if l.Close(); !slices.Equal(writes, tc.want) || begun != 1 || slices.Max(file[l.offset:]) != 0 {
			t.Errorf("it wrote %v blocks, not %v, or not zeros; and noted its segment %d times", writes, tc.want, begun)
		}
		if l.SegmentBytes = l.offset; l.Overwrites(1) {
			t.Error("it would go on in a segment that is full")
		}
	}
}

func TestAFileIsWrittenInWholePiecesAndEndsAtItsFirstError(t *testing.T) {
	for _, tc := range []struct {
		err  error
		want []int
	}{{nil, []int{pieceBytes, pieceBytes, pieceBytes}}, {io.ErrShortWrite, []int{pieceBytes}}} {
		var writes []int
		name := filepath.Join(t.TempDir(), "file")
		err := WriteFile(sizedFS{writes: &writes, err: tc.err}, name, "", func(w io.Writer) error {
			_, _ = w.Write([]byte{1})
			_, err := w.Write(make([]byte, 3*pieceBytes-1))
			return err
		})
		if _, missing := os.Stat(name); !errors.Is(err, tc.err) || missing == nil != (tc.err == nil) || !slices.Equal(writes, tc.want) {
			t.Errorf("it wrote %v: %v", writes, err)
		}
	}
}

func TestSparesAreDeletedOnlyOnceTheyAreNoLongerKept(t *testing.T) {
	dir, segments := fill(t, 40, 0)
	l, _, _ := open(t, dir)
	l.Release(39)
	batch := uint64(40)
	for _, keep := range []bool{true, false} {
		l.KeepSpares(keep)
		for range 3 {
			batch++
			if err := l.Append(batch, data(batch)); err != nil {
				t.Fatal(err)
			}
		}
		if left, _ := filepath.Glob(filepath.Join(dir, "*.log")); (len(left) >= len(segments)) != keep {
			t.Errorf("%d of %d files are left, with spares kept: %v", len(left), len(segments), keep)
		}
	}
}
