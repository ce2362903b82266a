package importer

import (
	"context"
	"errors"
)

// triesMax bounds the attempts at a key that changes while it is read, or before its copy has been checked.
const triesMax = 5

const (
	errRestless refusal = "it kept changing while it was being copied"
	errConflict refusal = "the target has another value for it, or has changed it meanwhile; --replace overwrites that"
	errInUse    refusal = "the source lacks it, but it was not pruned, since it may have just been written to in the target"
	errVanished refusal = "it has gone from the source meanwhile, and a replica cannot tell an eviction from a deletion, so the target keeps it; if the master has evicted nothing, import again with --prune"
)

// A name is that of a key in one of the target's databases.
type name struct {
	database int
	key      string
}

// A job is one key.
type job struct {
	*worker
	name
	from store
	to   database
}

// A worker does one job after another.
type worker struct {
	*run
	ctx      context.Context
	hasPlace bool
	onLarge  func() error // This is takePlace.
	bulk     bulk
}

// takePlace waits for one of the few places for jobs that hold much memory, or a connection. The job keeps it until it ends.
func (w *worker) takePlace() (err error) {
	if !w.hasPlace {
		err = w.places.Acquire(w.ctx, 1)
		w.hasPlace = err == nil
	}
	return err
}

// original returns a reading of the source's key. It expects the key to have the given type, if that is not empty.
func (j job) original(kind string) reading {
	return j.reading(j.from, &j.source, kind)
}

// copied returns a reading of the target's key.
func (j job) copied(kind string) reading {
	r := j.reading(j.to, &j.target, kind)
	r.isCopy = true
	return r
}

func (j job) reading(from store, of *side, kind string) reading {
	both := features{j.source.streamCounters && j.target.streamCounters, of.fieldsExpire, j.target.fieldsExpire}
	return reading{ctx: j.ctx, from: from, key: j.key, kind: kind, features: both, room: of.room, onLarge: j.onLarge}
}

// steadily starts a reading again if the key changes under it.
func steadily(blank reading) (r reading, err error) {
	for range triesMax {
		r = blank
		if err = r.read(); err != errChanged {
			return r, err
		}
		blank.kind = ""
	}
	return r, errRestless
}

// errPresent ends the copy of a large key that would only be turned away.
var errPresent = errors.New("the target has the key")

// copy reads the key into the target, and reports whether the guard let it. If the source lacks the key, it does nothing.
// It fails with errChanged if the key did not hold still.
func (j job) copy(g guard) (r reading, written bool, err error) {
	d := draft{ctx: j.ctx, to: j.to, key: j.key}
	defer d.discard()
	r = j.original("")
	r.build = func(name string, args ...string) error {
		begun, err := d.begun, d.add(name, args...)
		if err == nil && d.begun && !begun && !g.replaces {
			err = j.checkAbsent()
		}
		return err
	}
	if err = r.read(); err == nil && r.pages > 1 {
		err = j.checkWhole(&r, &d)
	}
	if err == nil && r.exists() {
		written, err = d.publish(&r, g)
		j.ledger.noteFailure(j.name, err)
	}
	if written {
		j.noteWritten(r.summary)
	} else if !g.replaces && (err == errPresent || err == nil && r.exists()) {
		j.ledger.notePresent(j.name, r.summary)
	}
	if err == errPresent {
		err = nil
	} else if isDenied(err) && j.checkDrafts(r.kind) == errNoDrafts {
		err = errNoDrafts
	}
	return r, written, err
}

func (j job) noteWritten(s summary) {
	j.ledger.note(j.name, s)
	j.written.Add(1)
}

// isWorthAnotherTry reports whether a copy has failed in a way that the next may not.
func isWorthAnotherTry(err error) bool { return err == errChanged || errors.Is(err, errUncertain) }

// checkWhole reads a key again that took several pages. If it changed between them, the draft is a mix that the source never had.
func (j job) checkWhole(first *reading, d *draft) error {
	again := j.original(first.kind)
	again.build = func(string, ...string) error { return d.keepAlive() }
	if err := again.read(); err != nil {
		return err
	}
	if !again.hasValueOf(first.summary) || !first.hasValueOf(again.summary) {
		return errChanged
	}
	first.summary = again.summary
	return nil
}

func (j job) checkAbsent() error {
	replies, err := ask(j.ctx, j.to, j.key, words{"EXISTS", j.key})
	if err == nil && replies[0].Int > 0 {
		return errPresent
	}
	return err
}

// create is the first pass, which copies the key if the target lacks it. Whatever goes wrong with the key itself is left to verify.
func (j job) create() error {
	if !j.ledger.meet(j.name) { // A second copy would take the first for the target's own.
		return nil
	}
	_, _, err := j.copy(guard{})
	if _, refused := err.(refusal); refused || isWorthAnotherTry(err) {
		return nil
	}
	return err
}

// compare reads the key from both sides, and reports whether they agree.
func (j job) compare() (original, copied reading, equal bool, err error) {
	if original, err = steadily(j.original("")); err == nil && original.exists() {
		copied, err = steadily(j.copied(original.kind))
	}
	return original, copied, err == nil && copied.isCopyOf(original.summary), err
}

// verify writes the key again where the two sides differ, but only over what this import has written itself. It deletes nothing.
func (j job) verify() (original reading, _ error) {
	g, endWatch := guard{replaces: true}, func() {}
	defer func() { endWatch() }()
	for range 2 * triesMax {
		original, copied, equal, err := j.compare()
		switch {
		case err != nil || equal || !original.exists():
			return original, err
		case !j.Replace && copied.outlasts(original.summary) && !j.ledger.explains(j.name, copied.summary):
			// An outage does that to a copy. So does a client that extends a hold, which must not be cut short.
			j.outlasting.Add(1)
			return original, nil
		case j.DryRun && copied.exists() && !j.Replace:
			return original, errConflict
		case j.DryRun:
			return original, j.checkDrafts(original.kind)
		case g.watch == nil && !j.Replace: // The watch must be older than the reading that is judged.
			watch, end, err := j.to.watch(j)
			if err != nil {
				return original, err
			}
			g.watch, endWatch = watch, end
			continue
		case !j.Replace && !j.ledger.explains(j.name, copied.summary):
			return original, j.conflictUnlessExpired(original)
		}
		if _, _, err := j.copy(g); err != nil && !isWorthAnotherTry(err) {
			return original, err
		}
		endWatch()
		g.watch, endWatch = nil, func() {}
	}
	return original, errRestless
}

// conflictUnlessExpired allows for a key that has expired between the reads of the two sides.
func (j job) conflictUnlessExpired(original reading) error {
	if original.mayHaveExpired() {
		return nil
	}
	return errConflict
}

// check is the second pass. It leaves a key that the source no longer has to the sweep.
func (j job) check() error {
	return j.settle(func() error {
		j.ledger.unvisit(j.name)
		return nil
	})
}

// settle verifies a key, and counts the outcome. It calls ifAbsent if the source lacks the key.
func (j job) settle(ifAbsent func() error) error {
	if !j.ledger.visit(j.name) {
		return nil
	}
	original, err := j.verify()
	if err == nil && !original.exists() {
		err = ifAbsent()
	}
	if why, refused := err.(refusal); refused {
		j.leaveOut(j.Moves.sourceOf(j.name), j.key, why)
		return nil
	}
	if err == nil && original.exists() {
		j.countEqual(&original, summary{})
	}
	return err
}

func (j job) countEqual(original *reading, _ summary) {
	if j.equal.Add(1); original.isHyperLogLog {
		j.hyperLogLogs.Add(1)
	}
}

// delete reports whether the watch let it.
func (j job) delete(watch store) (bool, error) {
	_, ran, err := guard{watch: watch}.do(j.ctx, j.to, j.key, words{"DEL", j.key})
	if errors.Is(err, errUncertain) {
		return false, nil
	}
	return ran, err
}

// prune deletes one of the target's keys if the source lacks it, unless somebody writes to it while the source is asked.
func (j job) prune() error {
	watch, end, err := j.to.watch(j)
	if err != nil {
		return err
	}
	defer end()
	return j.settle(func() error {
		if ran, err := j.delete(watch); ran || err != nil {
			return err
		}
		if err := j.checkAbsent(); err != errPresent {
			return err
		}
		return errInUse
	})
}

// remove is for a key that the source lacks. It deletes only what this run has written itself, or any value if evenOthers is set.
// It reports whether the target keeps a value.
func (j job) remove(evenOthers bool) (stays bool, err error) {
	for range triesMax {
		if stays, err = j.tryRemoving(evenOthers); err != errChanged {
			return stays, err
		}
	}
	return true, errRestless
}

func (j job) tryRemoving(evenOthers bool) (stays bool, _ error) {
	watch, end, err := j.to.watch(j)
	if err != nil {
		return false, err
	}
	defer end()
	copied, err := steadily(j.copied(""))
	if err != nil || !copied.exists() {
		return false, err
	}
	// An outage makes a copy expire later. So may a client, which is why that takes Replace.
	mayGo := evenOthers || j.Replace && copied.outlasts(j.ledger.get(j.name).written)
	if !mayGo && !j.ledger.explains(j.name, copied.summary) {
		return true, nil
	}
	ran, err := j.delete(watch)
	if err == nil && !ran {
		err = errChanged
	}
	return false, err
}
