package backups

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// A backup is taken under load, just as a node dies, and restored into a cluster of another shape.
func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	ctx, dir := t.Context(), filepath.Join(t.TempDir(), "backup")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	connect := func(c *lab.Cluster) *client.Client {
		store, err := client.Dial(ctx, c.ClientOptions())
		must(err)
		t.Cleanup(store.Close)
		return store
	}
	party := func(train, seats int) (keys []string) {
		for seat := range seats {
			keys = append(keys, fmt.Sprintf("{train %d}:%d", train, seat))
		}
		return keys
	}
	setAll := func(store *client.Client, keys []string, value string, ttl time.Duration) client.Result {
		c := client.Command{Kind: client.Set, Keys: keys, TTL: ttl}
		for range keys {
			c.Values = append(c.Values, value)
		}
		return store.Do(ctx, c)
	}

	old := e2e.StartCluster(t, lab.Config{Groups: 12, Secure: true})
	store := connect(old)
	const soldTrains, busyTrains, heldTrain = 40, 24, -1
	large := strings.Repeat("\x00\xff\r\n", 1<<18) // so that a party is restored a key at a time
	for train := range soldTrains {
		must(setAll(store, party(busyTrains+train, 500), fmt.Sprint("sold ", train), 0).Err)
	}
	must(setAll(store, party(heldTrain, 4), large, time.Hour).Err)
	token := uuid.Must(uuid.NewV7()).String()
	must(e2e.IncrementOnce(ctx, old, token))

	var acknowledged [busyTrains]atomic.Int64
	var writers sync.WaitGroup
	writing, stopWriting := context.WithCancel(ctx)
	defer writers.Wait()
	defer stopWriting()
	for train := range busyTrains {
		must(setAll(store, party(train, 50), "0", 0).Err)
		writers.Go(func() {
			for n := int64(1); writing.Err() == nil && setAll(store, party(train, 50), fmt.Sprint(n), 0).Err == nil; n++ {
				acknowledged[train].Store(n)
			}
		})
	}
	time.Sleep(300 * time.Millisecond)
	old.Nodes[1].Kill()
	var before [busyTrains]int64
	for train := range before {
		before[train] = acknowledged[train].Load()
	}
	_, err := old.Tappet(ctx, "backup", old.Nodes[0].Addr, dir)
	must(err)
	stopWriting()

	fresh := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 7})
	refused := func(why string, args ...string) {
		t.Helper()
		if _, err := fresh.Tappet(ctx, args...); err == nil || !strings.Contains(err.Error(), why) {
			t.Fatalf("tappet %v: got %v, want %q", args, err, why)
		}
	}
	lastFile := filepath.Join(dir, "group-0012")
	sound, err := os.ReadFile(lastFile)
	must(err)
	must(os.WriteFile(lastFile, append([]byte{sound[0], sound[1] ^ 1}, sound[2:]...), 0o600))
	refused("damaged", "restore", fresh.Nodes[0].Addr, dir)
	must(os.WriteFile(lastFile, sound, 0o600))

	fresh.Nodes[2].Kill()
	_, err = fresh.Tappet(ctx, "restore", fresh.Nodes[0].Addr, dir) // so the refused one left no keys
	must(err)
	refused("already has keys", "restore", fresh.Nodes[0].Addr, dir)
	refused("not empty", "backup", fresh.Nodes[0].Addr, dir)

	store = connect(fresh)
	valueOfAll := func(keys []string) string {
		t.Helper()
		values, err := store.GetAll(ctx, keys...)
		must(err)
		for i, v := range values {
			if !v.Found || v != values[0] {
				t.Fatalf("%s is missing, or differs from %s", keys[i], keys[0])
			}
		}
		return values[0].Data
	}
	for train := range soldTrains {
		if got := valueOfAll(party(busyTrains+train, 500)); got != fmt.Sprint("sold ", train) {
			t.Errorf("sold train %d has %q", train, got)
		}
	}
	for train, want := range before {
		if got, _ := strconv.ParseInt(valueOfAll(party(train, 50)), 10, 64); got < want {
			t.Errorf("train %d has write %d, but %d was acknowledged before the backup", train, got, want)
		}
	}
	if valueOfAll(party(heldTrain, 4)) != large {
		t.Error("the large values changed")
	}
	if err := e2e.IncrementOnce(ctx, fresh, token); err == nil || !strings.HasPrefix(err.Error(), "UNCERTAIN") {
		t.Errorf("a token that ran before the backup got %v", err)
	}
	if n, err := store.Incr(ctx, "sales"); n != 2 {
		t.Errorf("the second sale is number %d: %v", n, err)
	}

	// Only a backup shows several keys' expiries at one instant.
	again := filepath.Join(t.TempDir(), "again")
	_, err = fresh.Tappet(ctx, "backup", fresh.Nodes[0].Addr, again)
	must(err)
	files, _ := filepath.Glob(filepath.Join(again, "group-*"))
	keysByMillisLeft := map[int64]int{}
	for _, name := range files {
		data, _ := os.ReadFile(name)
		_, snapshot, _ := strings.Cut(string(data), "\n")
		state, err := kv.Load(strings.NewReader(snapshot))
		must(err)
		for item := range state.All() {
			keysByMillisLeft[item.MillisLeft]++
		}
	}
	for left, keys := range keysByMillisLeft {
		lasting := left == 0 && keys == soldTrains*500+busyTrains*50+1
		held := left > 3500_000 && left <= 3600_001 && keys == 4
		if len(keysByMillisLeft) != 2 || !lasting && !held {
			t.Fatalf("keys by milliseconds left: %v", keysByMillisLeft)
		}
	}
}

// While a backup is held up, another cluster is founded at the same address.
func TestABackupIsOfOneCluster(t *testing.T) {
	t.Parallel()
	c := startRelayed(t, lab.Config{Nodes: 1, Groups: restoredGroups})
	n, first, second, torn := c.Nodes[0], t.TempDir(), t.TempDir(), t.TempDir()
	run := func(args ...string) {
		t.Helper()
		_, err := c.Tappet(t.Context(), args...)
		e2e.NoError(t, err)
	}
	run("backup", n.Addr, first)
	last := c.hold(command.Freeze, restoredGroups)
	backup := c.runUntil(last, "backup", n.Addr, torn)
	e2e.Eventually(t, func() error {
		if files, _ := filepath.Glob(filepath.Join(torn, "group-000[1-7]")); len(files) < restoredGroups-1 {
			return fmt.Errorf("the backup has only %v", files)
		}
		return nil
	})
	e2e.NoError(t, errors.Join(n.Wipe(), n.Start()))
	e2e.NoError(t, c.Found(t.Context()))
	run("backup", n.Addr, second)
	last.release()
	e2e.FailWith(t, <-backup.ended, "now belongs to cluster")
	e2e.RunRefused(t, "not a finished backup", "restore", "--verify", torn)

	// A mix that was made by hand, checksums and all.
	own, err1 := os.ReadFile(filepath.Join(first, "group-0002"))
	other, err2 := os.ReadFile(filepath.Join(second, "group-0002"))
	sums, err3 := os.ReadFile(filepath.Join(first, "SHA256SUMS"))
	sumOf := func(file []byte) []byte { return fmt.Appendf(nil, "%x  group-0002", sha256.Sum256(file)) }
	e2e.NoError(t, errors.Join(err1, err2, err3,
		os.WriteFile(filepath.Join(first, "group-0002"), other, 0o600),
		os.WriteFile(filepath.Join(first, "SHA256SUMS"), bytes.Replace(sums, sumOf(own), sumOf(other), 1), 0o600)))
	e2e.RunRefused(t, "a mix of two clusters", "restore", "--verify", first)
	e2e.RunRefused(t, "so use another backup (nothing was changed)", "restore", n.Addr, first)
}
