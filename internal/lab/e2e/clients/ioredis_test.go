package clients

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

const pipelined = 50

// No node can keep ioredis from resending a pipeline piece by piece to random nodes, so the example must.
func TestTheNodeExampleKeepsAPipelinesOrder(t *testing.T) {
	t.Parallel()
	const script = `
import { Store, settings } from "./store.mjs";
const [addr, length, auto] = process.argv.slice(1);
// A resend after a timeout is another matter, and this machine may be busy.
const patient = { redisOptions: { protocol: 2, connectTimeout: 60000 }, slotsRefreshTimeout: 60000 };
const store = new Store([addr], { ...settings, ...patient, enableAutoPipelining: auto === "true" });
await store.get("k");
const commands = Array(+length).fill(["incr", "k"]);
const send = () => auto === "true"
  ? Promise.all(commands.map(() => store.incr("k").catch(() => null)))
  : store.pipeline(commands).exec().then((replies) => replies.map(([, value]) => value));
let values = [];
for (let tries = 0; tries < 3 && !values.some(Boolean); tries++) values = await send();
console.log(values.join(" "));
process.exit();`
	argv := nodeExample(t)
	var want []string
	for i := range pipelined {
		want = append(want, fmt.Sprint(i+1))
	}
	for _, refusals := range [][]string{{"TRYAGAIN not now"}, {"TRYAGAIN"}, {"CLUSTERDOWN not now"}, {"LOADING not now"}, {"MOVED", "CLUSTERDOWN not now"}} {
		for _, auto := range []bool{false, true} {
			cmd := exec.CommandContext(t.Context(), argv[0], "--input-type=module", "-e", script, refusingPipelines(t, refusals), fmt.Sprint(pipelined), fmt.Sprint(auto))
			cmd.Dir, cmd.Stderr = filepath.Dir(argv[1]), t.Output()
			if out, err := cmd.Output(); err != nil || strings.TrimSpace(string(out)) != strings.Join(want, " ") {
				t.Errorf("after %q, with automatic pipelines %v, the increments returned %s(%v)", refusals, auto, out, err)
			}
		}
	}
}

func TestTheNodeExamplesTokensFollowAClockThatIsSetBack(t *testing.T) {
	t.Parallel()
	argv := nodeExample(t)
	cmd := exec.CommandContext(t.Context(), argv[0], "--input-type=module", "-e", `
import { newToken } from "./store.mjs";
newToken();
Date.now = () => 0x5678;
console.log(newToken());`)
	cmd.Dir, cmd.Stderr = filepath.Dir(argv[1]), t.Output()
	if out, err := cmd.Output(); err != nil || !strings.HasPrefix(string(out), "00000000-5678-7") {
		t.Errorf("the token is %s(%v)", out, err)
	}
}

// Its clock runs backwards, so by that its ten seconds would never end.
func TestTheNodeExampleGivesUpWhateverItsClockDoes(t *testing.T) {
	t.Parallel()
	argv := nodeExample(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	e2e.NoError(t, err)
	defer listener.Close()
	serve(listener, func(args []resp.Value) string {
		switch strings.ToUpper(args[0].Text) {
		case "ONCE":
			return "-ERR this token is over 30 s ahead\r\n"
		case "HELLO":
			return "-NOPROTO\r\n"
		case "CLUSTER":
			if strings.EqualFold(args[1].Text, "SLOTS") {
				return fmt.Sprintf("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n+127.0.0.1\r\n:%d\r\n", listener.Addr().(*net.TCPAddr).Port)
			}
		}
		return "+OK\r\n"
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, argv[0], "--import", "data:text/javascript,let now = Date.now(); Date.now = () => now--", argv[1], listener.Addr().String())
	cmd.Stdin = strings.NewReader("ann\n")
	start := time.Now()
	if out, err := cmd.CombinedOutput(); err == nil || ctx.Err() != nil || time.Since(start) < 10*time.Second {
		t.Errorf("after %v: %v: %.500s", time.Since(start), err, out)
	}
}

// refusingPipelines stands in for two nodes. Whichever leads the key turns one pipeline away with each refusal, and
// then counts. With a MOVED, it hands the key to the other.
func refusingPipelines(t *testing.T, refusals []string) (addr string) {
	const slot = 7629 // of "k"
	var listeners [2]net.Listener
	for i := range listeners {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		e2e.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		listeners[i] = listener
	}
	leads := func(node, first, last int) string {
		return fmt.Sprintf("*3\r\n:%d\r\n:%d\r\n*2\r\n+127.0.0.1\r\n:%d\r\n", first, last, listeners[node].Addr().(*net.TCPAddr).Port)
	}
	moved := func(node int) string { return fmt.Sprintf("-MOVED %d %s\r\n", slot, listeners[node].Addr()) }
	var mu sync.Mutex
	var leader, taken int
	for self, listener := range listeners {
		serve(listener, func(args []resp.Value) string {
			mu.Lock()
			defer mu.Unlock()
			switch name := strings.ToUpper(args[0].Text); {
			case name == "CLUSTER" && strings.EqualFold(args[1].Text, "SLOTS"):
				return "*3\r\n" + leads(0, 0, 0) + leads(1, 1, 1) + leads(leader, 2, 16383)
			case name != "INCR":
				return "+OK\r\n"
			case self != leader:
				return moved(leader)
			}
			round := taken / pipelined
			if taken++; round >= len(refusals) {
				return fmt.Sprintf(":%d\r\n", taken-len(refusals)*pipelined)
			} else if refusals[round] != "MOVED" {
				return "-" + refusals[round] + "\r\n"
			}
			if taken%pipelined == 0 {
				leader = 1 - self
			}
			return moved(1 - self)
		})
	}
	return listeners[0].Addr().String()
}
