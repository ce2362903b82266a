package clients

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/net/tcp"
)

func TestTheGoClientDoesTheWholeJobAndRecordsIt(t *testing.T) {
	t.Parallel()
	var recorder history.Recorder
	store := e2e.DialStore(t, e2e.StartCluster(t, lab.Config{Groups: 6}), client.Options{Recorder: &recorder})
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
	desk := booking.NewDesk(store)
	for _, seats := range [][]string{{"{a}:1"}, {"{b}:1", "{b}:2"}} {
		left := func() int64 { return store.Do(ctx, client.Command{Kind: client.TimeToLive, Keys: seats[:1]}).N }
		hold, err := desk.Hold(ctx, "ann", time.Hour, seats...)
		e2e.NoError(t, err)
		_, err = desk.Hold(ctx, "bob", time.Minute, seats...)
		gives("true")(errors.Is(err, booking.ErrTaken))
		e2e.NoError(t, store.Do(ctx, client.Command{Kind: client.Expire, Keys: seats[:1], TTL: time.Minute}).Err)
		e2e.NoError(t, desk.Extend(ctx, hold))
		gives("true")(left() > time.Minute.Milliseconds())
		sale, err := desk.Confirm(ctx, hold)
		e2e.NoError(t, err)
		gives("-1")(left())
		e2e.WantSeats(t, store, booking.Sold, "ann", seats...)
		gives("true")(errors.Is(desk.Release(ctx, hold), booking.ErrSold))
		e2e.NoError(t, desk.Refund(ctx, sale))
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

	ops, err := recorder.Ops()
	e2e.NoError(t, err)
	if result, err := check.Ops(ctx, ops, check.Options{}); result.Verdict != check.Valid || result.Ops != 26 {
		t.Fatalf("%d operations: %v, %v", result.Ops, result, err)
	}
}

func TestNoLengthOfTimeOverflows(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	store, ctx := e2e.DialStore(t, c, client.Options{}), t.Context()
	lastsForCenturies := func(what string) {
		t.Helper()
		const century = 100 * 365 * 24 * 3600
		if left := e2e.AskLeader(t, c, "TTL", "seat"); left.Int < 2*century {
			t.Errorf("after %s, TTL says %d", what, left.Int)
		}
	}
	longest := time.Until(time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC))
	_, err := booking.NewDesk(store).Hold(ctx, "ann", longest, "seat")
	e2e.NoError(t, err)
	lastsForCenturies("Hold")
	e2e.NoError(t, store.Do(ctx, client.Command{Kind: client.Expire, Keys: []string{"seat"}, TTL: longest}).Err)
	lastsForCenturies("Expire")

	for command, accepted := range map[string]bool{
		"SET seat v PX 9000000000000000000": true, "SET seat v PXAT 9223372036854775807": true,
		"EXPIRE seat 9000000000000000": true, "PEXPIREAT seat 9223372036854775807": true,
		"SET seat v PX 0": false, "SET seat v EX -1": false, "MSETEX 1 seat v PX 0": false, "PSETEX seat 0 v": false,
		"SET seat v PX 9223372036854775807": false, "SET seat v EXAT 9223372036854775807": false,
		"PEXPIRE seat 9223372036854775807": false, "EXPIRE seat 18446744073709552": false,
	} {
		if _, err := e2e.AskNode(t, c.Addrs()[0], strings.Fields(command)...); (err == nil) != accepted {
			t.Errorf("%s: %v", command, err)
		}
		lastsForCenturies(command)
	}
}

// The node's clock is ahead, so a token is too old for it after 2 s and not 30.
func TestAWriteThatWaitsToBeSentStillRuns(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, Prepare: func(n *lab.Node) {
		n.AcceptFaults()
		e2e.NoError(t, n.Suffer(fault.Conditions{WallStep: 28 * time.Second}))
	}})
	var slow atomic.Bool
	store := e2e.DialStore(t, c, client.Options{AttemptTimeout: time.Minute, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if slow.Load() {
			time.Sleep(3 * time.Second)
		}
		return tcp.Dial(ctx, addr)
	}})
	slow.Store(true)
	e2e.NoError(t, store.Set(t.Context(), "seat", "ann", 0))
}

// The readers ask for ten times as much as a node keeps for one connection. Only their first round may be turned away.
func TestADeepBacklogOfLargeReadsIsWaitedFor(t *testing.T) {
	t.Parallel()
	known.Sometimes(t, 97, `\d+ calls failed, and \d+ attempts were turned away`)
	const readers, rounds = 3200, 4
	options := e2e.StartSteadyCluster(t, lab.Config{Nodes: 1, Groups: 1}).ClientOptions()
	options.Timeout, options.AttemptTimeout = 2*time.Minute, time.Minute
	store, err := client.Dial(t.Context(), options)
	e2e.NoError(t, err)
	defer store.Close()
	e2e.NoError(t, store.Set(t.Context(), "{a}large", strings.Repeat("x", 100<<10), 0))

	var callers sync.WaitGroup
	var failed, resent atomic.Int64
	start := func(command client.Command) {
		left := rounds
		callers.Add(1)
		store.Go(&client.Call{Command: command, Finished: func(call *client.Call) {
			if resent.Add(int64(call.Attempts - 1)); call.Err != nil {
				failed.Add(1)
			}
			clear(call.Saw)
			if left--; left > 0 {
				store.Go(call)
			} else {
				callers.Done()
			}
		}})
	}
	for range readers {
		start(client.Command{Kind: client.Get, Keys: []string{"{a}large"}})
	}
	start(client.Command{Kind: client.Incr, Keys: []string{"{a}count"}})
	if callers.Wait(); failed.Load() > 0 || resent.Load() > 2*readers {
		t.Errorf("%d calls failed, and %d attempts were turned away", failed.Load(), resent.Load())
	}
}

// Each caller waits for its answer, so the backlog never grows, and no call is anywhere near its deadline.
func TestAFixedBacklogOfLargeReadsIsNoOverload(t *testing.T) {
	t.Parallel()
	options := e2e.StartSteadyCluster(t, lab.Config{Nodes: 1, Groups: 1}).ClientOptions()
	options.Timeout, options.AttemptTimeout = 2*time.Minute, time.Minute
	store, err := client.Dial(t.Context(), options)
	e2e.NoError(t, err)
	defer store.Close()
	e2e.NoError(t, store.Set(t.Context(), "{a}large", strings.Repeat("x", 50_000), 0))

	var callers sync.WaitGroup
	var reads, writes atomic.Int64
	end := time.Now().Add(15 * time.Second)
	repeat := func(kind client.Kind, key string, refused *atomic.Int64) {
		callers.Go(func() {
			for writes.Load() == 0 && time.Now().Before(end) {
				if errors.Is(store.Do(t.Context(), client.Command{Kind: kind, Keys: []string{key}}).Err, client.ErrOverloaded) {
					refused.Add(1)
				}
			}
		})
	}
	for range 2000 {
		repeat(client.Get, "{a}large", &reads)
	}
	repeat(client.Incr, "{a}count", &writes)
	if callers.Wait(); reads.Load()+writes.Load() > 0 {
		t.Errorf("%d reads and %d writes ended with ErrOverloaded", reads.Load(), writes.Load())
	}
}
