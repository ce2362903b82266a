package check_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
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
	"github.com/harrowgate/tappet/history"
)

var (
	shapeSeeds    = flag.Uint64("seeds", 100, "how many histories of each hard shape to check")
	shapeDeadline = flag.Duration("unknown-within", 0, "the option of that name, for them")
)

// hardShapes draws, for each seed, a shape whose values do not give its order away.
var hardShapes = []struct {
	name string
	draw func(r *rand.Rand, faulty bool) shape
}{
	{"five-values", func(r *rand.Rand, faulty bool) shape {
		s := fiveValues()
		s.ops, s.clients, s.unknown, s.fault = 10_000, 5+r.IntN(6), oneOf(r, 0.002, 0.01, 0.01, 0.05), staleRead
		if faulty {
			s.share = oneOf(r, 0.001, 0.01, 0.03, 0.1)
		}
		return s
	}},
	{"several-keys", func(r *rand.Rand, faulty bool) shape {
		keys := severalKeys{oneOf(r, 2, 4, 8, 16), oneOf(r, 2, 4, 8), oneOf(r, 0.3, 0.7), oneOf(r, 0, 0.1, 0.33), r.IntN(3) == 0}
		return crowded(r, keys.shape(), faulty, staleRead, lostWrite, tornWrite)
	}},
	{"stock", func(r *rand.Rand, faulty bool) shape {
		s := count(oneOf(r, 0.3, 0.7), oneOf(r, []int64{1, -1}, []int64{1, -1}, []int64{1, 2, -1, -2}, []int64{-1, -1, -1, -1, 5})...)
		if r.IntN(2) == 0 {
			s.first = &history.Op{Kind: history.Set, Keys: oneKey, Values: []string{"1000"}}
		}
		return crowded(r, s, faulty, staleRead, lostWrite, appliedTwice)
	}},
}

func crowded(r *rand.Rand, s shape, faulty bool, faults ...fault) shape {
	s.ops, s.clients, s.unknown = oneOf(r, 10_000, 100_000), oneOf(r, 5, 10, 20, 50, 200), oneOf(r, 0, 0, 0.001, 0.01, 0.05)
	if s.fault = oneOf(r, faults...); faulty {
		s.share = oneOf(r, 0.001, 0.01)
	}
	return s
}

func TestHardShapesEndInAVerdict(t *testing.T) {
	five, stock, several := fiveValues(), count(0.7, 1, -1), severalKeys{8, 4, 0.7, 0.33, false}.shape()
	several.ops, several.clients = 5000, 20
	five.ops, five.clients, five.unknown, five.fault = 10_000, 5, 0.01, staleRead
	stock.ops, stock.clients = 20_000, 10
	excused, inexcusable := five, five
	excused.share, inexcusable.share = 0.005, 0.1
	for name, c := range map[string]struct {
		shape
		want check.Verdict
	}{
		"stock": {stock, check.Valid}, "several keys": {several, check.Valid},
		"excused": {excused, check.Valid}, "inexcusable": {inexcusable, check.Invalid},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if result, err := check.Ops(t.Context(), c.history(), unhurried); result.Verdict != c.want {
				t.Errorf("%v\n%s", err, result)
			}
		})
	}
	t.Run("unless unknown outcomes have a deadline", func(t *testing.T) {
		options := unhurried
		options.UnknownWithin = 20 * ms
		if result, err := check.Ops(t.Context(), excused.history(), options); !result.Minimal {
			t.Errorf("%v\n%s", err, result)
		}
	})
}

// An order must not spend the unanswered increments that a later gap needs.
func TestACountThatRisesBySeveralAmountsIsDecided(t *testing.T) {
	for _, steps := range [][]int64{{1, 2, 3, 4}, {2, 3, 7}} {
		for _, reads := range []float64{0, 0.7} {
			s := count(reads, steps...)
			s.ops, s.clients, s.unknown = 50_000, 200, 0.05
			if result, err := check.Ops(t.Context(), s.history(), check.Options{Timeout: time.Minute}); result.Verdict != check.Valid {
				t.Fatalf("steps of %v: %v\n%s", steps, err, result)
			}
		}
	}
}

func TestALostIncrementIsFoundAmongUnansweredOnes(t *testing.T) {
	for _, steps := range [][]int64{{1}, {1, 2, 3, 4}} {
		s := count(0.7, steps...)
		s.ops, s.clients, s.unknown, s.fault, s.share = 100_000, 200, 0.05, lostWrite, 0.001
		if result, err := check.Ops(t.Context(), s.history(), check.Options{Timeout: time.Minute}); result.Verdict != check.Invalid {
			t.Fatalf("steps of %v: %v\n%s", steps, err, result)
		}
	}
}

// Small histories never get as far as the searches for hard shapes, unless no effort is allowed.
func TestTheSearchesForHardShapesAreRightOnSmallOnes(t *testing.T) {
	var found atomic.Uint64
	eachSeed(t, 5000, func(seed uint64) (bool, error) {
		r := rand.New(rand.NewPCG(seed, 4))
		s := oneOf(r, fiveValues(), fiveValues(), count(0.7, 1, -1), severalKeys{3, 3, 0.7, 0.33, false}.shape())
		s.seed, s.ops, s.clients, s.unknown, s.fault, s.share = seed, 8+r.IntN(8), 1+r.IntN(5), 0.2, staleRead, 0.5
		ops := s.history()
		problem := search.New(search.Config{}, 0, 0)
		for i := range ops {
			problem.Add(i, &ops[i], true)
		}
		answer, valid := problem.Solve(t.Context(), search.Limits{MemoryBytes: 1 << 20}), hasOrder(ops, check.Initial{})
		var err error
		if answer.Outcome == search.Ordered {
			err = replay.New(opList(ops), func(string) replay.Key { return replay.Key{} }, replay.Clock{}).Verify(t.Context(), answer.Order)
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

// BenchmarkHardShapes counts the histories that are decided in ten seconds. With -v it does so for each number of clients.
func BenchmarkHardShapes(b *testing.B) {
	for _, shape := range hardShapes {
		for _, faulty := range []bool{false, true} {
			b.Run(shape.name+map[bool]string{false: "/correct", true: "/faulty"}[faulty], func(b *testing.B) {
				var mu sync.Mutex
				var verdicts [3]float64
				drawn, decided := map[string]int{}, map[string]int{}
				var workers errgroup.Group
				workers.SetLimit(runtime.GOMAXPROCS(0))
				for seed := *firstSeed; seed < *firstSeed+*shapeSeeds; seed++ {
					workers.Go(func() error {
						s := shape.draw(rand.New(rand.NewPCG(seed, 3)), faulty)
						s.seed = seed
						result, err := check.Ops(b.Context(), s.history(), check.Options{Timeout: patience, UnknownWithin: *shapeDeadline})
						if result.Verdict == check.Invalid && !faulty {
							return fmt.Errorf("%+v: %s", s, result)
						}
						mu.Lock()
						defer mu.Unlock()
						verdicts[result.Verdict]++
						for _, class := range []string{fmt.Sprintf("%3d clients", s.clients), fmt.Sprintf("unknown %g", s.unknown)} {
							if drawn[class]++; result.Verdict != check.Inconclusive {
								decided[class]++
							}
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
				for _, class := range slices.Sorted(maps.Keys(drawn)) {
					b.Logf("%s: %d of %d", class, decided[class], drawn[class])
				}
			})
		}
	}
}
