package e2e

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab"
)

func TestTheGoClientDoesTheWholeJobAndRecordsIt(t *testing.T) {
	var mu sync.Mutex
	var ops []history.Op
	store := dialStore(t, startCluster(t, lab.Config{Groups: 6}), client.Options{Record: func(op *history.Op) {
		mu.Lock()
		defer mu.Unlock()
		ops = append(ops, op.Clone())
	}})
	ctx := t.Context()
	gives := func(want string) func(...any) {
		return func(got ...any) {
			t.Helper()
			if got := strings.TrimSpace(fmt.Sprintln(got...)); got != want {
				t.Fatalf("got %.80q, want %.80q", got, want)
			}
		}
	}
	yes, no := gives("true <nil>"), gives("false <nil>")
	for _, seats := range [][]string{{"{a}:1"}, {"{b}:1", "{b}:2"}} {
		left := func() int64 { return store.Do(ctx, client.Command{Kind: client.TimeToLive, Keys: seats[:1]}).N }
		yes(store.Hold(ctx, "ann", time.Minute, seats...))
		no(store.Hold(ctx, "bob", time.Minute, seats...))
		no(store.Confirm(ctx, "bob", seats...))
		yes(store.Extend(ctx, "ann", time.Hour, seats...))
		yes(left() > time.Minute.Milliseconds(), nil)
		yes(store.Confirm(ctx, "ann", seats...))
		gives("-1")(left())
		gives("ann true <nil>")(store.Get(ctx, seats[0]))
		no(store.Release(ctx, "bob", seats...))
		yes(store.Release(ctx, "ann", seats...))
		gives("-2")(left())
	}

	big := strings.Repeat("\r\n\x00\xff", 100_000)
	gives("<nil>")(store.Set(ctx, "{c}:big", big, 0))
	gives("[{" + big + " true} { false}] <nil>")(store.GetAll(ctx, "{c}:big", "{c}:none"))
	gives("1 <nil>")(store.Incr(ctx, "{c}:n"))
	if _, err := store.Incr(ctx, "{c}:big"); !errors.Is(err, client.ErrNotDone) {
		t.Fatal(err)
	}
	expire := func(key string, ttl time.Duration) (bool, error) {
		r := store.Do(ctx, client.Command{Kind: client.Expire, Keys: []string{key}, TTL: ttl})
		return !r.Refused, r.Err
	}
	yes(expire("{c}:n", time.Hour))
	yes(expire("{c}:n", 0))
	no(expire("{c}:none", time.Hour))
	gives("2 <nil>")(store.Del(ctx, "{c}:big", "{c}:n", "{c}:none"))

	if result, err := check.Ops(ctx, ops, check.Options{}); result.Verdict != check.Valid || result.Ops != 24 {
		t.Fatalf("%d operations: %v, %v", result.Ops, result, err)
	}
}
