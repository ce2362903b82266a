package bench

import (
	"context"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/resp"
)

// One Redis with no fault runs one command or script at a time, so it is linearizable.
func TestOneSoundRedisIsNotBlamedForTornParties(t *testing.T) {
	if _, err := exec.LookPath("redis-server"); err != nil && os.Getenv("CI") == "" {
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
