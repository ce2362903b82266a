// Package check decides whether a history of a key-value store is linearizable: whether every
// operation can be given one instant, between its call and its reply, at which it took effect.
//
// It needs nothing from the store, and does not trust its own search. The verdict is Valid only once a
// separate replayer has verified a full order. Invalid comes with a few operations that contradict
// each other, and is said only once a separate search agrees. Everything else is Inconclusive.
//
//	input.go   files or operations, in chunks that are parsed in parallel; blocks.go cuts a file into those
//	clocks.go  several files are put on one clock; recorders.go sees that each is of one recorder
//	spool.go   keys that share an operation form a group; groups are kept on disk until needed
//	check.go   every group is settled alone, the hard ones last
//	settle.go  search for an order and replay it, or else find a window that has none
//	find.go    where to look for such a window
//	refute.go  what a window assumes of the rest of the history
//	core.go    shrink the window to a core; quote.go picks what to show with it
//	stuck.go   what to say when there is neither
//	follow.go  the same for a stream, a window at a time
package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harrowgate/tappet/check/internal/search"
	"github.com/harrowgate/tappet/history"
)

// Ops checks a history that is in memory. An operation's Line, if zero, is its index plus one.
// An error means that the history is unusable: malformed or empty.
func Ops(ctx context.Context, ops []history.Op, options Options) (Result, error) {
	const name = "history"
	return run(ctx, &input{names: []string{name}, read: func(ctx context.Context, _ int, _ *atomic.Int64, emit func(chunk)) error {
		return emitOps(ctx, name, ops, emit)
	}}, options)
}

// Files checks one history that is spread over one or more files; "-" is standard input.
// An error means that the history is unusable: unreadable, malformed, cut off or empty.
func Files(ctx context.Context, paths []string, options Options) (Result, error) {
	if len(paths) == 0 {
		return Result{}, errors.New("name the files of a history")
	}
	if f := options.Format; f != Detect && f != JSONL && f != Jepsen {
		return Result{}, fmt.Errorf("the format must be %s or %s, not %q", JSONL, Jepsen, f)
	}
	in := newFiles(paths, options)
	defer in.close()
	return in.check(ctx, options)
}

// A checker is one check under way.
type checker struct {
	Options
	encoder
	spool *spool
	cut   *int64 // if the history stops short of history.End, a write that could take effect from then on may be missing

	stage       atomic.Pointer[string]
	done, total atomic.Int64

	mu         sync.Mutex
	refutation *refutation
	lateWrite  *LateWrite
}

func run(ctx context.Context, in *input, options Options) (Result, error) {
	if err := options.validate(); err != nil {
		return Result{}, err
	}
	c := &checker{Options: options}
	c.MemoryBytesMax = cmp.Or(c.MemoryBytesMax, DefaultMemoryBytesMax)
	ctx, cancel := c.limit(ctx)
	defer cancel()
	c.begin("reading", in.size)
	defer c.reportProgress(func() Progress { return Progress{Stage: *c.stage.Load(), Done: c.done.Load(), Total: c.total.Load()} })()

	err := c.read(ctx, in)
	defer c.spool.close()
	if ctx.Err() != nil {
		return Result{Unfinished: []Unfinished{{Reason: whyEnded(ctx) + " while the history was being read"}}}, nil
	} else if errors.Is(err, errSpool) || errors.Is(err, errKeys) || errors.Is(err, errJepsenSize) {
		return Result{Unfinished: []Unfinished{{Reason: err.Error()}}}, nil
	} else if err != nil {
		return Result{}, err
	}
	if c.spool.ops == 0 {
		return Result{}, &lineError{in.names[0], 1, errEmpty}
	}
	parts, err := c.spool.provenances(in.names)
	if err == nil {
		err = refuseCopies(in.names, parts)
	}
	var allCounted bool
	if err == nil {
		allCounted, err = countRotated(in.names, parts)
	}
	if err != nil {
		return Result{}, err
	}

	result := Result{Ops: c.spool.ops, Keys: len(c.spool.keys.names), Answered: c.spool.answered, untimed: in.untimed}
	if why := c.unrelatedClocks(in, parts); why != "" {
		result.Unfinished = []Unfinished{{Reason: why}}
		return result, nil
	}
	if mark := completeUntil(parts); mark != history.End {
		c.cut = new(earlier(mark, c.ClockError))
	}
	c.begin("checking", 0)
	unsettled := c.settleAll(ctx, c.spool.groups())
	if r := c.refutation; r != nil {
		if why := c.doubt(r, parts...); why != "" {
			result.Unfinished = []Unfinished{{Reason: why}}
			return result, nil
		}
		result.Verdict = Invalid
		in.faults = append(in.faults, c.spool.faults...)
		c.report(ctx, in, r, &result)
		return result, nil
	}
	if result.Unfinished = c.describe(ctx, unsettled); len(unsettled) == 0 && c.cut == nil && !allCounted {
		result.Unfinished = []Unfinished{{Reason: whyUncounted}}
	} else if len(unsettled) == 0 {
		c.conclude(&result, parts...)
		result.TakenAsWhole = result.Verdict == Valid && in.mayBeCut && slices.ContainsFunc(parts, func(p provenance) bool { return !p.marked() })
	}
	return result, nil
}

// conclude is for a history all of whose operations have an order. That makes it valid only if it is whole.
func (c *checker) conclude(r *Result, parts ...provenance) {
	if why := whyMiscounted(parts); why != "" {
		r.Unfinished = []Unfinished{{Reason: why}}
	} else if c.cut == nil {
		r.Verdict, r.ValidUpTo, r.LateWrite = Valid, nil, c.lateWrite
	} else {
		r.Unfinished = []Unfinished{{Reason: whyUnended}}
	}
}

func (c *checker) read(ctx context.Context, in *input) error {
	c.spool = new(spool)
	if in.prepare != nil {
		if err := in.prepare(ctx); err != nil {
			return err
		}
	}
	for {
		c.spool = &spool{encoder: c.encoder, bytesMax: c.MemoryBytesMax / 8, keysBytesMax: max(c.MemoryBytesMax, keysBytesMin)}
		err := forEachChunk(ctx, in, &c.done, func(ch chunk) error { return c.spool.add(in.names[ch.part], ch) })
		if !errors.Is(err, errAppends) {
			c.Initial = cmp.Or(c.Initial, in.initial)
			return err
		}
		c.spool.close()
		c.verbatim = true
		c.begin("reading", in.size)
	}
}

const (
	firstEffort  = 100_000
	effortGrowth = 16
	effortMax    = firstEffort * effortGrowth * effortGrowth // for shrinking

	// patience is how long hard keys get when the check has no time limit.
	patience = 2 * time.Minute
)

// loadedGroupsMax is small, so that one batch is nearly done before the next is loaded.
const loadedGroupsMax = 16

// settleAll returns the groups that it could not show valid. Each pass gives those that are left
// more effort, so that a hard group cannot hide an easy counterexample in another.
func (c *checker) settleAll(ctx context.Context, groups []*group) (unsettled []*group) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for _, g := range groups {
		c.total.Add(int64(g.ops))
		if need := g.memoryBytes(); need > c.MemoryBytesMax {
			g.gaveUp = fmt.Sprintf("it would take about %d MiB, over the memory limit", need>>20+1)
		}
	}
	for effort := firstEffort; ctx.Err() == nil; effort *= effortGrowth {
		open := slices.DeleteFunc(slices.Clone(groups), func(g *group) bool { return g.gaveUp != "" })
		if len(open) == 0 || effort > math.MaxInt/effortGrowth {
			break
		}
		limits := search.Limits{Effort: effort, MemoryBytes: c.MemoryBytesMax / 4 / int64(min(len(open), runtime.GOMAXPROCS(0)))}
		c.pass(ctx, open, limits, stop)
		groups = slices.DeleteFunc(groups, func(g *group) bool { return g.valid })
		if _, timed := ctx.Deadline(); !timed {
			// Only now does the clock start, so that a long history of easy keys is never cut short.
			var cancel func()
			ctx, cancel = context.WithTimeout(ctx, patience)
			defer cancel()
		}
	}
	return groups
}

// pass spreads groups over the cores, as many at once as fit in memory.
func (c *checker) pass(ctx context.Context, groups []*group, limits search.Limits, stop func()) {
	room := c.MemoryBytesMax / 2
	memory := semaphore.NewWeighted(room)
	loaded := make(chan *group, loadedGroupsMax)
	var workers sync.WaitGroup
	for range min(len(groups), runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for g := range loaded {
				need := min(g.memoryBytes(), room)
				if memory.Acquire(ctx, need) != nil {
					continue
				}
				refuted := c.settle(ctx, g, limits)
				g.records = nil
				memory.Release(need)
				if g.valid {
					c.done.Add(int64(g.ops))
				} else if refuted != nil {
					c.mu.Lock()
					c.refutation = cmp.Or(c.refutation, refuted)
					c.mu.Unlock()
					stop()
				}
			}
		})
	}
	err := c.spool.load(ctx, groups, loaded)
	close(loaded)
	workers.Wait()
	if err != nil {
		for _, g := range groups {
			g.gaveUp = err.Error()
		}
	}
}

// describe gathers the keys of unsettled groups by reason.
func (c *checker) describe(ctx context.Context, unsettled []*group) (list []Unfinished) {
	at := map[string]int{}
	for _, g := range unsettled {
		reason := cmp.Or(g.gaveUp, whyEnded(ctx), "the search found neither an order nor a contradiction in "+patience.String())
		if _, listed := at[reason]; !listed {
			at[reason] = len(list)
			list = append(list, Unfinished{Reason: reason})
		}
		g.reason = at[reason]
		list[g.reason].Stuck = cmp.Or(list[g.reason].Stuck, g.stuck)
	}
	for key, g := range c.spool.byKey(unsettled) {
		if g != nil {
			list[g.reason].Keys = append(list[g.reason].Keys, c.spool.keys.names[key])
		}
	}
	for _, u := range list {
		slices.Sort(u.Keys)
	}
	return list
}

func whyEnded(ctx context.Context) string {
	switch cause := context.Cause(ctx); {
	case cause == nil:
		return ""
	case errors.Is(ctx.Err(), context.Canceled):
		return "the check was interrupted"
	default:
		return cause.Error()
	}
}

func (c *checker) begin(stage string, total int64) {
	c.done.Store(0)
	c.total.Store(total)
	c.stage.Store(&stage)
}

func (c *checker) reportProgress(now func() Progress) (stop func()) {
	if c.Progress == nil {
		return func() {}
	}
	end := make(chan struct{})
	go func() {
		for tick := time.Tick(200 * time.Millisecond); ; {
			select {
			case <-tick:
				c.Progress(now())
			case <-end:
				return
			}
		}
	}()
	return func() { end <- struct{}{} }
}
