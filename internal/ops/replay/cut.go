package replay

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

// A Cut is the state of the whole cluster at one moment. It is a backup.Source.
type Cut struct {
	archive.Cut
	archive   *Archive
	listedIn  *archive.Manifest
	standsFor time.Time // It was found for this.
}

// Name returns what --at takes for the cut. No time stands for a stale one, which can only have been found as the latest.
func (c *Cut) Name() string {
	if c.IsStale() {
		return "latest"
	}
	return FormatTime(c.Until)
}

// Open fetches the entries that lead from each group's base to the cut.
func (c *Cut) Open(ctx context.Context) (*backup.Image, error) {
	contents, err := c.archive.contents(ctx, c.listedIn)
	if err != nil {
		return nil, err
	}
	r := &cutReader{Cut: c, paths: paths{}, reader: marks.Reader{Cut: c.Marks()}}
	for _, g := range c.Groups {
		if r.paths[g], err = contents.PathTo(g, c.Mark); err != nil {
			return nil, err
		}
	}
	if r.log, err = c.archive.fetch(ctx, r.paths.steps()); err != nil {
		return nil, err
	}
	m := backup.Manifest{Cluster: c.archive.Cluster, Level: c.listedIn.Level, Started: c.Time, Finished: c.Until, Groups: int(slices.Max(c.Groups)), Archived: true}
	for _, h := range c.archive.withCuts() { // Programs name the cluster as they last did, whatever time is restored.
		m.FormerIDs = h.FormerIDs
	}
	if c.IsStale() {
		m.Finished = c.Time
	}
	return &backup.Image{Manifest: m, Name: c.archive.place.String(), ID: idOf(c.archive.Label, c.listedIn.History, c.Mark), Load: r.load, Check: r.check, Close: r.log.Close}, nil
}

// idOf returns the id of an image that these facts name.
func idOf(facts ...any) kv.BackupID {
	sum := sha256.Sum256(fmt.Appendln(nil, facts...))
	return kv.BackupID(binary.BigEndian.Uint64(sum[:]) | 1)
}

// A cutReader is a Cut that is open.
type cutReader struct {
	*Cut
	paths paths
	log   *spill

	mu      sync.Mutex
	reader  marks.Reader
	checked bool
}

func (r *cutReader) load(ctx context.Context, g placement.GroupID) (*kv.State, error) {
	path, listed := r.paths[g]
	if !listed { // It has been retired.
		return kv.New(), nil
	}
	state, err := r.archive.readBase(ctx, path.Base)
	if err != nil {
		return nil, r.archive.explain(err)
	}
	var failure error
	err = r.Marks().Replay(state, r.log.entries(ctx, path.Steps, &failure))
	if err == nil && state.Restoration().Closed && state.Restoration().Backup.IsRefill() {
		err = errRefilling
	}
	if err = cmp.Or(failure, err); err != nil {
		return backup.Loaded(state, fmt.Errorf("group %d: %w", g, err))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.checked {
		err = r.reader.Note(g, state)
	}
	return backup.Loaded(state, err)
}

func (r *cutReader) check(int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checked = true
	return r.reader.Check()
}
