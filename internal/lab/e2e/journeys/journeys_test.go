// Package journeys tests commands on the keys of several groups, with real clients.
package journeys

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/load"
)

func TestMain(m *testing.M) { e2e.Main(m) }

const groups = 3

var (
	config  = lab.Config{Nodes: 3, Groups: groups, Plain: true}
	patient = client.Options{Timeout: 25 * time.Second}
	tags    = e2e.KeysOfGroups(groups)
)

func keyIn(group placement.GroupID, name string) string { return "{" + tags[group] + "}" + name }

func want(t *testing.T, got, wanted error) {
	t.Helper()
	if !errors.Is(got, wanted) {
		t.Fatalf("got %v, want %v", got, wanted)
	}
}

func TestAJourneyIsSoldOnBothTrainsOrOnNeither(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, config)
	ctx, store := t.Context(), e2e.DialStore(t, c, patient)
	desk, out, back, spare := booking.NewDesk(store), keyIn(1, "4A"), keyIn(2, "9C"), keyIn(3, "1A")
	killLeaderOf := func(key string, meanwhile func()) {
		leader := e2e.LeaderOf(t, c, key)
		leader.Kill()
		meanwhile()
		e2e.NoError(t, leader.Start())
		e2e.NoError(t, leader.Await(ctx, leader.Ready))
	}

	hold, err := desk.Hold(ctx, "ann", time.Hour, out, back)
	want(t, err, nil)
	killLeaderOf(out, func() {
		_, err = desk.Hold(ctx, "bob", time.Hour, spare, back)
		want(t, err, booking.ErrTaken)
		e2e.WantSeats(t, store, booking.Free, "", spare)
		want(t, desk.Extend(ctx, hold), nil)
	})
	killLeaderOf(back, func() {
		sale, err := desk.Confirm(ctx, hold)
		want(t, err, nil)
		e2e.WantSeats(t, store, booking.Sold, "ann", back)
		want(t, desk.Release(ctx, hold), booking.ErrSold)
		e2e.WantSeats(t, store, booking.Sold, "ann", back, out)
		want(t, desk.Refund(ctx, sale), nil)
	})

	hold, err = desk.Hold(ctx, "bob", time.Hour, back, out)
	want(t, err, nil)
	_, err = store.Del(ctx, back) // This is as if it had expired on one train.
	want(t, err, nil)
	_, err = desk.Confirm(ctx, hold)
	want(t, err, booking.ErrEnded)
	e2e.WantSeats(t, store, booking.Held, "bob", out)
	want(t, desk.Release(ctx, hold), nil)
	e2e.WantSeats(t, store, booking.Free, "", out, back)
}

func TestAnOnSaleWithJourneysThroughAKilledLeader(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, config)
	store := e2e.DialStore(t, c, patient)
	report := e2e.WhileSelling(t, c, func() {
		for i := range 300 { // These give the load time on each side of the failure.
			if i == 150 {
				e2e.LeaderOf(t, c, tags[1]).Kill()
			}
			_, err := store.Del(t.Context(), tags[1], tags[2], tags[3])
			e2e.NoError(t, err)
		}
	}, func(p *load.Plan) { p.Journeys, p.Seats, p.Reads = 0.5, 64, 0.3 })
	if report.Journeys.Count() == 0 {
		t.Error("no journey was held")
	}
}

// A transfer moves 1 between two accounts, and returns nil if it was acknowledged.
type transfer func(ctx context.Context, from, to string) error

const transferSource = `redis.call("decr", KEYS[1]) return redis.call("incr", KEYS[2])`

func added(balance string, n int) string {
	had, _ := strconv.Atoi(balance) // An absent one is 0.
	return strconv.Itoa(had + n)
}

func ownTransfers(store *client.Client) []transfer {
	return []transfer{
		func(ctx context.Context, from, to string) error {
			return store.Do(ctx, client.Command{Kind: client.Transaction, Keys: []string{from, to}, Queued: [][]string{{"DECR", from}, {"INCR", to}}}).Err
		},
		func(ctx context.Context, from, to string) error {
			_, err := store.Eval(ctx, client.NewScript(transferSource), []string{from, to})
			return err
		},
		func(ctx context.Context, from, to string) error {
			watch, err := store.Watch(ctx, from, to)
			if err != nil {
				return err
			}
			saw, err := store.GetAll(ctx, from, to)
			if err == nil {
				_, err = store.Transact(ctx, watch, []string{"SET", to, added(saw[1].Data, 1)}, []string{"SET", from, added(saw[0].Data, -1)})
			}
			return err
		},
	}
}

func stockTransfers(store *redis.Client) []transfer {
	return []transfer{
		func(ctx context.Context, from, to string) error {
			_, err := store.TxPipelined(ctx, func(p redis.Pipeliner) error { return errors.Join(p.Decr(ctx, from).Err(), p.Incr(ctx, to).Err()) })
			return err
		},
		func(ctx context.Context, from, to string) error {
			return redis.NewScript(transferSource).Run(ctx, store, []string{from, to}).Err()
		},
		func(ctx context.Context, from, to string) error {
			return store.Watch(ctx, func(tx *redis.Tx) error {
				saw, err := tx.MGet(ctx, from, to).Result()
				if err == nil {
					_, err = tx.TxPipelined(ctx, func(p redis.Pipeliner) error {
						return p.MSet(ctx, to, added(fmt.Sprint(saw[1]), 1), from, added(fmt.Sprint(saw[0]), -1)).Err()
					})
				}
				return err
			}, from, to)
		},
	}
}

// Each payer has an account and a way to pay, and all pay into one till. So a transfer that is torn, or a watch that misses a write, changes the sum.
func TestTransfersKeepTheirSumThroughAKilledLeader(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, config)
	store, till := e2e.DialStore(t, c, patient), keyIn(1, "till")
	victim, survivor := e2e.LeaderOf(t, c, till), c.Nodes[0]
	if survivor == victim {
		survivor = c.Nodes[1]
	}
	stock := redis.NewClient(&redis.Options{Addr: survivor.Plain, ReadTimeout: time.Minute})
	defer stock.Close()

	ways, accounts := append(ownTransfers(store), stockTransfers(stock)...), []string{till}
	tried, paid := make([]atomic.Int64, len(ways)), make([]atomic.Int64, len(ways))
	for i := range ways {
		accounts = append(accounts, keyIn(placement.GroupID(2+i%2), fmt.Sprint("payer", i)))
	}
	audit := func() {
		least := make([]int64, len(ways))
		for i := range ways {
			least[i] = paid[i].Load()
		}
		saw, err := store.GetAll(t.Context(), accounts...)
		e2e.NoError(t, err)
		sum, _ := strconv.ParseInt(saw[0].Data, 10, 64)
		for i := range ways {
			balance, _ := strconv.ParseInt(saw[1+i].Data, 10, 64)
			if sum += balance; -balance < least[i] || -balance > tried[i].Load() {
				t.Fatalf("payer %d has %d, after %d to %d transfers", i, balance, least[i], tried[i].Load())
			}
		}
		if sum != 0 {
			t.Fatalf("the accounts are %v", saw)
		}
	}
	// A payer stops once it has reached the count, so those whose watches keep being aborted get their turn.
	payUpTo := func(count int64, midway func()) {
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		var payers sync.WaitGroup
		defer payers.Wait()
		defer stop()
		for i, pay := range ways {
			payers.Go(func() {
				for paid[i].Load() < count && ctx.Err() == nil {
					tried[i].Add(1)
					switch err := pay(ctx, accounts[1+i], till); {
					case errors.Is(err, client.ErrNotDone) || errors.Is(err, redis.TxFailedErr):
						tried[i].Add(-1)
					case err != nil:
						t.Logf("payer %d: %v", i, err)
						time.Sleep(100 * time.Millisecond)
					case paid[i].Add(1) == count-20:
						midway()
					}
				}
			})
		}
		for i := range ways {
			for paid[i].Load() < count {
				e2e.NoError(t, ctx.Err())
				audit()
			}
		}
		audit()
	}
	payUpTo(40, func() {})
	payUpTo(80, sync.OnceFunc(victim.Kill))
}

// Each read of the second key must see the write before it, though that was sent to another group, and not the one after it.
func TestAPipelineKeepsItsOrderAcrossGroups(t *testing.T) {
	t.Parallel()
	const rounds = 50
	c := e2e.StartCluster(t, config)
	ctx, keys := t.Context(), []string{keyIn(1, "a"), keyIn(2, "b")}

	session, reads := e2e.DialStore(t, c, patient).Session(), make([]client.Call, rounds)
	var calls sync.WaitGroup
	finished := func(call *client.Call) {
		if call.Err != nil {
			t.Error(call.Err)
		}
		calls.Done()
	}
	calls.Add(2 * rounds)
	for i := range reads {
		session.Go(&client.Call{Command: client.Command{Kind: client.Set, Keys: keys, Values: []string{"", strconv.Itoa(i)}}, Finished: finished})
		reads[i] = client.Call{Command: client.Command{Kind: client.Get, Keys: keys[1:]}, Finished: finished}
		session.Go(&reads[i])
	}
	calls.Wait()
	for i := range reads {
		if saw := reads[i].Saw; !t.Failed() && saw[0].Data != strconv.Itoa(i) {
			t.Fatalf("in a session, read %d saw %v", i, saw)
		}
	}

	stock := redis.NewClient(&redis.Options{Addr: c.Nodes[0].Plain, ReadTimeout: time.Minute, MaxRetries: -1})
	defer stock.Close()
	e2e.Eventually(t, func() error { // An election may cause errors, and only commands without one have an order.
		keys[1] += "+"
		replies, err := stock.Pipelined(ctx, func(p redis.Pipeliner) error {
			for i := range rounds / 2 {
				p.Set(ctx, keys[1], "before", 0)
				p.MSet(ctx, keys[0], "", keys[1], i)
				p.Get(ctx, keys[1])
			}
			return nil
		})
		for i := 0; err == nil && i < rounds/2; i++ {
			if read := replies[3*i+2].(*redis.StringCmd); read.Val() != strconv.Itoa(i) {
				t.Fatalf("in a pipeline, read %d is %v", i, read)
			}
		}
		return err
	})
}
