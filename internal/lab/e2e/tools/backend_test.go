package tools

import (
	"errors"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

const smallBackend = "bench backend --json --trains 50 --connections 100 --rate 1000 --warmup 0s "

func TestTheBackendLoadRunsOnTappetTheProxyAndRedis(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"", "--proxy", e2e.StartRedis(t)} {
		r, _, status := runBenchWith(t, smallBackend+"--duration 2s "+target)
		wantSound(t, &r, status)
		if n := r.Report.Answered(); n < 1800 || n > 2200 || r.Checked != n {
			t.Errorf("%q: want about 2000 answers, all checked\n%v", target, &r)
		}
	}
}

func TestTheBackendLoadIsJudgedThroughAKill(t *testing.T) {
	t.Parallel()
	r, _, status := runBenchWith(t, smallBackend+"--duration 6s --event kill")
	if status != 0 || r.Verdict != check.Valid || r.Servers.Raft == nil || r.Servers.Raft.Terms == 0 {
		t.Errorf("exit status %d; want a valid history, and new leaders\n%v", status, &r)
	}
}

func TestTheBackendLoadNoticesLostWrites(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedis(t)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if r, _, status := runBenchWith(t, smallBackend+"--duration 8s "+addr); status != 1 || r.Verdict != check.Invalid {
			t.Errorf("exit status %d\n%v", status, &r)
		}
	}()
	defer func() { <-done }()
	e2e.Eventually(t, func() error {
		if stats, err := e2e.AskNode(t, addr, "INFO", "commandstats"); err != nil || !strings.Contains(stats.Text, "cmdstat_hdel:") {
			return errors.Join(errors.New("no release yet"), err)
		}
		return e2e.Attempt(t.Context(), resp.Dialer{}, addr, "FLUSHALL")
	})
}
