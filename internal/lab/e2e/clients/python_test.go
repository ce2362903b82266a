package clients

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// No node can keep redis-py from sending again what has run, so the example's settings must.
func TestThePythonExampleRepeatsNoWriteThatHasRun(t *testing.T) {
	t.Parallel()
	const pipeline = `
import runpy, sys
sys.argv.pop(0)
pipe = runpy.run_path(sys.argv[0])["connect"]().pipeline()
try:
    pipe.incr("ran").incr("refused").execute()
except Exception:
    pass`
	argv := pythonExample(t)
	for _, refusal := range []string{"LOADING", "CLUSTERDOWN"} {
		addr, ran := refusingOnce(t, refusal+" not now")
		if out, err := exec.CommandContext(t.Context(), argv[0], "-c", pipeline, argv[1], addr).CombinedOutput(); err != nil || ran() != 1 {
			t.Errorf("after %s, the write had run %d times: %v\n%s", refusal, ran(), err, out)
		}
	}
}

// refusingOnce stands in for a node that runs each increment of "ran", and turns the first of "refused" away.
func refusingOnce(t *testing.T, refusal string) (addr string, ran func() int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	e2e.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var mu sync.Mutex
	counts := map[string]int{}
	reply := func(args []resp.Value) string {
		mu.Lock()
		defer mu.Unlock()
		switch strings.ToUpper(args[0].Text) {
		case "INFO":
			return "$17\r\ncluster_enabled:1\r\n"
		case "CLUSTER":
			return fmt.Sprintf("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n+127.0.0.1\r\n:%d\r\n", listener.Addr().(*net.TCPAddr).Port)
		case "COMMAND":
			return "*1\r\n*6\r\n+incrby\r\n:3\r\n*1\r\n+write\r\n:1\r\n:1\r\n:1\r\n"
		}
		if counts[args[1].Text]++; args[1].Text == "refused" && counts["refused"] == 1 {
			return "-" + refusal + "\r\n"
		}
		return ":1\r\n"
	}
	serve(listener, reply)
	return listener.Addr().String(), func() int {
		mu.Lock()
		defer mu.Unlock()
		return counts["ran"]
	}
}

func serve(listener net.Listener, reply func(args []resp.Value) string) {
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func(conn net.Conn) {
				defer conn.Close()
				commands := resp.NewReader(conn)
				for command, err := commands.Read(); err == nil; command, err = commands.Read() {
					fmt.Fprint(conn, reply(command.Items))
				}
			}(conn)
		}
	}()
}
