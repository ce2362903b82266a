package disk

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// A running node has in memory all that its files hold. So it rereads them, and replaces one that is damaged before a start needs it.

// A File is one that the next start needs. Either Rewrite or Replace is set.
type File struct {
	Path string
	// Reread may run on any goroutine. A wire.ErrDamaged counts only if the file is still in use afterwards.
	Reread func(wal.Pace) error
	// Rewrite writes a small file again. It may run on any goroutine.
	Rewrite func() error
	// Replace has the engine do without the file, and reports whether it is still in use. It needs the engine and the log, and does not wait.
	Replace func() (inUse bool)
}

// A ScrubReport says what rereading the node's files has found since its process started.
type ScrubReport struct {
	Passes  int      `json:"passes"`
	Found   int      `json:"found"`             // files that were damaged or missing
	Damaged []string `json:"damaged,omitempty"` // those of them that have yet to be replaced
}

// An Engine has the replicas in memory.
type Engine interface {
	RewriteLog()
	RewriteSnapshot(group placement.GroupID, index uint64)
}

// Files lists what the replicas need now. It needs the log to itself, but a frame may have been submitted.
func (d *Disk) Files(e Engine, replicas []group.Status) (files []File) {
	for _, name := range d.notes.names {
		files = append(files, File{Path: filepath.Join(d.Dir, name), Reread: d.rereader(name), Rewrite: func() error { return d.rewriteNote(name) }})
	}
	for _, s := range d.log.Segments() {
		rewriteLog := sync.OnceFunc(e.RewriteLog)
		files = append(files, File{Path: s.Path, Reread: s.Reread, Replace: func() (inUse bool) {
			if inUse = s.Condemn(); inUse {
				rewriteLog()
			}
			return inUse
		}})
	}
	for _, r := range replicas {
		if !consensus.NeedsFile(r.Snapshot) {
			continue
		}
		for _, file := range d.snapshots.chain(r.Group, r.Snapshot) {
			name := nameOf(r.Group, file.index)
			files = append(files, File{Path: filepath.Join(d.Dir, name), Reread: d.rereader(name), Replace: func() (inUse bool) {
				for _, index := range d.snapshots.condemn(r.Group, file.index) {
					e.RewriteSnapshot(r.Group, index)
					d.snapshots.damaged.Store(true)
					inUse = true
				}
				return inUse
			}})
		}
	}
	return files
}

func (d *Disk) rereader(name string) func(wal.Pace) error {
	return func(pace wal.Pace) error {
		return wal.Reread(d.FS, filepath.Join(d.Dir, name), pace, func(r io.Reader) error {
			_, err := io.Copy(io.Discard, wire.ReadChecked(r, name))
			return err
		})
	}
}

// notes are the small files, as this process last read or wrote them.
type notes struct {
	names []string // of those that the start has left

	mutex sync.Mutex // It is held while one is written.
	texts map[string][]byte
}

// listNotes ends a start. One that its witness vouched for has not read the file of starts, which no start needs.
func (d *Disk) listNotes() { d.notes.names = slices.Sorted(maps.Keys(d.notes.texts)) }

func (n *notes) keep(name string, text []byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.texts == nil {
		n.texts = map[string][]byte{}
	}
	n.texts[name] = text
}

func (d *Disk) writeJSON(name string, value any) error {
	text, _ := json.Marshal(value) // plain data
	d.notes.keep(name, text)
	return d.rewriteNote(name)
}

func (d *Disk) rewriteNote(name string) error {
	d.notes.mutex.Lock()
	defer d.notes.mutex.Unlock()
	return wal.WriteFile(d.FS, filepath.Join(d.Dir, name), "", func(w io.Writer) error {
		return wire.WriteChecked(w, name, bytes.NewReader(d.notes.texts[name]))
	})
}

func (d *Disk) readJSON(name string, value any) error {
	return wal.ReadFile(d.FS, filepath.Join(d.Dir, name), func(r *io.SectionReader) error {
		var text json.RawMessage
		if err := json.NewDecoder(wire.ReadChecked(r, name)).Decode(&text); err != nil {
			return err
		}
		d.notes.keep(name, text)
		return json.Unmarshal(text, value)
	})
}
