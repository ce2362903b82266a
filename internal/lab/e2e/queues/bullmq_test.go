package queues

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/e2e"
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
