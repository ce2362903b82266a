package clients

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

var examples = []struct {
	name string
	argv func(*testing.T) []string
}{
	{"go", buildExample("go")},
	{"go-redis", buildExample("go-redis")},
	{"ioredis", nodeExample},
	{"redis-py", pythonExample},
}

func TestExamplesNameTheirCluster(t *testing.T) {
	t.Parallel()
	for _, example := range examples {
		t.Run(example.name, func(t *testing.T) {
			argv := example.argv(t)
			c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 3, MustBeNamed: true})
			argv = append([]string{"env", "REDISCLI_AUTH=" + c.Login.Password}, argv...)
			startClerk(t, append(argv, c.Addrs()...)).book(t, 2, 30*time.Second)
		})
	}
}

// Each example books seats without a break while its leader is killed, and the next one paused.
// It numbers them with a counter, so a write that was applied twice leaves a gap.
func TestExamplesBookEachSeatOnceThroughFailovers(t *testing.T) {
	t.Parallel()
	for _, example := range examples {
		t.Run(example.name, func(t *testing.T) {
			argv := example.argv(t)
			c := e2e.StartCluster(t, lab.Config{Groups: 10})
			clerk := startClerk(t, append(argv, c.Addrs()...))
			clerk.book(t, 20, 30*time.Second) // an interpreter may be slow to start

			leader := e2e.LeaderOf(t, c, "{train:12}")
			clerk.bookThrough(t, "killed", leader.Kill)
			e2e.NoError(t, leader.Start())
			e2e.NoError(t, c.WaitServing(t.Context()))
			clerk.bookThrough(t, "paused", e2e.LeaderOf(t, c, "{train:12}").Pause)

			c.Each((*lab.Node).Resume)
			store, err := client.Dial(t.Context(), client.Options{Addrs: c.Addrs()})
			e2e.NoError(t, err)
			defer store.Close()
			for number := 1; number <= clerk.booked; number++ {
				e2e.WantSeats(t, store, booking.Sold, passenger(number), fmt.Sprint("{train:12}:seat:", number))
			}
		})
	}
}

// A reader types the README's commands, and then runs an example on the same cluster.
func TestExamplesRunAfterTheReadmesCommands(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile("../../../../README.md")
	e2e.NoError(t, err)
	typed := regexp.MustCompile(`(?m)^\$ redis-cli -c -p 7001 (.*)\n(.*)$`).FindAllStringSubmatch(string(readme), -1)
	for _, example := range examples {
		t.Run(example.name, func(t *testing.T) {
			e2e.RequireTool(t, "redis-cli")
			argv := example.argv(t)
			c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
			for _, line := range typed {
				args := append([]string{"--no-raw", "-c", "-u", "redis://" + c.Addrs()[0]}, strings.Fields(line[1])...)
				if out, err := exec.Command("redis-cli", args...).CombinedOutput(); string(out) != line[2]+"\n" {
					t.Fatalf("%s gave %q (%v), and the README says %q", line[1], out, err, line[2])
				}
			}
			cmd := exec.CommandContext(t.Context(), argv[0], append(argv[1:], c.Addrs()...)...)
			cmd.Stdin = strings.NewReader("cat\ndan\neve\nfay\n")
			if out, err := cmd.CombinedOutput(); err != nil || !strings.HasSuffix(string(out), "eve has seat 3\nfay has seat 5\n") {
				t.Fatalf("%v:\n%s", err, out)
			}
			e2e.WantSeats(t, e2e.DialStore(t, c, client.Options{}), booking.Sold, "ann", "{train:12}:seat:4")
		})
	}
}

func buildExample(name string) func(*testing.T) []string {
	return func(t *testing.T) []string {
		path := filepath.Join(t.TempDir(), name)
		if out, err := exec.Command("go", "build", "-o", path, "../../../../examples/"+name).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return []string{path}
	}
}

func nodeExample(t *testing.T) []string {
	e2e.RequireTool(t, "node")
	if _, err := os.Stat("../../../../examples/ioredis/node_modules"); err != nil {
		e2e.Missing(t, fmt.Errorf("run npm install in examples/ioredis: %w", err))
	}
	return []string{"node", "../../../../examples/ioredis/book.mjs"}
}

func pythonExample(t *testing.T) []string {
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.Command(python, "-c", "import redis.cluster").Run() == nil {
			return []string{python, "../../../../examples/redis-py/book.py"}
		}
	}
	e2e.Missing(t, fmt.Errorf("no python3 has the package redis"))
	return nil
}

// A clerk is a running example.
type clerk struct {
	names   io.Writer
	answers chan string
	booked  int
}

func passenger(number int) string { return fmt.Sprint("passenger-", number) }

func startClerk(t *testing.T, argv []string) *clerk {
	ctx, cancel := context.WithCancel(t.Context())
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Stderr = t.Output()
	names, err := cmd.StdinPipe()
	e2e.NoError(t, err)
	out, err := cmd.StdoutPipe()
	e2e.NoError(t, err)
	e2e.NoError(t, cmd.Start())
	t.Cleanup(func() {
		cancel()
		_ = cmd.Wait() // it was killed
	})
	c := &clerk{names: names, answers: make(chan string, 1)}
	go func() {
		defer close(c.answers)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			c.answers <- lines.Text()
		}
	}()
	return c
}

// book books seats one after another, each within the limit, and returns the longest that one took.
func (c *clerk) book(t *testing.T, seats int, limit time.Duration) (longest time.Duration) {
	t.Helper()
	for range seats {
		c.booked++
		asked := time.Now()
		fmt.Fprintln(c.names, passenger(c.booked))
		select {
		case got := <-c.answers:
			if want := fmt.Sprint(passenger(c.booked), " has seat ", c.booked); got != want {
				t.Fatalf("it said %q, want %q", got, want)
			}
		case <-time.After(limit):
			t.Fatalf("seat %d was not booked within %v", c.booked, limit)
		}
		longest = max(longest, time.Since(asked))
	}
	return longest
}

// bookThrough has the fault strike in the middle of a booking, and goes on for some seats after it.
func (c *clerk) bookThrough(t *testing.T, what string, fault func()) {
	t.Helper()
	struck := make(chan struct{})
	time.AfterFunc(50*time.Millisecond, func() {
		fault()
		close(struck)
	})
	var longest time.Duration
	for {
		select {
		case <-struck:
			t.Logf("leader %s: the slowest booking took %v", what, max(longest, c.book(t, 20, 5*time.Second)).Round(time.Millisecond))
			return
		default:
			longest = max(longest, c.book(t, 1, 5*time.Second))
		}
	}
}
