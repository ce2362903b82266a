package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sys/unix"
)

// Whatever the file system makes of a queue, the log is the same. A memory file system refuses it.
func TestSubmittedFramesReplayBesideAppendedOnes(t *testing.T) {
	for _, parent := range []string{os.TempDir(), "/dev/shm"} {
		dir, err := os.MkdirTemp(parent, "tappet-test-")
		if err != nil {
			continue
		}
		defer os.RemoveAll(dir)
		q, err := OS{}.NewQueue()
		if err != nil {
			t.Skip(err)
		}
		defer q.Close()
		var want, got []Mark
		config := Config{FS: OS{}, Dir: dir, ID: "test", SegmentBytes: 8 * BlockBytes, BlockBytes: BlockBytes, Begin: func(uint64) error { return nil }}
		r := &reader{frame: func(m Mark, _ []byte) error { got = append(got, m); return nil }}
		l, _ := Open(config, r)
		defer l.Close()
		queued, refused := 0, 0
		for batch := uint64(1); batch <= 100; batch++ {
			contents := bytes.Repeat(data(batch), int(batch%7))
			if err = unix.EAGAIN; l.Overwrites(len(contents)) {
				l.Submit(q, batch, contents)
				if err = await(t, q, func() (bool, error) { return l.Reap(q) }); err == nil {
					queued++
				} else if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EAGAIN) {
					refused++
				} else {
					t.Fatal(err)
				}
			}
			if err != nil && l.Append(batch, contents) != nil {
				t.Fatal("cannot append")
			}
			want = append(want, l.Last())
			l.Release(max(batch, 10) - 9)
		}
		again, err := Open(config, r)
		if err != nil {
			t.Fatal(err)
		}
		again.Close()
		if t.Logf("%s: %d were queued, and %d refused", parent, queued, refused); queued+refused < 30 {
			t.Error("that is too few")
		}
		if r.damage != nil || len(got) < 10 || got[len(got)-1].Batch != 100 || !slices.Equal(got, want[len(want)-len(got):]) {
			t.Errorf("it replayed %v, %v", got, r.damage)
		}
	}
}

// Only the kernel knows whether a write was synced, so this can check no more than what it was asked for.
func TestAQueuedWriteIsDirectAndDurable(t *testing.T) {
	f, q := writtenFile(t, t.TempDir(), BlockBytes)
	flags, _ := unix.FcntlInt(f.(*osFile).Fd(), unix.F_GETFL, 0)
	if flags&unix.O_DIRECT == 0 || q.(*aio).request.keyAndFlags>>32&unix.RWF_DSYNC == 0 {
		t.Errorf("the file has flags %x, and the request is %+v", flags, q.(*aio).request)
	}
	if done, _ := q.Reap(); done {
		t.Error("it was done twice")
	}
	f.Close()
	q.Submit(f, Blocks(BlockBytes), 0)
	if err := await(t, q, q.Reap); !errors.Is(err, ErrSync) || !errors.Is(failure(unix.EIO), ErrSync) || errors.Is(failure(unix.ENOSPC), ErrSync) {
		t.Errorf("it takes the wrong errors for a failed sync: %v", err)
	}
}

func TestAWriteIsNotDurableWhereItsFlagsAreIgnored(t *testing.T) {
	f, _ := writtenFile(t, t.TempDir(), BlockBytes)
	q, err := OS{}.NewQueue()
	if err != nil {
		t.Fatal(err)
	}
	defer q.Close()
	q.(*aio).send = func(context uintptr, request *iocb) unix.Errno {
		request.keyAndFlags = 0
		return ioSubmit(context, request)
	}
	for range 2 {
		q.Submit(f, Blocks(BlockBytes), 0)
		if err := await(t, q, q.Reap); !errors.Is(err, errors.ErrUnsupported) {
			t.Errorf("a write that nothing has flushed gave %v", err)
		}
	}
}

func TestAFileThatSkipsTheCacheReadsBlocksDirectly(t *testing.T) {
	f, _ := writtenFile(t, t.TempDir(), 2*BlockBytes)
	f.SkipCache()
	for _, length := range []int{BlockBytes, 1, 2 * BlockBytes} {
		if n, err := f.ReadAt(Blocks(length), 0); n != length || err != nil || f.(*osFile).direct != (length > 1) {
			t.Errorf("read %d of %d bytes (%v); directly: %v", n, length, err, f.(*osFile).direct)
		}
	}
}

func TestAFileOfAnyLengthIsWrittenWhole(t *testing.T) {
	name := filepath.Join(t.TempDir(), "file")
	for _, length := range []int{1, BlockBytes, pieceBytes - 1, pieceBytes, 3*pieceBytes + 7} {
		want := bytes.Repeat([]byte("1234567"), length)[:length]
		err := WriteFile(OS{}, name, "", func(w io.Writer) error {
			_, err := io.CopyBuffer(w, iotest.HalfReader(bytes.NewReader(want)), make([]byte, 100_000))
			return err
		})
		if got, _ := os.ReadFile(name); err != nil || !bytes.Equal(got, want) {
			t.Errorf("of %d bytes it has %d: %v", length, len(got), err)
		}
	}
}

func TestAFileThatFallsBehindGoesThroughTheCacheUntilItIsSynced(t *testing.T) {
	f, _ := writtenFile(t, t.TempDir(), BlockBytes)
	direct := func() bool {
		_, err := f.WriteAt(Blocks(BlockBytes), 0)
		return err == nil && f.(*osFile).direct
	}
	first := direct()
	time.Sleep(2 * directSlack)
	if late := direct(); !first || late || f.Sync() != nil || !direct() {
		t.Errorf("direct at first: %v; when late: %v", first, late)
	}
}

func TestAQueueReportsEveryWriteThatIsNotWholeAndDirect(t *testing.T) {
	f, q := writtenFile(t, t.TempDir(), BlockBytes)
	file := f.(*osFile)
	write := func(f File, blocks []byte) error {
		q.Submit(f, blocks, 0)
		return await(t, q, q.Reap)
	}
	if err := write(f, Blocks(1)); !errors.As(err, new(unix.Errno)) { // which the kernel reports only in the result
		t.Errorf("a write that failed gave %v", err)
	}
	short := func() (bool, error) {
		q.(*aio).bytes.Store(2 * BlockBytes)
		return q.Reap()
	}
	if q.Submit(f, Blocks(BlockBytes), 0); await(t, q, short) == nil {
		t.Error("a short write passed")
	}
	_, _ = unix.Write(q.Descriptor(), binary.NativeEndian.AppendUint64(nil, 1))
	if err := await(t, q, q.Reap); !errors.Is(err, ErrSync) {
		t.Errorf("a bell with no result gave %v", err)
	}

	if _, err := f.ReadAt(make([]byte, 1), 1); err != nil {
		t.Fatal(err)
	}
	if err := write(f, Blocks(BlockBytes)); !errors.Is(err, unix.EAGAIN) {
		t.Errorf("a file that has gone through the cache gave %v", err)
	}
	file.neverDirect = true
	for _, f := range []File{file, shortFile{}} {
		if err := write(f, Blocks(BlockBytes)); !errors.Is(err, errors.ErrUnsupported) {
			t.Errorf("a file that is never direct gave %v", err)
		}
	}
}

func TestAFileGivesUpDirectWritesOnlyIfTheyAreRefused(t *testing.T) {
	f, _ := writtenFile(t, t.TempDir(), BlockBytes)
	file := f.(*osFile)
	_, unaligned := f.WriteAt([]byte{1}, 1)
	if _, err := f.WriteAt(Blocks(BlockBytes), -BlockBytes); err == nil || unaligned != nil || file.neverDirect {
		t.Fatalf("it has given up, after %v and %v", unaligned, err)
	}

	// The kernel refuses this as it would blocks that are too small for the device.
	const beyond = math.MaxInt64 - BlockBytes + 1
	if _, err := f.WriteAt(Blocks(BlockBytes+1), beyond); !errors.Is(err, unix.EINVAL) || file.neverDirect {
		t.Fatalf("it has given up for a write that was not direct: %v", err)
	}
	_ = f.Sync() // or on a busy machine it might have fallen behind
	_, _ = f.WriteAt(Blocks(BlockBytes), beyond)
	if _, err := f.WriteAt(Blocks(BlockBytes), 0); err != nil || file.direct || !file.neverDirect {
		t.Errorf("it is %+v: %v", file, err)
	}

	null, err := OS{}.Open(os.DevNull, false) // which cannot be made direct
	if err != nil {
		t.Fatal(err)
	}
	defer null.Close()
	if _, err := null.WriteAt(Blocks(BlockBytes), 0); err != nil || null.(*osFile).direct || !null.(*osFile).neverDirect {
		t.Errorf("it is %+v: %v", null, err)
	}
}

func TestAQueueThatIsClosedHoldsNothing(t *testing.T) {
	skipWithoutQueues(t, t.TempDir())
	q, _ := OS{}.NewQueue()
	q.Close()
	_, bell := unix.FcntlInt(uintptr(q.Descriptor()), unix.F_GETFD, 0)
	if _, _, context := unix.Syscall(unix.SYS_IO_DESTROY, q.(*aio).context, 0, 0); bell == nil || context == 0 {
		t.Errorf("its bell gives %v, and its context %v", bell, context)
	}
}
