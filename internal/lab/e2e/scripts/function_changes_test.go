package scripts

import (
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/script"
)

// A versionWatch fails the test if a call shows an older version than one that had been seen before it began.
type versionWatch struct {
	*testing.T
	newest atomic.Int64
}

func (w *versionWatch) saw(version int64) {
	for was := w.newest.Load(); was < version && !w.newest.CompareAndSwap(was, version); was = w.newest.Load() {
	}
}

func (w *versionWatch) look(call func() (int64, error)) error {
	before := w.newest.Load()
	version, err := call()
	if w.saw(version); err == nil && version < before {
		w.Errorf("version %d was seen after version %d", version, before)
	}
	return err
}

var versionInSource = regexp.MustCompile(`return (\d+)`)

// looksAt returns every way to see the version: by a call that reads or writes, in each group and across two, and by the list.
func (w *versionWatch) looksAt(c *redis.Client) (looks []func() (int64, error)) {
	ctx, keys := w.Context(), e2e.KeysOfGroups(6)
	for _, key := range keys {
		looks = append(looks, func() (int64, error) { return c.FCallRO(ctx, "version", []string{key}).Int64() },
			func() (int64, error) { return c.FCall(ctx, "version", []string{key, keys[1]}).Int64() })
	}
	return append(looks, func() (int64, error) {
		list, err := c.FunctionList(ctx, redis.FunctionListQuery{WithCode: true}).Result()
		if err != nil {
			return 0, err
		}
		return strconv.ParseInt(versionInSource.FindStringSubmatch(list[0].Code)[1], 10, 64)
	})
}

func TestNoCallRunsOldCodeOnceAnyHasSeenTheNew(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 6, Plain: true})
	admin, w := plainClient(t, c.Nodes[0].Plain, 0), &versionWatch{T: t}
	e2e.NoError(t, admin.FunctionLoad(ctx, versioned(1)).Err())
	var callers sync.WaitGroup
	var ended atomic.Bool
	defer callers.Wait()
	defer ended.Store(true)
	for _, look := range w.looksAt(plainClient(t, c.Nodes[1].Plain, 0)) {
		callers.Go(func() {
			for !ended.Load() && !t.Failed() {
				_ = w.look(look) // A refusal shows no version.
			}
		})
	}
	for version := 2; version <= 40; version++ {
		e2e.Eventually(t, func() error { return admin.FunctionLoadReplace(ctx, versioned(version)).Err() })
		w.saw(int64(version))
	}
}

func TestAChangeWhoseAddressDiesIsFinishedOrNeverSeen(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 6, Plain: true})
	client, w, version := plainClient(t, c.Nodes[0].Plain, 0), &versionWatch{T: t}, 1
	for round := range 8 {
		proxy, err := c.StartProxy(ctx)
		e2e.NoError(t, err)
		load := func() error {
			version++
			err := e2e.Attempt(ctx, resp.Dialer{}, proxy.Addr, "FUNCTION", "LOAD", "REPLACE", versioned(version))
			if err == nil {
				w.saw(int64(version))
			}
			return err
		}
		e2e.Eventually(t, load)
		var loads sync.WaitGroup
		loads.Go(func() {
			for load() == nil {
			}
		})
		time.Sleep(time.Duration(20+3*round) * time.Millisecond)
		proxy.Kill()
		loads.Wait()
		for range 2 {
			for i, look := range w.looksAt(client) {
				e2e.Eventually(t, func() error {
					if err := w.look(look); err != nil {
						return fmt.Errorf("look %d: %w", i, err)
					}
					return nil
				})
			}
		}
	}
}

// The sender stops after its first step here, and the only caller may not change libraries.
func TestAReadersCallHasAChangeFinished(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 6, Plain: true, Secure: true})
	e2e.AskLeader(t, c, "FUNCTION", "LOAD", versioned(1))
	library, err := script.Inspect(versioned(2), slog.New(slog.DiscardHandler))
	e2e.NoError(t, err)
	key := e2e.KeysOfGroups(6)[3]
	offer := command.New(command.OfferCatalog, fmt.Sprint(placement.Slot([]byte(key))), command.Staged(command.Catalog{Version: 100, Libraries: []command.Library{library}}.Encode()))
	e2e.AskLeader(t, c, "BATCH", key, "0", string(offer.Encoded()))

	reader, err := e2e.LoginOf(t, c.Credentials, "reader").Dial(ctx, c.Nodes[0].Plain)
	e2e.NoError(t, err)
	defer reader.Close()
	for _, key := range slices.AppendSeq([]string{key}, maps.Values(e2e.KeysOfGroups(6))) {
		var got resp.Value
		e2e.Eventually(t, func() (err error) {
			if got, err = reader.Do(ctx, "FCALL", "version", "1", key); err == nil && got.Kind == resp.Error {
				err = resp.ServerError(got.Text)
			}
			return err
		})
		if got.Int != 2 {
			t.Errorf("key %s has version %d", key, got.Int)
		}
	}
}
