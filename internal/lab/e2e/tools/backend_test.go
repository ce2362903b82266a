package tools

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/lab"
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
	r, _, status := runBenchWith(t, smallBackend+"--duration 6s --event kill --read-timeout 0s") // So a late reply is judged too.
	if status != 0 || r.Verdict != check.Valid || r.Servers.Raft == nil || r.Servers.Raft.Terms == 0 {
		t.Errorf("exit status %d; want a valid history, and new leaders\n%v", status, &r)
	}
}

// No client can know of a freeze sooner than its read timeout, and no follower much sooner.
func TestTheBackendLoadReportsItsRecoveryFromAFreeze(t *testing.T) {
	t.Parallel()
	r, _, status := runBenchWith(t, smallBackend+"--trains 1000 --duration 6s --event pause")
	if status != 0 || r.Verdict != check.Valid || r.Job.Backend.ReadTimeout == 0 || r.Recovery == nil || *r.Recovery < 300 {
		t.Errorf("exit status %d; want a valid history, a read timeout, and a recovery that includes it\n%v", status, &r)
	}
}

func TestTheBackendsNeighboursAreReportedApart(t *testing.T) {
	t.Parallel()
	r, _, status := runBenchWith(t, smallBackend+"--duration 6s --readers 100 --crowd 20 --bystander --event kill")
	if status != 0 || r.Verdict != check.Valid || r.Reading == nil || r.Crowd == nil || r.Bystander == nil {
		t.Fatalf("exit status %d\n%v", status, &r)
	}
	if r.Reading.Delays.Count() < 2*r.Report.Changed || r.Crowd.Count() != 20 || r.Crowd.Answered() == 0 || r.Bystander.Answered() == 0 {
		t.Errorf("want each change at two readers, and answers for the crowd and the bystander\n%v", &r)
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

func TestARushAndItsJourneysAreReportedApart(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"", e2e.StartRedis(t)} {
		r, _, status := runBenchWith(t, smallBackend+"--duration 2s --rush 500 --rush-connections 20 --journeys 0.1 "+target)
		wantSound(t, &r, status)
		l := &r.Report
		if rush := l.HotSeat.Writes.Count() + l.HotJourneys.Count(); rush < 850 || rush > 1150 || l.Journeys.Count() == 0 || l.HotJourneys.Count() == 0 {
			t.Errorf("%q: want about 1000 requests in the rush, and journeys in it and beside it\n%v", target, &r)
		}
	}
}

func TestBackendsThatStartTogetherCanBeMerged(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{})
	start := time.Now().Add(10 * time.Second).Unix()
	mergeGenerators(t, c, func(part int) string {
		return fmt.Sprintf("%s--duration 2s --railways 5 --seed %d --start-at %d %s", smallBackend, part+1, start, c.Addrs()[part])
	})
}
