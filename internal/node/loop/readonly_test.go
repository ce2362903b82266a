package loop_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/disk/wal"
)

type loneFile struct {
	wal.File
	node *lone
}

func (l *lone) Open(name string, create bool) (wal.File, error) {
	f, err := l.OS.Open(name, create)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return f, err
	}
	return loneFile{f, l}, nil
}

func (f loneFile) WriteAt(p []byte, at int64) (int, error) {
	if f.node.readOnly.Load() {
		return 0, syscall.EROFS
	}
	return f.File.WriteAt(p, at)
}

func TestANodeWhoseDiskTurnsReadOnlyEnds(t *testing.T) {
	l := startLone(t, errors.ErrUnsupported)
	l.readOnly.Store(true)
	l.loop.Submit(&group.Request{Group: 1, Batch: command.New("set", "seat", "sold"), Caller: make(group.Signal, 1)})
	select {
	case err := <-l.ended:
		if !errors.Is(err, syscall.EROFS) {
			t.Errorf("it ends with %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("it waits for room")
	}
}
