package wal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Only a failure can show that the kernel was asked.
func TestSyncDirSyncs(t *testing.T) {
	if (OS{}).SyncDir(os.DevNull) == nil {
		t.Error("it synced what cannot be")
	}
}

// BenchmarkSync is why segments are reused: it times one write and sync of a
// frame into a file that grows, is allocated, or is already written.
func BenchmarkSync(b *testing.B) {
	const fileBytes, frameBytes = 64 << 20, 7680
	prepare := map[string]func(*os.File) error{
		"growing":   func(*os.File) error { return nil },
		"allocated": func(f *os.File) error { return syscall.Fallocate(int(f.Fd()), 0, 0, fileBytes) },
		"written":   func(f *os.File) error { _, err := f.Write(make([]byte, fileBytes)); return err },
	}
	for _, name := range []string{"growing", "allocated", "written"} {
		b.Run(name, func(b *testing.B) {
			f, err := os.Create(filepath.Join(b.TempDir(), name))
			if err != nil || prepare[name](f) != nil || f.Sync() != nil {
				b.Fatal("cannot prepare the file")
			}
			defer f.Close()
			frame := make([]byte, frameBytes)
			for offset := int64(0); b.Loop(); offset += frameBytes {
				if _, err := f.WriteAt(frame, offset); err != nil || newFile(f).Sync() != nil {
					b.Fatal("cannot write")
				}
			}
		})
	}
}

// BenchmarkBesideSnapshots times a log's frames while five nodes each save and discard about four snapshots of 5 MB a second.
func BenchmarkBesideSnapshots(b *testing.B) {
	state := Blocks(5 << 20)
	inPieces := func(w io.Writer) error { _, err := w.Write(state); return err }
	into := func(name string, write func(File) error) error {
		f, err := OS{}.Open(name, true)
		if err != nil {
			return err
		}
		return errors.Join(write(f), f.Sync(), f.Close())
	}
	for _, way := range []struct {
		name string
		save func(name string) error
	}{
		{"none", func(string) error { return nil }},
		{"cached", func(name string) error {
			return errors.Join(into(name+".tmp", func(f File) error { _, err := f.WriteAt(state[1:], 0); return err }), os.Rename(name+".tmp", name))
		}},
		{"direct", func(name string) error { return WriteFile(OS{}, name, "", inPieces) }},
		{"reused", func(name string) error { return WriteOver(OS{}, name, name, inPieces) }},
	} {
		b.Run(way.name, func(b *testing.B) {
			dir := b.TempDir()
			var savers sync.WaitGroup
			var ended atomic.Bool
			defer savers.Wait()
			defer ended.Store(true)
			for node := range 5 {
				savers.Go(func() {
					for time.Sleep(time.Duration(node) * 50 * time.Millisecond); !ended.Load(); time.Sleep(250 * time.Millisecond) {
						if err := way.save(filepath.Join(dir, fmt.Sprint(node))); err != nil {
							b.Error(err)
						}
					}
				})
			}
			f, q := writtenFile(b, dir, 16<<20)
			var waits []time.Duration
			for frame := Blocks(2 * BlockBytes); b.Loop(); {
				began := time.Now()
				q.Submit(f, frame, int64(len(waits)*len(frame)%(16<<20)))
				if err := await(b, q, q.Reap); err != nil {
					b.Fatal(err)
				}
				waits = append(waits, time.Since(began))
			}
			slices.Sort(waits)
			b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(waits[len(waits)*999/1000].Microseconds()), "p99.9-µs")
		})
	}
}

// skipWithoutQueues asks the system itself. To go by this package's own errors would skip the tests just when it is broken.
func skipWithoutQueues(t testing.TB, dir string) {
	var context uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		t.Skip("no asynchronous I/O: ", errno)
	}
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0)
	f, err := os.OpenFile(filepath.Join(dir, "probe"), os.O_RDWR|os.O_CREATE|unix.O_DIRECT, 0o600)
	if err != nil {
		t.Skip("no direct writes: ", err)
	}
	defer f.Close()
	if _, err := unix.Pwritev2(int(f.Fd()), [][]byte{Blocks(BlockBytes)}, 0, unix.RWF_NOWAIT); err != nil && err != unix.EAGAIN {
		t.Skip("no writes that do not wait: ", err)
	}
}

// writtenFile returns a file of zeros and a queue that can write over them, or else skips the test.
func writtenFile(t testing.TB, dir string, bytes int) (File, Queue) {
	skipWithoutQueues(t, dir)
	q, err := OS{}.NewQueue()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(q.Close)
	f, err := OS{}.Open(filepath.Join(dir, "written"), true)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	if _, err := f.WriteAt(Blocks(bytes), 0); err != nil || f.Sync() != nil {
		t.Fatal("cannot write the file")
	}
	q.Submit(f, Blocks(BlockBytes), 0)
	if err := await(t, q, q.Reap); err != nil && !errors.Is(err, unix.EAGAIN) {
		t.Fatal(err)
	}
	return f, q
}

// await sleeps on the descriptor, as a loop would.
func await(t testing.TB, q Queue, reap func() (bool, error)) error {
	for {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(q.Descriptor()), Events: unix.POLLIN}}, 60_000); n == 0 && err == nil {
			t.Fatal("the descriptor never became readable")
		}
		if done, err := reap(); done {
			return err
		}
	}
}
