package fault

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/disk/wal"
)

// follow returns an injector, and what changes its conditions and waits until they hold.
func follow(t *testing.T) (*Injector, func(Conditions)) {
	file, serial := filepath.Join(t.TempDir(), "faults"), 0
	in, err := Follow(t.Context(), file)
	if err != nil {
		t.Fatal(err)
	}
	return in, func(c Conditions) {
		serial++
		if c.Serial = serial; Impose(file, c) != nil {
			t.Fatal("cannot write", file)
		}
		for !Felt(file, Obeyed, serial) {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestACutHoldsBackDataAndTheCloseUntilItHeals(t *testing.T) {
	in, impose := follow(t)
	near, far := net.Pipe()
	conn, _ := in.Network(func(context.Context, string) (net.Conn, error) { return near, nil })(t.Context(), "b")
	impose(Conditions{Cut: []string{"b"}})
	conn.Write([]byte("stale"))
	conn.Close()
	far.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := far.Read(make([]byte, 5)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("%d bytes or %v crossed the cut", n, err)
	}
	far.SetReadDeadline(time.Time{})
	impose(Conditions{Cut: []string{"c"}})
	if got, err := io.ReadAll(far); string(got) != "stale" || !Felt(in.file, Blocked, 1) {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestOnlySyncedWritesReachTheDisk(t *testing.T) {
	in, impose := follow(t)
	dir := t.TempDir()
	name := filepath.Join(dir, "log")
	f, err := in.Disk(wal.OS{}, dir).Open(name, true)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	holds := func(want string) {
		t.Helper()
		if got, _ := os.ReadFile(name); string(got) != want {
			t.Fatalf("the disk holds %q, want %q", got, want)
		}
	}
	f.WriteAt([]byte("ab"), 0)
	holds("")
	f.Sync()
	holds("ab")

	impose(Conditions{SyncFails: true})
	if f.WriteAt([]byte("cd"), 2); !errors.Is(f.Sync(), syscall.EIO) {
		t.Fatal("the sync did not fail")
	}
	holds("abc")

	impose(Conditions{DiskFull: true})
	if n, err := f.WriteAt([]byte("de"), 3); n != 1 || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("wrote %d, %v", n, err)
	}
}

func TestDriftIsKeptAndAStepLeavesTheMonotonicClockAlone(t *testing.T) {
	in, impose := follow(t)
	var real engine.Time
	clock := in.Clock(func() engine.Time { return real })
	impose(Conditions{ClockDrift: 0.1})
	real = engine.Time{Monotonic: 5 * time.Second, Wall: 5000}
	clock()
	impose(Conditions{WallStep: -time.Second})
	if got, want := clock(), (engine.Time{Monotonic: 5500 * time.Millisecond, Wall: 4500}); got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestQueuedWritesMeetTheSameFaults(t *testing.T) {
	in, impose := follow(t)
	dir := t.TempDir()
	fs := in.Disk(wal.OS{}, dir)
	q, err := fs.NewQueue()
	if err != nil {
		t.Skip(err)
	}
	defer q.Close()
	f, _ := fs.Open(filepath.Join(dir, "log"), true)
	defer f.Close()
	block := wal.Blocks(wal.BlockBytes)
	f.WriteAt(block, 0)
	f.Sync()
	write := func(text string) error {
		copy(block, text)
		q.Submit(f, block, 0)
		for {
			if done, err := q.Reap(); done {
				return err
			}
			time.Sleep(time.Millisecond)
		}
	}
	if err := write("abcd"); err != nil {
		t.Skip(err)
	}
	const delay = 50 * time.Millisecond
	impose(Conditions{SyncDelay: delay})
	if began := time.Now(); write("ijkl") != nil || time.Since(began) < delay {
		t.Error("the write was not delayed")
	}
	impose(Conditions{DiskHung: true})
	done := make(chan error)
	go func() { done <- write("mnop") }()
	select {
	case <-done:
		t.Fatal("the write did not hang")
	case <-time.After(delay):
	}
	impose(Conditions{})
	<-done

	for want, c := range map[error]Conditions{wal.ErrSync: {SyncFails: true}, syscall.ENOSPC: {DiskFull: true}} {
		if impose(c); !errors.Is(write("efgh"), want) {
			t.Errorf("under %+v the write did not fail", c)
		}
	}
	if got, _ := os.ReadFile(filepath.Join(dir, "log")); string(got[:3]) != "ef\x00" {
		t.Errorf("%q is not torn", got[:4])
	}
}
