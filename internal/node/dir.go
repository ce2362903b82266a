package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
)

const dirCheckInterval = time.Second

// A directory is the node's, for the life of the process: no other process has it, and the node uses no other.
type directory struct {
	*wal.Dir
	lock *flock.Flock
}

func openDirectory(path string) (*directory, error) {
	d := &directory{lock: flock.New(filepath.Join(path, disk.LockFile), flock.SetFlag(os.O_CREATE|os.O_RDONLY|syscall.O_NOFOLLOW))}
	err := os.MkdirAll(path, 0o700)
	if err == nil {
		d.Dir, err = wal.OpenDir(path)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; give --dir a directory that this user can write to", err)
	}
	locked, err := d.lock.TryLock() // if this is in another directory already, the first use of d says so
	if err == nil && !locked {
		err = fmt.Errorf("another process is using %s; stop it, or give this node its own --dir", path)
	}
	if err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

// watch returns an error once the path leads elsewhere. The next start would not find what the node has written since.
func (d *directory) watch(ctx context.Context) error {
	for pause.Until(ctx, pause.Beat(dirCheckInterval)) {
		if err := d.Check(); err != nil {
			return err
		}
	}
	return nil
}

func (d *directory) close() {
	d.Dir.Close()
	_ = d.lock.Close() // or it ends with the process
}
