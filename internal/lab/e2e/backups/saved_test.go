package backups

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

// Two nodes of five go silent during a backup. The other three serve every group again within 5 s.
func TestABackupOutlastsASilentMinority(t *testing.T) {
	t.Parallel()
	c := startRelayed(t, lab.Config{Groups: 5})
	e2e.AwaitPreferredLeaders(t, c.Cluster)
	o, err := admin.Admin{}.Overview(t.Context(), c.Nodes[0].Addr)
	e2e.NoError(t, err)
	var group placement.GroupID
	for _, g := range o.Groups[1:] {
		if g.Leader == 2 {
			group = g.ID
		}
	}
	dir, held := t.TempDir(), c.hold(command.Freeze, group)
	backup := c.runUntil(held, "backup", c.Nodes[0].Addr, dir)
	e2e.Eventually(t, func() error {
		if files, _ := filepath.Glob(filepath.Join(dir, "group-000?")); len(files) < 4 {
			return fmt.Errorf("the backup has only %v", files)
		}
		return nil
	})
	start := time.Now()
	c.Nodes[1].Pause()
	c.Nodes[2].Pause()
	if err := <-backup.ended; err != nil {
		_, status := c.Tappet(t.Context(), "status", c.Nodes[0].Addr)
		t.Errorf("after %v: %v (the error of tappet status: %v)", time.Since(start).Round(time.Second), err, status)
	}
}

// Two backups are given one new directory, as by the same job on two machines. The first is slow to reach its node, so the
// second is saved. The first then goes on, and is interrupted.
func TestASlowBackupSpoilsNoneThatWasSaved(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var onCopy func()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 8, Prepare: func(n *lab.Node) {
		e2e.SetFlag(n, "--advertise-client", e2e.RelayTo(t, n.Addr, func(args []string) {
			mu.Lock()
			defer mu.Unlock()
			if onCopy != nil && len(args) == 3 && args[1] == "backup" && strings.Contains(args[2], `"group":8`) {
				onCopy()
			}
		}))
	}})
	e2e.SetEverywhere(t, c, time.Minute, "held")
	dir, asked, goOn := filepath.Join(t.TempDir(), "monday"), make(chan struct{}), make(chan struct{})
	wait := sync.OnceFunc(func() { close(asked); <-goOn })
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	slowAddr, slow := e2e.RelayTo(t, c.Nodes[0].Addr, func([]string) { wait() }), make(chan error)
	go func() {
		_, err := c.Tappet(ctx, "backup", slowAddr, dir)
		slow <- err
	}()
	<-asked
	saved, refused := c.Tappet(t.Context(), "backup", c.Nodes[0].Addr, dir)
	e2e.SetEverywhere(t, c, time.Minute, "sold")
	mu.Lock()
	onCopy = func() { interrupt(); time.Sleep(200 * time.Millisecond) }
	mu.Unlock()
	close(goOn)
	<-slow
	if _, err := backup.Verify(t.Context(), backup.At(dir), nil); refused == nil && err != nil {
		t.Errorf("the command said %q, but now: %v", saved, err)
	}
}

// A request for a chunk is delivered twice. The records are of one size, so a file that lacked a chunk would still parse.
func TestARepeatedRequestTakesNoKeysOutOfABackup(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"no copy (control)", "a copy"} {
		t.Run(story, func(t *testing.T) {
			var once sync.Once
			c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, Prepare: func(n *lab.Node) {
				e2e.SetFlag(n, "--advertise-client", e2e.RelayTo(t, n.Addr, func(args []string) {
					if story == "a copy" && len(args) == 3 && args[1] == "backup" && strings.Contains(args[2], `"transfer"`) {
						once.Do(func() { e2e.AskNode(t, n.Addr, args...) })
					}
				}))
			}})
			const keys = 20_000
			for first := 0; first < keys; first += 1000 {
				args := []string{"MSET"}
				for i := first; i < first+1000; i++ {
					args = append(args, fmt.Sprintf("{t}:seat:%05d", i), fmt.Sprintf("sold:%041d", i)) // 64 bytes in a file
				}
				e2e.AskLeader(t, c, args...)
			}
			dir := t.TempDir()
			saved, err := c.Tappet(t.Context(), "backup", c.Nodes[0].Addr, dir)
			if err != nil {
				return // which loses nothing
			}
			if m, err := backup.Verify(t.Context(), backup.At(dir), nil); err == nil && m.Keys != keys {
				t.Errorf("%d keys were acknowledged; the backup verifies, and the command said %q", keys, saved)
			}
		})
	}
}
