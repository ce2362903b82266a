package node

import (
	"context"
	"log/slog"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/node/loop"
)

// A failingFS makes no file.
type failingFS struct {
	wal.OS
	errno syscall.Errno
}

func (f failingFS) Open(name string, create bool) (wal.File, error) {
	if create {
		return nil, &os.PathError{Op: "open", Path: name, Err: f.errno}
	}
	return f.OS.Open(name, create)
}

func TestAStartWaitsOutEveryShortage(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	m, _ := placement.Found("c", []placement.Node{{Name: "n1"}}, 1)
	for errno, waits := range map[syscall.Errno]bool{syscall.ENOSPC: true, syscall.EDQUOT: true, syscall.ENFILE: true, syscall.EROFS: false} {
		l, err := openWhenThereIsRoom(stopped, loop.Config{
			FS: failingFS{errno: errno}, Dir: t.TempDir(), WitnessDir: t.TempDir(), Self: 1, Map: m, Found: true, Log: slog.New(slog.DiscardHandler),
		})
		if l != nil || (err == nil) != waits {
			t.Errorf("after %q, the start ends with %v", errno, err)
		}
	}
}

func TestANodeTellsTheTimeBeforeItHasReadItsDisk(t *testing.T) {
	before := time.Now()
	if now := new(node).timeBy((*loop.Loop).AgreedTime)(); now.Before(before) {
		t.Errorf("it is %v", now)
	}
}
