package importer

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	progressEvery = 2 * time.Second
	// A Redis answers on one thread, which is what limits an import. So it reads serversMax masters of a cluster side by side.
	serversMax = 4
)

// A task is what a pass does with each of the source's keys.
type task struct {
	verb   string
	inBulk func(*bulk, *room) error
	alone  func(job) error
	// refuse, if it is set, is told of each key that has no place in the target.
	refuse func(database int, key string, why refusal)
}

var creating = task{verb: "copied", inBulk: (*bulk).create, alone: job.create}

func checking(alone func(job) error, onEqual func(job, *reading, summary), refuse func(int, string, refusal)) task {
	return task{"checked", func(b *bulk, room *room) error { return b.compare(room, onEqual) }, alone, refuse}
}

func (r *run) pass(ctx context.Context, t task) error {
	var total int64
	shards := slices.DeleteFunc(slices.Clone(r.source.shards), func(s shard) bool { return !r.wants(s.database) })
	for _, s := range shards {
		total += s.keys
	}
	defer r.report(ctx, t.verb, total)()
	byServer := map[string][]shard{}
	for _, s := range shards {
		byServer[s.addr] = append(byServer[s.addr], s)
	}
	var servers errgroup.Group
	if servers.SetLimit(1); r.usesBulks() {
		servers.SetLimit(serversMax)
	}
	var hasFailed atomic.Bool
	for _, addr := range slices.Sorted(maps.Keys(byServer)) {
		servers.Go(func() error {
			for _, s := range byServer[addr] {
				if err := r.passOver(ctx, s, t, &hasFailed); err != nil && !hasFailed.Swap(true) {
					return err
				}
			}
			return nil
		})
	}
	return servers.Wait()
}

// passOver goes through one shard, but begins no more keys once another has failed.
func (r *run) passOver(ctx context.Context, s shard, t task, hasFailed *atomic.Bool) error {
	if hasFailed.Load() {
		return nil
	}
	from, keys, err := r.source.open(ctx, s)
	if err != nil {
		return err
	}
	places := r.placesOf(s.database, until(hasFailed, keys), t.refuse)
	if r.usesBulks() {
		places = r.inBulks(ctx, from, places, t.inBulk)
	}
	return each(ctx, r, r.workersMax(), places, func(w *worker, p place) error {
		defer r.done.Add(1)
		return t.alone(job{w, p.name, from, r.target.database(p.database)})
	})
}

// until ends the items with an error once it is told to stop.
func until[T any](stopped *atomic.Bool, items iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for item, err := range items {
			if err == nil && stopped.Load() {
				err = errClosed
			}
			if !yield(item, err) || err != nil {
				return
			}
		}
	}
}

// A place is the name that a listed key is to have in the target.
type place struct {
	name
	isString bool
}

func (r *run) placesOf(database int, keys listing, refuse func(int, string, refusal)) iter.Seq2[place, error] {
	return func(yield func(place, error) bool) {
		isImport := r.isImport()
		for k, err := range keys {
			key := k.key
			n := r.Moves.placeOf(database, key)
			switch why := r.clash(database, n); {
			case err != nil:
			case !isImport && isDraft(key): // An import has left it behind.
				continue
			case why != "":
				if r.done.Add(1); refuse != nil {
					refuse(database, key, why)
				}
				continue
			case isImport && n.database == 0:
				r.queues.look(database, key)
			}
			if !yield(place{n, k.isString}, err) {
				return
			}
		}
	}
}

// usesBulks is false for a source with little memory to spare, which is asked about few keys at a time. A rate is also kept key by key.
func (r *run) usesBulks() bool {
	return r.isImport() && r.limiter == nil && r.source.room.isAmple()
}

// inBulks does something with the small keys, and yields the others.
func (r *run) inBulks(ctx context.Context, from store, places iter.Seq2[place, error], do func(*bulk, *room) error) iter.Seq2[place, error] {
	return func(yield func(place, error) bool) {
		left, stopped := make(chan []place, bulkWorkers), new(atomic.Bool)
		var failure error
		go func() {
			defer close(left)
			failure = each(ctx, r, bulkWorkers, chunks(until(stopped, places)), func(w *worker, chunk []place) error {
				to, b := r.target.database(chunk[0].database), &w.bulk
				b.ctx, b.from, b.to, b.keys = w.ctx, from.(bulkStore), to.(bulkStore), b.keys[:0]
				for _, p := range chunk {
					j, kind := job{w, p.name, from, to}, ""
					if p.isString {
						kind = "string"
					}
					b.keys = append(b.keys, smallKey{job: j, original: j.original(kind), copied: j.copied("")})
				}
				err, rest := do(b, r.source.room), chunk[:0]
				for i := range b.keys {
					if b.keys[i].isLeft {
						rest = append(rest, chunk[i])
					}
				}
				if r.done.Add(int64(len(chunk) - len(rest))); err == nil && len(rest) > 0 {
					left <- rest
				}
				return err
			})
		}()
		for rest := range left {
			for i := 0; i < len(rest) && !stopped.Load(); i++ {
				stopped.Store(!yield(rest[i], nil))
			}
		}
		if failure != nil && !stopped.Load() {
			yield(place{}, failure)
		}
	}
}

// chunks gathers places by their database.
func chunks(places iter.Seq2[place, error]) iter.Seq2[[]place, error] {
	return func(yield func([]place, error) bool) {
		open := map[int][]place{}
		for n, err := range places {
			if err != nil {
				yield(nil, err)
				return
			}
			chunk := append(slices.Grow(open[n.database], bulkKeys-len(open[n.database])), n)
			if open[n.database] = chunk; len(chunk) == bulkKeys {
				if delete(open, n.database); !yield(chunk, nil) {
					return
				}
			}
		}
		for _, chunk := range open {
			if !yield(chunk, nil) {
				return
			}
		}
	}
}

// clash says why a key of the source cannot have its place, if that is so.
func (r *run) clash(database int, n name) refusal {
	if other := r.Moves.sourceOf(n); other != database {
		return refusal(fmt.Sprintf("--into gives its place in database %d to a key of database %d; choose an unused database, or a prefix", n.database, other))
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
			for k, err := range keys {
				n := name{s.database, k.key}
				switch e := r.ledger.get(n); {
				case err == nil && (e.visitedIn == r.ledger.check || isDraft(n.key) || !r.covers(n)):
				case err == nil && !e.mayHaveCopy() && (!r.Prune || r.DryRun):
					r.others.Add(1)
				case !yield(n, err):
					return
				}
			}
		}
		if err := each(ctx, r, r.workersMax(), unmet, func(w *worker, n name) error { return do(w.jobFor(n)) }); err != nil {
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

func (r *run) workersMax() int {
	if r.target.room != nil {
		return min(r.source.room.workers(), r.target.room.workers())
	}
	return r.source.room.workers()
}

// each shares items out among workers. After an error no job begins, but those under way go on, so that the ledger learns of all that they write.
func each[T any](ctx context.Context, r *run, workersMax int, items iter.Seq2[T, error], do func(*worker, T) error) error {
	var failure atomic.Pointer[error]
	fail := func(err error) {
		if err != nil {
			first := err
			failure.CompareAndSwap(nil, &first)
		}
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
