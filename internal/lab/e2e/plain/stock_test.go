package plain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// Each buyer has a counter of its own, and all contend for the seat of the moment. In each round a buyer pipelines
//
//	SET seat who NX, GET who, INCR who, INCR who, GET who
//
// and prints a line: who, the milliseconds that it took, the seat, and the five replies. An error is "-" and its code.
func TestStockClientsWithDefaultSettingsGetRightAnswersWhileNodesFail(t *testing.T) {
	if _, err := os.Stat("testdata/node_modules"); err != nil {
		e2e.Missing(t, fmt.Errorf("%w; run npm install in testdata", err))
	}
	if err := exec.Command("/usr/bin/python3", "-c", "import redis").Run(); err != nil {
		e2e.Missing(t, fmt.Errorf("redis-py: %w", err))
	}
	c := e2e.StartSteadyCluster(t, lab.Config{Groups: 10, MustBeNamed: true, Prepare: e2e.WithFaults})
	proxy := startProxy(t, c)
	url := c.URL(proxy.Addr)
	libraries := map[string]func() string{
		"go-redis":   startGoRedis(t, url),
		"ioredis":    e2e.StartProgram(t, "node", "testdata/buyers.mjs", "ioredis", url),
		"node-redis": e2e.StartProgram(t, "node", "testdata/buyers.mjs", "node-redis", url),
		"redis-py":   e2e.StartProgram(t, "/usr/bin/python3", "testdata/buyers.py", url),
	}
	failEachNode(t, c)

	printed := map[string]string{}
	for name, stop := range libraries {
		printed[name] = stop()
	}
	s := connect(t, resp.Dialer(c.Login), proxy.Addr)
	for name, lines := range printed {
		rounds := parseRounds(t, lines)
		checkCounters(t, rounds)
		checkSeats(s, rounds)
		checkService(t, name, rounds)
	}
}

func failEachNode(t *testing.T, c *lab.Cluster) {
	faults := []func(*lab.Node) (undo func()){
		func(n *lab.Node) func() { n.Kill(); return func() { e2e.NoError(t, n.Start()) } },
		func(n *lab.Node) func() { n.Pause(); return n.Resume },
		func(n *lab.Node) func() { return isolate(t, c, n) },
	}
	for i := range 2 * len(faults) {
		time.Sleep(time.Second)
		undo := faults[i%len(faults)](c.Nodes[i%len(c.Nodes)])
		time.Sleep(timeoutMin + 500*time.Millisecond)
		undo()
		e2e.NoError(t, c.WaitServing(t.Context()))
	}
}

type round struct {
	who, seat, booked string
	took              time.Duration
	counted           []string // These are the replies about the counter.
	line              string
}

func parseRounds(t *testing.T, lines string) (rounds []round) {
	for line := range strings.Lines(lines) {
		f := strings.Fields(line)
		if len(f) != 8 {
			t.Fatalf("a buyer printed %q", line)
		}
		took, err := time.ParseDuration(f[1] + "ms")
		e2e.NoError(t, err)
		rounds = append(rounds, round{f[0], f[2], f[3], took, f[4:], line})
	}
	return rounds
}

// checkCounters finds an increment that was doubled, lost or out of order. Only one that was UNCERTAIN may add to a later reply.
func checkCounters(t *testing.T, rounds []round) {
	value, uncertain := map[string]int{}, map[string]int{}
	for _, r := range rounds {
		for i, reply := range r.counted {
			adds := []int{0, 1, 1, 0}[i]
			if reply == "-UNCERTAIN" {
				uncertain[r.who] += adds
			}
			if reply[0] == '-' {
				continue
			}
			n, _ := strconv.Atoi(reply) // A counter that is nil is 0.
			extra := n - value[r.who] - adds
			if extra < 0 || extra > uncertain[r.who] {
				t.Fatalf("after %d, with %d increments uncertain: %s", value[r.who], uncertain[r.who], r.line)
			}
			value[r.who], uncertain[r.who] = n, uncertain[r.who]-extra
		}
	}
}

// checkSeats finds a buyer who has a seat but was told otherwise, or who was told OK and has not got it.
func checkSeats(s session, rounds []round) {
	var reads []string
	mayHave := map[[2]string]bool{}
	for _, r := range rounds {
		reads = append(reads, "GET "+r.seat)
		if r.booked == "OK" || r.booked == "-UNCERTAIN" {
			mayHave[[2]string{r.seat, r.who}] = true
		}
	}
	for i, owner := range s.pipeline(reads...) {
		r := rounds[i]
		untold := owner == r.who && !mayHave[[2]string{r.seat, r.who}]
		if untold || r.booked == "OK" && owner != r.who || r.booked == "nil" && owner == "nil" || owner[0] == '-' {
			s.t.Fatalf("the seat's owner is %s, after: %s", owner, r.line)
		}
	}
}

// checkService requires that one failed node at a time costs no buyer an error, or as long as a timeout.
func checkService(t *testing.T, library string, rounds []round) {
	var longest time.Duration
	for _, r := range rounds {
		longest = max(longest, r.took)
		if strings.Contains(r.line, " -") {
			t.Errorf("a buyer got an error: %s", r.line)
		}
	}
	t.Logf("%s: %d rounds, of which the longest took %v", library, len(rounds), longest)
	if len(rounds) < 1000 || longest > timeoutMin {
		t.Fail()
	}
}

func startGoRedis(t *testing.T, url string) (stop func() string) {
	options, err := redis.ParseURL(url)
	e2e.NoError(t, err)
	store := redis.NewClient(options)
	running, end := context.WithCancel(t.Context())
	var buyers sync.WaitGroup
	printed := make([][]byte, 8)
	for i := range printed {
		buyers.Go(func() {
			for running.Err() == nil {
				printed[i] = append(printed[i], goRedisRound(t.Context(), store, fmt.Sprint("go-redis:", i))...)
			}
		})
	}
	return func() string {
		end()
		buyers.Wait()
		e2e.NoError(t, store.Close())
		return string(bytes.Join(printed, nil))
	}
}

func goRedisRound(ctx context.Context, store *redis.Client, who string) (line string) {
	began, pipe := time.Now(), store.Pipeline()
	seat := fmt.Sprint("seat:", began.UnixMilli()/2)
	var asked []*redis.Cmd
	for _, args := range [][]any{{"SET", seat, who, "NX"}, {"GET", who}, {"INCR", who}, {"INCR", who}, {"GET", who}} {
		asked = append(asked, pipe.Do(ctx, args...))
	}
	_, _ = pipe.Exec(ctx) // Each command has its own error.
	line = fmt.Sprint(who, " ", time.Since(began).Milliseconds(), " ", seat)
	for _, cmd := range asked {
		switch value, err := cmd.Result(); {
		case errors.Is(err, redis.Nil):
			line += " nil"
		case err != nil:
			line += " -" + strings.Fields(err.Error())[0]
		default:
			line += fmt.Sprint(" ", value)
		}
	}
	return line + "\n"
}
