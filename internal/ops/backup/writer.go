package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/place"
)

// A Writer takes the groups of a new backup. It may be given several at once.
type Writer struct {
	ctx      context.Context
	place    place.Place
	sealTo   *place.PublicKey // or nil
	manifest *Manifest
	cover    cover

	mu      sync.Mutex
	sums    map[placement.GroupID]string // of each group's file
	made    map[placement.GroupID]bool   // The place may have a file of the group from this backup, whole or empty.
	terms   map[placement.GroupID]uint64
	origins map[placement.GroupID]kv.BackupID // what each group was restored from
}

// Write makes a backup in a place that must be new or empty. The manifest must have the cluster, the start and
// the number of groups, and Write fills in the rest. A group that fill does not add is saved as empty.
func Write(ctx context.Context, to Location, m *Manifest, fill func(*Writer) error) error {
	p, err := to.claim(ctx)
	if err != nil {
		return err
	}
	if m.Format = formatFor(m.Level); to.SealTo != nil {
		m.Format = sealedFormatFor(m.Level)
	}
	w := &Writer{ctx: ctx, place: p, sealTo: to.SealTo, manifest: m, sums: map[placement.GroupID]string{}, made: map[placement.GroupID]bool{}, terms: map[placement.GroupID]uint64{}, origins: map[placement.GroupID]kv.BackupID{}}
	if err = fill(w); err == nil {
		err = w.finish()
	}
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w; something else writes to %s now, so try again with a new directory", err, p)
	} else if err != nil {
		return fmt.Errorf("%w; %s is unfinished, so delete it and try again", err, p)
	}
	return nil
}

// Add saves a group's state, which is that of a log that ends in the term.
func (w *Writer) Add(group placement.GroupID, state io.WriterTo, term uint64) error {
	return w.save(group, func(file io.Writer) (uint64, error) { return term, writeGroup(file, w.manifest.Cluster, state) })
}

// Lacking returns the groups that may have been handed slots which no file has. They must be added, even if they were before.
func (w *Writer) Lacking() []placement.GroupID { return w.cover.Lacking() }

// save replaces any file that the group has.
func (w *Writer) save(group placement.GroupID, write func(io.Writer) (term uint64, _ error)) error {
	if w.hasMade(group) {
		if err := w.place.Delete(w.ctx, fileOf(group)); err != nil {
			return err
		}
	}
	var term uint64
	fill := func(file io.Writer) error {
		return w.readAlong(group, func(reader io.Writer) (err error) {
			term, err = write(io.MultiWriter(file, reader))
			return err
		})
	}
	var filled bool // Then writeFile has taken the name, even if the data did not follow.
	sum, err := writeFile(w.ctx, w.place, fileOf(group), func(file io.Writer) (err error) {
		if w.sealTo != nil {
			err = w.sealTo.Seal(file, fill)
		} else {
			err = fill(file)
		}
		filled = err == nil
		return err
	})
	if err != nil {
		sum = ""
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sums[group], w.terms[group], w.made[group] = sum, term, filled && !errors.Is(err, fs.ErrExist)
	return err
}

func (w *Writer) sumOf(group placement.GroupID) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sums[group]
}

func (w *Writer) hasMade(group placement.GroupID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.made[group]
}

// lastGroup returns the highest that the manifest counts, or that has a file.
func (w *Writer) lastGroup() placement.GroupID {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Max(append(slices.Collect(maps.Keys(w.sums)), placement.GroupID(w.manifest.Groups)))
}

// readAlong reads what write writes as a restore would: a backup is only as good as that. An encrypted file cannot be
// read back, since the writer has no secret key. So at the end, release only checks that each file is still what was written.
func (w *Writer) readAlong(group placement.GroupID, write func(io.Writer) error) error {
	r, pipe := io.Pipe()
	written := make(chan error)
	go func() {
		err := write(pipe)
		pipe.Close()
		written <- err
	}()
	state, err := w.manifest.readGroup(r)
	if err == nil {
		defer state.Close()
	}
	_, _ = io.Copy(io.Discard, r) // The pipe ends without an error.
	if writeErr := <-written; writeErr != nil {
		return writeErr
	} else if err != nil {
		return fmt.Errorf("%s: %w", place.Path(w.place, fileOf(group)), err)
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
			if err := w.Add(group, kv.New(), 0); err != nil {
				return err
			}
		}
		sums, w.manifest.Terms = append(sums, w.sums[group]), append(w.manifest.Terms, w.terms[group])
	}
	w.manifest.Finished, w.manifest.Keys = time.Now().UTC(), w.cover.Keys()
	if err := finishFiles(w.ctx, w.place, w.manifest, sums); err != nil {
		return err
	}
	return release(w.ctx, w.place)
}
