package importer

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const progressEvery = 2 * time.Second

// pass does something with each of the source's keys. It tells refuse, if that is set, of each that has no place in the target.
func (r *run) pass(ctx context.Context, verb string, do func(job) error, refuse func(database int, key string, why refusal)) error {
	var total int64
	shards := slices.DeleteFunc(slices.Clone(r.source.shards), func(s shard) bool { return !r.wants(s.database) })
	for _, s := range shards {
		total += s.keys
	}
	defer r.report(ctx, verb, total)()
	for _, s := range shards {
		from, keys, err := r.source.open(ctx, s)
		if err != nil {
			return err
		}
		usual := r.target.database(s.database)
		err = each(ctx, r, keys, func(w *worker, key string) error {
			defer r.done.Add(1)
			j := job{w, r.Moves.placeOf(s.database, key), from, usual}
			if isDraft(key) && !r.isImport() { // An import has left it behind.
				return nil
			}
			if why := r.clash(s.database, j.name); why != "" {
				if refuse != nil {
					refuse(s.database, key, why)
				}
				return nil
			}
			if j.database != s.database {
				j.to = r.target.database(j.database)
			}
			if j.database == 0 && r.isImport() {
				r.queues.look(s.database, key)
			}
			return do(j)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// clash says why a key of the source cannot have its place, if that is so.
func (r *run) clash(database int, place name) refusal {
	if other := r.Moves.sourceOf(place); other != database {
		return refusal(fmt.Sprintf("--into gives its place in database %d to a key of database %d; choose an unused database, or a prefix", place.database, other))
	}
	return ""
}

// jobFor is for a key that no scan of the source has found.
func (w *worker) jobFor(n name) job {
	j := job{w, n, nowhere{}, w.target.database(n.database)}
	if from := w.Moves.sourceOf(n); w.Moves.placeOf(from, n.key) == n {
		j.from = w.source.database(from)
	}
	return j
}

// sweep goes through the target's keys that this check has not met. It hands on those that this run wrote, or with Prune all of them.
func (r *run) sweep(ctx context.Context, do func(job) error) error {
	r.others.Store(0)
	if err := r.target.look(ctx); err != nil {
		return err
	}
	for _, s := range r.target.shards {
		_, keys, err := r.target.open(ctx, s)
		if err != nil {
			return err
		}
		unmet := func(yield func(name, error) bool) {
			for key, err := range keys {
				n := name{s.database, key}
				switch e := r.ledger.get(n); {
				case err == nil && (e.visitedIn == r.ledger.check || isDraft(key) || !r.covers(n)):
				case err == nil && !e.written.exists() && (!r.Prune || r.DryRun):
					r.others.Add(1)
				case !yield(n, err):
					return
				}
			}
		}
		if err := each(ctx, r, unmet, func(w *worker, n name) error { return do(w.jobFor(n)) }); err != nil {
			return err
		}
	}
	return nil
}

// covers reports whether one of the target's keys is in a database that this run fills.
func (r *run) covers(n name) bool {
	from := r.Moves.sourceOf(n)
	return r.wants(from) && (from != n.database || !r.Moves.empties(from)) && (r.isImport() || from < placement.Databases)
}

// report tells of a pass's progress, until end is called.
func (r *run) report(ctx context.Context, verb string, total int64) (end func()) {
	r.done.Store(0)
	began, ofTotal := time.Now(), ""
	if total > 0 {
		ofTotal = " of about " + humanize.Comma(total)
	}
	tell := func() {
		r.tell("%s %s%s keys in %.1f s", verb, humanize.Comma(r.done.Load()), ofTotal, time.Since(began).Seconds())
	}
	ctx, stop := context.WithCancel(ctx)
	var reporting sync.WaitGroup
	reporting.Go(func() {
		for pause.For(ctx, progressEvery) {
			tell()
		}
		tell()
	})
	return func() {
		stop()
		reporting.Wait()
	}
}

// each shares items out among workers. After an error no job begins, but those under way go on, so that the ledger learns of all that they write.
func each[T any](ctx context.Context, r *run, items iter.Seq2[T, error], do func(*worker, T) error) error {
	var failure atomic.Pointer[error]
	fail := func(err error) {
		if err != nil {
			first := err
			failure.CompareAndSwap(nil, &first)
		}
	}
	workersMax := r.source.room.workers()
	if r.target.room != nil {
		workersMax = min(workersMax, r.target.room.workers())
	}
	queue := make(chan T, 2*workersMax)
	work := func() {
		own, cancel := context.WithCancel(ctx) // Thousands who waited on one context would queue for its lock.
		defer cancel()
		w := &worker{run: r, ctx: own}
		w.onLarge = w.takePlace
		for item := range queue {
			if failure.Load() == nil {
				fail(do(w, item))
			}
			if w.hasPlace {
				w.hasPlace = false
				r.places.Release(1)
			}
		}
	}
	var workers sync.WaitGroup
	started := 0
	for item, err := range items {
		if fail(err); r.limiter != nil {
			fail(r.limiter.Wait(ctx))
		}
		if failure.Load() != nil {
			break
		}
		if queue <- item; started < workersMax {
			started++
			workers.Go(work)
		}
	}
	close(queue)
	if workers.Wait(); failure.Load() != nil {
		return *failure.Load()
	}
	return nil
}
