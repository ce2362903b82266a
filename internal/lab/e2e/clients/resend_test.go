package clients

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// These tests show that whatever a reader may copy gives the right answer when its client sends it twice.

func TestExamplesBookEachSeatOnceWhenRepliesAreLost(t *testing.T) {
	t.Parallel()
	const seats, writesPerSeat = 3, 3
	for _, example := range examples {
		t.Run(example.name, func(t *testing.T) {
			argv := example.argv(t)
			var relay replyLoser
			c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, Prepare: func(n *lab.Node) {
				e2e.SetFlag(n, "--advertise-client", relay.listen(t, n.Addr))
			}})
			startClerk(t, append(argv, c.Addrs()...)).book(t, seats, 30*time.Second)
			if lost := relay.lost.Load(); lost < seats*writesPerSeat {
				t.Errorf("only %d replies were lost", lost)
			}
			store := e2e.DialStore(t, c, client.Options{})
			for number := 1; number <= seats; number++ {
				e2e.WantSeats(t, store, booking.Sold, passenger(number), fmt.Sprint("{train:12}:seat:", number))
			}
		})
	}
}

// A replyLoser is a relay that lets each write take effect, and then breaks the connection. It answers only the repeat.
type replyLoser struct {
	unanswered sync.Map
	lost       atomic.Int64
}

func (r *replyLoser) listen(t *testing.T, nodeAddr string) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	e2e.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go r.relay(caller, nodeAddr)
		}
	}()
	return listener.Addr().String()
}

func (r *replyLoser) relay(caller net.Conn, nodeAddr string) {
	defer caller.Close()
	node, err := net.Dial("tcp", nodeAddr)
	if err != nil {
		return
	}
	defer node.Close()
	var reply strings.Builder
	commands, replies := resp.NewReader(caller), resp.NewReader(io.TeeReader(node, &reply))
	for {
		command, err := commands.Read()
		if err != nil {
			return
		}
		var args []string
		for _, arg := range command.Items {
			args = append(args, arg.Text)
		}
		node.Write(resp.AppendCommand(nil, args...))
		reply.Reset()
		if _, err := replies.Read(); err != nil || r.loses(args) {
			return
		}
		io.WriteString(caller, reply.String())
	}
}

func (r *replyLoser) loses(args []string) bool {
	if args[0] == "FIRST" { // the repeat comes without this and its ticket
		args = args[2:]
	}
	if !slices.Contains([]string{"ONCE", "SET", "MSETEX", "INCR"}, strings.ToUpper(args[0])) {
		return false
	}
	write := strings.Join(args, " ")
	if _, repeat := r.unanswered.LoadAndDelete(write); repeat {
		return false
	}
	r.unanswered.Store(write, nil)
	r.lost.Add(1)
	return true
}

// documented returns the matches of a pattern in one of the repository's files. There must be some.
func documented(t *testing.T, file, pattern string) [][]string {
	t.Helper()
	text, err := os.ReadFile("../../../../" + file)
	e2e.NoError(t, err)
	matches := regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1)
	if len(matches) == 0 {
		t.Fatalf("nothing in %s matches %s", file, pattern)
	}
	return matches
}

// The README says that a step has worked if it finds the value that it expected, or the one that it writes.
func TestTheReadmesCommandsMayBeResent(t *testing.T) {
	t.Parallel()
	e2e.RequireTool(t, "redis-cli")
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	send := func(args ...string) string {
		out, err := exec.Command("redis-cli", append([]string{"--no-raw", "-u", "redis://" + c.Addrs()[0]}, args...)...).Output()
		e2e.NoError(t, err)
		return strings.TrimSpace(string(out))
	}
	for _, line := range documented(t, "README.md", `(?m)^\$ redis-cli -c -p 7001 (.*)$`) {
		args := strings.Fields(line[1])
		first, repeat := send(args...), send(args...)
		foundItsOwn := args[0] == "SET" && repeat == fmt.Sprintf("%q", args[2])
		if repeat != first && !foundItsOwn {
			t.Errorf("%s gave %s, and its repeat %s", line[1], first, repeat)
		}
	}
}

func TestTheManualsTokenMayBePasted(t *testing.T) {
	t.Parallel()
	e2e.RequireTool(t, "redis-cli")
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	script := documented(t, "docs/commands.md", "(?s)```bash\n(ms=.*?)```")[0][1]
	out, err := exec.Command("bash", "-c", strings.ReplaceAll(script, "-p 7001", "-u redis://"+c.Addrs()[0])).CombinedOutput()
	if string(out) != "1\n1\n" {
		t.Errorf("got %q (%v)", out, err)
	}
}

// Every step of the manual's table goes twice, alone and in a pipeline. A client with no prefix looks at the seats.
func TestTheBookingStepsMayBeResentByIoredisWithAKeyPrefix(t *testing.T) {
	t.Parallel()
	const script = `
import assert from "node:assert/strict";
import { Redis } from "ioredis";
import { Store, newToken } from "./store.mjs";
const [addr, ...cells] = process.argv.slice(1);
const steps = Object.fromEntries(cells.map((cell) => cell.split("=")));
const seats = steps.Hold.includes(" b ") ? ["{t}a", "{t}b"] : ["{t}a"];
const observer = new Redis(addr), held = "held:ID:ann", sold = "sold:ID:ann";

for (const store of [new Store([addr], { keyPrefix: "prod:" }), new Redis(addr, { keyPrefix: "prod:" })]) {
  const alone = async (args) => [await store.call(...args), await store.call(...args)];
  const piped = async (args) => (await store.pipeline().call(...args).call(...args).exec()).map(([error, reply]) => error ?? reply);
  for (const twice of [alone, piped]) {
    for (const [step, value] of [["Hold", held], ["Release", null], ["Hold", held], ["Extend", held], ["Confirm", sold], ["Refund", null]]) {
      const args = steps[step].split(" ").map((word) => ({ a: "{t}a", b: "{t}b", TOKEN: newToken() })[word] ?? word);
      for (const reply of await twice(args)) assert(reply === "OK" || reply === 1, args + " gave " + reply);
      for (const seat of seats) assert.equal(await observer.get("prod:" + seat), value, "after " + args);
    }
  }
  assert.equal(await store.set("k", held, "NX"), "OK");
  assert.equal(await store.call("ONCE", "k", newToken(), "SET", "k", "held:ID2:bob", "NX"), null);
  assert.equal(await store.call("DELIFEQ", "k", held), 1);
  assert.equal(await store.call("once", Buffer.from("k"), newToken(), "incr", Buffer.from("k")), 1);
  assert.equal(await store.call("DELEX", "k", "IFEQ", "1"), 1);
}
process.exit();`
	argv := nodeExample(t)
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	rows := documented(t, "docs/commands.md", "(?m)^\\| (Hold|Extend|Confirm|Release|Refund) \\| `(.*)` \\| `(.*)` \\|$")
	for _, column := range []int{2, 3} { // one seat, and a party
		cmd := exec.CommandContext(t.Context(), argv[0], "--input-type=module", "-e", script, c.Addrs()[0])
		for _, row := range rows {
			cmd.Args = append(cmd.Args, row[1]+"="+row[column])
		}
		cmd.Dir = filepath.Dir(argv[1])
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v:\n%s", err, out)
		}
	}
}
