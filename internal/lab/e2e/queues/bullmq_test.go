package queues

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestBullMQRunsEveryJobThroughAKilledLeader(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("testdata/node_modules"); err != nil {
		e2e.Missing(t, fmt.Errorf("%w; run npm install in testdata", err))
	}
	s := startSite(t)
	programs := map[string]func() string{}
	for mode, addr := range map[string]string{"cluster": strings.Join(s.Addrs(), ","), "plain": s.proxy.Addr} {
		programs[mode] = e2e.StartProgram(t, "node", "testdata/jobs.mjs", mode, addr)
	}
	awaitJobs := func() {
		for mode := range programs {
			completed := func() int64 { return e2e.AskLeader(t, s.Cluster, "ZCARD", "{q}:"+mode+":completed").Int }
			before := completed()
			e2e.Eventually(t, func() error {
				if n := completed() - before; n < 200 {
					return fmt.Errorf("%s has completed only %d more jobs", mode, n)
				}
				return nil
			})
		}
	}
	awaitJobs()
	heal := faults["killed"](s, s.leader())
	awaitJobs()
	heal()
	time.Sleep(time.Second)
	awaitJobs()
	for mode, stop := range programs {
		report := stop()
		t.Log(mode, report)
		if !strings.Contains(report, "and 0 never ran") {
			t.Fail()
		}
	}
}

// If ioredis reads that a cluster has failed while it reconnects, its connect() never returns, and a BullMQ worker stops for good (B1440).
func TestNoNodeCallsItsClusterFailedDuringAFailover(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	leader := s.leader()
	follower := s.Nodes[slices.IndexFunc(s.Nodes, func(n *lab.Node) bool { return n != leader })]
	awaitInfo := func(line string) (text string) {
		e2e.Eventually(t, func() error {
			info, err := e2e.AskNode(t, follower.Addr, "CLUSTER", "INFO")
			if text = info.Text; !strings.Contains(text, line+"\r\n") {
				return fmt.Errorf("the follower says %q (%v)", text, err)
			}
			return nil
		})
		return text
	}
	awaitInfo("cluster_state:ok")
	for _, n := range s.Nodes { // With both gone, the election cannot end between two questions.
		if n != follower {
			n.Kill()
		}
	}
	if text := awaitInfo("cluster_slots_ok:0"); !strings.Contains(text, "cluster_state:ok") {
		t.Fatalf("a follower that has just lost its leader says %q", text)
	}
}

// ioredis hangs if a node gives it the slots, and then says that the cluster has failed. If the first is refused, it tries another node (B1450).
func TestANodeThatIsCutOffStopsNoWorker(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("testdata/node_modules"); err != nil {
		e2e.Missing(t, fmt.Errorf("%w; run npm install in testdata", err))
	}
	s := startSite(t)
	alone := s.leader()
	e2e.NoError(t, e2e.Attempt(t.Context(), resp.Dialer{}, alone.Addr, "CLUSTER", "SLOTS"))
	faults["cut off"](s, alone)
	s.ask("SET {q}k served")
	e2e.Eventually(t, func() error {
		if info, err := e2e.AskNode(t, alone.Addr, "CLUSTER", "INFO"); !strings.Contains(info.Text, "cluster_state:fail") {
			return fmt.Errorf("it still says %q (%v)", info.Text, err)
		}
		return nil
	})
	if report := e2e.StartProgram(t, "node", "testdata/connect.mjs", strings.Join(s.Addrs(), ","))(); report != "30 of 30 connected\n" {
		t.Fatal(report)
	}
}
