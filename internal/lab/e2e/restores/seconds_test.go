package restores

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/replay"
)

var (
	rounds   = flag.Int("rounds", 2, "rounds of faults under load, each with a split and a kill")
	restores = flag.Int("restores", 4, "random seconds to restore into new clusters; each second is also read without one")
)

const (
	// promised is how long before a restored time a write must have been acknowledged to be sure of its place.
	promised = 2 * time.Second
	// clockSlack allows for the cluster's agreed time, which is not exactly this process's.
	clockSlack = 20 * time.Millisecond

	writers, routes, legs, accounts = 24, 60, 3, 40
)

// A write is one that a client has sent.
type write struct {
	value      string // It is empty for a deletion.
	sent       time.Time
	done       time.Time // It is zero if the client never learned the outcome.
	wasRefused bool
}

func (w write) mayBeIn(at time.Time) bool { return !w.wasRefused && !w.sent.After(at.Add(clockSlack)) }
func (w write) mustBeIn(at time.Time) bool {
	return !w.done.IsZero() && w.done.Before(at.Add(-promised))
}

// A record has what the clients did. Each key in it stands for several, in different groups, which are only written together.
// A route is written again and again. A ticket is written once, in a transaction that also moves money between two accounts.
type record struct {
	mu       sync.Mutex
	writes   map[string][]write
	payments map[string][2]int // This has the accounts of each ticket.
}

func legsOf(key string) (keys []string) {
	for leg := range legs {
		keys = append(keys, fmt.Sprint(key, ":", leg))
	}
	return keys
}

func account(n int) string { return fmt.Sprint("account:", n) }

func (r *record) keepWriting(ctx context.Context, store *client.Client, writer int) {
	for n := 0; pause.For(ctx, 20*time.Millisecond); n++ {
		key, w := fmt.Sprint("route:", rand.N(routes)), write{value: fmt.Sprint(writer, ".", n)}
		command := client.Command{Kind: client.Set, Keys: legsOf(key), Values: slices.Repeat([]string{w.value}, legs)}
		payment := [2]int{rand.N(accounts), rand.N(accounts)}
		switch rand.N(8) {
		case 0:
			command, w.value = client.Command{Kind: client.Del, Keys: legsOf(key)}, ""
		case 1, 2:
			key = "ticket:" + w.value
			command = client.Command{Kind: client.Transaction, Keys: []string{account(payment[0])}, Queued: [][]string{{"DECR", account(payment[0])}, {"INCR", account(payment[1])}}}
			for _, leg := range legsOf(key) {
				command.Queued = append(command.Queued, []string{"SET", leg, w.value})
			}
		}
		w.sent = time.Now()
		if outcome := store.Do(context.WithoutCancel(ctx), command).Outcome; outcome == client.Done {
			w.done = time.Now()
		} else {
			w.wasRefused = outcome != client.Unknown
		}
		r.mu.Lock()
		if r.writes[key] = append(r.writes[key], w); command.Kind == client.Transaction {
			r.payments[key] = payment
		}
		r.mu.Unlock()
	}
}

// judge returns what is wrong with the keys, as the state at a time.
func (r *record) judge(keys map[string]string, at time.Time) error {
	balances, known := make([]int, accounts), 0
	for key, writes := range r.writes {
		value := keys[key+":0"]
		for _, leg := range legsOf(key) {
			if keys[leg] != value {
				return fmt.Errorf("a write is in half: %s has %q, and %s:0 has %q", leg, keys[leg], key, value)
			}
		}
		var floor time.Time // A write that was done before this has been overwritten by one that must be there.
		for _, w := range writes {
			if w.mustBeIn(at) && w.sent.After(floor) {
				floor = w.sent
			}
		}
		explains := func(w write) bool {
			return w.value == value && w.mayBeIn(at) && (w.done.IsZero() || !w.done.Before(floor))
		}
		if !slices.ContainsFunc(writes, explains) && (value != "" || !floor.IsZero()) {
			return fmt.Errorf("%s has %q, which its history does not allow; a write that was sent at %s must count", key, value, replay.FormatTime(floor))
		}
		if payment, isTicket := r.payments[key]; isTicket && value != "" {
			balances[payment[0]]--
			balances[payment[1]]++
		}
		if value != "" {
			known += legs
		}
	}
	for n, want := range balances {
		text, exists := keys[account(n)]
		if got, _ := strconv.Atoi(text); got != want {
			return fmt.Errorf("%s has %d, but the tickets that are there come to %d", account(n), got, want)
		} else if exists {
			known++
		}
	}
	if known != len(keys) {
		return fmt.Errorf("%d keys were never written", len(keys)-known)
	}
	return nil
}

func TestEverySecondIsOneThatTheClientsCouldHaveSeen(t *testing.T) {
	t.Parallel()
	const groups = 4
	c := startArchived(t, lab.Config{Groups: groups}, t.TempDir(), "")
	r, began := &record{writes: map[string][]write{}, payments: map[string][2]int{}}, time.Now()
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer func() { stop(); clients.Wait() }()
	for writer := range writers {
		clients.Go(func() { r.keepWriting(ctx, c.store, writer) })
	}
	for round := range *rounds {
		victim, other := c.Nodes[round%len(c.Nodes)], c.Nodes[(round+1)%len(c.Nodes)]
		split := make(chan error)
		go func() {
			_, err := c.Tappet(t.Context(), "split", "--groups", fmt.Sprint(groups+round+1), c.URL(other.Addr))
			split <- err
		}()
		time.Sleep(rand.N(3 * time.Second))
		victim.Kill()
		time.Sleep(3 * time.Second)
		e2e.NoError(t, victim.Start())
		e2e.NoError(t, <-split)
		time.Sleep(3 * time.Second)
	}
	ended := time.Now()
	stop()
	clients.Wait()
	c.awaitArchived()

	archive, err := c.open(place.SecretKeys{})
	e2e.NoError(t, err)
	var seconds []time.Time
	gaps, loose := 0, map[time.Time]bool{}
	for at := began.Truncate(time.Second).Add(time.Second); at.Before(ended); at = at.Add(time.Second) {
		cut, err := archive.At(t.Context(), at)
		if err != nil && strings.Contains(err.Error(), "lies in a gap") {
			gaps++
			continue
		}
		e2e.NoError(t, err)
		keys := map[string]string{}
		loose[at] = cut.Loose
		e2e.NoError(t, backup.Read(t.Context(), cut, func(item kv.Item) { keys[string(item.Key)] = string(item.Value) }))
		if seconds = append(seconds, at); r.judge(keys, at) != nil {
			t.Fatalf("at %s: %v", replay.FormatTime(at), r.judge(keys, at))
		}
		if at.Sub(began) > 2*promised && r.judge(keys, at.Add(3*promised)) == nil && at.Add(3*promised).Before(ended) {
			t.Fatalf("the state of %s also passes for a much later one, so the load has stalled, or the check is blind", replay.FormatTime(at))
		}
	}
	t.Logf("%d seconds were read, with %d tickets, and %d lie in gaps\n%s", len(seconds), len(r.payments), gaps, c.run("archive", "status", c.place))
	if gaps > len(seconds)/2 || len(seconds) < *restores {
		t.Fatal("too few seconds can be restored")
	}

	if !slices.ContainsFunc(seconds[len(seconds)/4:], func(at time.Time) bool { return !loose[at] }) { // Those are under load, and some are between faults.
		t.Fatal("every second of the last three quarters is loose")
	}

	for _, i := range rand.Perm(len(seconds))[:*restores] {
		t.Run(replay.FormatTime(seconds[i]), func(t *testing.T) {
			fresh := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1 + rand.N(groups)})
			_, err := fresh.Tappet(t.Context(), "restore", "--at", replay.FormatTime(seconds[i]), fresh.Nodes[0].Addr, c.place)
			if loose[seconds[i]] {
				e2e.FailWith(t, err, "exit status 3")
			} else {
				e2e.NoError(t, err)
			}
			e2e.NoError(t, r.judge(stringsOf(t, fresh, "*"), seconds[i]))
		})
	}
}
