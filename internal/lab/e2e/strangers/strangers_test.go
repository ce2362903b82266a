package strangers

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/hostile"
	"github.com/harrowgate/tappet/internal/resp"
)

const floodVariable = "TAPPET_TEST_FLOOD"

// A flood runs in a copy of this program, until its input ends. Here, it would slow the honest clients down by itself.
func init() {
	words := strings.Fields(os.Getenv(floodVariable))
	if len(words) == 0 {
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	flood := hostile.Floods[slices.IndexFunc(hostile.Floods, func(f hostile.Flood) bool { return f.Name == words[0] })]
	if err := flood.Run(ctx, placement.Addrs{Client: words[1], Peer: words[2], HTTP: words[3]}, words[4] == "true"); err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

func startFlood(t testing.TB, flood hostile.Flood, n *lab.Node, secure bool) (stop func()) {
	child := exec.Command(os.Args[0])
	child.Env = []string{fmt.Sprintln(floodVariable+"="+flood.Name, n.Addr, n.Peer, n.HTTP, secure), "GOMAXPROCS=2"}
	child.Stderr = os.Stderr
	input, err := child.StdinPipe()
	e2e.NoError(t, err)
	e2e.NoError(t, child.Start())
	return func() {
		input.Close()
		if err := child.Wait(); err != nil {
			t.Error(err)
		}
	}
}

func TestStrangersTakeNoMemoryLeadershipOrMetrics(t *testing.T) {
	for _, secure := range []bool{true, false} {
		t.Run(fmt.Sprint("secure=", secure), func(t *testing.T) {
			c, withinBound := e2e.StartLimited(t, 8<<20, lab.Config{Nodes: 3, Groups: 30, Secure: secure})
			n := c.Nodes[0]
			for _, flood := range hostile.Floods {
				if !secure && flood.Port == hostile.ClientPort {
					continue // where there are no users, nobody is a stranger
				}
				t.Run(flood.Name, func(t *testing.T) {
					terms := sumOfTerms(t, c)
					defer startFlood(t, flood, n, secure)()
					for start := time.Now(); time.Since(start) < 2*time.Second; time.Sleep(100 * time.Millisecond) {
						for _, path := range []string{"/metrics", "/readyz"} {
							_, err := n.Fetch(t.Context(), path)
							e2e.NoError(t, err)
						}
						e2e.NoError(t, e2e.Attempt(t.Context(), resp.Dialer(c.Login), n.Addr, "PING"))
					}
					if elections := sumOfTerms(t, c) - terms; elections > 0 {
						t.Errorf("it caused %d elections", elections)
					}
				})
				withinBound(flood.Name)
			}
		})
	}
}

func TestANodeRejoinsThroughFloodsOfItsPeers(t *testing.T) {
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 3, Secure: true})
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	defer startFlood(t, hostile.PeerHandshakes, c.Nodes[0], true)()
	time.Sleep(time.Second) // for the flood to build up
	e2e.NoError(t, c.Nodes[1].Start())
	e2e.Eventually(t, func() error {
		_, err := c.Nodes[1].Fetch(t.Context(), "/readyz")
		return err
	})
}
