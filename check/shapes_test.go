package check_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/check/internal/replay"
	"github.com/harrowgate/tappet/check/internal/search"
	"github.com/harrowgate/tappet/check/internal/synth"
	"github.com/harrowgate/tappet/history"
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

func TestHardShapesEndInAVerdict(t *testing.T) {
	five, stock, several := synth.FiveValues(), synth.Stock(), synth.SeveralKeys()
	several.Ops, several.Clients = 5000, 200
	five.Ops, five.Clients, five.Unknown = 10_000, 5, 0.01
	stock.Ops, stock.Clients, stock.Unknown = 20_000, 200, 0.05
	excused, inexcusable := five, five
	excused.Stale, inexcusable.Stale = 0.005, 0.1
	for name, c := range map[string]struct {
		synth.Shape
		want check.Verdict
	}{
		"stock": {stock, check.Valid}, "several keys": {several, check.Valid},
		"excused": {excused, check.Valid}, "inexcusable": {inexcusable, check.Invalid},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if result, err := check.Ops(t.Context(), c.History(), check.Options{}); result.Verdict != c.want {
				t.Errorf("%v\n%s", err, result)
			}
		})
	}
	t.Run("unless unknown outcomes have a deadline", func(t *testing.T) {
		if result, err := check.Ops(t.Context(), excused.History(), check.Options{UnknownWithin: 20 * ms}); !result.Minimal {
			t.Errorf("%v\n%s", err, result)
		}
	})
}

// Small histories never get as far as the searches for hard shapes, unless no effort is allowed.
func TestTheSearchesForHardShapesAreRightOnSmallOnes(t *testing.T) {
	var found atomic.Uint64
	eachSeed(t, 5000, func(seed uint64) (bool, error) {
		r := rand.New(rand.NewPCG(seed, 4))
		s := oneOf(r, synth.FiveValues(), synth.Stock(), synth.SeveralKeys())
		s.Seed, s.Ops, s.Clients, s.Unknown, s.Stale = seed, 8+r.IntN(8), 1+r.IntN(5), 0.2, 0.5
		ops := s.History()
		for i := range ops { // the oracle has three keys
			for op, k := &ops[i], len(ops[i].Keys)-1; k >= 0; k-- {
				if op.Keys[k] > "c" {
					op.Keys, op.Values, op.Saw = without(op.Keys, k), without(op.Values, k), without(op.Saw, k)
				}
			}
		}
		ops = slices.DeleteFunc(ops, func(op history.Op) bool { return len(op.Keys) == 0 })
		problem := search.New(search.Config{}, 0, 0)
		for i := range ops {
			problem.Add(i, &ops[i], search.Required)
		}
		answer, valid := problem.Solve(t.Context(), search.Limits{MemoryBytes: 1 << 20}), hasOrder(ops, check.Initial{})
		var err error
		if answer.Outcome == search.Ordered {
			err = replay.Verify(opList(ops), func(string) replay.Key { return replay.Key{} }, answer.Order, replay.Clock{})
		} else if answer.Outcome == search.Impossible && valid {
			err = errors.New("it has an order")
		}
		if answer.Clue.Prices != nil {
			found.Add(1)
		}
		if err != nil {
			err = fmt.Errorf("%w\n%s", err, dump(ops))
		}
		return !valid, err
	})
	if found.Load() == 0 {
		t.Error("no proof went by prices")
	}
}

func without[T any](list []T, i int) []T {
	return slices.Delete(list, min(i, len(list)), min(i+1, len(list)))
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
