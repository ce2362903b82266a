package releases

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

var (
	makeName  = flag.String("make", "", "write this archive into testdata, with the release that -against names")
	makeNodes = flag.Int("nodes", 3, "of the cluster in that archive")
	makeTyped = flag.Bool("typed", true, "the release has data types and plain addresses, as all have since 1.0")
)

// TestMakeFixture uses a stock client and bare processes, as our own client and package lab need not work with old releases.
func TestMakeFixture(t *testing.T) {
	if *makeName == "" {
		t.Skip("needs -make")
	}
	t.Setenv("TAPPET_FOR_DEV", "true") // The cluster then serves clients that do not name it.
	top := t.TempDir()
	nodes, addrs := foundOldCluster(t, top)
	store := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs})
	defer store.Close()

	var l ledger
	var load load
	stop := load.start(t, store)
	load.await(t, 100)
	for range 20 {
		token := uuid.Must(uuid.NewV7()).String()
		e2e.Eventually(t, func() error { return store.Do(t.Context(), "ONCE", "tickets", token, "INCR", "tickets").Err() })
		l.Tokens = append(l.Tokens, token)
	}
	if l.Typed = *makeTyped; l.Typed {
		plain := redis.NewClient(&redis.Options{Addr: oldAddr(plainPorts, 1), Protocol: 2})
		defer plain.Close()
		for _, key := range typedKeys {
			for _, command := range key.writes {
				e2e.NoError(t, plain.Do(t.Context(), wordsOf(command)...).Err())
			}
		}
	}
	l.AtBackup = load.counts()
	runOld(t, "backup", addrs[0], filepath.Join(top, "backup"))
	load.await(t, 150)
	var killing sync.WaitGroup
	for _, n := range nodes {
		killing.Go(n.Kill)
	}
	killing.Wait()
	stop()
	l.AtKill = load.counts()
	pack(t, top, l)
}

const plainPorts = 4730

// oldAddr is an address that no other test uses, since whoever opens the node's directory will dial it.
func oldAddr(ports, node int) string { return fmt.Sprint("127.0.77.1:", ports+node) }

func foundOldCluster(t *testing.T, top string) (nodes []*lab.Process, addrs []string) {
	for i := 1; i <= *makeNodes; i++ {
		name, at := fmt.Sprint("n", i), func(port int) string { return oldAddr(port, i) }
		n := &lab.Process{Name: name, Log: filepath.Join(t.TempDir(), "log"), Argv: []string{
			e2e.Binary, "serve", "--name", name, "--dir", filepath.Join(top, name), "--witness-dir", e2e.WitnessDir(t),
			"--listen", at(4700), "--peer", at(4710), "--http", at(4720), "--log-bytes", "1MiB",
		}}
		if *makeTyped {
			n.Argv = append(n.Argv, "--plain", at(plainPorts))
		}
		e2e.NoError(t, n.Start())
		t.Cleanup(n.Kill)
		nodes, addrs = append(nodes, n), append(addrs, at(4700))
	}
	runOld(t, append([]string{"init", "--groups", "3"}, addrs...)...)
	return nodes, addrs
}

func runOld(t *testing.T, args ...string) {
	if out, err := exec.CommandContext(t.Context(), e2e.Binary, args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v: %s", args, err, out)
	}
}

type load struct{ acknowledged [writers]atomic.Int64 }

func (l *load) start(t *testing.T, store *redis.ClusterClient) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for writer := range writers {
		running.Go(func() {
			for ctx.Err() == nil {
				w := writeOf(writer, int(l.acknowledged[writer].Load()))
				err := store.Set(ctx, w.key, w.value, w.hold).Err()
				if err == nil && w.deleted {
					err = store.Del(ctx, w.key).Err()
				}
				if err == nil {
					l.acknowledged[writer].Add(1)
				}
			}
		})
	}
	return func() { cancel(); running.Wait() }
}

func (l *load) counts() (counts [writers]int) {
	for writer := range counts {
		counts[writer] = int(l.acknowledged[writer].Load())
	}
	return counts
}

// await returns once the first writer has made so many more writes.
func (l *load) await(t *testing.T, more int) {
	goal := l.counts()[0] + more
	e2e.Eventually(t, func() error {
		if l.counts()[0] < goal {
			return errors.New("the load has stalled")
		}
		return nil
	})
}

func pack(t *testing.T, top string, l ledger) {
	text, err := json.Marshal(l)
	e2e.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(top, ledgerFile), text, 0o644)))
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	e2e.NoError(t, errors.Join(archive.AddFS(os.DirFS(top)), archive.Close()))
	e2e.NoError(t, os.WriteFile(filepath.Join("testdata", *makeName+".zip"), packed.Bytes(), 0o644))
}
