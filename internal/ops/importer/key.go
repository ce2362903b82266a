package importer

import (
	"context"
	"errors"

	"github.com/harrowgate/tappet/internal/core/command"
)

// triesMax bounds the attempts at a key that changes while it is read, or before its copy has been checked.
const triesMax = 5

const (
	errRestless refusal = "it kept changing while it was being copied"
	errConflict refusal = "the target has another value for it, or has changed it meanwhile; --replace overwrites that"
	errInUse    refusal = "the source lacks it, but it was not pruned, since it may have just been written to in the target"
	errVanished refusal = "it has gone from the source meanwhile, and a replica cannot tell an eviction from a deletion, so the target keeps it; if the master has evicted nothing, import again with --prune"
)

// A job is one key.
type job struct {
	*run
	ctx  context.Context
	from store
	to   database
	key  string
}

// read starts again if the key changes under it. It expects the key to have the given type, if that is not empty.
func (j job) read(from store, kind string) (r reading, err error) {
	for range triesMax {
		r = j.reading(from, kind)
		if err = r.read(); err != errChanged {
			return r, err
		}
		kind = ""
	}
	return r, errRestless
}

func (j job) reading(from store, kind string) reading {
	r := reading{ctx: j.ctx, from: from, key: j.key, kind: kind, features: j.features}
	if _, isTarget := from.(database); isTarget {
		r.features.fieldsExpire = false
	} else {
		r.room = j.room
	}
	if kind == "none" {
		r.kind = ""
	}
	return r
}

// errPresent ends the copy of a large key that would only be turned away.
var errPresent = errors.New("the target has the key")

// copy reads the key into the target, and reports whether the guard let it. If the source lacks the key, it does nothing.
func (j job) copy(g guard) (bool, error) {
	d := draft{ctx: j.ctx, to: j.to, key: j.key}
	defer d.discard()
	r := j.reading(j.from, "")
	r.build = func(name string, args ...string) error {
		begun, err := d.begun, d.add(name, args...)
		if err == nil && d.begun && !begun && !g.replaces {
			err = j.checkAbsent()
		}
		return err
	}
	err := r.read()
	if err == nil && r.pages > 1 {
		err = j.checkWhole(&r, &d)
	}
	written := false
	if err == nil && r.exists() {
		written, err = d.publish(&r, g)
	}
	if written {
		j.ledger.note(j.to.number, j.key, r.summary)
		j.written.Add(1)
	} else if !g.replaces && (err == errPresent || err == nil && r.exists()) {
		j.ledger.notePresent(j.to.number, j.key, r.summary)
	}
	if err == errChanged || err == errPresent {
		return false, nil
	}
	return written, err
}

// checkWhole reads a key again that took several pages. If it changed between them, the draft is a mix that the source never had.
func (j job) checkWhole(first *reading, d *draft) error {
	again := j.reading(j.from, first.kind)
	again.build = func(string, ...string) error { return d.keepAlive() }
	if err := again.read(); err != nil {
		return err
	}
	if again.digest != first.digest {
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
	if !j.ledger.meet(j.to.number, j.key) { // A second copy would take the first for the target's own.
		return nil
	}
	_, err := j.copy(guard{})
	if _, refused := err.(refusal); refused || errors.Is(err, errUncertain) {
		return nil
	}
	return err
}

// compare reads the key from both sides, and reports whether they agree.
func (j job) compare() (original, copied reading, equal bool, err error) {
	if original, err = j.read(j.from, ""); err == nil && original.exists() {
		copied, err = j.read(j.to, original.kind)
	}
	return original, copied, err == nil && copied.isCopyOf(original.summary), err
}

// verify writes the key again where the two sides differ, but only over what this import has written itself. It deletes nothing.
func (j job) verify() (original reading, _ error) {
	g := guard{replaces: true}
	for range 2 * triesMax {
		original, copied, equal, err := j.compare()
		switch {
		case err != nil || equal || !original.exists():
			return original, err
		case !j.Replace && copied.outlasts(original.summary) && !j.ledger.explains(j.to.number, j.key, copied.summary):
			// An outage does that to a copy. So does a client that extends a hold, which must not be cut short.
			j.outlasting.Add(1)
			return original, nil
		case j.DryRun && copied.exists() && !j.Replace:
			return original, errConflict
		case j.DryRun:
			return original, nil
		case g.ticket == "" && !j.Replace: // The ticket must be older than the reading that is judged.
			if g.ticket, err = j.watch(); err != nil {
				return original, err
			}
			continue
		case !j.Replace && !j.ledger.explains(j.to.number, j.key, copied.summary):
			return original, j.conflictUnlessExpired(original)
		}
		if _, err := j.copy(g); err != nil && !errors.Is(err, errUncertain) {
			return original, err
		}
		g.ticket = ""
	}
	return original, errRestless
}

// conflictUnlessExpired allows for a key that has expired between the reads of the two sides.
func (j job) conflictUnlessExpired(original reading) error {
	if original.latest != 0 && original.earliest <= nowMillis() {
		return nil
	}
	return errConflict
}

func (j job) watch() (ticket string, _ error) {
	replies, err := ask(j.ctx, j.to, j.key, words{command.WatchTicket, j.key})
	if err != nil {
		return "", err
	}
	return replies[0].Text, nil
}

// prune deletes one of the target's keys if the source lacks it, unless somebody writes to it while the source is asked.
func (j job) prune() error {
	ticket, err := j.watch()
	if err != nil {
		return err
	}
	return j.settle(func() error {
		if _, ran, err := (guard{ticket: ticket}).do(j.ctx, j.to, j.key, words{"DEL", j.key}); ran || err != nil && !errors.Is(err, errUncertain) {
			return err
		}
		if err := j.checkAbsent(); err != errPresent {
			return err
		}
		return errInUse
	})
}

// remove is for a key that the source lacks. It deletes only what this import has written itself.
func (j job) remove() error {
	for range triesMax {
		g, mayDelete, err := j.guardRemoval()
		if err != nil || !mayDelete {
			return err
		}
		if _, ran, err := g.do(j.ctx, j.to, j.key, words{"DEL", j.key}); ran || err != nil && !errors.Is(err, errUncertain) {
			return err
		}
	}
	return errRestless
}

func (j job) guardRemoval() (g guard, mayDelete bool, err error) {
	if g.ticket, err = j.watch(); err != nil {
		return g, false, err
	}
	copied, err := j.read(j.to, "")
	if err != nil || !copied.exists() {
		return g, false, err
	}
	if mayDelete = j.ledger.explains(j.to.number, j.key, copied.summary); !mayDelete {
		j.others.Add(1)
	}
	return g, mayDelete, nil
}
