package queues

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func requirePythonQueues(t *testing.T) {
	if err := exec.Command("/usr/bin/python3", "-c", "import celery, rq").Run(); err != nil {
		e2e.Missing(t, fmt.Errorf("python3-celery and python3-rq: %w", err))
	}
}

// awaitTenJobs waits until a command that counts a library's jobs gives that many more.
func awaitTenJobs(t *testing.T, store *redis.Client, library, count string) {
	t.Helper()
	command, key, _ := strings.Cut(count, " ")
	wanted := -1
	e2e.Eventually(t, func() error {
		ran, err := store.Do(t.Context(), command, key).Int()
		if err == nil && wanted < 0 {
			wanted = ran + 10
		}
		if err == nil && ran < wanted {
			err = fmt.Errorf("%s has run only %d jobs of %d", library, ran, wanted)
		}
		return err
	})
}

// None of these libraries is told anything but a URL. No worker is started again, so one that exits stops its jobs.
func TestLibrariesWithNoClusterModeLoseNoJobAndNoWorker(t *testing.T) {
	t.Parallel()
	e2e.RequireTool(t, "sidekiq")
	requirePythonQueues(t)
	if _, err := os.Stat("testdata/node_modules/redis"); err != nil {
		e2e.Missing(t, fmt.Errorf("%w; run npm install in testdata", err))
	}
	s, eased := startSite(t), filepath.Join(t.TempDir(), "eased")
	libraries := []struct {
		name, program, count string
		database             int
		store                *redis.Client
		stop                 func() string
	}{
		{name: "Celery", database: 2, program: "/usr/bin/python3 -B testdata/jobs.py celery", count: "SCARD ran"},
		{name: "Sidekiq", database: 1, program: "ruby testdata/jobs.rb", count: "SCARD ran"},
		{name: "RQ", database: 3, program: "/usr/bin/python3 -B testdata/jobs.py rq", count: "SCARD ran"},
		{name: "BullMQ on ioredis", database: 4, program: "node testdata/jobs.mjs database $REDIS_URL", count: "ZCARD bull:database:completed"},
		{name: "BullMQ on node-redis", database: 5, program: "node testdata/jobs.mjs database $REDIS_URL node-redis", count: "ZCARD bull:database:completed"},
		{name: "BullMQ on node-redis, under a tag", program: "node testdata/jobs.mjs plain $REDIS_URL node-redis", count: "ZCARD {q}:plain:completed"},
	}
	for i := range libraries {
		l, url := &libraries[i], fmt.Sprintf("redis://%s/%d", s.proxy.Addr, libraries[i].database)
		l.stop = e2e.StartProgram(t, strings.Fields("env EASED="+eased+" REDIS_URL="+url+" "+strings.Replace(l.program, "$REDIS_URL", url, 1))...)
		l.store = redis.NewClient(&redis.Options{Addr: s.proxy.Addr, DB: l.database})
		defer l.store.Close()
	}
	awaitJobs := func() {
		for _, l := range libraries {
			awaitTenJobs(t, l.store, l.name, l.count)
		}
	}
	awaitJobs()
	heal := faults["killed"](s, s.leader())
	awaitJobs()
	heal()
	awaitJobs()
	e2e.NoError(t, os.WriteFile(eased, nil, 0o600)) // Only from now on may the programs hold jobs back, or try a call again.
	for _, spared := range s.Nodes {
		others := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *lab.Node) bool { return n == spared })
		others[0].Pause()
		others[1].Pause()
		time.Sleep(3 * time.Second)
		others[0].Resume()
		others[1].Resume()
		awaitJobs()
	}
	for _, n := range s.Nodes {
		faults["stopped"](s, n)()
		e2e.NoError(t, s.WaitServing(t.Context()))
		awaitJobs()
	}
	finish := func(name string, stop func() string) {
		report := stop()
		t.Log(name, report)
		if !strings.Contains(report, "and 0 never ran") {
			t.Fail()
		}
	}
	// A busy worker of Celery 5.2 often takes no more jobs after any lost connection, on Valkey too, so it is spared the last fault.
	finish(libraries[0].name, libraries[0].stop)
	libraries = libraries[1:]
	s.proxy.Stop()
	e2e.NoError(t, s.proxy.Start())
	awaitJobs()
	for _, l := range libraries {
		finish(l.name, l.stop)
	}
}

// B1820. RQ's worker exits, with its job, if it loses its server in the middle of one.
func TestABusyWorkerAtAPlainAddressOutlastsARestartOfItsNode(t *testing.T) {
	t.Parallel()
	requirePythonQueues(t)
	s, eased := startSite(t), filepath.Join(t.TempDir(), "eased")
	e2e.NoError(t, os.WriteFile(eased, nil, 0o600))
	node, store := s.Nodes[0], redis.NewClient(&redis.Options{Addr: s.proxy.Addr, DB: 1})
	defer store.Close()
	stop := e2e.StartProgram(t, "env", "EASED="+eased, "REDIS_URL=redis://"+node.Plain+"/1", "/usr/bin/python3", "-B", "testdata/jobs.py", "rq")
	for range 2 {
		awaitTenJobs(t, store, "RQ", "SCARD ran")
		faults["stopped"](s, node)()
	}
	awaitTenJobs(t, store, "RQ", "SCARD ran")
	if report := stop(); !strings.Contains(report, "and 0 never ran") {
		t.Error(report)
	}
}
