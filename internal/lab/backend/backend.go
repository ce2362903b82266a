package backend

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/lab/lean"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/resp"
)

// A Backend is a set of connections, and the trains that it books. It makes one run after another.
type Backend struct {
	plan    Plan
	access  resp.Dialer
	trains  []trainKeys
	models  []model
	threads []*thread
	// ordinary is how many of the threads have the ordinary load. The rest have the rush.
	ordinary int
	reading  Reading
	// These are the scripts of earlier runs that have timed out, and have not been seen to run.
	late         []*request
	lateJourneys []*halves

	life context.Context
	end  context.CancelFunc
}

// Open connects to the store at any of the addresses, and makes the bookings with which the trains begin.
func Open(ctx context.Context, plan Plan, addrs []string, access resp.Dialer) (*Backend, error) {
	b := &Backend{plan: plan, access: access, models: make([]model, plan.Trains+1)}
	b.life, b.end = context.WithCancel(ctx)
	name := strings.ToLower(rand.Text()[:6])
	for train := range plan.Trains + 1 { // The last is for a rush.
		b.trains = append(b.trains, newTrainKeys(train, name))
	}
	err := b.connect(ctx, addrs)
	if err == nil && plan.Readers > 0 {
		b.addReaders()
		err = b.declareFeeds(ctx)
	}
	if err == nil {
		err = b.book(ctx)
	}
	if err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

// connect gives the threads five sixths of the cores. The others are for the collector and the meter.
func (b *Backend) connect(ctx context.Context, addrs []string) error {
	ranges, err := lean.AskLeaders(ctx, b.access, addrs...)
	if err != nil {
		return err
	}
	nodes := map[string]bool{}
	for _, r := range ranges {
		nodes[r.Addr] = true
	}
	const threadsMax = 16
	perNode := max(1, b.plan.Connections/len(nodes))
	threads := min(runtime.GOMAXPROCS(0)*5/6, cmp.Or(b.plan.Threads, threadsMax))
	rushing := min(max(1, threads*2/3), b.plan.RushConnections)
	b.ordinary = max(1, min(threads-rushing, perNode))
	threads = b.ordinary + rushing
	seats := poll.NewSeats(threads) // Two threads on one core would send late, and that would count as the store's wait.
	for i := range threads {
		poolSize := (perNode + i) / b.ordinary
		if i >= b.ordinary {
			poolSize = (b.plan.RushConnections + i - b.ordinary) / rushing
		}
		poller, err := poll.New(nap)
		if err != nil {
			return err
		}
		seats.Give(poller)
		t := &thread{
			backend: b, customers: newCustomers(&b.plan, i, b.ordinary, threads), poller: poller, poolSize: poolSize,
			conns: map[*conn]bool{}, openings: make(chan opening, nodesMax*dialsMax), in: make([]byte, 4<<10),
		}
		for _, addr := range slices.Sorted(maps.Keys(nodes)) {
			t.placeOf(addr)
		}
		for _, r := range ranges {
			for slot, place := r.First, t.placeOf(r.Addr); slot <= r.Last; slot++ {
				t.leaders[slot] = place
			}
		}
		b.threads = append(b.threads, t)
	}
	var connecting errgroup.Group
	for _, t := range b.threads {
		connecting.Go(t.connect)
	}
	return connecting.Wait()
}

// book tries as many holds as a train is to have bookings.
func (b *Backend) book(ctx context.Context) error {
	const underWayMax = 128
	start := time.Now()
	b.eachThread(func(t *thread) {
		t.drive(ctx, start, func(yield func(request) bool) {
			for i := 0; i < t.customers.quota*b.plan.Trains && !t.customers.rushes; i++ {
				r := request{due: t.now(), action: hold, train: uint16(i % b.plan.Trains), booking: t.customers.seats()}
				if r.number = t.customers.newNumber(); !yield(r) {
					return
				}
			}
		}, underWayMax)
	})
	for _, t := range b.threads {
		if err := cmp.Or(ctx.Err(), t.firstError, t.misfit); err != nil {
			return fmt.Errorf("making the first bookings: %w", err)
		}
	}
	_, wrong, err := b.Check(ctx)
	return errors.Join(wrong, err)
}

func (b *Backend) eachThread(do func(*thread)) {
	var running sync.WaitGroup
	for _, t := range b.threads {
		running.Go(func() {
			defer t.poller.StepDown()
			do(t)
		})
	}
	running.Wait()
}

// rateOf returns a thread's part of the stretch's requests a second.
func (b *Backend) rateOf(t *thread, s Stretch) float64 {
	if t.customers.rushes {
		return s.Rush / float64(len(b.threads)-b.ordinary)
	}
	return s.Rate / float64(b.ordinary)
}

// Prepare gets the memory for the record of the next run, and collects garbage. A run makes less garbage than that record is large,
// so it then meets no collection. Either would hold the threads up for milliseconds, and that would count as the store's wait.
func (b *Backend) Prepare(s Stretch) {
	b.eachThread(func(t *thread) { t.pages.reserve(int(b.rateOf(t, s) * (s.Warmup + s.Duration).Seconds())) })
	runtime.GC()
}

// Run sends requests at random times, whether or not earlier ones have been answered. The measured time begins at start.
func (b *Backend) Run(ctx context.Context, s Stretch, start time.Time) {
	b.eachThread(func(t *thread) {
		rate := b.rateOf(t, s)
		meanGap := float64(time.Second) / rate
		t.drive(ctx, start, func(yield func(request) bool) {
			for due := -s.Warmup; rate > 0 && due < s.Duration && yield(t.customers.next(due)); {
				due += time.Duration(math.Round(t.customers.random.ExpFloat64() * meanGap))
			}
		}, math.MaxInt)
	})
}

// Report sums up the last run, of which so much time was measured.
func (b *Backend) Report(elapsed time.Duration) (all load.Report) {
	var mu sync.Mutex
	b.eachThread(func(t *thread) {
		report := load.Report{Elapsed: elapsed}
		for r := range t.requests {
			wait := r.returned - r.due
			report.Add(elapsed, load.Ended{
				Due: r.due, Sent: r.sent, Returned: r.returned, Wait: wait, FailedAfter: wait, Writes: r.action.writes(),
				ForHotSeat: t.customers.rushes, Journey: r.action == journey,
				Answered: r.isAnswered(), Changed: r.outcome == changed, Unknown: r.outcome == unknown,
			})
		}
		if t.firstError != nil {
			report.FirstError = t.firstError.Error()
		}
		if t.misfit != nil {
			report.Misfit = t.misfit.Error()
		}
		mu.Lock()
		defer mu.Unlock()
		all.Merge(&report)
	})
	return all
}

// Untried names each kind of request of which the last run sent some, and got none answered. The answers then show too little.
func (b *Backend) Untried() (problems []string) {
	var sent, answered [readBooking + 1]int64
	for _, t := range b.threads {
		for r := range t.requests {
			if sent[r.action]++; r.isAnswered() {
				answered[r.action]++
			}
		}
	}
	for a := range sent {
		if sent[a] > 0 && answered[a] == 0 {
			problems = append(problems, fmt.Sprintf("no %v was answered, of %d that were due", action(a), sent[a]))
		}
	}
	return problems
}

// Plan returns the plan with which the backend was opened.
func (b *Backend) Plan() Plan { return b.plan }

// Close closes the connections. The keys stay behind.
func (b *Backend) Close() {
	b.end()
	b.eachThread((*thread).close)
}
