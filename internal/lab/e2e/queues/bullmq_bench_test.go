package queues

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// BenchmarkBullMQ counts the jobs that are added and completed in database 1. Each load has so many processes, and so many jobs at a time in each.
// Valkey is one process with no replica, which syncs every write.
func BenchmarkBullMQ(b *testing.B) {
	for _, load := range []struct{ processes, concurrency int }{{1, 1}, {1, 50}, {8, 50}} {
		b.Run(fmt.Sprint(load.processes, "x", load.concurrency), func(b *testing.B) {
			b.Run("valkey", func(b *testing.B) {
				addr := e2e.StartRedisAs(b, "/opt/valkey/bin/valkey-server", "--appendonly", "yes", "--appendfsync", "always")
				runJobs(b, addr, load.processes, load.concurrency)
			})
			for _, nodes := range []int{1, 3} {
				b.Run(fmt.Sprint("proxy-to-", nodes), func(b *testing.B) {
					p, err := e2e.StartSteadyCluster(b, lab.Config{Nodes: nodes, Groups: 1}).StartProxy(b.Context())
					e2e.NoError(b, err)
					defer p.Stop()
					runJobs(b, p.Addr, load.processes, load.concurrency)
				})
			}
		})
	}
}

func runJobs(b *testing.B, addr string, processes, concurrency int) {
	workers := make([]speedWorker, processes)
	for i := range workers {
		workers[i] = startSpeedWorker(b, addr, concurrency)
	}
	for _, w := range workers {
		w.rate(b)
	}
	for b.Loop() {
		time.Sleep(time.Second)
	}
	var sum float64
	for _, w := range workers {
		e2e.NoError(b, w.input.Close())
	}
	for _, w := range workers {
		sum += w.rate(b)
		e2e.NoError(b, w.Wait())
	}
	b.ReportMetric(sum, "jobs/s")
}

// A speedWorker is a process that runs speed.mjs.
type speedWorker struct {
	*exec.Cmd
	input  io.Closer
	output *bufio.Reader
}

func startSpeedWorker(b *testing.B, addr string, concurrency int) speedWorker {
	cmd := exec.CommandContext(b.Context(), "node", "testdata/speed.mjs", "redis://"+addr+"/1", fmt.Sprint(concurrency))
	cmd.Stderr = b.Output()
	input, inputErr := cmd.StdinPipe()
	output, outputErr := cmd.StdoutPipe()
	e2e.NoError(b, errors.Join(inputErr, outputErr, cmd.Start()))
	return speedWorker{cmd, input, bufio.NewReader(output)}
}

// rate waits for the next line.
func (w speedWorker) rate(b *testing.B) (jobs float64) {
	_, err := fmt.Fscanln(w.output, &jobs)
	e2e.NoError(b, err)
	return jobs
}
