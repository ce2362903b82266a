package restores

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/place/placetest"
)

var (
	tickets = flag.Int("tickets", 1_000_000, "tickets in the benchmark's cluster")
	nodes   = flag.Int("nodes", 5, "nodes that the benchmark restores into")
)

const benchGroups = 20

// BenchmarkRestore times each way of saving and restoring. The first cluster has one node, to leave memory for the second.
func BenchmarkRestore(b *testing.B) {
	public, secret := placetest.NewKeys(b)
	plain, archive := backupOfTickets(b), b.TempDir()
	old := e2e.StartCluster(b, lab.Config{Nodes: 1, Groups: benchGroups})
	addr := old.Nodes[0].Addr
	timed(b, "restore of a backup into one node", "restore", addr, plain)
	e2e.NoError(b, os.RemoveAll(plain))
	for name, flags := range map[string][]string{"backup": nil, "encrypted": {"--encrypt-to", public}} {
		b.Run(name, func(b *testing.B) {
			dir := b.TempDir()
			timed(b, name, append([]string{"backup", addr, dir}, flags...)...)
			b.Logf("it has %d MB", sizeOf(b, dir)>>20)
		})
	}
	timed(b, "", "config", addr, "archive-key", public)
	timed(b, "", "config", addr, "archive", archive)
	for exec.Command(e2e.Binary, "archive", "status", archive).Run() != nil {
		time.Sleep(time.Second)
	}
	timed(b, "", "bench", "--duration", "20s", "--rate", "20000", "--seats", "100000", "--clients", "1000", addr)
	time.Sleep(2 * time.Second)
	b.Run("history", func(b *testing.B) {
		timed(b, "history of a key", "archive", "history", "--key-file", secret, archive, "ticket:1")
	})
	b.Run("match", func(b *testing.B) {
		empty := e2e.StartCluster(b, lab.Config{Nodes: 1, Groups: benchGroups})
		timed(b, "putting back a tenth", "restore", "--at", "latest", "--key-file", secret, "--match", "ticket:*0", empty.Nodes[0].Addr, archive)
	})
	old.Close()
	b.Logf("the archive has %d MB", sizeOf(b, archive)>>20)

	b.Run("verify", func(b *testing.B) {
		timed(b, "verifying the archive", "restore", "--verify", "--key-file", secret, archive)
	})
	b.Run("whole", func(b *testing.B) {
		fresh := e2e.StartCluster(b, lab.Config{Nodes: *nodes, Groups: benchGroups})
		took := timed(b, "restore of the archive", "restore", "--at", "latest", "--key-file", secret, fresh.Nodes[0].Addr, archive)
		b.Logf("its nodes used %+v", fresh.Usage())
		b.ReportMetric(float64(*tickets)/took.Seconds(), "tickets/s")
		store := e2e.DialStore(b, fresh, client.Options{})
		for range 10_000 {
			i := rand.N(*tickets)
			if got, err := store.Send(b.Context(), "GET", string(ticketKey(i))); err != nil || got.Text != string(ticketValue(i)) {
				b.Fatalf("ticket %d is %+v: %v", i, got, err)
			}
		}
	})
}

// timed runs a command, and logs what it cost if it has a name.
func timed(b *testing.B, name string, args ...string) time.Duration {
	var out strings.Builder
	cmd, began := exec.CommandContext(b.Context(), e2e.Binary, args...), time.Now()
	cmd.Stdout, cmd.Stderr = &out, &out
	e2e.NoError(b, cmd.Start())
	ctx, ended := context.WithCancel(b.Context())
	peak := make(chan uint64)
	go func() { peak <- peakBytes(ctx, cmd.Process.Pid) }()
	err := cmd.Wait()
	took, used := time.Since(began), cmd.ProcessState
	if ended(); err != nil {
		b.Fatalf("%v: %v\n%s", args, err, &out)
	}
	if bytes := <-peak; name != "" {
		b.Logf("%s: %.1f s, with %.1f s of CPU and %d MB in the command", name, took.Seconds(), (used.UserTime() + used.SystemTime()).Seconds(), bytes>>20)
	}
	return took
}

// peakBytes watches a process on Linux. What the kernel reports at its end would include the memory of its parent.
func peakBytes(ctx context.Context, pid int) (peak uint64) {
	process, err := procfs.NewProc(pid)
	for err == nil && pause.For(ctx, 50*time.Millisecond) {
		var status procfs.ProcStatus
		status, err = process.NewStatus()
		peak = max(peak, status.VmHWM)
	}
	return peak
}

func ticketKey(i int) []byte { return strconv.AppendInt([]byte("ticket:"), int64(i), 10) }

func ticketValue(i int) []byte {
	return fmt.Appendf(nil, "sold:%016x:passenger %d:coach %d:seat %d:standard", uint64(i)*0x9e3779b97f4a7c15, i%999983, i%12, i%80)
}

func backupOfTickets(b *testing.B) (dir string) {
	dir, slots := b.TempDir(), placement.EvenSlots(benchGroups)
	ofGroup := make([][]int, 1+benchGroups)
	for i := range *tickets {
		g := slots.GroupOf(placement.Slot(ticketKey(i)))
		ofGroup[g] = append(ofGroup[g], i)
	}
	e2e.NoError(b, backup.Write(b.Context(), backup.At(dir), &backup.Manifest{Cluster: "old", Level: format.Third, Groups: benchGroups}, func(w *backup.Writer) error {
		var groups errgroup.Group
		groups.SetLimit(runtime.GOMAXPROCS(0))
		for g := placement.GroupID(1); g <= benchGroups; g++ {
			groups.Go(func() error {
				state := kv.New()
				defer state.Close()
				for some := range slices.Chunk(ofGroup[g], 100_000) {
					overlay := kv.NewOverlay(state)
					for _, i := range some {
						key, draft := ticketKey(i), overlay.Draft(0)
						draft.Tx(placement.Slot(key)).Put(key, ticketValue(i), kv.Never)
						draft.Admit()
					}
					state.Apply(overlay.Seal())
				}
				return w.Add(g, state, 1)
			})
		}
		return groups.Wait()
	}))
	return dir
}

func sizeOf(b *testing.B, dir string) (bytes int64) {
	e2e.NoError(b, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return err
	}))
	return bytes
}
