package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// Take copies the cluster of the node at addr into dir, which must be new or empty.
// The copy holds every write that was acknowledged before the call.
func Take(ctx context.Context, a admin.Admin, addr, dir string) (*Manifest, error) {
	started := time.Now().UTC()
	l, err := findLeaders(ctx, a, addr)
	if err != nil {
		return nil, err
	}
	m := &Manifest{Cluster: l.Cluster, Started: started, Groups: len(l.Groups) - 1}
	if err := Write(dir, m, func(w *Writer) error { return copyGroups(ctx, a, l, w) }); err != nil {
		return nil, err
	}
	return m, nil
}

func copyGroups(ctx context.Context, a admin.Admin, l *leaders, w *Writer) error {
	var copies turns
	err := eachGroup(ctx, 1, w.manifest.Groups, a.Progress, "copied", func(ctx context.Context, group placement.GroupID) error {
		var tries []string
		err := l.at(ctx, group, func(leader string) error {
			return copies.run(func() error {
				first := chunkRequest{Cluster: w.manifest.Cluster, Group: group, Begin: rand.Text(), Abandons: tries}
				tries = append(tries, first.Begin)
				return w.save(group, func(file io.Writer) error { return download(ctx, a, leader, first, file) })
			})
		})
		if err != nil {
			return err
		}
		return w.readBack(group)
	})
	if err == nil && w.spansRestore() {
		return errors.New("the cluster was restored meanwhile, and some groups were copied before that")
	}
	return err
}

// turns lets a backup's copies run side by side. One that a node has no room for waits for the others,
// and then runs alone: to keep asking would use up its patience.
type turns struct{ sync.RWMutex }

func (t *turns) run(copyGroup func() error) error {
	t.RLock()
	err := copyGroup()
	t.RUnlock()
	if err == nil || !strings.HasSuffix(err.Error(), errOneAtATime.Error()) {
		return err
	}
	t.Lock()
	defer t.Unlock()
	return copyGroup()
}

// otherCluster ends a backup, as the groups that it has yet to copy may be gone.
type otherCluster struct{ addr, is, was string }

func (e otherCluster) Error() string {
	return fmt.Sprintf("%s now belongs to cluster %q, and the backup is of %q", e.addr, e.is, e.was)
}

// download succeeds only if what it has written is what the node has read from the frozen group.
func download(ctx context.Context, a admin.Admin, leader string, first chunkRequest, w io.Writer) error {
	hash := sha256.New()
	for req := first; ; req.Number++ {
		var c chunk
		switch err := a.Call(ctx, leader, "backup", req, &c); {
		case err != nil:
			return err
		case c.OtherCluster != "":
			return otherCluster{addr: leader, is: c.OtherCluster, was: req.Cluster}
		case c.Refusal != command.OK:
			return refusal(c.Refusal)
		case c.Next != req.Number+1:
			return refusal(command.Malformed) // an earlier version, which neither counts nor sums
		}
		if _, err := io.MultiWriter(w, hash).Write(c.Data); err != nil {
			return err
		}
		switch c.Sum {
		case "":
			req.Begin, req.Transfer, req.Abandons = "", first.Begin, nil
		case hex.EncodeToString(hash.Sum(nil)):
			return nil
		default:
			return fmt.Errorf("what came from %s does not match that node's checksum", leader)
		}
	}
}
