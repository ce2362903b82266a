package backup

import (
	"context"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A Refill restores a backup into a few groups of a cluster whose other groups serve. Package rescue has founded those closed.
type Refill struct {
	*archive
	tokens kv.Spans
}

// OpenRefill reads all of a backup, and fails if it is damaged.
func OpenRefill(ctx context.Context, dir string, progress func(string)) (*Refill, error) {
	backup, tokens, err := verify(ctx, dir, progress)
	return &Refill{backup, tokens}, err
}

// ID is what the groups must have been closed for.
func (r *Refill) ID() kv.BackupID { return r.id().ForRefill() }

// Into fills the groups with the keys of their slots, and opens them. It may be repeated.
func (r *Refill) Into(ctx context.Context, a admin.Admin, addr string, groups []placement.GroupID) error {
	t, err := findTarget(ctx, a, addr, r.archive)
	if err != nil {
		return err
	}
	t.id, t.leavesOut = r.ID(), func(g placement.GroupID) bool { return !slices.Contains(groups, g) }
	if err := t.fill(ctx, 0); err != nil {
		return err
	}
	return t.open(ctx, r.tokens)
}
