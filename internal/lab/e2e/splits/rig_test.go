package splits

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

func split(t testing.TB, c *lab.Cluster, groups int) {
	t.Helper()
	_, err := c.Tappet(t.Context(), "split", "--groups", strconv.Itoa(groups), c.URL(c.Nodes[0].Addr))
	e2e.NoError(t, err)
}

// beginSplit returns as soon as the cluster has taken the order.
func beginSplit(t *testing.T, c *lab.Cluster, groups int) {
	t.Helper()
	_, _, err := admin.Admin{Dialer: resp.Dialer(c.Login)}.BeginSplit(t.Context(), c.Nodes[0].Addr, groups)
	e2e.NoError(t, err)
}

// awaitSlotsLeft waits until a split that is under way has no more than so many slots to move.
func awaitSlotsLeft(t *testing.T, c *lab.Cluster, groups, slots int) (o *cluster.Overview) {
	t.Helper()
	e2e.Eventually(t, func() (err error) {
		o, err = admin.Admin{Dialer: resp.Dialer(c.Login)}.Overview(t.Context(), c.Nodes[0].Addr)
		if err == nil && (len(o.Groups) <= groups || o.Splitting.Slots > slots) {
			err = fmt.Errorf("there are %d groups, and %v", len(o.Groups)-1, o.Splitting)
		}
		return err
	})
	return o
}

// sideBySide runs work for each number below n.
func sideBySide(t testing.TB, n int, work func(i int) error) {
	t.Helper()
	var workers errgroup.Group
	workers.SetLimit(64)
	for i := range n {
		workers.Go(func() error { return work(i) })
	}
	e2e.NoError(t, workers.Wait())
}

const trains = 500

// Each train has these keys.
var trainKeys = []struct {
	name        string
	write, read []any
	want        string
}{
	{"seat", []any{"SET", "sold"}, []any{"GET"}, "sold"},
	{"hold", []any{"SET", "held", "EX", 1000}, []any{"GET"}, "held"},
	{"fares", []any{"HSET", "first", "90", "second", "50"}, []any{"HGET", "second"}, "50"},
	{"queue", []any{"RPUSH", "ann", "bob", strings.Repeat("c", 3000)}, []any{"LINDEX", 1}, "bob"},
}

func trainKey(train int, name string) string { return fmt.Sprintf("train:{%d}:%s", train, name) }

func plantTrains(t *testing.T, c *lab.Cluster) {
	store := e2e.DialStore(t, c, c.ClientOptions())
	sideBySide(t, trains*len(trainKeys), func(i int) error {
		k := trainKeys[i/trains]
		_, err := store.Send(t.Context(), k.write[0].(string), trainKey(i%trains, k.name), k.write[1:]...)
		return err
	})
}

func wantTrains(t *testing.T, c *lab.Cluster) {
	t.Helper()
	store := e2e.DialStore(t, c, c.ClientOptions())
	sideBySide(t, trains*len(trainKeys), func(i int) error {
		k := trainKeys[i/trains]
		key := trainKey(i%trains, k.name)
		got, err := store.Send(t.Context(), k.read[0].(string), key, k.read[1:]...)
		ttl, ttlErr := store.Send(t.Context(), "TTL", key)
		if held := 800 < ttl.Int && ttl.Int <= 1000; got.Text != k.want || held != (k.name == "hold") {
			return fmt.Errorf("%s has %q, with the TTL %d: %v", key, got.Text, ttl.Int, errors.Join(err, ttlErr))
		}
		return nil
	})
	e2e.NoError(t, scanTrains(t.Context(), store))
}

func scanTrains(ctx context.Context, store *client.Client) error {
	found := map[string]bool{}
	for key, err := range store.Scan(ctx, "train:*") {
		if err != nil || found[key] {
			return fmt.Errorf("the scan failed, or found %q twice: %v", key, err)
		}
		found[key] = true
	}
	if len(found) != trains*len(trainKeys) {
		return fmt.Errorf("the scan found %d keys of %d", len(found), trains*len(trainKeys))
	}
	return nil
}

// meanwhile repeats some work until the returned function is called. The work must never fail.
func meanwhile(t testing.TB, work func() error) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for !stopped.Load() {
			if err := work(); err != nil {
				t.Error(err)
				return
			}
		}
	})
	stop = func() { stopped.Store(true); running.Wait() }
	t.Cleanup(stop)
	return stop
}

// tills are counters in many slots, with the last value that was acknowledged for each.
type tills [256]atomic.Int64

// ring increments the tills in turn, until the returned function is called.
func (all *tills) ring(t *testing.T, c *lab.Cluster) (stop func()) {
	store := e2e.DialStore(t, c, c.ClientOptions())
	ctx, cancel := context.WithCancel(t.Context())
	ended := meanwhile(t, func() error {
		sideBySide(t, len(all), func(i int) error {
			if n, err := store.Incr(ctx, fmt.Sprint("till:", i)); err == nil {
				all[i].Store(n)
			}
			return nil
		})
		return nil
	})
	return func() { cancel(); ended() }
}

func (all *tills) acknowledged() (values []int64) {
	for i := range all {
		values = append(values, all[i].Load())
	}
	return values
}

// wantRestored restores a backup into a cluster that has itself been split, and requires the trains, and at least these values of the tills.
func wantRestored(t *testing.T, backup string, least []int64) {
	t.Helper()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 14})
	split(t, c, 15)
	_, err := c.Tappet(t.Context(), "restore", c.URL(c.Nodes[0].Addr), backup)
	e2e.NoError(t, err)
	wantTrains(t, c)
	store := e2e.DialStore(t, c, c.ClientOptions())
	sideBySide(t, len(least), func(i int) error {
		text, _, err := store.Get(t.Context(), fmt.Sprint("till:", i))
		if got, _ := strconv.ParseInt(text, 10, 64); got < least[i] {
			return fmt.Errorf("till %d was acknowledged at %d, and has %q: %v", i, least[i], text, err)
		}
		return nil
	})
}
