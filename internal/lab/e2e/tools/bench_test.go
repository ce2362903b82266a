package tools

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/bench"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// smallBench is a load that two cores can carry.
const smallBench = "bench --json --seats 5000 --rate 1000 --warmup 0s --duration 2s "

// runBench runs the small load, and returns the report and the exit status.
func runBench(t *testing.T, args string) (r bench.Result, report []byte, status int) {
	t.Helper()
	return runBenchWith(t, smallBench+args)
}

func runBenchWith(t *testing.T, args string) (r bench.Result, report []byte, status int) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), e2e.Binary, strings.Fields(args)...)
	var progress strings.Builder
	cmd.Stderr = &progress
	report, exit := cmd.Output()
	if err := json.Unmarshal(report, &r); err != nil {
		t.Errorf("%v\n%s", errors.Join(exit, err), &progress)
	}
	return r, report, cmd.ProcessState.ExitCode()
}

func wantSound(t *testing.T, r *bench.Result, status int) {
	t.Helper()
	if status != 0 || r.Verdict != check.Valid || r.Report.Failed() > 0 || r.Summary().Changed < 1.0/3 {
		t.Fatalf("exit status %d\n%v", status, r)
	}
}

func TestBenchOnEitherDriverAndInSeveralProcesses(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{})
	for _, flags := range []string{"--processes 2 --connections 8", "--driver rueidis"} {
		r, _, status := runBench(t, flags+" --party 4 --coach-reads 0.05 --hold 300ms --hot-rate 200 "+c.Addrs()[0])
		wantSound(t, &r, status)
		if n := r.Report.Answered(); n < 2200 || n > 2600 || r.Servers.Count != 5 || r.Servers.CPU == 0 {
			t.Errorf("%s: want about 2400 answers, and the CPU time of five servers\n%v", flags, &r)
		}
	}
}

func TestTheLeanDriverHasItsSampleChecked(t *testing.T) {
	t.Parallel()
	for _, flags := range []string{"--nodes 3 --groups 3", "--nodes 3 --groups 3 --down 1 --tokens"} {
		r, _, status := runBench(t, "--driver lean --sample 0.2 --hold 300ms "+flags)
		wantSound(t, &r, status)
		// A whole history would have the preload and the sweep of 5,000 seats, and 2,000 requests.
		if r.Checked < 1500 || r.Checked > 6000 {
			t.Errorf("%s: want about a quarter of 12,000 operations checked\n%v", flags, &r)
		}
	}
}

func TestBenchFindsTheHighestRateWithinTheLimit(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	for flags, want := range map[string]string{"--within 1m --rates 2000,1000": "capacity 2000 ", "--within 1us --capacity --rate 4000": "capacity 0 "} {
		out, err := c.Tappet(t.Context(), strings.Fields("bench --driver lean --seats 1000 --warmup 0s --duration 200ms "+flags+" "+c.Addrs()[0])...)
		if err != nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: %v\n%s", flags, err, out)
		}
	}
}

func TestBenchMergesGeneratorsThatStartTogether(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{})
	start := time.Now().Add(6 * time.Second).Unix()
	files := mergeGenerators(t, c, func(part int) string {
		return fmt.Sprintf("%s--on-sales 2 --parts 2 --part %d --start-at %d %s", smallBench, part, start, c.Addrs()[part])
	})
	if _, err := c.Tappet(t.Context(), "bench", "merge", files[0]); err == nil {
		t.Error("half of a run passed for the whole")
	}
}

// mergeGenerators runs two generators at once, which are to get 2,000 answers each, and checks their merged result. It returns the files of their own.
func mergeGenerators(t *testing.T, c *lab.Cluster, argsOf func(part int) string) (files []string) {
	t.Helper()
	files = []string{filepath.Join(t.TempDir(), "0.json"), filepath.Join(t.TempDir(), "1.json")}
	var generators sync.WaitGroup
	for part, file := range files {
		generators.Go(func() {
			_, report, _ := runBenchWith(t, argsOf(part))
			if err := os.WriteFile(file, report, 0o644); err != nil {
				t.Error(err)
			}
		})
	}
	generators.Wait()
	out, err := c.Tappet(t.Context(), "bench", "merge", "--json", files[0], files[1])
	e2e.NoError(t, err)
	var merged bench.Result
	e2e.NoError(t, json.Unmarshal(out, &merged))
	wantSound(t, &merged, 0)
	if n := merged.Report.Answered(); n < 3700 || n > 4300 {
		t.Errorf("%d answers in all, want about 4000", n)
	}
	return files
}

func TestBenchEventsStrikeAndAreSurvived(t *testing.T) {
	t.Parallel()
	for _, event := range []bench.Event{bench.KillTwo, bench.Restart} {
		t.Run(string(event), func(t *testing.T) {
			r, _, status := runBench(t, "--duration 6s --timeout 10s --event "+string(event))
			wantSound(t, &r, status)
			if r.Report.Retried == 0 {
				t.Error("no request met the event")
			}
			if slowest := r.Report.All().P(100); slowest > 5000 {
				t.Errorf("a request waited %v", slowest)
			}
		})
	}
}

// A stranger's write is, to bench, a store that makes values up.
func TestBenchFailsWhenASeatChangesBehindItsBack(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1})
	store, err := client.Dial(t.Context(), client.Options{Addrs: c.Addrs()})
	e2e.NoError(t, err)
	defer store.Close()
	history := filepath.Join(t.TempDir(), "history.jsonl")
	done := make(chan struct{})
	go func() {
		defer close(done)
		r, _, status := runBench(t, "--history "+history+" "+c.Addrs()[0])
		quoted := regexp.MustCompile(regexp.QuoteMeta(history)+`:(\d+),.*\n *Client (\d+) [^"]*("[^"]*")`).FindAllStringSubmatch(r.Findings, -1)
		if status != 1 || r.Verdict != check.Invalid || len(quoted) == 0 {
			t.Errorf("exit status %d\n%v", status, &r)
		}
		text, _ := os.ReadFile(history)
		for _, q := range quoted {
			number, _ := strconv.Atoi(q[1])
			if line := strings.Split(string(text), "\n")[number-1]; !strings.Contains(line, `"client":`+q[2]+",") || !strings.Contains(line, q[3]) {
				t.Errorf("%s\nis said of %s", q[0], line)
			}
		}
	}()
	defer func() { <-done }()
	e2e.Eventually(t, func() error {
		found, err := e2e.AskNode(t, c.Addrs()[0], "SCAN", "0", "COUNT", "1000")
		if err != nil || len(found.Items[1].Items) == 0 {
			return errors.Join(errors.New("no seats yet"), err)
		}
		for _, key := range found.Items[1].Items {
			err = errors.Join(err, store.Set(t.Context(), key.Text, "stranger", 0))
		}
		return err
	})
}

func TestBenchJudgesRedisClusteredOrNot(t *testing.T) {
	t.Parallel()
	bus, err := lab.FreeAddr(0)
	e2e.NoError(t, err)
	alone := e2e.StartRedis(t)
	clustered := e2e.StartRedis(t, "--cluster-enabled", "yes", "--cluster-announce-ip", "127.0.0.1", "--cluster-port", bus[strings.LastIndex(bus, ":")+1:])
	e2e.NoError(t, e2e.Attempt(t.Context(), resp.Dialer{}, clustered, "CLUSTER", "ADDSLOTSRANGE", "0", "16383"))
	e2e.Eventually(t, func() error { return e2e.Attempt(t.Context(), resp.Dialer{}, clustered, "DEL", "k") })
	for _, addr := range []string{alone, clustered} {
		r, _, status := runBench(t, "--party 4 --coach-reads 0.05 --hold 300ms "+addr)
		wantSound(t, &r, status)
	}
}

func TestBenchStopsAtTheFirstWrongAnswer(t *testing.T) {
	t.Parallel()
	addr, page := e2e.StartRedis(t), filepath.Join(t.TempDir(), "page.html")
	done := make(chan struct{})
	go func() {
		defer close(done)
		r, _, status := runBench(t, fmt.Sprintf("--duration 10m --history %s.jsonl --html %[1]s %s", page, addr))
		html, _ := os.ReadFile(page)
		if status != 1 || r.Verdict != check.Invalid || !r.StoppedEarly || !strings.Contains(string(html), "<svg") {
			t.Errorf("exit status %d\n%v", status, &r)
		}
	}()
	defer func() { <-done }()
	e2e.Eventually(t, func() error {
		if stats, err := e2e.AskNode(t, addr, "INFO", "commandstats"); err != nil || !strings.Contains(stats.Text, "cmdstat_get:") {
			return errors.Join(errors.New("no load yet"), err)
		}
		return e2e.Attempt(t.Context(), resp.Dialer{}, addr, "FLUSHALL")
	})
}

func TestBenchCatchesALossARepeatAndAStaleRead(t *testing.T) {
	t.Parallel()
	var firstReplies sync.Map
	for name, tell := range map[string]lie{
		"no lie":                  func(_ []string, run func() []byte) []byte { return run() },
		"a write that never runs": about("SET", func([]string, func() []byte) []byte { return []byte("+OK\r\n") }),
		"a write that runs twice": about("SET", func(_ []string, run func() []byte) []byte { run(); return run() }),
		"a stale read": about("GET", func(command []string, run func() []byte) []byte {
			first, _ := firstReplies.LoadOrStore(command[1], run())
			return first.([]byte)
		}),
	} {
		store, want, wantStatus := startLyingStore(t), check.Invalid, 1
		if store.lie.Store(&tell); name == "no lie" {
			want, wantStatus = check.Valid, 0
		}
		if r, _, status := runBench(t, "--seats 200 --history "+filepath.Join(t.TempDir(), "history.jsonl")+" "+store.addr); r.Verdict != want || status != wantStatus {
			t.Errorf("with %s, the exit status is %d\n%v", name, status, &r)
		}
	}
}

func TestARollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{})
	report := e2e.WhileSelling(t, c, func() {
		for _, n := range c.Nodes {
			n.Stop()
			e2e.NoError(t, n.Start())
			e2e.NoError(t, c.WaitServing(t.Context()))
		}
	})
	if report.Failed() > 0 {
		t.Errorf("%d requests failed, the first with: %s", report.Failed(), report.FirstError)
	}
	if report.Retried == 0 {
		t.Error("no request met a restart")
	}
	t.Logf("%d requests, the slowest %v", report.Answered(), report.All().P(100))
}
