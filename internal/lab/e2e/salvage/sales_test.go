package salvage

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

const (
	buyers   = 32
	complete = "The backup has every write that was acknowledged"
	unproven = "it is unproven"
	outvoted = "holds other data than most replicas"
)

// start keeps the log short, so that replicas have both snapshots and entries. A dev cluster would not notice copies.
func start(t *testing.T, nodes int) *lab.Cluster {
	return e2e.StartCluster(t, lab.Config{Nodes: nodes, Groups: 6, MustBeNamed: true, Flags: []string{"--log-bytes", "1MiB"}})
}

// sales are buyers who each buy one seat after another, and remember how many were acknowledged.
type sales struct {
	sold [buyers]atomic.Int64
	stop func()
}

func seat(buyer int, n int64) (key, value string) {
	key = fmt.Sprint("seat:", buyer, ":", n)
	return key, strings.Repeat(key, 20)
}

func sell(t *testing.T, c *lab.Cluster) *sales {
	return sellWith(t, c, func(ctx context.Context, store *client.Client, buyer int, n int64) error {
		key, value := seat(buyer, n)
		return store.Set(ctx, key, value, 0)
	})
}

func sellWith(t *testing.T, c *lab.Cluster, buy func(_ context.Context, _ *client.Client, buyer int, n int64) error) *sales {
	store := e2e.DialStore(t, c, client.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	s := &sales{stop: func() { cancel(); running.Wait() }}
	t.Cleanup(s.stop)
	for buyer := range buyers {
		running.Go(func() {
			for ctx.Err() == nil {
				if buy(ctx, store, buyer, s.sold[buyer].Load()) == nil {
					s.sold[buyer].Add(1)
				}
			}
		})
	}
	s.goOn(t)
	return s
}

// goOn waits for some thousands more.
func (s *sales) goOn(t *testing.T) {
	goal := s.sold[0].Load() + 100
	e2e.Eventually(t, func() error {
		if sold := s.sold[0].Load(); sold < goal {
			return fmt.Errorf("the first buyer has %d seats of %d", sold, goal)
		}
		return nil
	})
}

// killAll ends the nodes in the middle of the sales.
func (s *sales) killAll(c *lab.Cluster) {
	c.Each((*lab.Node).Kill)
	s.stop()
}

func restored(t *testing.T, backup string) *lab.Cluster {
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 4})
	e2e.Restore(t, c, c.URL(c.Nodes[0].Addr), backup)
	return c
}

// missingFrom restores the backup into a new cluster, and counts the acknowledged sales that this lacks.
func (s *sales) missingFrom(t *testing.T, backup string) int64 {
	c := restored(t, backup)
	defer c.Each((*lab.Node).Kill)
	store := e2e.DialStore(t, c, client.Options{})
	var missing atomic.Int64
	var readers errgroup.Group
	for buyer := range buyers {
		readers.Go(func() error {
			for n := range s.sold[buyer].Load() {
				key, want := seat(buyer, n)
				if got, _, err := store.Get(t.Context(), key); err != nil {
					return err
				} else if got != want {
					missing.Add(1)
				}
			}
			return nil
		})
	}
	e2e.NoError(t, readers.Wait())
	return missing.Load()
}

// wantAll salvages with these arguments, and requires the verdict, every acknowledged sale, and untouched directories.
func (s *sales) wantAll(t *testing.T, c *lab.Cluster, verdict string, args ...string) (backup string) {
	t.Helper()
	backup = salvage(t, c, verdict, args...)
	if missing := s.missingFrom(t, backup); missing > 0 {
		t.Errorf("%d acknowledged sales are missing", missing)
	}
	return backup
}

func salvage(t *testing.T, c *lab.Cluster, verdict string, args ...string) (backup string) {
	t.Helper()
	backup = filepath.Join(t.TempDir(), "backup")
	before := fingerprints(t, args)
	said, err := c.Tappet(t.Context(), slices.Concat([]string{"salvage"}, args, []string{backup})...)
	if err != nil || !strings.Contains(string(said), verdict) {
		t.Fatalf("salvage said %q, %v; want %q", said, err, verdict)
	}
	if strings.Contains(string(said), outvoted) {
		t.Errorf("salvage took a sound replica for one that differs: %s", said)
	}
	if !maps.Equal(before, fingerprints(t, args)) {
		t.Error("salvage changed a directory")
	}
	return backup
}

func refuses(t *testing.T, c *lab.Cluster, why string, args ...string) {
	t.Helper()
	backup := filepath.Join(t.TempDir(), "backup")
	e2e.Refuses(t, c, why, slices.Concat([]string{"salvage"}, args, []string{backup})...)
	e2e.Refuses(t, c, "not a finished backup", "restore", "--verify", backup)
}

// fingerprints has the time and contents of all that is under the directories among the arguments.
func fingerprints(t *testing.T, args []string) map[string]string {
	all := map[string]string{}
	for _, arg := range args {
		if strings.HasPrefix(arg, "--") {
			continue
		}
		e2e.NoError(t, filepath.Walk(arg, func(path string, info fs.FileInfo, err error) error {
			if err == nil {
				contents, _ := os.ReadFile(path) // a directory has none
				all[path] = fmt.Sprint(info.ModTime(), sha256.Sum256(contents))
			}
			return err
		}))
	}
	return all
}

func dirsOf(nodes ...*lab.Node) (dirs []string) {
	for _, n := range nodes {
		dirs = append(dirs, n.Dir)
	}
	return dirs
}

// witnessed returns the arguments for the nodes' directories and witnesses.
func witnessed(nodes ...*lab.Node) (args []string) {
	for _, n := range nodes {
		args = append(args, "--witness-dir", n.WitnessDir, n.Dir)
	}
	return args
}

func copyOf(t *testing.T, n *lab.Node) string {
	dir := filepath.Join(t.TempDir(), n.Name)
	e2e.NoError(t, os.CopyFS(dir, os.DirFS(n.Dir)))
	return dir
}
