// Package importer copies a running Redis or Valkey into a cluster, with ordinary commands on both sides.
//
// The first pass creates each key that the target lacks. The second reads every key back from both sides, and mends those that
// have changed at the source meanwhile. Then the target's keys are listed, to find those that the source has since deleted.
// Each key appears whole or not at all, so an import keeps no state on disk, and can simply be run again.
package importer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
)

const (
	workers       = 256 // At most so many keys are on their way at a time.
	progressEvery = 2 * time.Second
)

var errResharded = errors.New("the source's slots have moved, so keys could be missed; import again once it is steady")

var errEvicted = errors.New("the source has evicted keys meanwhile, so some may not have been copied; the copies of evicted keys have stayed, but --prune would now delete them; raise the source's maxmemory first")

// An Import says what to copy, and how.
type Import struct {
	Source Source
	Target *client.Client

	DryRun  bool // It reads everything, and writes nothing.
	Replace bool // It overwrites the keys for which the target has other values.
	Prune   bool // It deletes the target's keys that the source lacks.
	// KeysPerSecond, if it is not 0, holds each pass to that rate.
	KeysPerSecond int

	// Progress is told in a line how the work is going, and LeftOut of each key that cannot be copied. Neither is called twice at a time.
	Progress func(line string)
	LeftOut  func(database int, key, why string)
}

// A Result counts keys.
type Result struct {
	Equal   int64 // They were found to be the same on both sides. In a dry run, they can be copied.
	LeftOut int64
	Written int64
	Others  int64 // The target has them, and the source does not.
	// Notes are sentences about what the counts do not show.
	Notes []string
}

// A run is an Import under way.
type run struct {
	Import
	features features
	window   *semaphore.Weighted
	room     *room
	limiter  *rate.Limiter
	ledger   ledger
	telling  sync.Mutex

	done, equal, leftOut, written, others, outlasting, hyperLogLogs atomic.Int64
}

// Run returns an error if the import could not go through all the keys.
func (im Import) Run(ctx context.Context) (Result, error) {
	r := &run{Import: im, window: semaphore.NewWeighted(windowBytes), limiter: rate.NewLimiter(rate.Inf, 0), ledger: ledger{entries: map[keyHash]entry{}}}
	if im.KeysPerSecond > 0 {
		r.limiter = rate.NewLimiter(rate.Limit(im.KeysPerSecond), 1+im.KeysPerSecond/100)
	}
	first, err := r.survey(ctx)
	before := first
	if err == nil && im.Prune && !slices.ContainsFunc(before.shards, func(s shard) bool { return r.wants(s.database) }) {
		err = errors.New("the source has no keys, so --prune would only empty the target; check the source's URL")
	}
	if err == nil && !im.DryRun {
		if err = r.pass(ctx, "copied", first, job.create); err == nil {
			before, err = r.awaitReplication(ctx)
		}
	}
	if err == nil && !maps.Equal(before.origins, first.origins) { // The check would take older values for changes.
		err = errRestarted
	}
	if err == nil {
		err = r.pass(ctx, "checked", before, job.check)
	}
	if err == nil && !im.DryRun { // Otherwise the master's writes during the check could go unmentioned.
		_, err = r.awaitReplication(ctx)
	}
	if err == nil { // Only the sweep deletes, and it must not take a key that was evicted, lost or moved for one that was deleted.
		_, err = r.surveySince(ctx, first, before)
	}
	if err == nil {
		err = r.sweep(ctx, before)
	}
	if err != nil {
		return Result{}, err
	}
	after, err := r.surveySince(ctx, first, before)
	return Result{r.equal.Load(), r.leftOut.Load(), r.written.Load(), r.others.Load(), r.notes(before, after)}, err
}

func (r *run) survey(ctx context.Context) (survey, error) {
	v, err := r.Source.survey(ctx)
	r.features = features{streamCounters: v.version >= 7, fieldsExpire: v.fieldsExpire}
	r.room = newRoom(v.spareBytes)
	return v, err
}

// surveySince fails if the source has restarted or evicted keys since the import began, or has moved slots since the check did.
func (r *run) surveySince(ctx context.Context, first, beforeCheck survey) (survey, error) {
	v, err := r.survey(ctx)
	switch {
	case err != nil:
	case !slices.Equal(v.slots, beforeCheck.slots):
		err = errResharded
	case !maps.Equal(v.origins, first.origins):
		err = errRestarted
	case v.evictions != first.evictions:
		err = errEvicted
	}
	return v, err
}

// awaitReplication surveys the source until it next hears from its master, if it has one. A replica takes a minute
// to notice that its link has gone silent, while even an idle master sends it something every 10 s.
func (r *run) awaitReplication(ctx context.Context) (survey, error) {
	first, err := r.survey(ctx)
	if err != nil || first.replicaOffset == "" {
		return first, err
	}
	for deadline := time.Now().Add(sourcePatience); time.Now().Before(deadline); pause.For(ctx, 250*time.Millisecond) {
		if v, err := r.survey(ctx); err != nil || v.replicaOffset != first.replicaOffset {
			return v, err
		}
	}
	return survey{}, errStaleReplica
}

func (r *run) wants(database int) bool {
	return r.Source.Database == nil || *r.Source.Database == database
}

func (r *run) notes(before, after survey) (notes []string) {
	if !r.DryRun && before.changes != after.changes {
		notes = append(notes, "The source was written to during the check, so the copy may be behind. Stop its writers, and import again with --replace, and with --prune unless the target has keys of its own.")
	}
	if i := slices.IndexFunc(after.shards, func(s shard) bool { return !r.wants(s.database) }); i >= 0 {
		notes = append(notes, fmt.Sprintf("The source's URL names one database, so others, such as %d, are left out.", after.shards[i].database))
	}
	if after.replicaOffset != "" {
		notes = append(notes, "The source is a replica. The keys were compared with it, and not with its master. Keys that the master evicted before they were read are missing, so see that its evicted_keys has not risen.")
	}
	if n := r.outlasting.Load(); n > 0 {
		notes = append(notes, fmt.Sprintf("%d keys have equal values but expire later in the target, as they do after an outage. --replace gives them the source's expiry.", n))
	}
	if n := r.hyperLogLogs.Load(); n > 0 {
		notes = append(notes, fmt.Sprintf("%d of the strings are HyperLogLogs. Tappet keeps their bytes, but has no PFCOUNT or PFADD.", n))
	}
	if after.hasFunctions {
		notes = append(notes, "The source has functions, which Tappet lacks. Send their code with EVAL.")
	}
	return notes
}

// pass does something with each of the source's keys.
func (r *run) pass(ctx context.Context, verb string, v survey, do func(job) error) error {
	var total int64
	shards := slices.DeleteFunc(slices.Clone(v.shards), func(s shard) bool { return !r.wants(s.database) })
	for _, s := range shards {
		total += s.keys
	}
	defer r.report(ctx, verb, total)()
	for _, s := range shards {
		from, err := r.Source.open(ctx, s)
		if err != nil {
			return err
		}
		err = r.each(ctx, scan(ctx, from), func(ctx context.Context, key string) error {
			defer r.done.Add(1)
			if s.database < placement.Databases {
				return do(job{r, ctx, from, r.database(s.database), key})
			}
			if verb != "copied" {
				r.leaveOut(s.database, key, "Tappet's databases end at 15")
			}
			return nil
		})
		if from.close(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) database(number int) database {
	return database{r.Target, placement.Database(number), r.window}
}

// report tells of a pass's progress, until end is called.
func (r *run) report(ctx context.Context, verb string, total int64) (end func()) {
	r.done.Store(0)
	began := time.Now()
	tell := func() {
		r.telling.Lock()
		defer r.telling.Unlock()
		done, took := r.done.Load(), time.Since(began).Seconds()
		r.Progress(fmt.Sprintf("%s %s of about %s keys in %.0f s", verb, humanize.Comma(done), humanize.Comma(total), took))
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

// each shares keys out among the workers, and stops at the first error.
func (r *run) each(ctx context.Context, keys iter.Seq2[string, error], do func(context.Context, string) error) error {
	all, ctx := errgroup.WithContext(ctx)
	queue := make(chan string, 4*workers)
	for range r.room.workers() {
		all.Go(func() error {
			for key := range queue {
				if err := r.limiter.Wait(ctx); err != nil {
					return err
				}
				if err := do(ctx, key); err != nil {
					return err
				}
			}
			return nil
		})
	}
	all.Go(func() error {
		defer close(queue)
		for key, err := range keys {
			if err != nil {
				return err
			}
			select {
			case queue <- key:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return all.Wait()
}

// check is the second pass. It leaves a key that the source no longer has to the sweep.
func (j job) check() error {
	return j.settle(func() error {
		j.ledger.unvisit(j.to.number, j.key)
		return nil
	})
}

// settle verifies a key, and counts the outcome. It calls ifAbsent if the source lacks the key.
func (j job) settle(ifAbsent func() error) error {
	if !j.ledger.visit(j.to.number, j.key) {
		return nil
	}
	original, err := j.verify()
	if err == nil && !original.exists() {
		err = ifAbsent()
	}
	if why, refused := err.(refusal); refused {
		j.leaveOut(int(j.to.number), j.key, string(why))
		return nil
	}
	if err == nil && original.exists() {
		j.equal.Add(1)
	}
	if original.isHyperLogLog {
		j.hyperLogLogs.Add(1)
	}
	return err
}

func (r *run) leaveOut(database int, key, why string) {
	r.leftOut.Add(1)
	r.telling.Lock()
	defer r.telling.Unlock()
	r.LeftOut(database, key, why)
}

// sweep goes through the target's keys that the second pass has not met. It settles those that this import wrote, or with Prune all of them.
func (r *run) sweep(ctx context.Context, v survey) error {
	for number := range placement.Databases {
		if !r.wants(number) {
			continue
		}
		to := r.database(number)
		from := &router{source: r.Source, survey: v, database: number, pipes: map[string]*pipe{}, ctx: ctx}
		unmet := func(yield func(string, error) bool) {
			for key, err := range to.keys(ctx) {
				switch e := r.ledger.get(to.number, key); {
				case err == nil && (e.visited || strings.HasPrefix(key, draftPrefix)):
				case err == nil && !e.written.exists() && (!r.Prune || r.DryRun):
					r.others.Add(1)
				case !yield(key, err):
					return
				}
			}
		}
		err := r.each(ctx, unmet, func(ctx context.Context, key string) error {
			j := job{r, ctx, from, to, key}
			if v.replicaOffset != "" && r.ledger.get(to.number, key).vanished() {
				return j.settle(func() error { return errVanished })
			}
			if r.Prune {
				return j.prune()
			}
			return j.settle(j.remove)
		})
		if from.close(); err != nil {
			return err
		}
	}
	return nil
}
