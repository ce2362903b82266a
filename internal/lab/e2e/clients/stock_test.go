package clients

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// theJob is what every stock client must get right, on a train of its own in each of many groups.
const theJob = `
	SET $:1 ann NX PX 600000 -> OK
	SET $:1 bob NX PX 600000 -> nil
	SET $:1 ann IFEQ ann PX 900000 -> OK
	SET $:1 sold:bob IFEQ bob -> nil
	SET $:1 sold:ann IFEQ ann -> OK
	TTL $:1 -> -1
	MSETEX 2 $:1 cat $:2 cat NX PX 600000 -> 0
	MSETEX 2 $:2 cat $:3 cat NX PX 600000 -> 1
	MGET $:1 $:2 $:3 $:4 -> [sold:ann cat cat nil]
	MDELIFEQ 2 $:2 $:3 dan -> 0
	MDELIFEQ 2 $:2 $:3 cat -> 1
	ONCE $:2 #1 MSETEX 2 $:2 dan $:3 dan NX PX 600000 -> 1
	ONCE $:2 #1 MSETEX 2 $:2 dan $:3 dan NX PX 600000 -> 1
	MSETEX 2 $:2 sold:dan $:3 sold:dan IFEQ dan -> 1
	SET $:4 eve NX PX 600000 ONCE #2 -> OK
	DELIFEQ $:4 eve -> 1
	SET $:4 eve NX PX 600000 ONCE #2 -> OK
	GET $:4 -> nil
	SET $:5 fay NX PX 1 -> OK
	GET $:5 -> soon nil`

const seatsSoldInTheJob = 3

// doTheJob takes a client as a function that returns a reply as fmt prints it.
func doTheJob(t *testing.T, trains int, do func(args []string) string) {
	token := func() string {
		ms, random := time.Now().UnixMilli(), make([]byte, 6)
		rand.Read(random)
		return fmt.Sprintf("%08x-%04x-7000-8000-%x", ms>>16, ms&0xffff, random)
	}
	for train := range trains {
		job := strings.NewReplacer("$", fmt.Sprintf("{%s:%d}", t.Name(), train), "#1", token(), "#2", token()).Replace(theJob)
		for line := range strings.Lines(strings.TrimSpace(job)) {
			command, want, _ := strings.Cut(strings.TrimSpace(line), " -> ")
			want, soon := strings.CutPrefix(want, "soon ")
			try := func() error {
				if got := strings.ReplaceAll(do(strings.Fields(command)), "<nil>", "nil"); got != want {
					return fmt.Errorf("%s: got %s, want %s", command, got, want)
				}
				return nil
			}
			if soon {
				e2e.Eventually(t, try)
			} else {
				e2e.NoError(t, try())
			}
		}
	}
}

func printed(reply any, err error) string {
	if err != nil && err != redis.Nil && !rueidis.IsRedisNil(err) {
		return err.Error()
	}
	return fmt.Sprint(reply)
}

func TestStockClientsDoTheJob(t *testing.T) {
	t.Parallel()
	for name, secure := range map[string]bool{"plain": false, "secure": true} {
		t.Run(name, func(t *testing.T) {
			c := stockClients{e2e.StartSteadyCluster(t, lab.Config{Secure: secure})}
			t.Run("go-redis", c.goRedis)
			t.Run("rueidis", c.rueidis)
			t.Run("redis-cli", c.redisCLI)
			if !secure { // it takes a password only as an argument
				t.Run("redis-benchmark", c.redisBenchmark)
			}
		})
	}
}

type stockClients struct{ *lab.Cluster }

func (c stockClients) goRedis(t *testing.T) {
	const trains = 15
	for _, protocol := range []int{2, 3} {
		t.Run(fmt.Sprint("RESP", protocol), func(t *testing.T) {
			store := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.Addrs()[:1], Protocol: protocol,
				TLSConfig: c.Login.TLS, Username: c.Login.Username, Password: c.Login.Password})
			defer store.Close()
			doTheJob(t, trains, func(words []string) string {
				var args []any
				for _, word := range words {
					args = append(args, word)
				}
				return printed(store.Do(t.Context(), args...).Result())
			})

			// It must see every leader as a master, or a scan would skip some.
			var sold atomic.Int64
			e2e.NoError(t, store.ForEachMaster(t.Context(), func(ctx context.Context, node *redis.Client) error {
				keys := node.Scan(ctx, 0, "{"+t.Name()+":*", 5).Iterator()
				for range keys.Vals(ctx) {
					sold.Add(1)
				}
				return keys.Err()
			}))
			if sold.Load() != trains*seatsSoldInTheJob {
				t.Errorf("a scan found %d seats", sold.Load())
			}

			_, err := store.TxPipelined(t.Context(), func(p redis.Pipeliner) error { return p.Set(t.Context(), "whole", "done", 0).Err() })
			e2e.NoError(t, err)
			e2e.NoError(t, store.GetDel(t.Context(), "whole").Err())
		})
	}
}

func (c stockClients) rueidis(t *testing.T) {
	store, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: c.Addrs()[:1], DisableCache: true,
		TLSConfig: c.Login.TLS, Username: c.Login.Username, Password: c.Login.Password})
	e2e.NoError(t, err)
	defer store.Close()
	doTheJob(t, 15, func(args []string) string {
		key := 1
		for args[key][0] != '{' {
			key++
		}
		command := store.B().Arbitrary(args[:key]...).Keys(args[key]).Args(args[key+1:]...).Build()
		return printed(store.Do(t.Context(), command).ToAny())
	})
}

func (c stockClients) redisCLI(t *testing.T) {
	e2e.RequireTool(t, "redis-cli")
	_, port, _ := net.SplitHostPort(c.Nodes[0].Addr)
	flags, env := []string{"-c", "-p", port, "--csv"}, os.Environ()
	if c.Login.TLS != nil {
		flags = append(flags, "--tls", "--cacert", filepath.Join(c.Credentials.LoginDir("admin"), "ca.crt"), "--user", c.Login.Username)
		env = append(env, "REDISCLI_AUTH="+c.Login.Password)
	}
	doTheJob(t, 4, func(args []string) string {
		cmd := exec.CommandContext(t.Context(), "redis-cli", append(flags, args...)...)
		cmd.Env = env
		out, err := cmd.CombinedOutput()
		reply := strings.NewReplacer(`"`, "", ",", " ", "NULL", "nil", "\n", "").Replace(string(out))
		if args[0] == "MGET" {
			reply = "[" + reply + "]"
		}
		return printed(reply, err)
	})
}

func (c stockClients) redisBenchmark(t *testing.T) {
	e2e.RequireTool(t, "redis-benchmark")
	_, port, _ := net.SplitHostPort(c.Nodes[0].Addr)
	out, err := exec.CommandContext(t.Context(), "redis-benchmark", "--cluster", "-p", port, "-n", "2000", "-r", "1000", "-q",
		"-t", "ping,set,get,incr,mset").CombinedOutput()
	if err != nil || strings.Count(string(out), "requests per second") != 6 || strings.Contains(string(out), "Error") {
		t.Errorf("%v: %s", err, out)
	}
}
