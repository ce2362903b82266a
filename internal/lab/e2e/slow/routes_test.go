package slow

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// One zone of three is split off. The clients reach both sides, but were given addresses only on the small one.
func TestClientsFindTheMajorityThroughTheSmallSide(t *testing.T) {
	t.Parallel()
	var zones [3][]*lab.Node
	started := 0
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 15, Prepare: func(n *lab.Node) {
		zone := started % len(zones)
		zones[zone], started = append(zones[zone], n), started+1
		e2e.SetFlag(n, "--zone", fmt.Sprint("zone", zone))
		n.AcceptFaults()
	}})
	small, large := zones[0], slices.Concat(zones[1], zones[2])
	early := everyKindOfClient(t, small)
	writeEveryGroup(t, "before the split", early, time.Now())

	splitAt := time.Now()
	e2e.Cut(t, small, large)
	e2e.Cut(t, large, small)
	for _, n := range c.Nodes {
		e2e.Eventually(t, func() error {
			if !n.Felt(fault.Obeyed) {
				return fmt.Errorf("%s is not cut off", n.Name)
			}
			return nil
		})
	}
	writeEveryGroup(t, "after the split", early, splitAt)

	for _, n := range small {
		e2e.Eventually(t, func() error {
			o, err := admin.Admin{}.Overview(t.Context(), n.Addr)
			for _, other := range o.Nodes {
				if other.Up && other.Zone != "zone0" {
					return fmt.Errorf("%s takes %s to be up", n.Name, other.Name)
				}
			}
			return err
		})
	}
	writeEveryGroup(t, "starting during the split", everyKindOfClient(t, small), time.Now())
}

// A writer sets a key through some client.
type writer = func(ctx context.Context, key string) error

// everyKindOfClient leaves each client's timeouts and retries at their defaults.
func everyKindOfClient(t *testing.T, seeds []*lab.Node) map[string]writer {
	addrs := (&lab.Cluster{Nodes: seeds}).Addrs
	g := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs()})
	t.Cleanup(func() { g.Close() })
	r, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: addrs(), DisableCache: true})
	e2e.NoError(t, err)
	t.Cleanup(r.Close)
	ours, err := client.Dial(t.Context(), client.Options{Addrs: addrs()})
	e2e.NoError(t, err)
	t.Cleanup(ours.Close)
	return map[string]writer{
		"go-redis": func(ctx context.Context, key string) error { return g.Set(ctx, key, "v", 0).Err() },
		"rueidis": func(ctx context.Context, key string) error {
			return r.Do(ctx, r.B().Set().Key(key).Value("v").Build()).Error()
		},
		"ours": func(ctx context.Context, key string) error { return ours.Set(ctx, key, "v", 0) },
	}
}

// writeEveryGroup requires that each writer, trying again after errors, has written to every group within 5 s.
func writeEveryGroup(t *testing.T, when string, writers map[string]writer, since time.Time) {
	const limit = 5 * time.Second
	ctx, cancel := context.WithDeadline(t.Context(), since.Add(limit))
	defer cancel()
	var all sync.WaitGroup
	for name, write := range writers {
		all.Go(func() {
			var groups errgroup.Group
			for _, key := range e2e.KeysOfGroups(60) {
				groups.Go(func() (err error) {
					for err = write(ctx, key); err != nil && ctx.Err() == nil; err = write(ctx, key) {
						time.Sleep(20 * time.Millisecond)
					}
					return err
				})
			}
			err := groups.Wait()
			if took := time.Since(since).Round(10 * time.Millisecond); err != nil || took > limit {
				t.Errorf("%s, %s was not served in time: %v after %v", when, name, err, took)
			} else {
				t.Logf("%s, %s took %v", when, name, took)
			}
		})
	}
	all.Wait()
}
