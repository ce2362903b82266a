package sim

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/harrowgate/tappet/internal/disk/wal"
)

const sectorBytes = 512

var errKilled = errors.New("the process has died")

// A fileSystem promises no more than POSIX does. When the power fails, each
// unsynced sector and each unsynced change to a directory survives or not, on its own.
type fileSystem struct {
	dice
	root *inode

	// fuse, if positive, counts the changes that the process may yet begin. It
	// dies in the last one, and from then on every call fails.
	fuse      int
	blown     bool
	full      bool // nothing under dataRoot can be made or grow
	failsSync bool // once
}

// An inode is a file or a directory: what reads see, and what the medium holds.
type inode struct {
	cached, stored []byte
	dirty          []int // the sectors written since the last sync
	dropped        []int // the sectors that a failed sync did not store

	entries, storedEntries map[string]*inode
	changes                []change
}

// A change to a directory is atomic: it unlinks one name, links another, or both.
type change struct {
	from, to string
	inode    *inode
}

func (c change) apply(entries map[string]*inode) {
	if delete(entries, c.from); c.to != "" {
		entries[c.to] = c.inode
	}
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, storedEntries: map[string]*inode{}}
}

func (dir *inode) change(c change) {
	c.apply(dir.entries)
	dir.changes = append(dir.changes, c)
}

func (dir *inode) names() []string { return slices.Sorted(maps.Keys(dir.entries)) }

func (f *fileSystem) find(name string) *inode {
	at := f.root
	for part := range strings.SplitSeq(name, "/") {
		if part != "" && at != nil {
			at = at.entries[part]
		}
	}
	return at
}

// dies is called before each change, and reports whether the process is dead.
func (f *fileSystem) dies() bool {
	if f.fuse > 0 {
		f.fuse--
		f.blown = f.fuse == 0
	}
	return f.blown
}

func (f *fileSystem) Open(name string, create bool) (wal.File, error) {
	n, data := f.find(name), strings.HasPrefix(name, dataRoot)
	switch {
	case n != nil:
	case !create:
		return nil, fs.ErrNotExist
	case f.dies():
		return nil, errKilled
	case f.full && data:
		return nil, syscall.ENOSPC
	default:
		n = &inode{}
		f.find(path.Dir(name)).change(change{to: path.Base(name), inode: n})
	}
	return file{f, n, data}, nil
}

func (f *fileSystem) List(dir string) ([]string, error) { return f.find(dir).names(), nil }

func (f *fileSystem) MkdirAll(dir string) error {
	if f.find(dir) != nil {
		return nil
	}
	if f.MkdirAll(path.Dir(dir)) != nil || f.dies() {
		return errKilled
	}
	f.find(path.Dir(dir)).change(change{to: path.Base(dir), inode: newDirectory()})
	return nil
}

// Rename works within one directory, which is all that a node needs.
func (f *fileSystem) Rename(from, to string) error { return f.relink(from, path.Base(to)) }

func (f *fileSystem) Remove(name string) error { return f.relink(name, "") }

func (f *fileSystem) relink(from, to string) error {
	n := f.find(from)
	if n == nil {
		return fs.ErrNotExist
	}
	if f.dies() {
		return errKilled
	}
	f.find(path.Dir(from)).change(change{path.Base(from), to, n})
	return nil
}

func (f *fileSystem) SyncDir(name string) error {
	if f.dies() {
		return errKilled
	}
	dir := f.find(name)
	for _, c := range dir.changes {
		c.apply(dir.storedEntries)
	}
	dir.changes = nil
	return nil
}

type file struct {
	fs *fileSystem
	*inode
	data bool // it is under dataRoot
}

func (f file) Close() error         { return nil }
func (f file) Size() (int64, error) { return int64(len(f.cached)), nil }

func (f file) ReadAt(p []byte, at int64) (int, error) {
	n := copy(p, f.cached[min(int(at), len(f.cached)):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// SkipCache forgets what failed syncs have left in memory.
func (f file) SkipCache() {
	for _, sector := range f.dropped {
		if at := sector * sectorBytes; at < len(f.cached) && !slices.Contains(f.dirty, sector) {
			p := f.cached[at:min(at+sectorBytes, len(f.cached))]
			clear(p[copy(p, f.stored[min(at, len(f.stored)):]):])
		}
	}
	f.dropped = nil
}

func (f file) WriteAt(p []byte, offset int64) (n int, err error) {
	at := int(offset)
	switch {
	case f.fs.blown:
		return 0, errKilled
	case f.fs.dies():
		p, err = p[:f.fs.rand.IntN(len(p)/sectorBytes+1)*sectorBytes], errKilled
	case f.fs.full && f.data && at+len(p) > len(f.cached):
		p, err = p[:f.fs.rand.IntN(len(p))], syscall.ENOSPC
	}
	f.cached = extended(f.cached, at+len(p))
	for sector := at / sectorBytes; sector*sectorBytes < at+len(p); sector++ {
		f.dirty = append(f.dirty, sector)
	}
	return copy(f.cached[at:], p), err
}

func (f file) Truncate(size int64) error {
	if f.fs.blown {
		return errKilled
	}
	f.cached = f.cached[:size]
	return nil
}

// Sync, when it fails, does as Linux does: the pages stay readable, but count as clean.
func (f file) Sync() (err error) {
	if f.fs.dies() {
		return errKilled
	}
	if f.fs.failsSync {
		f.fs.failsSync, err = false, syscall.EIO
	}
	for _, sector := range f.takeDirty() {
		if err == nil || f.fs.chance(0.5) {
			f.store(sector, sectorBytes)
		} else {
			f.dropped = append(f.dropped, sector)
		}
	}
	if err == nil {
		f.stored = f.stored[:min(len(f.stored), len(f.cached))]
	}
	return err
}

// A queue is done whenever it is asked, so the process can die at the same points as in a write and a sync.
type queue struct {
	file   wal.File
	blocks []byte
	offset int64
}

func (f *fileSystem) NewQueue() (wal.Queue, error) { return &queue{}, nil }

func (q *queue) Submit(f wal.File, blocks []byte, offset int64) { *q = queue{f, blocks, offset} }
func (q *queue) Descriptor() int                                { return -1 }
func (q *queue) Close()                                         {}

func (q *queue) Reap() (done bool, err error) {
	if _, err := q.file.WriteAt(q.blocks, q.offset); err != nil {
		return true, err
	}
	if err := q.file.Sync(); err != nil {
		return true, errors.Join(wal.ErrSync, err)
	}
	return true, nil
}

// takeDirty returns each dirty sector once, in order, and leaves none.
func (n *inode) takeDirty() []int {
	sectors := n.dirty
	n.dirty = nil
	slices.Sort(sectors)
	return slices.Compact(sectors)
}

// store copies the first bytes of a sector to the medium.
func (n *inode) store(sector, bytes int) {
	start := sector * sectorBytes
	end := min(start+bytes, len(n.cached))
	n.stored = extended(n.stored, end)
	copy(n.stored[start:end], n.cached[start:end])
}

// extended doubles the room when it runs out. Append alone would copy a large file many times over.
func extended(b []byte, size int) []byte {
	if size > cap(b) {
		b = slices.Grow(b, max(size-len(b), len(b)))
	}
	return append(b, make([]byte, max(0, size-len(b)))...)
}

// losePower keeps each unsynced thing under n with the given probability, and tears some.
func (f *fileSystem) losePower(n *inode, luck float64) {
	for _, sector := range n.takeDirty() {
		if f.chance(luck) {
			n.store(sector, oneOf(f.dice, sectorBytes, sectorBytes, f.rand.IntN(sectorBytes)))
		}
	}
	for _, c := range n.changes {
		if f.chance(luck) {
			c.apply(n.storedEntries)
		}
	}
	n.cached, n.entries, n.changes = slices.Clone(n.stored), maps.Clone(n.storedEntries), nil
	n.dropped = nil
	for _, name := range n.names() {
		f.losePower(n.entries[name], luck)
	}
}

// copy returns what a backup would hold, all of it durable.
func (n *inode) copy() *inode {
	if n.entries == nil {
		return &inode{cached: slices.Clone(n.cached), stored: slices.Clone(n.cached)}
	}
	dir := newDirectory()
	for name, child := range n.entries {
		dir.put(name, child.copy())
	}
	return dir
}

// put links a name for good: no link that has yet to be synced can bring back what was there.
func (dir *inode) put(name string, n *inode) {
	dir.entries[name], dir.storedEntries[name] = n, n
	for i := range dir.changes {
		if dir.changes[i].to == name {
			dir.changes[i].inode = n
		}
	}
}

// take unlinks one.
func (dir *inode) take(name string) *inode {
	n := dir.entries[name]
	delete(dir.entries, name)
	delete(dir.storedEntries, name)
	return n
}

// flipBit damages one of a directory's files.
func (f *fileSystem) flipBit(dir *inode) {
	if len(dir.entries) == 0 {
		return
	}
	if n := dir.entries[oneOf(f.dice, dir.names()...)]; len(n.stored) > 0 {
		// Most of a small frame is padding, so aim near the start of a sector.
		at := f.rand.IntN(len(n.stored))
		at, bit := at-at%sectorBytes+at%oneOf(f.dice, 32, sectorBytes), byte(1)<<f.rand.IntN(8)
		at = min(at, len(n.stored)-1)
		n.stored[at] ^= bit
		n.cached[at] ^= bit
	}
}
