package check_test

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/check/internal/synth"
	"github.com/harrowgate/tappet/history"
)

// BenchmarkSweep counts what is left undecided after three seconds, among seat workloads of every
// shape, most of them far harsher than an on-sale. With -v it names them.
func BenchmarkSweep(b *testing.B) {
	b.Run("valid", func(b *testing.B) { sweep(b, 1000, 900, false) })
	b.Run("garbled", func(b *testing.B) { sweep(b, 0, 600, true) })
}

func sweep(b *testing.B, first, count uint64, garbled bool) {
	var inconclusive, invalid, unshrunk atomic.Int64
	for b.Loop() {
		var workers errgroup.Group
		workers.SetLimit(runtime.GOMAXPROCS(0))
		for seed := first; seed < first+count; seed++ {
			workers.Go(func() error {
				r := rand.New(rand.NewPCG(seed, 9))
				w := drawWorkload(r, seed)
				ops := w.History()
				if garbled {
					garble(r, ops)
				}
				result, err := check.Ops(b.Context(), ops, check.Options{Timeout: 3 * time.Second})
				switch {
				case result.Verdict == check.Inconclusive:
					b.Logf("%+v: %s", w, result)
					inconclusive.Add(1)
				case result.Verdict == check.Invalid && !garbled:
					b.Errorf("%+v: %s", w, result)
				case result.Verdict == check.Invalid:
					if invalid.Add(1); !result.Minimal {
						unshrunk.Add(1)
					}
				}
				return err
			})
		}
		if err := workers.Wait(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(inconclusive.Load())/float64(b.N), "inconclusive")
	b.ReportMetric(float64(invalid.Load())/float64(b.N), "invalid")
	b.ReportMetric(float64(unshrunk.Load())/float64(b.N), "not-minimal")
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func drawWorkload(r *rand.Rand, seed uint64) synth.Workload {
	w := synth.Workload{
		Seed: seed, Mix: synth.Seats, Ops: *loadOps,
		Clients: oneOf(r, 10, 200, 1000), Unknown: oneOf(r, 0, 0.001, 0.05, 0.2),
		Keys: oneOf(r, 1, 4, 16, 64), Hold: oneOf(r, 0, ms, 5*ms, 50*ms, 500*ms),
		Party: oneOf(r, 1, 2, 4, 8), CoachReads: oneOf(r, 0, 0.01, 0.2), Extends: oneOf(r, true, false),
	}
	if r.IntN(3) == 0 {
		w.Clients, w.Rate, w.Outage, w.OutageEvery = 40_000, 10_000, 1500*ms, 2000*ms
	}
	return w
}

// garble falsifies one answer. Some other order may well explain the result.
func garble(r *rand.Rand, ops []history.Op) {
	fault := oneOf(r, "vanished", "granted", "refused", "torn")
	for i := len(ops)/2 + r.IntN(len(ops)/4); i < len(ops); i++ {
		op := &ops[i]
		k := r.IntN(len(op.Keys))
		taken := len(op.Saw) > 0 && op.Saw[k].Present
		switch {
		case fault == "vanished" && taken, fault == "torn" && taken && k > 0 && op.Saw[k] == op.Saw[k-1]:
			op.Saw[k] = history.Value{}
		case fault == "granted" && op.Outcome == history.Refused:
			op.Outcome = history.OK
		case fault == "refused" && op.Outcome == history.OK && op.If != history.Always:
			op.Outcome = history.Refused
		default:
			continue
		}
		return
	}
}
