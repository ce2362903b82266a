package queues

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// None of these libraries is told anything but a URL, and each has a database of its own.
func TestLibrariesWithNoClusterModeRunEveryJobThroughAKilledLeader(t *testing.T) {
	t.Parallel()
	e2e.RequireTool(t, "sidekiq")
	if err := exec.Command("/usr/bin/python3", "-c", "import celery, rq").Run(); err != nil {
		e2e.Missing(t, fmt.Errorf("python3-celery and python3-rq: %w", err))
	}
	if _, err := os.Stat("testdata/node_modules"); err != nil {
		e2e.Missing(t, fmt.Errorf("%w; run npm install in testdata", err))
	}
	s := startSite(t)
	libraries := []struct {
		name, program, count string
		store                *redis.Client
		stop                 func() string
	}{
		{name: "Sidekiq", program: "ruby testdata/jobs.rb", count: "SCARD ran"},
		{name: "Celery", program: "/usr/bin/python3 -B testdata/jobs.py celery", count: "SCARD ran"},
		{name: "RQ", program: "/usr/bin/python3 -B testdata/jobs.py rq", count: "SCARD ran"},
		{name: "BullMQ", program: "node testdata/jobs.mjs database $REDIS_URL", count: "ZCARD bull:database:completed"},
	}
	for i := range libraries {
		l, url := &libraries[i], fmt.Sprintf("redis://%s/%d", s.proxy.Addr, i+1)
		l.stop = e2e.StartProgram(t, strings.Fields("env REDIS_URL="+url+" "+strings.Replace(l.program, "$REDIS_URL", url, 1))...)
		l.store = redis.NewClient(&redis.Options{Addr: s.proxy.Addr, DB: i + 1})
		defer l.store.Close()
	}
	awaitJobs := func() {
		for _, l := range libraries {
			command, key, _ := strings.Cut(l.count, " ")
			wanted := -1
			e2e.Eventually(t, func() error {
				ran, err := l.store.Do(t.Context(), command, key).Int()
				if err == nil && wanted < 0 {
					wanted = ran + 10
				}
				if err == nil && ran < wanted {
					err = fmt.Errorf("%s has run only %d jobs of %d", l.name, ran, wanted)
				}
				return err
			})
		}
	}
	awaitJobs()
	heal := faults["killed"](s, s.leader())
	awaitJobs()
	heal()
	awaitJobs()
	for _, l := range libraries {
		report := l.stop()
		t.Log(l.name, report)
		if !strings.Contains(report, "and 0 never ran") {
			t.Fail()
		}
	}
}
