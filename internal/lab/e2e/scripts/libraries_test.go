package scripts

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"
	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

const (
	lockLife    = time.Second
	admittedMax = 5 // This is for an hour, but the key changes twice a second.
)

// An event is one line that a user printed. Its times are of the machine's monotonic clock.
type event struct {
	user, what, key  string // What is "held", "admitted" or "refused".
	asked, got, left time.Duration
}

// Libraries in three languages contend for one lock and use their own limiters, with cluster clients and through the proxy.
func TestLockAndRateLimitLibrariesOutlastAKilledAndAPausedLeader(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("testdata/node_modules"); err != nil {
		e2e.Missing(t, fmt.Errorf("%w; run npm install in testdata", err))
	}
	if err := exec.Command("/usr/bin/python3", "-c", "import limits, redis").Run(); err != nil {
		e2e.Missing(t, fmt.Errorf("python3-limits and python3-redis: %w", err))
	}
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 3})
	proxy, err := c.StartProxy(t.Context())
	e2e.NoError(t, err)
	defer proxy.Stop()

	users := map[string]func() string{}
	for mode, addr := range map[string]string{"cluster": c.Nodes[0].Addr, "plain": proxy.Addr} {
		users["Go, "+mode] = startGoUser(t, mode, addr)
		users["Node, "+mode] = e2e.StartProgram(t, "node", "testdata/users.mjs", mode, addr)
		users["Python, "+mode] = e2e.StartProgram(t, "/usr/bin/python3", "testdata/users.py", mode, addr)
	}
	failTheLocksLeader(t, c)
	recovered := now()
	time.Sleep(3 * time.Second)

	var all []event
	for user, stop := range users {
		events := parseEvents(t, user, stop())
		for _, what := range []string{"held", "admitted", "refused"} {
			if !slices.ContainsFunc(events, func(e event) bool { return e.what == what && e.asked > recovered }) {
				t.Errorf("%s printed no %q after the faults, and %d lines in all", user, what, len(events))
			}
		}
		all = append(all, events...)
	}
	checkLimiters(t, all)
	checkLock(t, slices.DeleteFunc(all, func(e event) bool { return e.what != "held" }))
}

func failTheLocksLeader(t *testing.T, c *lab.Cluster) {
	time.Sleep(2 * time.Second)
	killed := e2e.LeaderOf(t, c, "lock")
	killed.Kill()
	time.Sleep(2 * lockLife)
	e2e.NoError(t, killed.Start())
	e2e.NoError(t, c.WaitServing(t.Context()))
	time.Sleep(time.Second)

	paused := e2e.LeaderOf(t, c, "lock")
	paused.Pause()
	time.Sleep(2 * lockLife)
	paused.Resume()
}

func parseEvents(t *testing.T, user, printed string) (events []event) {
	for line := range strings.Lines(printed) {
		e := event{user: user}
		_, err := fmt.Sscan(line, &e.what, &e.key, &e.asked, &e.got, &e.left)
		e2e.NoError(t, err)
		events = append(events, e)
	}
	return events
}

func checkLimiters(t *testing.T, events []event) {
	admitted := map[string]int{}
	for _, e := range events {
		if e.what == "admitted" {
			admitted[e.key]++
		}
	}
	for key, n := range admitted {
		if n > admittedMax {
			t.Errorf("the limiter %s admitted %d", key, n)
		}
	}
	t.Log(len(admitted), "limiters were used")
}

// checkLock lets a holder count on the lock until it lets go, or until the lock's life has passed since it asked.
func checkLock(t *testing.T, holds []event) {
	slices.SortFunc(holds, func(a, b event) int { return cmp.Compare(a.got, b.got) })
	for i := 1; i < len(holds); i++ {
		if last, next := holds[i-1], holds[i]; next.got < min(last.left, last.asked+lockLife, next.asked+lockLife) {
			t.Errorf("the lock had two holders: %+v and %+v", last, next)
		}
	}
	t.Log("the lock was held", len(holds), "times")
}

func now() time.Duration {
	var at unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &at) // Every system has this clock.
	return time.Duration(at.Nano())
}

func startGoUser(t *testing.T, mode, addr string) (stop func() string) {
	store := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{addr}, IsClusterMode: mode == "cluster"})
	running, end := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	var printed [4]string
	for i, step := range []func(context.Context, redis.UniversalClient) string{lock, lock, enter, enter} {
		workers.Go(func() {
			for ; running.Err() == nil; time.Sleep(5 * time.Millisecond) {
				printed[i] += step(t.Context(), store)
			}
		})
	}
	return func() string {
		end()
		workers.Wait()
		e2e.NoError(t, store.Close())
		return strings.Join(printed[:], "")
	}
}

func lock(ctx context.Context, store redis.UniversalClient) (line string) {
	asked, held := now(), redsync.New(goredis.NewPool(store)).NewMutex("lock", redsync.WithExpiry(lockLife))
	if held.TryLockContext(ctx) != nil {
		return ""
	}
	defer held.Unlock()
	got := now()
	time.Sleep(2 * time.Millisecond)
	return fmt.Sprintf("held lock %d %d %d\n", asked, got, now())
}

func enter(ctx context.Context, store redis.UniversalClient) (line string) {
	asked, answer := now(), "admitted"
	key := fmt.Sprintf("go:%d", asked/(time.Second/2))
	result, err := redis_rate.NewLimiter(store).Allow(ctx, key, redis_rate.PerHour(admittedMax))
	if err != nil {
		return ""
	}
	if result.Allowed == 0 {
		answer = "refused"
	}
	return fmt.Sprintf("%s %s %d 0 0\n", answer, key, asked)
}
