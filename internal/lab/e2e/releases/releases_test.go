package releases

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func eachFixture(t *testing.T, test func(*testing.T, fixture), names ...string) {
	t.Parallel()
	for _, name := range names {
		t.Run(name, func(t *testing.T) { test(t, unpack(t, name)) })
	}
}

func TestDirectoriesOpenInPlace(t *testing.T) {
	eachFixture(t, func(t *testing.T, f fixture) {
		c := e2e.StartCluster(t, lab.Config{Nodes: len(f.dirs), Groups: 3, Plain: true, Flags: []string{"--log-bytes", "1MiB"}})
		c.Each((*lab.Node).Kill)
		c.SetID("") // its programs name no cluster
		for i, n := range c.Nodes {
			e2e.SetFlag(n, "--dir", f.dirs[i])
			e2e.NoError(t, n.Start())
		}
		if len(c.Nodes) == 1 { // it has no witness, as after a reboot
			e2e.Vouch(t, c, c.Nodes[0])
		}
		e2e.NoError(t, c.WaitServing(t.Context()))
		f.wantWhole(t, c, f.AtKill)

		// The next start finds this release's records on top of the old ones.
		intact, databasesIntact := e2e.PlantKeys(t, c), plantDatabases(t, c)
		c.Each((*lab.Node).Kill)
		e2e.Restart(t, c)
		f.wantWhole(t, c, f.AtKill)
		intact()

		// No earlier release marked the slots of a group, and they can be handed over all the same.
		_, err := c.Tappet(t.Context(), "split", "--groups", "4", c.Nodes[0].Addr)
		e2e.NoError(t, err)
		f.wantWhole(t, c, f.AtKill)
		databasesIntact()
	}, "level-12", "level-11", "level-10", "level-10-single", "format-7", "format-7-single", "format-5", "format-5-single")
}

// plantDatabases writes to each numbered database, which no earlier release had, and returns a test that all of it is still there.
func plantDatabases(t *testing.T, c *lab.Cluster) (intact func()) {
	each := func(do func(db *redis.Client, name string) error) {
		for d := 1; d <= 15; d++ {
			db := redis.NewClient(&redis.Options{Addr: c.Nodes[0].Plain, DB: d})
			e2e.Eventually(t, func() error { return do(db, fmt.Sprint(d)) })
			e2e.NoError(t, db.Close())
		}
	}
	each(func(db *redis.Client, name string) error { return db.MSet(t.Context(), "a", name, "b", name).Err() })
	return func() {
		each(func(db *redis.Client, name string) error {
			got, err := db.MGet(t.Context(), "a", "b").Result()
			if err == nil && (got[0] != name || got[1] != name) {
				t.Errorf("database %s has %v", name, got)
			}
			return err
		})
	}
}

func TestDirectoriesAreSalvaged(t *testing.T) {
	eachFixture(t, func(t *testing.T, f fixture) {
		c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2, Plain: true})
		backup := t.TempDir()
		_, err := c.Tappet(t.Context(), append(append([]string{"salvage"}, f.dirs...), backup)...)
		e2e.NoError(t, err)
		if _, err := c.Tappet(t.Context(), "restore", "--verify", backup); (err == nil) != (len(f.dirs) > 1) {
			t.Errorf("only a single node's should be unproven, but verifying gave %v", err)
		}
		restore(t, c, backup)
		f.wantWhole(t, c, f.AtKill)
	}, "level-12", "level-11", "level-10", "format-7", "format-7-single", "format-7-pair", "format-5", "format-5-single")
}

func TestBackupsAreRestored(t *testing.T) {
	eachFixture(t, func(t *testing.T, f fixture) {
		c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 2, Plain: true})
		restore(t, c, f.backup)
		f.wantWhole(t, c, f.AtBackup)
	}, "level-12", "level-11", "level-10", "format-7", "format-5", "format-2", "format-1")
}

// A node answers UNCERTAIN from a record of these releases, as it does for any old token. So only the state itself shows that they are there.
func TestRetryRecordsAreRead(t *testing.T) {
	eachFixture(t, func(t *testing.T, f fixture) {
		stopped, err := disk.Read(filepath.Join(f.dirs[0], "store"), nil)
		e2e.NoError(t, err)
		replies := map[string]bool{}
		for _, replica := range stopped.Replicas {
			state, err := stopped.StateAtEnd(replica)
			e2e.NoError(t, err)
			draft := kv.NewOverlay(state).Draft(state.Now())
			for _, token := range f.Tokens {
				if reply, found := draft.Recall(kv.Token(uuid.MustParse(token))); found {
					replies[string(reply.Bytes())] = true
				}
			}
		}
		if len(replies) != len(f.Tokens) {
			t.Errorf("%d tokens have %d different records", len(f.Tokens), len(replies))
		}
	}, "format-7", "format-5")
}

func TestADirectoryThatIsTooOldIsRefusedWithTheWayOn(t *testing.T) {
	eachFixture(t, func(t *testing.T, f fixture) {
		untouched := noteFiles(t, f.dirs[0])
		e2e.RunRefused(t, "back the cluster up with that version", e2e.LoneArgs(t, "--dir", f.dirs[0])...)
		untouched()
	}, "format-2", "format-1")
}

func restore(t *testing.T, c *lab.Cluster, backup string) {
	t.Helper()
	e2e.Restore(t, c, c.Nodes[0].Addr, backup)
}

// wantWhole requires so many writes of each writer, and that no token runs again.
func (f fixture) wantWhole(t *testing.T, c *lab.Cluster, counts [writers]int) {
	t.Helper()
	store := e2e.DialStore(t, c, client.Options{})
	var readers errgroup.Group
	for writer, count := range counts {
		readers.Go(func() (err error) {
			for n := 0; n < count && err == nil; n++ {
				err = check(t, store, writeOf(writer, n))
			}
			return err
		})
	}
	e2e.NoError(t, readers.Wait())
	if f.Typed {
		wantTypedKeys(t, c)
	}
	for _, token := range f.Tokens {
		_ = e2e.Attempt(t.Context(), resp.Dialer{}, e2e.LeaderOf(t, c, "tickets").Addr, "ONCE", "tickets", token, "INCR", "tickets")
	}
	if got, _, err := store.Get(t.Context(), "tickets"); got != strconv.Itoa(len(f.Tokens)) {
		t.Errorf("%d tokens have sold %q tickets, %v", len(f.Tokens), got, err)
	}
}

func wantTypedKeys(t *testing.T, c *lab.Cluster) {
	t.Helper()
	plain := redis.NewClient(&redis.Options{Addr: c.Nodes[0].Plain, Protocol: 2})
	defer plain.Close()
	for _, key := range typedKeys {
		for command, want := range key.reads {
			var got any
			e2e.Eventually(t, func() (err error) { got, err = plain.Do(t.Context(), wordsOf(command)...).Result(); return err })
			if fmt.Sprint(got) != want {
				t.Errorf("%s gives %v, not %s", command, got, want)
			}
		}
	}
}

// noteFiles returns a test that the directory still has the same files, with the same contents.
func noteFiles(t *testing.T, dir string) (untouched func()) {
	read := func() map[string]string {
		files := map[string]string{}
		e2e.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || entry.Name() == disk.LockFile {
				return err
			}
			text, err := os.ReadFile(path)
			files[path] = string(text)
			return err
		}))
		return files
	}
	before := read()
	return func() {
		t.Helper()
		if !maps.Equal(before, read()) {
			t.Errorf("%s has changed, so the release that wrote it may no longer open it", dir)
		}
	}
}

func check(t *testing.T, store *client.Client, w write) error {
	got, found, err := store.Get(t.Context(), w.key)
	if gone := w.deleted || w.hold == shortHold; err != nil || found == gone || found && got != w.value {
		return fmt.Errorf("%s: found %t, with %d bytes, %v", w.key, found, len(got), err)
	}
	if !found {
		return nil
	}
	reply, err := store.Send(t.Context(), "PTTL", w.key)
	left := time.Duration(reply.Int) * time.Millisecond
	if err != nil || (w.hold == 0) != (reply.Int == -1) || (left-w.hold).Abs() > 5*time.Minute {
		return fmt.Errorf("%s has %v left of %v, %v", w.key, left, w.hold, err)
	}
	return nil
}
