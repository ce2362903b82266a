package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// Take copies the cluster of the node at addr into a place that must be new or empty.
// The copy holds every write that was acknowledged before the call.
func Take(ctx context.Context, a admin.Admin, addr string, to Location) (*Manifest, error) {
	return take(ctx, a, addr, to, false)
}

// TakePartial is like Take, but leaves out the groups that do not commit. If there are any, the manifest says so, and the backup is unproven.
func TakePartial(ctx context.Context, a admin.Admin, addr string, to Location) (*Manifest, error) {
	return take(ctx, a, addr, to, true)
}

func take(ctx context.Context, a admin.Admin, addr string, to Location, partial bool) (*Manifest, error) {
	started := time.Now().UTC()
	l, err := findLeaders(ctx, a, addr)
	if err != nil {
		return nil, err
	}
	m := &Manifest{Cluster: l.Cluster, FormerIDs: l.FormerIDs, Level: l.Level, Started: started, Groups: len(l.Groups) - 1}
	c := &copier{leaders: l}
	var lacks []string
	if partial {
		c.stopped, lacks = stoppedIn(l.recheck(ctx))
	}
	if len(lacks) > 0 {
		m.Unproven = fmt.Sprintf("it lacks all keys of the %d groups that had stopped: %s; so it may have only part of a write across slots", len(lacks), abridge(lacks))
	}
	if err := Write(ctx, to, m, func(w *Writer) error {
		c.writer = w
		err := c.copyWhole(ctx)
		if m.Level.DatesGroups() {
			m.Frozen = make([]int64, w.lastGroup())
			for group, at := range c.frozen.snapshot() {
				m.Frozen[group-1] = at.Sub(started).Milliseconds()
			}
		}
		return cmp.Or(c.checkSameFormat(ctx), err)
	}); err != nil {
		return nil, err
	}
	return m, nil
}

// checkSameFormat fails if the files may have forms that the manifest's format lacks.
func (c *copier) checkSameFormat(ctx context.Context) error {
	m := c.writer.manifest
	isLater := func(o *cluster.Overview) bool {
		return o != nil && o.Cluster == m.Cluster && formatFor(o.Level) > formatFor(m.Level)
	}
	if formatFor(m.Level) < format && slices.ContainsFunc(c.askAround(ctx), isLater) {
		return errors.New("the cluster's upgrade was finished meanwhile, which changes the format of its backups")
	}
	return nil
}

// copyCluster begins with the group that a restore closes first and opens last, so that it can tell if one has come between.
// It ends with the groups that have been handed slots meanwhile.
func (c *copier) copyCluster(ctx context.Context) error {
	w, known := c.writer, c.Overview
	if err := c.copy(ctx, Coordinator); err != nil {
		return err
	}
	verb := "copied"
	if len(c.stopped) > 0 {
		verb = "copied or left out"
	}
	err := eachGroup(ctx, 1, w.manifest.Groups, c.admin.Progress, verb, func(ctx context.Context, group placement.GroupID) error {
		if group == Coordinator || !c.isFounded(known, group) {
			return nil
		}
		return c.copy(ctx, group)
	})
	for lacking := c.lacking(); err == nil && len(lacking) > 0; lacking = c.lacking() {
		err = c.copy(ctx, lacking[0])
	}
	if err != nil {
		return err
	}
	return c.checkNotTorn(ctx)
}

// checkNotTorn fails if the coordinator has been restored since it was copied. One that was recovered from an older log may lack the record for good.
func (c *copier) checkNotTorn(ctx context.Context) error {
	count := batch{Cluster: c.writer.manifest.Cluster, Group: Coordinator, Backup: c.writer.missedRestore(), Ops: []op{opOf(command.Count)}}
	if count.Backup == 0 {
		return nil
	}
	var result batchResult
	err := c.at(ctx, Coordinator, func(leader string) error { return c.Call(ctx, leader, "restore", count, &result) })
	if err == nil && result.Refusal != command.OtherBackup {
		return errors.New("the cluster was restored meanwhile, and some groups were copied before that")
	}
	return err
}

// A copier saves groups from their leaders.
type copier struct {
	*leaders
	writer  *Writer
	copies  turns
	cut     *cut
	frozen  byGroup[time.Time]
	stopped []placement.GroupID // which are left out
}

func (c *copier) leavesOut(group placement.GroupID) bool {
	return slices.Contains(c.stopped, group) || len(c.stopped) > 0 && c.stateOf(group) == placement.Retired // Its slots went to one that has stopped.
}

// isFounded reports whether a group may have keys.
func (c *copier) isFounded(known *cluster.Overview, group placement.GroupID) bool {
	copied := c.writer.sumOf(group) != ""
	if int(group) >= len(known.Groups) || known.Groups[group].Founding {
		return copied
	}
	return known.Groups[group].Needed()
}

func (c *copier) lacking() []placement.GroupID {
	return slices.DeleteFunc(c.writer.Lacking(), c.leavesOut)
}

func (c *copier) copy(ctx context.Context, group placement.GroupID) error {
	if c.leavesOut(group) {
		return nil
	}
	var tries []string
	return c.at(ctx, group, func(leader string) error {
		from, cut := c.cut.keepers.swap(group, ""), c.cut.name
		if from == "" {
			from, cut = leader, ""
			c.cut.late.swap(group, true)
		}
		return c.copies.run(func() error {
			first := chunkRequest{Cluster: c.writer.manifest.Cluster, Group: group, Begin: rand.Text(), Format: formatFor(c.writer.manifest.Level), Abandons: tries, Cut: cut}
			tries = append(tries, first.Begin)
			return c.writer.save(group, func(file io.Writer) (uint64, error) {
				if c.frozen.swap(group, c.cut.at); cut == "" { // The first request freezes it.
					c.frozen.swap(group, time.Now())
				}
				return download(ctx, c, from, first, file)
			})
		})
	})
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

func call(ctx context.Context, a caller, addr string, req chunkRequest) (c chunk, err error) {
	switch err = a.Call(ctx, addr, "backup", req, &c); {
	case err != nil:
	case c.OtherCluster != "":
		err = otherCluster{addr: addr, is: c.OtherCluster, was: req.Cluster}
	case c.Refusal != command.OK:
		err = refusal(c.Refusal)
	}
	return c, err
}

// download succeeds only if what it has written is what the node has read from the frozen group.
func download(ctx context.Context, a caller, leader string, first chunkRequest, w io.Writer) (term uint64, _ error) {
	hash := sha256.New()
	for req := first; ; req.Number++ {
		c, err := call(ctx, a, leader, req)
		switch {
		case err != nil:
			return 0, err
		case c.Next != req.Number+1:
			return 0, refusal(command.Malformed) // an earlier version, which neither counts nor sums
		}
		if _, err := io.MultiWriter(w, hash).Write(c.Data); err != nil {
			return 0, err
		}
		switch c.Sum {
		case "":
			req.Begin, req.Transfer, req.Abandons = "", first.Begin, nil
		case hex.EncodeToString(hash.Sum(nil)):
			return c.Term, nil
		default:
			return 0, fmt.Errorf("what came from %s does not match that node's checksum", leader)
		}
	}
}
