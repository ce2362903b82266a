package bench

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/lab/load"
)

// One Redis with no fault runs one command or script at a time, so it is linearizable.
func TestOneSoundRedisIsNotBlamedForTornParties(t *testing.T) {
	known.Sometimes(t, 19, `invalid: `)
	if _, err := exec.LookPath("redis-server"); err != nil {
		t.Skip(err)
	}
	addr, err := lab.FreeAddr(0)
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(addr)
	redis := &lab.Process{Name: "redis", Log: filepath.Join(t.TempDir(), "log"),
		Argv: []string{"redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--dir", t.TempDir()}}
	if err := redis.Start(); err != nil {
		t.Fatal(err)
	}
	defer redis.Kill()
	if err := redis.Await(t.Context(), func(context.Context) error {
		conn, err := net.Dial("tcp", addr)
		if err == nil {
			conn.Close()
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}

	plan := load.Peak()
	plan.Warmup, plan.Duration, plan.Rate, plan.Clients = 0, 5*time.Second, 3000, 200
	plan.Seats, plan.Party, plan.CoachReads, plan.Hold = 64, 32, 0.3, 5*time.Millisecond
	job := Job{Plan: plan, Driver: RedisDriver, Connections: 2, Check: true, CheckAfterwards: true, History: filepath.Join(t.TempDir(), "history")}
	result, err := Run(t.Context(), Remote(t.Context(), []string{addr}, resp.Dialer{}, false), Options{Job: job, Processes: 1, Progress: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	if result.Verdict == check.Invalid {
		t.Error(result.Findings)
	}
}

func TestMergingKeepsAWrongAnswerAndNoticesAMissingPart(t *testing.T) {
	known.Bug(t, 18, `exit status 0`)
	part := func(n int, checked bool, verdict check.Verdict) string {
		r := Result{Generators: 1, Verdict: verdict, Job: Job{Plan: load.Peak(), Check: checked}}
		r.Job.Plan.Part, r.Job.Plan.Parts = n, 2
		var text bytes.Buffer
		path := filepath.Join(t.TempDir(), "part.json")
		if err := r.WriteJSON(&text); err != nil || os.WriteFile(path, text.Bytes(), 0o600) != nil {
			t.Fatal("cannot write", path, err)
		}
		return path
	}
	for name, paths := range map[string][]string{
		"one part is invalid, and the other was not checked": {part(0, true, check.Invalid), part(1, false, check.Inconclusive)},
		"part 0 is there twice, and part 1 is missing":       {part(0, true, check.Valid), part(0, true, check.Valid)},
	} {
		if merged, err := MergeFiles(paths); err == nil && merged.ExitStatus() == 0 {
			t.Errorf("%s: exit status 0", name)
		}
	}
}
