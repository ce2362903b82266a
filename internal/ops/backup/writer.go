package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Writer takes the groups of a new backup. It may be given several at once.
type Writer struct {
	dir      string
	manifest *Manifest
	cover    cover

	mu      sync.Mutex
	sums    map[placement.GroupID]string // of each group's file
	terms   map[placement.GroupID]uint64
	origins map[placement.GroupID]kv.BackupID // what each group was restored from
}

// Write makes a backup in dir, which must be new or empty. The manifest must have the cluster, the start and
// the number of groups, and Write fills in the rest. A group that fill does not add is saved as empty.
func Write(dir string, m *Manifest, fill func(*Writer) error) error {
	if err := claim(dir); err != nil {
		return err
	}
	m.Format = formatFor(m.Level)
	w := &Writer{dir: dir, manifest: m, sums: map[placement.GroupID]string{}, terms: map[placement.GroupID]uint64{}, origins: map[placement.GroupID]kv.BackupID{}}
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

// Add saves a group's state, which is that of a log that ends in the term.
func (w *Writer) Add(group placement.GroupID, state *kv.Frozen, term uint64) error {
	if err := w.save(group, func(file io.Writer) (uint64, error) { return term, writeGroup(file, w.manifest.Cluster, state) }); err != nil {
		return err
	}
	return w.readBack(group)
}

// Lacking returns the groups that may have been handed slots which no file has. They must be added, even if they were before.
func (w *Writer) Lacking() []placement.GroupID { return w.cover.Lacking() }

// save replaces any file that the group has.
func (w *Writer) save(group placement.GroupID, write func(io.Writer) (term uint64, _ error)) error {
	if w.sumOf(group) != "" {
		if err := os.Remove(filepath.Join(w.dir, fileOf(group))); err != nil {
			return err
		}
	}
	var term uint64
	sum, err := writeFile(w.dir, fileOf(group), func(file io.Writer) (err error) {
		term, err = write(file)
		return err
	})
	if err != nil {
		sum = ""
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sums[group], w.terms[group] = sum, term
	return err
}

func (w *Writer) sumOf(group placement.GroupID) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sums[group]
}

// lastGroup returns the highest that the manifest counts, or that has a file.
func (w *Writer) lastGroup() placement.GroupID {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Max(append(slices.Collect(maps.Keys(w.sums)), placement.GroupID(w.manifest.Groups)))
}

// readBack reads a group's file as a restore would: a backup is only as good as that.
func (w *Writer) readBack(group placement.GroupID) error {
	saved := archive{Manifest: *w.manifest, dir: w.dir, sums: map[string]string{fileOf(group): w.sumOf(group)}}
	state, err := saved.load(group)
	if err != nil {
		return err
	}
	w.cover.note(group, state)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.origins[group] = state.Restoration().Backup
	return nil
}

// missedRestore returns the backup from which some file's group was restored, if the coordinator's file has no record of one. Otherwise it returns 0.
func (w *Writer) missedRestore() kv.BackupID {
	if origin, copied := w.origins[Coordinator]; copied && origin == 0 {
		for _, id := range w.origins {
			if id != 0 && !id.IsRefill() {
				return id
			}
		}
	}
	return 0
}

func (w *Writer) finish() error {
	w.manifest.Groups = int(w.lastGroup())
	var sums []string
	for group := placement.GroupID(1); int(group) <= w.manifest.Groups; group++ {
		if w.sums[group] == "" {
			if err := w.Add(group, kv.New().Freeze(), 0); err != nil {
				return err
			}
		}
		sums, w.manifest.Terms = append(sums, w.sums[group]), append(w.manifest.Terms, w.terms[group])
	}
	w.manifest.Finished, w.manifest.Keys = time.Now().UTC(), w.cover.Keys()
	if err := seal(w.dir, w.manifest, sums); err != nil {
		return err
	}
	return release(w.dir)
}
