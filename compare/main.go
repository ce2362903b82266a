// Command compare measures Tappet beside etcd and Redis Cluster, and against its own targets.
// It is a module of its own, so that the peers stay out of Tappet's binary.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/bench"
)

// A session is what every measurement of one command shares.
type session struct {
	tappet   string // the binary
	out      string // the directory for results
	duration time.Duration
	seats    int

	redis       string // the server's binary
	redisShards int
	redisCopies int
	groups      int // Tappet's, or 0 for the default
	machines    lab.Machines
	secure      bool // Clients and servers use TLS and a password.
}

func main() {
	s := &session{redisShards: 5, redisCopies: copies}
	root := &cobra.Command{Use: "compare", SilenceUsage: true, SilenceErrors: true}
	flags := root.PersistentFlags()
	flags.StringVar(&s.tappet, "tappet", "", "the tappet binary (default: build it from the parent directory)")
	flags.StringVar(&s.redis, "redis", "redis-server", "the server of Redis or Valkey")
	flags.StringVar(&s.out, "out", "results", "directory for the reports and the plot")
	flags.DurationVar(&s.duration, "duration", 30*time.Second, "length of each run")
	flags.IntVar(&s.seats, "seats", 2_000_000, "seats loaded")
	root.AddCommand(backendCommand(s), capacityCommand(s), featuresCommand(s), curvesCommand(s), plotCommand(), casesCommand(s), failoverCommand(s), etcdMemberCommand())

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

// open makes the directory for results, and the binary unless one was given.
func (s *session) open(ctx context.Context) (err error) {
	if err := os.MkdirAll(s.out, 0o755); err != nil || s.tappet != "" {
		return err
	}
	if s.tappet, err = filepath.Abs(filepath.Join(s.out, "tappet")); err != nil {
		return err
	}
	if out, err := exec.CommandContext(ctx, "go", "build", "-C", "..", "-o", s.tappet, "./cmd/tappet").CombinedOutput(); err != nil {
		return fmt.Errorf("building tappet; run this from the directory compare, or give --tappet: %w: %s", err, strings.TrimSpace(string(out)))
	}
	return nil
}

// keep shows a result and saves it whole.
func (s *session) keep(name string, result *bench.Result) error {
	fmt.Print(result)
	file, err := os.Create(filepath.Join(s.out, name+".json"))
	if err != nil {
		return err
	}
	if err := result.WriteJSON(file); err != nil {
		file.Close()
		return err
	}
	return file.Close()
}
