package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Writer takes the groups of a new backup. It may be given several at once.
type Writer struct {
	dir      string
	manifest *Manifest
	sums     []string      // of each group's file
	origins  []kv.BackupID // what each group was restored from
	keys     atomic.Int64
}

// Write makes a backup in dir, which must be new or empty. The manifest must have the cluster, the start and
// the number of groups, and fill must add each of those. Write fills in the rest.
func Write(dir string, m *Manifest, fill func(*Writer) error) error {
	if err := claim(dir); err != nil {
		return err
	}
	m.Format = format
	w := &Writer{dir: dir, manifest: m, sums: make([]string, m.Groups), origins: make([]kv.BackupID, m.Groups)}
	err := fill(w)
	if err == nil {
		err = w.finish()
	}
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w; something else writes to %s now, so try again with a new directory", err, dir)
	} else if err != nil {
		return fmt.Errorf("%w; %s is unfinished, so delete it and try again", err, dir)
	}
	return nil
}

// Add saves a group's state.
func (w *Writer) Add(group placement.GroupID, state *kv.Frozen) error {
	if err := w.save(group, func(file io.Writer) error { return writeGroup(file, w.manifest.Cluster, state) }); err != nil {
		return err
	}
	return w.readBack(group)
}

func (w *Writer) save(group placement.GroupID, write func(io.Writer) error) (err error) {
	w.sums[group-1], err = writeFile(w.dir, fileOf(group), write)
	return err
}

// readBack reads a group's file as a restore would: a backup is only as good as that.
func (w *Writer) readBack(group placement.GroupID) error {
	saved := archive{Manifest: *w.manifest, dir: w.dir, sums: map[string]string{fileOf(group): w.sums[group-1]}}
	state, err := saved.load(group)
	if err == nil {
		w.keys.Add(int64(state.Keys()))
		w.origins[group-1] = state.Restoration().Backup
	}
	return err
}

// spansRestore reports whether some groups are from before their cluster was restored, and others from after.
func (w *Writer) spansRestore() bool { return slices.Min(w.origins) != slices.Max(w.origins) }

func (w *Writer) finish() error {
	w.manifest.Finished, w.manifest.Keys = time.Now().UTC(), w.keys.Load()
	if err := seal(w.dir, w.manifest, w.sums); err != nil {
		return err
	}
	return release(w.dir)
}
