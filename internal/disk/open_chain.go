package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// An openChain is a snapshot and then its patches. They are read side by side, so each error names its own file.
type openChain []*openCheckpoint

type openCheckpoint struct {
	index    uint64
	path     string
	file     wal.File
	contents *io.SectionReader
}

func (d *Disk) openCheckpoint(group placement.GroupID, index uint64) (c *openCheckpoint, err error) {
	c = &openCheckpoint{index: index, path: filepath.Join(d.Dir, nameOf(group, index))}
	if c.file, err = d.FS.Open(c.path, false); errors.Is(err, fs.ErrNotExist) {
		return nil, c.blame(fmt.Errorf("%w: it is missing", wire.ErrDamaged))
	} else if err != nil {
		return nil, c.blame(err)
	}
	if c.contents, err = wal.Contents(c.file); err != nil {
		return nil, c.blame(errors.Join(err, c.file.Close()))
	}
	return c, nil
}

// blame has an error name this file, unless it names one already.
func (c *openCheckpoint) blame(err error) error {
	if named, ok := errors.AsType[*fs.PathError](err); ok {
		return named
	}
	if errors.Is(err, kv.ErrOtherParent) {
		err = fmt.Errorf("%w: %w", wire.ErrDamaged, err)
	}
	return &fs.PathError{Op: "load", Path: c.path, Err: err}
}

// reader returns the file's verified contents, from the start.
func (c *openCheckpoint) reader() io.Reader {
	return blamingReader{wire.ReadChecked(io.NewSectionReader(c.contents, 0, c.contents.Size()), filepath.Base(c.path)), c}
}

type blamingReader struct {
	io.Reader
	of *openCheckpoint
}

func (r blamingReader) Read(p []byte) (n int, err error) {
	if n, err = r.Reader.Read(p); err != nil && err != io.EOF {
		err = &fs.PathError{Op: "load", Path: r.of.path, Err: err}
	}
	return n, err
}

func (chain openChain) readers() (all []io.Reader) {
	for _, c := range chain {
		all = append(all, c.reader())
	}
	return all
}

func (chain openChain) close() {
	for _, c := range chain {
		_ = c.file.Close() // It was only read.
	}
}

// A chain is read with all of its files open. A start may use the quarter of the process's files that is kept
// for the node itself.
const loadingFilesParts = 4

func (d *Disk) loadersMax() int {
	if d.OpenFilesMax == 0 {
		return d.Loaders
	}
	return min(d.Loaders, max(1, d.OpenFilesMax/loadingFilesParts/chainFilesMax))
}
