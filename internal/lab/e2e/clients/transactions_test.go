package clients

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// Each seller watches {t}sold, reads it, and writes it back one higher, in a transaction that also counts its own sales.
// It stops once {t}closed exists, and gives the numbers of the seats that it was told it had sold.
const (
	pythonSeller = `
import redis, sys, time
nodes = [redis.Redis(*addr.split(":"), password=sys.argv[1] or None) for addr in sys.argv[2:]]
while True:
    try:
        with nodes[0].pipeline() as pipe:
            pipe.watch("{t}sold")
            sold, closed = pipe.mget("{t}sold", "{t}closed")
            if closed: break
            pipe.multi()
            pipe.set("{t}sold", int(sold) + 1).incr("{t}redis-py").execute()
            print(int(sold) + 1)
    except redis.WatchError:
        pass
    except redis.RedisError:
        nodes.append(nodes.pop(0))
    time.sleep(0.005)`

	nodeSeller = `
import { Cluster } from "ioredis";
import "./keys.mjs";
const [password, ...addrs] = process.argv.slice(1);
const store = new Cluster(addrs, { redisOptions: { password } }).on("error", () => {});
for (;;) {
  try {
    const ticket = await store.call("WATCHTICKET", "{t}sold");
    const [sold, closed] = await store.mget("{t}sold", "{t}closed");
    if (closed) break;
    const replies = await store.pipeline().call("WATCHSINCE", ticket, "{t}sold").multi().set("{t}sold", +sold + 1).incr("{t}ioredis").exec().exec();
    if (replies.at(-1)[1]) console.log(+sold + 1);
  } catch (error) {
    console.error(error.message);
  }
  await new Promise((wake) => setTimeout(wake, 5));
}
store.disconnect();`
)

func sellWithGoRedis(ctx context.Context, store *redis.ClusterClient) (seats []string) {
	for closed := false; !closed && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		err := store.Watch(ctx, func(tx *redis.Tx) error {
			closed = tx.Exists(ctx, "{t}closed").Val() == 1
			sold, err := tx.Get(ctx, "{t}sold").Int()
			if err != nil || closed {
				return err
			}
			_, err = tx.TxPipelined(ctx, func(p redis.Pipeliner) error {
				p.Set(ctx, "{t}sold", sold+1, 0)
				return p.Incr(ctx, "{t}go-redis").Err()
			})
			if err == nil {
				seats = append(seats, fmt.Sprint(sold+1))
			}
			return err
		}, "{t}sold")
		if err != nil && err != redis.TxFailedErr {
			store.ReloadState(ctx) // By itself it would go on asking a dead node.
		}
	}
	return seats
}

func TestWatchedTransactionsSellNoSeatTwiceThoughLeadersAreKilled(t *testing.T) {
	t.Parallel()
	python, node := pythonExample(t), nodeExample(t)
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1})
	e2e.AskLeader(t, c, "SET", "{t}sold", "0")
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	var sellers sync.WaitGroup
	defer sellers.Wait()
	defer cancel()

	names, told := []string{"go-redis", "redis-py", "ioredis"}, make([][]string, 3)
	store := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs(), Password: c.Login.Password})
	defer store.Close()
	sellers.Go(func() { told[0] = sellWithGoRedis(ctx, store) })
	for i, argv := range [][]string{{python[0], "-c", pythonSeller}, {node[0], "--input-type=module", "-e", nodeSeller}} {
		cmd := exec.CommandContext(ctx, argv[0], slices.Concat(argv[1:], []string{c.Login.Password}, c.Addrs())...)
		cmd.Dir, cmd.Stderr = filepath.Dir(node[1]), t.Output()
		sellers.Go(func() {
			out, err := cmd.Output()
			if err != nil {
				t.Errorf("%s: %v", names[i+1], err)
			}
			told[i+1] = strings.Fields(string(out))
		})
	}

	count := func(name string) (n int) {
		fmt.Sscan(e2e.AskLeader(t, c, "GET", "{t}"+name).Text, &n)
		return n
	}
	awaitSalesByAll := func() {
		for _, name := range names {
			before := count(name)
			e2e.Eventually(t, func() error {
				if count(name) < before+20 {
					return fmt.Errorf("%s has stopped selling", name)
				}
				return nil
			})
		}
	}
	for range 2 {
		awaitSalesByAll()
		leader := e2e.LeaderOf(t, c, "{t}")
		leader.Kill()
		awaitSalesByAll()
		e2e.NoError(t, leader.Start())
		e2e.AwaitStatus(t, leader, e2e.SettledOn(3))
	}
	e2e.AskLeader(t, c, "SET", "{t}closed", "1")
	sellers.Wait()

	sales := 0
	for i, name := range names {
		made := count(name)
		sales += made
		if t.Logf("%s made %d sales, and was told of %d", name, made, len(told[i])); made < len(told[i]) {
			t.Error("a sale is lost")
		}
	}
	seats := slices.Sorted(slices.Values(slices.Concat(told...)))
	if sold := count("sold"); sold != sales || len(slices.Compact(seats)) < len(seats) {
		t.Errorf("a seat was sold twice: %d sales took %d seats", sales, sold)
	}
}

// redis-py writes all of a pipeline before it reads any reply. The second is more than a node takes in.
func TestAVeryLargePipelineIsAnsweredOrToldTheLimit(t *testing.T) {
	t.Parallel()
	const script = `
import redis, sys
host, port = sys.argv[2].split(":")
store = redis.RedisCluster(host=host, port=port, password=sys.argv[1] or None)
print(len(store.mget([f"{{t}}:{seat}" for seat in range(4500)])))
for key, size, count in ("k", 100, 500_000), ("k" * 4000, 4000, 30_000):
    store.set(key, "x" * size)
    pipe = store.pipeline()
    for _ in range(count): pipe.get(key)
    replies = pipe.execute(raise_on_error=False)
    print(len(replies), str(replies[-1])[:9], "32 MiB" in str(replies[-1]))`
	python := pythonExample(t)[0]
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 1, Groups: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, python, "-c", script, c.Login.Password, c.Addrs()[0]).CombinedOutput()
	if want := "4500\n500000 b'xxxxxxx False\n30000 closing a True\n"; err != nil || string(out) != want {
		t.Errorf("%v: %.2000s", err, out)
	}
}

func TestTheGoClientsTransactions(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), e2e.DialStore(t, e2e.StartSteadyCluster(t, lab.Config{Nodes: 1, Groups: 2}), client.Options{})
	const seat = "{t}seat"
	commands := [][]string{{"SET", seat, "ann"}, {"INCR", seat}, {"INCR", "{t}sold"}, {"GET", seat}}
	spent, err := store.Watch(ctx, seat)
	e2e.NoError(t, err)
	r, err := store.Transact(ctx, spent, commands...)
	e2e.NoError(t, err)
	if r[0].Text != "OK" || r[1].Err == nil || r[2].Int != 1 || r[3].Text != "ann" {
		t.Errorf("the replies are %+v", r)
	}

	fresh, err := store.Watch(ctx, seat)
	e2e.NoError(t, err)
	big := []string{"SET", seat, strings.Repeat("x", 1<<20)}
	for why, c := range map[string]struct {
		watch client.Watch
		more  [][]string
	}{
		client.ErrAborted.Error():  {watch: spent},
		"needs a key":              {watch: client.Watch{}},
		client.ErrTooLarge.Error(): {fresh, slices.Repeat([][]string{big}, 8)},
		"the reply would exceed":   {fresh, [][]string{big, append([]string{"MGET"}, slices.Repeat([]string{seat}, 17)...)}},
	} {
		_, err := store.Transact(ctx, c.watch, slices.Concat(commands, c.more)...)
		e2e.FailWith(t, err, why)
		if sold, _, _ := store.Get(ctx, "{t}sold"); sold != "1" || !errors.Is(err, client.ErrNotDone) {
			t.Errorf("after %v, %s are sold", err, sold)
		}
	}
}
