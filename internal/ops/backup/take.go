package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// Take copies the cluster of the node at addr into dir, which must be new or empty.
// The copy holds every write that was acknowledged before the call.
func Take(ctx context.Context, a admin.Admin, addr, dir string) (*Manifest, error) {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty; give each backup a new directory", dir)
	}
	started := time.Now().UTC()
	l, err := findLeaders(ctx, a, addr)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}

	m := &Manifest{Format: format, Cluster: l.Cluster, Started: started, Groups: len(l.Groups) - 1}
	sums := make([]string, m.Groups)
	origins := make([]kv.BackupID, m.Groups)
	var keys atomic.Int64
	err = eachGroup(ctx, 1, m.Groups, a.Progress, "copied", func(ctx context.Context, group placement.GroupID) error {
		name, sum := fileOf(group), &sums[group-1]
		err := l.at(ctx, group, func(leader string) (err error) {
			*sum, err = writeFile(dir, name, func(w io.Writer) error { return download(ctx, a, leader, m.Cluster, group, w) })
			return err
		})
		if err != nil {
			return err
		}
		// Read it back as a restore would: a backup is only as good as that.
		state, err := (&archive{Manifest: *m, dir: dir, sums: map[string]string{name: *sum}}).load(group)
		if err == nil {
			keys.Add(int64(state.Keys()))
			origins[group-1] = state.Restoration().Backup
		}
		return err
	})
	if err == nil && slices.Min(origins) != slices.Max(origins) {
		err = errors.New("the cluster was restored meanwhile, and some groups were copied before that")
	}
	if err == nil {
		m.Finished, m.Keys = time.Now().UTC(), keys.Load()
		err = seal(filepath.Clean(dir), m, sums)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; %s is unfinished, so delete it and try again", err, dir)
	}
	return m, nil
}

// otherCluster ends a backup, as the groups that it has yet to copy may be gone.
type otherCluster struct{ addr, is, was string }

func (e otherCluster) Error() string {
	return fmt.Sprintf("%s now belongs to cluster %q, and the backup is of %q", e.addr, e.is, e.was)
}

func download(ctx context.Context, a admin.Admin, leader, cluster string, group placement.GroupID, w io.Writer) error {
	for req := (chunkRequest{Cluster: cluster, Group: group}); ; {
		var c chunk
		if err := a.Call(ctx, leader, "backup", req, &c); err != nil {
			return err
		}
		if c.OtherCluster != "" {
			return otherCluster{addr: leader, is: c.OtherCluster, was: cluster}
		}
		if c.Refusal != command.OK {
			return refusal(c.Refusal)
		}
		if req.Transfer == "" && !bytes.HasPrefix(c.Data, []byte(cluster+"\n")) {
			return refusal(command.Malformed) // an earlier version, which sends format 1
		}
		if _, err := w.Write(c.Data); err != nil || c.Transfer == "" {
			return err
		}
		req.Transfer = c.Transfer
	}
}
