package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harrowgate/tappet/internal/base/pause"
)

const (
	roundEvery = 50 * time.Millisecond
	// The source must have been still for stillMin when an import finishes. If its writers are seen later than
	// stragglersMax after they were said to have stopped, it must be still for stillAfterWriters.
	stillMin, stragglersMax, stillAfterWriters = 200 * time.Millisecond, time.Second, 5 * time.Second
)

// A follower is an import that keeps its copy up to date. It works in rounds, each of which copies the keys that the source has named since the last.
// Whenever it may have missed a name, it compares all keys again.
type follower struct {
	*run
	redis    *redis
	tappet   *tappet
	masters  []string
	trackers map[string]*tracker
	changes  changes

	hasCopied bool
	gap       string        // If it is set, all keys must be compared, and this is why.
	databases map[int]bool  // These of the source's have had keys.
	compared  unseen        // The streams are known to be equal as of these counts, but for their groups.
	equalAsOf time.Time     // The target has all that the source had then, but for the keys that are owed.
	streamsAt time.Time     // The streams are not compared before then, unless the import is finishing.
	streamsIn time.Duration // This is how long that took last time.
	askedAt   time.Time     // This is when the writers were said to have stopped.
	toldAt    time.Time
	lookout   lookout
	lastPass  comparison
	hasOthers bool // Somebody else may have written to the target since the last comparison began.
	samples   samples

	mu        sync.Mutex // It guards the rest while workers run.
	owed      map[name]debt
	gone      []name                 // The source lacks them. They are deleted once it is known that they were not evicted.
	costs     map[name]time.Duration // This has what the large keys took to copy.
	streams   map[name]groupState
	refused   map[original]refusal
	longer    map[name]bool // The target's key has the same value, and stays although it expires later.
	lastWrite write
}

// A comparison is a pass over all the keys of both sides.
type comparison struct {
	began time.Time
	took  time.Duration
	tally tally // This is as of its start.
}

// An original is the name of a key in one of the source's databases.
type original name

// Follow is Run, but goes on copying what changes. Once finish is closed and the source is still, it ends with both sides equal. The source must be a Redis, and the target a Tappet.
func (c Copy) Follow(ctx context.Context, finish <-chan struct{}) (Result, error) {
	r, err := c.begin(ctx)
	defer r.close()
	if err != nil {
		return Result{}, err
	}
	if r.source.replicaOffset != "" {
		return Result{}, errors.New("--follow needs a master, since a replica cannot tell when it has had the last write")
	}
	f := &follower{
		run: r, redis: r.source.server.(*redis), tappet: r.target.server.(*tappet),
		masters: slices.Sorted(maps.Keys(r.source.origins)), trackers: map[string]*tracker{}, databases: map[int]bool{},
		owed: map[name]debt{}, costs: map[name]time.Duration{}, streams: map[name]groupState{}, refused: map[original]refusal{}, longer: map[name]bool{},
	}
	defer func() {
		for _, t := range f.trackers {
			t.conn.Close()
		}
		for _, w := range f.lookout.watches {
			w.pipe.fail(errClosed)
		}
	}()
	if err := f.tryWatching(ctx); err != nil {
		return Result{}, err
	}
	askedAt := make(chan time.Time, 1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-finish:
			askedAt <- time.Now()
		case <-ctx.Done():
		}
	}()
	for lostAt := (time.Time{}); ; {
		if len(askedAt) > 0 {
			f.askedAt = <-askedAt
		}
		began := time.Now()
		isDone, err := f.round(ctx)
		switch _, isLost := errors.AsType[lostError](err); {
		case isDone:
			return f.result(), nil
		case err == nil:
			lostAt = time.Time{}
		case !isLost || ctx.Err() != nil || !lostAt.IsZero() && began.Sub(lostAt) > silenceMax:
			return Result{}, err
		default:
			if lostAt.IsZero() || f.done.Swap(0) > 0 { // A pass that got somewhere had found the source again.
				lostAt = time.Now()
			}
			f.tell("%v; trying again", err)
			pause.For(ctx, time.Second)
		}
		if !pause.For(ctx, roundEvery-time.Since(began)) {
			return Result{}, context.Cause(ctx)
		}
	}
}

func (f *follower) isFinishing() bool { return !f.askedAt.IsZero() }

// round reports whether the import is done. After an error, the next round makes up for it.
func (f *follower) round(ctx context.Context) (isDone bool, _ error) {
	began, seesWriters := time.Now(), f.lookout.named != nil
	counts, err := f.listen(ctx, began)
	if err != nil {
		return false, err
	}
	if f.gap != "" || !f.hasCopied {
		return false, f.compareAll(ctx, counts, began)
	}
	if err := f.compareStreams(ctx, counts); err != nil {
		return false, err
	}
	f.gone = nil
	due := f.due(began)
	if err := f.refreshAll(ctx, due); err != nil {
		return false, err
	}
	if err := f.removeGone(ctx); err != nil {
		return false, err
	}
	f.equalAsOf = began
	still := stillMin
	if f.hasStragglers() {
		still = stillAfterWriters
	}
	isDone = seesWriters && f.lookout.hasLooked(began) && len(f.owed) == 0 && began.Sub(f.askedAt) >= still && began.Sub(f.lastWrite.heard) >= still
	if !isDone && time.Since(f.toldAt) < progressEvery {
		return false, nil
	}
	f.checkOthers(ctx, isDone)
	if err := f.checkSamples(ctx); err != nil || f.gap != "" {
		return false, err
	}
	if !isDone {
		f.tellOfLag(len(due))
	} else if err := f.source.checkReplicas(); err != nil {
		return false, lostError{err} // It may come back.
	}
	return isDone, nil
}

// hasStragglers reports whether the source has been written to well after its writers were said to have stopped.
func (f *follower) hasStragglers() bool {
	return f.isFinishing() && f.lastWrite.heard.Sub(f.askedAt) > stragglersMax
}

// listen makes a debt or a gap of every change that the source had made when it was called.
func (f *follower) listen(ctx context.Context, now time.Time) (counts unseen, err error) {
	for _, addr := range f.masters {
		if t := f.trackers[addr]; t != nil && t.catchUp(ctx) {
			continue
		} else if t != nil {
			delete(f.trackers, addr)
			f.gap = "the connection on which the source names its changes was lost"
		}
		t, err := f.redis.track(ctx, addr, &f.changes)
		if err != nil {
			return counts, err
		}
		if f.trackers[addr] = t; !t.catchUp(ctx) {
			return counts, fmt.Errorf("the source at %s does not answer PING while it names changes; --follow needs the ACL rules %s", addr, followerRules)
		}
	}
	keys, gap := f.changes.take()
	f.gap = cmp.Or(f.gap, gap)
	if err = f.source.confirm(ctx); err == nil { // This comes after the names, so it knows all of their databases.
		counts, err = f.source.unseen(f.masters)
	}
	if err == nil {
		for _, s := range f.source.shards {
			if f.wants(s.database) {
				f.databases[s.database] = true
			}
		}
		err = f.noteRepeats(ctx, keys, now)
	}
	if err != nil {
		f.changes.add(maps.Keys(keys))
		return counts, err
	}
	if f.hasCopied && counts.all != f.compared.all {
		f.gap = cmp.Or(f.gap, "the source has swapped databases")
	}
	var clashes []name
	for key := range keys {
		for database := range f.databases {
			if n := f.Moves.placeOf(database, key); f.clash(database, n) == "" {
				f.owe(n, now)
			} else {
				clashes = append(clashes, name{database, key})
			}
		}
	}
	if err = each(ctx, f.run, f.workersMax(), withoutErrors(clashes), func(_ *worker, n name) error { return f.checkClash(ctx, original(n)) }); err != nil {
		f.gap = "the connection to the source was lost"
	}
	return counts, err
}

// checkClash is for a key that has no place in the target, if the source has it.
func (f *follower) checkClash(ctx context.Context, o original) error {
	replies, err := ask(ctx, f.source.database(o.database), o.key, words{"TYPE", o.key})
	switch {
	case err != nil:
	case replies[0].Text != "none":
		f.refuse(o.database, o.key, f.clash(o.database, f.Moves.placeOf(o.database, o.key)))
	default:
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.refused, o)
	}
	return err
}

// compareAll makes the target equal to what the source had at the given time, without help from the trackers.
func (f *follower) compareAll(ctx context.Context, counts unseen, began time.Time) error {
	if !f.hasCopied {
		if err := f.pass(ctx, creating); err != nil {
			return err
		}
		f.hasCopied, f.gap, f.compared = true, "", counts
	} else {
		f.tell("comparing all keys again, because %s; it is not following until that is done", f.gap)
	}
	f.gap = cmp.Or(f.gap, "the last comparison was cut short")
	pass := comparison{began: time.Now(), tally: f.tappet.tally(ctx)}
	f.ledger.check++
	f.equal.Store(0)
	f.hyperLogLogs.Store(0)
	clear(f.refused)
	clear(f.streams)
	f.samples = samples{}
	err := f.pass(ctx, checking(f.check, f.countEqual, f.refuse))
	if err == nil {
		err = f.sweep(ctx, func(j job) error {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.owe(j.name, time.Time{})
			return nil
		})
	}
	if err == nil {
		pass.took = time.Since(pass.began)
		f.gap, f.compared, f.equalAsOf, f.lastPass = "", counts, began, pass
	}
	return err
}

// compareStreams finds the streams whose groups have changed. It takes at most a fifth of the time.
// No count can spare it those that have groups: an XREADGROUP that blocks makes a consumer, and is counted only if it returns.
func (f *follower) compareStreams(ctx context.Context, counts unseen) error {
	began := time.Now()
	if began.Before(f.streamsAt) && !f.isFinishing() {
		return nil
	}
	var names []name
	for n, state := range f.streams {
		if _, isOwed := f.owed[n]; !isOwed && (state.hasGroups || counts.streams != f.compared.streams) {
			names = append(names, n)
		}
	}
	err := each(ctx, f.run, f.workersMax(), withoutErrors(names), func(w *worker, n name) error {
		r := w.jobFor(n).original("stream")
		err := r.readGroupState()
		if _, refused := err.(refusal); err != nil && err != errChanged && !refused {
			return err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if err != nil || r.groups != f.streams[n] || !f.ledger.get(n).written.claims.follow(r.claims) {
			f.owe(n, began)
		}
		return nil
	})
	if err == nil {
		f.compared, f.streamsIn = counts, time.Since(began)
		f.streamsAt = began.Add(5 * f.streamsIn)
	}
	return err
}

func (f *follower) tellOfLag(keys int) {
	f.toldAt = time.Now()
	if f.hasStragglers() {
		f.tell("not finished: the source is still being written to, as at %v; this ends once it has been still for %v", f.lastWrite, stillAfterWriters)
		return
	}
	count := func(n int) string { return humanize.Comma(int64(n)) }
	f.tell("following, %.2f s behind; %s keys changed in the last round, %s wait to hold still, and %s cannot be copied",
		time.Since(f.equalAsOf).Seconds(), count(keys), count(len(f.owed)), count(len(f.refused)))
	if f.streamsIn > largeMin {
		f.tell("  the groups of the streams must be compared at the end, which adds about %.1f s to the stop", 2*f.streamsIn.Seconds())
	}
	if f.hasOthers {
		f.tell("  while others write to the target, all keys must be compared at the end, which adds about %.1f s to the stop; see --shared-target", f.lastPass.took.Seconds())
	}
	large := slices.DeleteFunc(slices.Collect(maps.Keys(f.costs)), func(n name) bool { return f.owed[n].heard.IsZero() })
	slices.SortFunc(large, func(a, b name) int { return cmp.Compare(f.costs[b], f.costs[a]) })
	for _, n := range large[:min(len(large), 10)] {
		f.tell("  db%d %.200q is large and busy, so it is copied at the end, which takes about %.1f s", f.Moves.sourceOf(n), n.key, f.costs[n].Seconds())
	}
}

func (f *follower) result() Result {
	f.outlasting.Store(int64(len(f.longer)))
	for _, o := range slices.SortedFunc(maps.Keys(f.refused), func(a, b original) int { return cmp.Or(a.database-b.database, cmp.Compare(a.key, b.key)) }) {
		f.leaveOut(o.database, o.key, f.refused[o])
	}
	return f.run.result(fmt.Sprintf("It finished %.1f s after it was asked to. The copy lacks anything that is written to the source after %s.",
		time.Since(f.askedAt).Seconds(), f.equalAsOf.Format("15:04:05.0 MST")))
}
