package wal

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
)

// appendThrough adds batches up to the given one. Four fill a segment.
func appendThrough(t *testing.T, l *Log, last uint64) {
	t.Helper()
	for batch := l.Last().Batch + 1; batch <= last; batch++ {
		if err := l.Append(batch, data(batch)); err != nil {
			t.Fatal(err)
		}
	}
}

// keptLog returns a log of 14 batches in four segments, of which the first is kept.
func keptLog(t *testing.T) *Log {
	l, _, err := open(t, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	appendThrough(t, l, 4)
	l.Keep()
	appendThrough(t, l, 14)
	return l
}

func segmentsOnDisk(l *Log) (numbers []uint64) {
	for number := range l.Newest + 1 {
		if _, err := os.Stat(l.path(number)); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func TestAHollowSparesEveryNeededBatchAndTheNewestSegment(t *testing.T) {
	for before, want := range map[uint64][]uint64{8: {1, 2, 3, 4}, 9: {1, 3, 4}, 12: {1, 3, 4}, 13: {1, 4}, 99: {1, 4}} {
		l := keptLog(t)
		l.Hollow(before)
		appendThrough(t, l, 15)
		if got := segmentsOnDisk(l); !slices.Equal(got, want) {
			t.Errorf("a hollow before batch %d leaves segments %v, want %v", before, got, want)
		}
	}
}

// The owner no longer writes what it takes to read across one.
func TestThereIsNoHollowAfterARelease(t *testing.T) {
	l := keptLog(t)
	l.Release(2)
	l.Hollow(13)
	appendThrough(t, l, 15)
	if got := segmentsOnDisk(l); len(got) != 4 {
		t.Errorf("only segments %v are left", got)
	}
}

// Only Append deletes segments, so it must get its turn.
func TestNoFrameIsSubmittedWhileASegmentAwaitsDeletion(t *testing.T) {
	l := keptLog(t)
	l.fileBytes = l.SegmentBytes // as in a file that is reused
	before := l.Overwrites(dataBytes)
	l.Hollow(9)
	if after := l.Overwrites(dataBytes); !before || after {
		t.Errorf("that a frame may be submitted was %v, and is %v", before, after)
	}
}

type unremovableFS struct{ OS }

func (unremovableFS) Remove(string) error { return syscall.EIO }

func TestAFlawedSegmentThatCannotBeDeletedIsNotReused(t *testing.T) {
	l := keptLog(t)
	l.Release(5)
	appendThrough(t, l, 16)
	l.segments[0].flawed, l.FS = true, unremovableFS{}
	if err := l.Append(17, data(17)); !errors.Is(err, syscall.EIO) {
		t.Errorf("got %v, with segments %v", err, segmentsOnDisk(l))
	}
}

// A placeReader notes where a missing file belongs.
type placeReader struct {
	reader
	after []int
}

func (r *placeReader) Frame(Mark, []byte) error    { return nil }
func (r *placeReader) Beheaded(_ error, after int) { r.after = append(r.after, after) }

func TestAReplaySaysWhereADeletedSegmentBelongs(t *testing.T) {
	written := keptLog(t)
	if err := os.Remove(written.path(3)); err != nil {
		t.Fatal(err)
	}
	var r placeReader
	l, err := Open(written.Config, &r)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if got := fmt.Sprint(r.after, l.ReadBytes()); got != "[8] 10240" {
		t.Errorf("the frames before it, and the bytes read, are %s", got)
	}
}

// A crash may tear the last frame, which was then never acknowledged. With a bad sector in it, it may have been.
func TestALastFrameThatFailsItsChecksumIsDamageOnlyWithABadSector(t *testing.T) {
	_, segments := fill(t, 2, 0)
	contents, err := os.ReadFile(segments[0])
	if err != nil {
		t.Fatal(err)
	}
	const lastBlock = 1536 // the frame's header is in the one before
	clear(contents[lastBlock:])
	for _, unreadable := range [][]int{nil, {lastBlock}} {
		r := &replay{Log: &Log{Config: Config{ID: "test", BlockBytes: 512}}, reader: &placeReader{}, contents: contents, unreadable: unreadable}
		if err := r.scan(1); err != nil || (r.hidden != nil) != (unreadable != nil) {
			t.Errorf("with bad sectors at %v: %v, %v", unreadable, r.hidden, err)
		}
	}
}

// A copy that was made with hard links shares the leftover's blocks.
func TestALeftoverIsDeletedAndNotWrittenOver(t *testing.T) {
	dir := t.TempDir()
	err := errors.Join(os.WriteFile(dir+"/copy", []byte("kept"), 0o600), os.Link(dir+"/copy", dir+"/file.tmp"), writeEmpty(OS{}, dir+"/file"))
	if text, _ := os.ReadFile(dir + "/copy"); err != nil || string(text) != "kept" {
		t.Errorf("the copy has %q (%v)", text, err)
	}
}

func TestEachReleasedSegmentIsReusedInTurn(t *testing.T) {
	l := keptLog(t)
	l.Release(9)
	appendThrough(t, l, 21)
	if got := segmentsOnDisk(l); !slices.Equal(got, []uint64{3, 4, 5, 6}) {
		t.Errorf("the segments are %v", got)
	}
}
