package splits

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/resp"
)

// The backup begins before the split. It copies one giver before that, and the others after it, so it has to find the new groups by itself.
func TestABackupThatASplitOvertakesIsWhole(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 8})
	plantTrains(t, c)
	var counters tills
	stop := counters.ring(t, c)
	e2e.AwaitPreferredLeaders(t, c)
	var once sync.Once
	operator := admin.Admin{Dialer: resp.Dialer(c.Login), Progress: func(string) { once.Do(func() { split(t, c, 12) }) }}
	least, dir := counters.acknowledged(), filepath.Join(t.TempDir(), "backup")
	manifest, err := backup.Take(t.Context(), operator, c.Nodes[0].Addr, backup.At(dir))
	stop()
	if err != nil || manifest.Groups <= 8 {
		t.Fatalf("the backup is %+v, %v", manifest, err)
	}
	wantRestored(t, dir, least)
}

func TestEveryBackupDuringASplitHasEveryKeyOnce(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 4})
	plantTrains(t, c)
	defer meanwhile(t, func() error {
		manifest, err := backup.Take(t.Context(), admin.Admin{Dialer: resp.Dialer(c.Login)}, c.Nodes[0].Addr, backup.At(t.TempDir()))
		if err == nil && int(manifest.Keys) != trains*len(trainKeys) {
			err = fmt.Errorf("a backup has %d keys", manifest.Keys)
		}
		return err
	})()
	split(t, c, 10)
}

func TestARestoredClusterSplitsAndIsBackedUpAgain(t *testing.T) {
	t.Parallel()
	old, c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2}), e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 7})
	plantTrains(t, old)
	first, second := t.TempDir(), t.TempDir()
	_, err := old.Tappet(t.Context(), "backup", old.URL(old.Nodes[0].Addr), first)
	e2e.NoError(t, err)
	_, err = c.Tappet(t.Context(), "restore", c.URL(c.Nodes[0].Addr), first)
	e2e.NoError(t, err)
	split(t, c, 9)
	_, err = c.Tappet(t.Context(), "backup", c.URL(c.Nodes[0].Addr), second)
	e2e.NoError(t, err)
	wantRestored(t, second, nil)
}

func TestAClusterThatStoppedInMidSplitIsSalvagedWhole(t *testing.T) {
	t.Parallel()
	for name, slotsLeft := range map[string]int{"while founding": placement.Slots, "while moving": 6000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 4})
			plantTrains(t, c)
			var counters tills
			stop := counters.ring(t, c)
			beginSplit(t, c, 10)
			awaitSlotsLeft(t, c, 10, slotsLeft)
			c.Each((*lab.Node).Kill)
			stop()
			args, dir := []string{"salvage"}, filepath.Join(t.TempDir(), "backup")
			for _, n := range c.Nodes {
				args = append(args, "--witness-dir", n.WitnessDir, n.Dir)
			}
			said, err := c.Tappet(t.Context(), append(args, dir)...)
			if err != nil || !strings.Contains(string(said), "every write that was acknowledged") {
				t.Fatalf("salvage said %s, %v", said, err)
			}
			wantRestored(t, dir, counters.acknowledged())
		})
	}
}
