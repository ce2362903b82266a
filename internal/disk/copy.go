package disk

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Copy is a frozen state for a reader that may be slow, such as a backup or a peer. While a state is frozen, each page that changes takes
// its memory twice. Unload ends that: the Copy then reads the group's checkpoints, and keeps in memory only what has changed since them.
//
// It is safe for concurrent use, and must be ended.
type Copy struct {
	*copied
	ended atomic.Bool
}

type copied struct {
	group   placement.GroupID
	readers atomic.Int32

	mutex      sync.Mutex
	frozen     *kv.Frozen // It is nil once it has been unloaded.
	tooChanged bool       // It will never be.
	disk       *Disk
	files      openChain // They can be read even after they have been discarded.
	patch      []byte
}

// NewCopy takes over a frozen state of the group.
func NewCopy(group placement.GroupID, frozen *kv.Frozen) *Copy {
	c := &Copy{copied: &copied{group: group, frozen: frozen}}
	c.readers.Store(1)
	return c
}

// Share returns the same for another reader, who must end it too.
func (c *Copy) Share() *Copy {
	c.readers.Add(1)
	return &Copy{copied: c.copied}
}

// End says that c will not be read again. Another call does nothing.
func (c *Copy) End() {
	if c.ended.Swap(true) || c.readers.Add(-1) > 0 {
		return
	}
	if c.frozen != nil {
		c.frozen.End()
	} else {
		c.disk.returnChain(c.files)
	}
}

// Unload reports whether the copy now does without its frozen state. It cannot while that
// is being read, if its last checkpoint is not on the disk, if most of it has changed since, or if other copies have too many files open.
func (d *Disk) Unload(c *Copy) bool {
	if !c.mutex.TryLock() {
		return false
	}
	defer c.mutex.Unlock()
	if c.frozen == nil {
		return true
	}
	patch := c.frozen.Patch()
	if patch == nil || c.tooChanged {
		return false
	}
	files := d.borrowChain(c.group, patch.Parent())
	if files == nil {
		return false
	}
	size, fits := patch.Measure(patch.StateBytes()/patchParts, func() {})
	if c.tooChanged = !fits; c.tooChanged {
		d.returnChain(files)
		return false
	}
	written := bytes.NewBuffer(make([]byte, 0, size))
	_, _ = patch.WriteTo(written) // A buffer takes everything.
	c.frozen.End()
	c.frozen, c.disk, c.files, c.patch = nil, d, files, written.Bytes()
	return true
}

// WriteTo writes the state's snapshot. If a file turns out to be damaged, it fails, and the group's next Copy stays in memory.
func (c *Copy) WriteTo(w io.Writer) (written int64, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.frozen != nil {
		return c.frozen.WriteTo(w)
	}
	written, err = kv.Merge(w, append(c.files.readers(), bytes.NewReader(c.patch)))
	if errors.Is(err, wire.ErrDamaged) || errors.Is(err, kv.ErrOtherParent) {
		c.disk.snapshots.condemn(c.group, c.files[0].index)
	}
	return written, err
}
