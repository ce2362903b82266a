package check_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/check/internal/synth"
)

var shapeSeeds = flag.Uint64("seeds", 100, "how many histories of each hard shape to check")

// hardShapes draws, for each seed, a history of a correct store or of one with stale reads.
var hardShapes = []struct {
	name string
	draw func(r *rand.Rand, faulty bool) synth.Shape
}{
	{"five-values", func(r *rand.Rand, faulty bool) synth.Shape {
		s := synth.FiveValues()
		s.Ops, s.Clients, s.Unknown = 10_000, 5+r.IntN(6), oneOf(r, 0.002, 0.01, 0.01, 0.05)
		if faulty {
			s.Stale = oneOf(r, 0.001, 0.01, 0.03, 0.1)
		}
		return s
	}},
	{"several-keys", func(_ *rand.Rand, faulty bool) synth.Shape {
		s := synth.SeveralKeys()
		s.Ops, s.Clients = 100_000, 200
		if faulty {
			s.Stale = 0.0001
		}
		return s
	}},
	{"stock", func(_ *rand.Rand, faulty bool) synth.Shape {
		s := synth.Stock()
		s.Ops, s.Clients, s.Unknown = 100_000, 200, 0.05
		if faulty {
			s.Stale = 0.0001
		}
		return s
	}},
}

// BenchmarkHardShapes counts the histories that are decided in ten seconds. With -v it names the rest.
func BenchmarkHardShapes(b *testing.B) {
	for _, shape := range hardShapes {
		for _, faulty := range []bool{false, true} {
			b.Run(shape.name+map[bool]string{false: "/correct", true: "/stale"}[faulty], func(b *testing.B) {
				var mu sync.Mutex
				var verdicts [3]float64
				var slowest time.Duration
				var workers errgroup.Group
				workers.SetLimit(runtime.GOMAXPROCS(0))
				for seed := *firstSeed; seed < *firstSeed+*shapeSeeds; seed++ {
					workers.Go(func() error {
						s := shape.draw(rand.New(rand.NewPCG(seed, 3)), faulty)
						s.Seed = seed
						ops, start := s.History(), time.Now()
						result, err := check.Ops(b.Context(), ops, check.Options{Timeout: patience})
						took := time.Since(start)
						if result.Verdict == check.Invalid && !faulty {
							return fmt.Errorf("%+v: %s", s, result)
						}
						mu.Lock()
						defer mu.Unlock()
						if result.Verdict == check.Inconclusive || took > patience {
							b.Logf("%+v: after %s, %.400s", s, took, result)
							verdicts[check.Inconclusive]++
						} else {
							verdicts[result.Verdict]++
							slowest = max(slowest, took)
						}
						return err
					})
				}
				if err := workers.Wait(); err != nil {
					b.Fatal(err)
				}
				for v, count := range verdicts {
					b.ReportMetric(count, check.Verdict(v).String())
				}
				b.ReportMetric(slowest.Seconds(), "slowest-s")
			})
		}
	}
}
