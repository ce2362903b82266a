package importer

import (
	"context"
	"iter"
	"time"
)

// This file is what a follower does with one key.

// largeMin is the time to copy a key, from which it is left alone while it keeps changing.
const largeMin = 100 * time.Millisecond

// toldMax bounds the keys that are named as they are refused. All are listed at the end.
const toldMax = 100

// A debt is a key that may differ between the two sides.
type debt struct {
	heard time.Time // This is when it was last named. It is zero if it was only found to differ.
	tries int       // So many have failed while the import was finishing, since the key was last named.
}

// owe needs the lock while workers run.
func (f *follower) owe(n name, heard time.Time) {
	if _, isOwed := f.owed[n]; !isOwed || !heard.IsZero() {
		f.owed[n] = debt{heard: heard}
	}
}

// due returns the debts for this round. A large key waits until it has been still for some times as long as its copy takes.
func (f *follower) due(now time.Time) (names []name) {
	for n, d := range f.owed {
		if cost := f.costs[n]; f.isFinishing() || cost == 0 || now.Sub(d.heard) > max(4*cost, progressEvery) {
			names = append(names, n)
		}
	}
	return names
}

func withoutErrors[T any](items []T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	}
}

// check compares a key, and leaves any difference to the next round.
func (f *follower) check(j job) error {
	if !j.ledger.visit(j.name) {
		return nil
	}
	f.setEqual(j.name, false)
	began := time.Now()
	original, copied, equal, err := j.compare()
	if _, refused := err.(refusal); err != nil && !refused {
		return err
	}
	if equal && original.exists() {
		f.countEqual(j, &original, copied.summary)
	}
	if isLarge := original.pages > largePages; isLarge || !equal || !original.exists() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.noteCost(j.name, &original, time.Since(began)); !equal || !original.exists() {
			f.owe(j.name, time.Time{})
		}
	}
	return nil
}

func (f *follower) countEqual(j job, original *reading, copied summary) {
	if f.adopt(j.name, original, copied); original.isHyperLogLog {
		f.hyperLogLogs.Add(1)
	}
}

// largePages keeps a small key from counting as large because its round was slow.
const largePages = 8

// noteCost needs the lock.
func (f *follower) noteCost(n name, original *reading, took time.Duration) {
	if original.pages > largePages {
		f.costs[n] = max(took, largeMin)
	} else if original.pages > 0 {
		delete(f.costs, n)
	}
}

// adopt is for a key that is equal on both sides. From now on it counts as this import's own, even if the target had it before.
func (f *follower) adopt(n name, original *reading, copied summary) {
	f.ledger.edit(n, func(e entry) entry {
		e.written, e.expires, e.wasPresent = copied, original.expires(), false
		return e
	})
	f.samples.offer(n)
	if f.setEqual(n, true); original.kind == "stream" {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.streams[n] = original.groups
	}
}

// setEqual keeps the count of the keys that have been found equal since the last check began.
func (f *follower) setEqual(n name, isEqual bool) {
	var in uint32
	if isEqual {
		in = f.ledger.check
		f.equal.Add(1)
	}
	old := f.ledger.edit(n, func(e entry) entry {
		e.equalIn = in
		return e
	})
	if old.equalIn == f.ledger.check {
		f.equal.Add(-1)
	}
}

func (f *follower) refuse(database int, key string, why refusal) {
	f.mu.Lock()
	defer f.mu.Unlock()
	o := original{database, key}
	if f.refused[o] != why && len(f.refused) < toldMax {
		f.tell("cannot copy db%d %.200q: %s", database, key, why)
	}
	f.refused[o] = why
}

// refreshAll makes one attempt to pay each of some debts.
func (f *follower) refreshAll(ctx context.Context, due []name) error {
	var rest []place
	byLocation := map[location][]place{}
	for _, n := range due {
		if from := f.Moves.sourceOf(n); f.usesBulks() && f.databases[from] && f.Moves.placeOf(from, n.key) == n {
			at := redisDatabase{f.redis, from}.locate(n.key)
			byLocation[at] = append(byLocation[at], place{name: n})
		} else {
			rest = append(rest, place{name: n})
		}
	}
	for at, places := range byLocation {
		from, err := f.redis.pipeTo(ctx, at)
		if err != nil { // Each key's job meets the error again, and knows what it means.
			rest = append(rest, places...)
			continue
		}
		for p, err := range f.inBulks(ctx, from, withoutErrors(places), f.refreshBulk) {
			if err != nil {
				return err
			}
			rest = append(rest, p)
		}
	}
	return each(ctx, f.run, f.workersMax(), withoutErrors(rest), func(w *worker, p place) error { return f.refresh(w.jobFor(p.name)) })
}

func (f *follower) refreshBulk(b *bulk, room *room) error {
	before := make([]summary, len(b.keys))
	for i := range b.keys {
		before[i] = f.ledger.get(b.keys[i].name).written
	}
	err := b.replace(room)
	for i := 0; i < len(b.keys) && err == nil; i++ {
		if k := &b.keys[i]; !k.isLeft || k.original.kind == "none" {
			k.isLeft, k.original.pages = false, 1
			err = f.noteAttempt(k.name, attempt{before: before[i], original: &k.original, copied: k.original.summary})
		}
	}
	return err
}

func (f *follower) refresh(j job) error {
	began, before := time.Now(), j.ledger.get(j.name).written
	original, copied, err := j.replace()
	return f.noteAttempt(j.name, attempt{before, &original, copied, time.Since(began), err})
}

// An attempt is one at bringing a key up to date.
type attempt struct {
	before   summary // This is what the import had written until then.
	original *reading
	copied   summary
	took     time.Duration
	err      error
}

func (f *follower) noteAttempt(n name, a attempt) error {
	if a.err == nil && a.original.exists() {
		f.adopt(n, a.original, a.copied)
	}
	f.mu.Lock()
	if delete(f.longer, n); a.err == nil && a.copied.outlasts(a.original.summary) && !a.copied.isCopyOf(a.original.summary) {
		f.longer[n] = true
	}
	if a.err != errChanged || a.original.pages > largePages { // An attempt that is cut short says little.
		f.noteCost(n, a.original, a.took)
	}
	switch {
	case a.err == nil && !a.original.exists():
		f.gone = append(f.gone, n)
		f.mu.Unlock()
		return nil
	case a.err == nil && !a.before.isCopyOf(a.original.summary):
		f.noteWrite(n)
	}
	f.mu.Unlock()
	return f.conclude(n, a.err)
}

// noteWrite is for an owed key that a client has changed, unlike one that has expired. It needs the lock.
func (f *follower) noteWrite(n name) {
	if heard := f.owed[n].heard; heard.After(f.lastWrite.heard) {
		f.lastWrite = write{key: n.key, heard: heard}
	}
}

// conclude ends a debt by how the attempt at it has ended, or keeps it for another.
func (f *follower) conclude(n name, err error) error {
	if err == errRestless || isWorthAnotherTry(err) {
		f.mu.Lock()
		d := debt{time.Now(), f.owed[n].tries}
		if f.isFinishing() {
			d.tries++
		}
		f.owed[n] = d
		f.noteWrite(n)
		if f.mu.Unlock(); d.tries <= 2*triesMax {
			return nil
		}
		err = errRestless
	}
	why, refused := err.(refusal)
	if err != nil && !refused {
		return err
	}
	from := f.Moves.sourceOf(n)
	if refused {
		f.setEqual(n, false)
		f.refuse(from, n.key, why)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if delete(f.owed, n); !refused {
		delete(f.refused, original{from, n.key})
	} else if state, isStream := f.streams[n]; isStream { // A change to its groups may lift the refusal.
		f.streams[n] = groupState{state.digest, true}
	}
	return nil
}

// replace copies a key over what this import has written, and reads it back. It deletes nothing.
func (j job) replace() (original reading, _ summary, _ error) {
	replies, err := ask(j.ctx, j.from, j.key, words{"TYPE", j.key})
	if err != nil || replies[0].Text == "none" { // That is usual, since each name is tried in every database.
		return original, summary{}, err
	}
	if j.ledger.get(j.name).written.fields != nil { // Perhaps a field has only expired. The target's own expiries would then break every watch.
		if original, copied, equal, err := j.compare(); equal && original.exists() {
			return original, copied.summary, err
		}
	}
	g := guard{replaces: true}
	if !j.Replace {
		watch, end, err := j.to.watch(j)
		if err != nil {
			return original, summary{}, err
		}
		defer end()
		copied, err := steadily(j.copied(""))
		if err != nil {
			return original, summary{}, err
		}
		if g.watch = watch; !j.ledger.explains(j.name, copied.summary) {
			if original, err = steadily(j.original("")); err == nil && original.exists() && !copied.isCopyOf(original.summary) && !copied.outlasts(original.summary) {
				err = errConflict
			}
			return original, copied.summary, err
		}
	}
	original, written, err := j.copy(g)
	if err != nil || !original.exists() {
		return original, summary{}, err
	}
	copied, err := steadily(j.copied(original.kind))
	hasExpired := !copied.exists() && original.mayHaveExpired()
	if err == nil && !(written && (copied.isCopyOf(original.summary) || hasExpired)) {
		err = errChanged
	}
	return original, original.summary, err
}

const errKept refusal = "the source has deleted it, but the target has changed it meanwhile; --prune deletes that"

// removeGone deletes the copies of the keys that this round has found absent.
func (f *follower) removeGone(ctx context.Context) error {
	var gone []name
	for _, n := range f.gone {
		if e := f.ledger.get(n); e.mayHaveCopy() || e.wasPresent || f.Prune {
			gone = append(gone, n)
		} else {
			f.forget(n)
			_ = f.conclude(n, nil) // It returns only the errors that it is given.
		}
	}
	if f.gone = nil; len(gone) == 0 {
		return nil
	}
	if err := f.source.confirm(ctx); err != nil {
		return err
	}
	return each(ctx, f.run, f.workersMax(), withoutErrors(gone), func(w *worker, n name) error {
		e := f.ledger.get(n)
		stays, err := w.jobFor(n).remove(f.Prune)
		switch {
		case err != nil:
		case stays && e.mayHaveCopy():
			err = errKept
		case stays:
			f.others.Add(1)
			fallthrough
		default:
			f.forget(n)
		}
		if e.vanished() {
			f.mu.Lock()
			f.noteWrite(n)
			f.mu.Unlock()
		}
		return f.conclude(n, err)
	})
}

func (f *follower) forget(n name) {
	f.setEqual(n, false)
	f.ledger.edit(n, func(entry) entry { return entry{} })
	f.samples.drop(n)
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.streams, n)
	delete(f.costs, n)
}
