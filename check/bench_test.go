package check_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/check/internal/synth"
	"github.com/harrowgate/tappet/history"
)

var (
	keepDir  = flag.String("keep", "", "a directory in which benchmarks keep their histories, and reuse them")
	recorded = flag.String("recorded", "", "a valid history with unique values, for BenchmarkRecorded")
)

// BenchmarkHotKey goes from a file of a million operations on one key to a verdict, core included.
func BenchmarkHotKey(b *testing.B) {
	for _, w := range hotKeys {
		w.Ops, w.Unknown = 1_000_000, 0.05
		checkValidAndStale(b, w.name, w.History)
	}
}

// BenchmarkRecorded does the same with a history of a real store.
func BenchmarkRecorded(b *testing.B) {
	if *recorded == "" {
		b.Skip("-recorded names no history")
	}
	checkValidAndStale(b, filepath.Base(*recorded), func() []history.Op {
		ops, err := check.ReadFile(*recorded)
		if err != nil {
			b.Fatal(err)
		}
		return ops
	})
}

func checkValidAndStale(b *testing.B, name string, makeOps func() []history.Op) {
	for _, want := range []check.Verdict{check.Valid, check.Invalid} {
		b.Run(fmt.Sprint(name, "/", want), func(b *testing.B) {
			checkFile(b, fmt.Sprint(name, "-", want, ".jsonl"), want, func(w *history.Writer) {
				ops := makeOps()
				if want == check.Invalid {
					synth.MakeStale(ops, len(ops)*95/100)
				}
				for i := range ops {
					w.Write(&ops[i])
				}
			})
		})
	}
}

// BenchmarkPeak checks ten minutes of the peak. Making each file takes minutes, and gigabytes of disk.
func BenchmarkPeak(b *testing.B) {
	w := synth.Workload{Mix: synth.Seats, Ops: 90_000_000, Keys: 2_000_000, Clients: 40_000, Rate: 150_000, Hold: 5 * time.Second, Unknown: 0.001}
	b.Run("seats", func(b *testing.B) { checkFile(b, "peak.jsonl.zst", check.Valid, w.Record) })
	w.Party, w.CoachReads = 4, 0.02
	b.Run("parties", func(b *testing.B) { checkFile(b, "peak-parties.jsonl.zst", check.Valid, w.Record) })
}

func writeOnce(b *testing.B, name string, write func(*history.Writer)) string {
	path := filepath.Join(*keepDir, name)
	if *keepDir == "" {
		path = filepath.Join(b.TempDir(), name)
	}
	if _, err := os.Stat(path); err != nil {
		w, err := history.Create(path)
		if err != nil {
			b.Fatal(err)
		}
		write(w)
		if err := w.Close(); err != nil {
			b.Fatal(err)
		}
	}
	return path
}

func checkFile(b *testing.B, name string, want check.Verdict, write func(*history.Writer)) {
	path := writeOnce(b, name, write)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(check.DefaultMemoryBytesMax)) // as the command does
	defer reportMemory(b)()
	for b.Loop() {
		result, err := check.Files(b.Context(), []string{path}, check.Options{})
		if result.Verdict != want || want == check.Invalid && !result.Minimal {
			b.Fatalf("%v\n%s", err, result)
		}
	}
}

// reportMemory reports the most that the process held meanwhile, where Linux can tell.
func reportMemory(b *testing.B) (done func()) {
	debug.FreeOSMemory()
	reset := os.WriteFile("/proc/self/clear_refs", []byte("5"), 0)
	return func() {
		status, _ := os.ReadFile("/proc/self/status")
		if match := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status); match != nil && reset == nil {
			kib, _ := strconv.ParseFloat(string(match[1]), 64)
			b.ReportMetric(kib*1024/1e6, "MB")
		}
	}
}

const patience = 10 * time.Second

// BenchmarkBesidePorcupine gives both the same valid history of only 2,000 operations.
func BenchmarkBesidePorcupine(b *testing.B) {
	for _, w := range hotKeys {
		for _, clients := range []int{5, 10, 20, 50, 200} {
			w.Ops, w.Unknown, w.Clients = 2000, 0.05, clients
			ops := w.History()
			for i := range ops {
				ops[i].Keys[0] = "a"
			}
			b.Run(fmt.Sprint(w.name, "/", clients, "/tappet"), func(b *testing.B) { checkPatiently(b, ops) })
			b.Run(fmt.Sprint(w.name, "/", clients, "/porcupine"), func(b *testing.B) {
				defer reportMemory(b)()
				finished := 0.0
				for b.Loop() {
					if askPorcupine(ops, world{}, patience) != porcupine.Unknown {
						finished++
					}
				}
				b.ReportMetric(finished/float64(b.N), "finished")
			})
		}
	}
}

func checkPatiently(b *testing.B, ops []history.Op) {
	defer reportMemory(b)()
	finished := 0.0
	for b.Loop() {
		result, err := check.Ops(b.Context(), ops, check.Options{Timeout: patience})
		if err != nil || result.Verdict == check.Invalid {
			b.Fatalf("%v\n%s", err, result)
		} else if result.Verdict == check.Valid {
			finished++
		}
	}
	b.ReportMetric(finished/float64(b.N), "finished")
}

// BenchmarkFollow streams the peak, as fast as it can be made, with -ops for its length.
func BenchmarkFollow(b *testing.B) {
	w := synth.Workload{
		Mix: synth.Seats, Ops: *loadOps, Keys: 2_000_000, Clients: 40_000, Rate: 150_000, Hold: 5 * time.Second, Unknown: 0.001,
		Outage: 3 * time.Second, OutageEvery: 30 * time.Second,
	}
	b.Run("seats", func(b *testing.B) { followFile(b, "stream.jsonl.zst", w) })
	w.Party, w.CoachReads = 4, 0.02
	b.Run("parties", func(b *testing.B) { followFile(b, "stream-parties.jsonl.zst", w) })
}

func followFile(b *testing.B, name string, w synth.Workload) {
	path := writeOnce(b, name, w.Record)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(check.DefaultFollowMemoryBytesMax)) // as the command does
	defer reportMemory(b)()
	for b.Loop() {
		file, err := os.Open(path)
		if err != nil {
			b.Fatal(err)
		}
		result, err := check.Follow(b.Context(), path, file, check.Options{})
		if file.Close(); result.Verdict != check.Valid {
			b.Fatalf("%v\n%s", err, result)
		}
	}
	b.ReportMetric(float64(w.Ops*b.N)/b.Elapsed().Seconds(), "ops/s")
}
