package backend

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/net/poll"
)

// This file gives each train a feed of its bookings' records, and checks what the readers have got from those.

const (
	// feedBytes holds about a thousand changes.
	feedBytes = "262144"
	// So a feed that has been trimmed still has far more entries than this.
	feedEntriesMin = 256
	// The readers go on for so long after a thread's last request, to hear of the other threads' last changes.
	readOnFor = 200 * time.Millisecond
)

// An entry is a change as one reader has heard of it.
type entry struct {
	at              time.Duration
	version, number uint32
	skipped         uint32 // Its reader has missed so many just before it.
	train           uint16
	action          action
}

// A Reading is what the feeds' readers got in one run.
type Reading struct {
	// Delays count from when a change was due until a reader had it.
	Delays load.Waits `json:"delays"`
	// Trimmed is how many entries a feed had dropped before one of its readers asked for them.
	Trimmed int64 `json:"trimmed"`
}

func (b *Backend) declareFeeds(ctx context.Context) error {
	err := b.askAboutEachTrain(ctx, func(ctx context.Context, a *asker, train int) error {
		keys := &b.trains[train]
		_, err := a.askLeader(ctx, keys, "FEED", keys.feed, "PREFIX", keys.counts+bookingInfix, "MAXBYTES", feedBytes)
		return err
	})
	if err != nil {
		return fmt.Errorf("declaring the feeds: %w", err)
	}
	return nil
}

// readUntil takes turns for the readers' sake, for at most so long.
func (t *thread) readUntil(ctx context.Context, limit time.Duration, done func() bool) {
	for end := t.now() + limit; len(t.readers.all) > 0 && t.now() < end && ctx.Err() == nil && !done(); t.turn() {
		poll.Nap(nap)
	}
}

// checkFeeds follows the check of the requests, of which it is given those of each train. Every reader must come to hear of its train's last change.
func (b *Backend) checkFeeds(ctx context.Context, byTrain [][]*request) (wrong error) {
	isBehind := func(r *reader) bool { return r.socket == nil || r.heard < b.models[r.train].version }
	b.eachThread(func(t *thread) {
		t.readUntil(ctx, settleTimeMax, func() bool { return t.readers.misfit != nil || !slices.ContainsFunc(t.readers.all, isBehind) })
	})
	for train, requests := range byTrain {
		byTrain[train] = changesAmong(requests)
	}
	b.reading = Reading{}
	for _, t := range b.threads {
		rs := &t.readers
		if rs.misfit != nil {
			return rs.misfit
		}
		if i := slices.IndexFunc(rs.all, isBehind); i >= 0 && ctx.Err() == nil {
			r := rs.all[i]
			return fmt.Errorf("a reader of train %d has heard of %d changes, but there were %d", r.train, r.heard, b.models[r.train].version)
		}
		for e := range rs.entries.all {
			if err := b.reading.add(e, byTrain[e.train]); err != nil {
				return err
			}
		}
		rs.entries = pages[entry]{}
	}
	return nil
}

// add checks an entry against its train's changes, which are in the order of their versions and have no gap.
func (r *Reading) add(e *entry, changes []*request) error {
	if len(changes) == 0 || uint64(e.version)-changes[0].answer >= uint64(len(changes)) {
		return fmt.Errorf("the feed of train %d has an entry %d, but no script of this run made that version", e.train, e.version)
	}
	change, later := changes[uint64(e.version)-changes[0].answer], changes[uint64(e.version)-changes[0].answer:]
	if r.Trimmed += int64(e.skipped); e.skipped > 0 && (len(later) < feedEntriesMin || e.at < later[feedEntriesMin-1].sent) {
		return fmt.Errorf("a reader of train %d missed %d entries before entry %d, though the feed was too short to have been trimmed", e.train, e.skipped, e.version)
	}
	if change.number != e.number || change.action != e.action || e.at < change.sent {
		return fmt.Errorf("entry %d of a feed shows a %v of booking %d at %v, but that version was made by %v", e.version, e.action, e.number, e.at, change)
	}
	if change.due >= 0 {
		r.Delays.Add(e.at - change.due)
	}
	return nil
}

// Reading returns what the readers got in the run that was last checked, or nil if there are none.
func (b *Backend) Reading() *Reading {
	if b.plan.Readers == 0 {
		return nil
	}
	return new(b.reading)
}
