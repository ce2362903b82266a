// Package changes follows every feed of a cluster, for `tappet changes`.
//
// It lists the feeds with their last ids, and reads those that have moved. So it needs no connection for each feed, and
// finds new ones and lost ones in the same step. Lines are written before the cursor is, so a crash can only repeat them.
package changes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/feed"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	feedsAtOnce = 32
	rewindsMax  = 10
	restMin     = 100 * time.Millisecond
	// It rests for so many times as long as it takes to list the feeds, since that is work for their leaders.
	restPerListing = 4
	restMax        = time.Second
)

// A Store has feeds, as the cluster of a [client.Client] does.
type Store interface {
	feed.Store
	FeedCensus(context.Context) (client.FeedCensus, error)
}

// A Follower writes the changes of every feed as lines of JSON.
type Follower struct {
	Store Store
	Out   io.Writer
	// Sync makes what has been written to Out durable.
	Sync func() error
	// Cursor is the file that has each feed's position.
	Cursor string
	// SkipGaps makes a gap a line of the output, in place of an error.
	SkipGaps bool
	// Warn is told of the errors after which the follower tries again.
	Warn func(error)

	mu        sync.Mutex
	positions map[source]feed.ID
	begun     bool                        // The feeds that existed at the first start have their positions.
	tallies   map[uint16]client.FeedTally // It is nil until the first listing.
	unlisted  []uint16                    // No listing has had these slots yet. They are in order.
	moves     int                         // This counts the changes to the four above.
	// broken is the first failure to write. The output may then end in half a line, so nothing more is written.
	broken error

	saving  sync.Mutex
	saved   int   // The file has so many of the moves.
	unsaved error // This is the first failure to save. A sync that has failed may seem to succeed if it is repeated.
}

// A fatal error is one that trying again would not mend.
type fatal struct{ error }

func (f fatal) Unwrap() error { return f.error }

// Run follows the feeds until ctx ends, or until a gap.
func (f *Follower) Run(ctx context.Context) error {
	saved, err := readCursor(f.Cursor)
	if err != nil {
		return err
	}
	f.positions, f.begun, f.tallies, f.unlisted = saved.Feeds, saved.Begun, saved.Tallies, saved.Unlisted
	for {
		start := time.Now()
		census, err := f.Store.FeedCensus(ctx)
		rest := min(max(restMin, restPerListing*time.Since(start)), restMax)
		err = f.catchUp(ctx, census, err)
		if err := f.save(); err != nil {
			return err
		}
		switch said, _ := errors.AsType[resp.ServerError](err); {
		case errors.As(err, new(fatal)) || errors.Is(err, client.ErrDenied) || strings.HasPrefix(string(said), "NOPERM"):
			return err
		case err != nil && ctx.Err() == nil:
			f.Warn(err)
			rest = restMax
		}
		if !pause.For(ctx, rest-time.Since(start)) {
			return nil
		}
	}
}

// catchUp reads each feed up to the id with which it was listed. One that fails does not hold up the others.
// If listing has an error, some feeds may be missing from the list.
func (f *Follower) catchUp(ctx context.Context, census client.FeedCensus, listing error) error {
	f.noteFirstTallies(census)
	feeds := census.Feeds
	known := maps.Clone(f.positions)
	errs := make([]error, len(feeds))
	var readers errgroup.Group
	readers.SetLimit(feedsAtOnce)
	for i, listed := range feeds {
		at, isKnown := known[sourceOf(listed)]
		delete(known, sourceOf(listed))
		if !isKnown || at.String() != listed.LastID {
			readers.Go(func() error {
				errs[i] = f.follow(ctx, listed, at, isKnown, f.isNew(listed, census))
				return nil
			})
		}
	}
	_ = readers.Wait() // Their errors are in errs.
	if errs = append(errs, listing); listing != nil {
		clear(known)
	}
	for _, stream := range slices.SortedFunc(maps.Keys(known), source.compare) {
		err := f.passGap(stream, known[stream], fmt.Errorf("%w: the feed has been deleted", feed.ErrGap))
		if errs = append(errs, err); err == nil {
			delete(f.positions, stream)
			f.moves++
		}
	}
	errs = append(errs, f.checkTallies(census))
	if i := slices.IndexFunc(errs, func(err error) bool { return errors.As(err, new(fatal)) }); i >= 0 {
		return errs[i]
	}
	if err := cmp.Or(errs...); err != nil || f.begun {
		return err
	}
	f.begun = true
	f.moves++
	return nil
}

// noteFirstTallies keeps the tally with which each slot is first listed. The ledger answers for the feeds that are declared after that.
func (f *Follower) noteFirstTallies(census client.FeedCensus) {
	isFirst := f.tallies == nil
	if !isFirst && len(f.unlisted) == 0 {
		return
	}
	lacks := func(slots []uint16, slot uint16) bool {
		_, has := slices.BinarySearch(slots, slot)
		return !has
	}
	if isFirst {
		f.tallies, f.unlisted = map[uint16]client.FeedTally{}, slices.Clone(census.Unlisted)
	}
	for slot, tally := range census.Tallies {
		if isFirst || !lacks(f.unlisted, placement.Home(slot)) {
			f.tallies[slot] = tally
		}
	}
	f.unlisted = slices.DeleteFunc(f.unlisted, func(slot uint16) bool { return lacks(census.Unlisted, slot) })
	f.moves++
}

// isNew reports whether a feed that the cursor lacks has been declared since its slot was first listed.
func (f *Follower) isNew(listed client.Feed, census client.FeedCensus) bool {
	var last feed.ID
	_, hasTally := census.Tallies[slotOf(listed)]
	return f.begun || hasTally && last.UnmarshalText([]byte(listed.LastID)) == nil && last.Era > f.tallies[slotOf(listed)].Era
}

func slotOf(listed client.Feed) uint16 {
	return placement.Database(listed.Database).Slot([]byte(listed.Stream))
}

// checkTallies finds the feeds that have come and gone unseen. A slot's tally is kept only once all its feeds have positions, since from then on those show a deletion.
func (f *Follower) checkTallies(census client.FeedCensus) error {
	found, unread := map[uint16][]uint64{}, map[uint16]bool{}
	for _, listed := range census.Feeds {
		slot := slotOf(listed)
		var last feed.ID
		if last.UnmarshalText([]byte(listed.LastID)) == nil && last.Era > f.tallies[slot].Era {
			found[slot] = append(found[slot], last.Era)
			unread[slot] = unread[slot] || f.positions[sourceOf(listed)].Era < last.Era
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(census.Tallies)) {
		was, now := f.tallies[slot], census.Tallies[slot]
		if now == was || unread[slot] {
			continue
		}
		if !accountsFor(found[slot], was.Declared, now.Declared) {
			gap := fmt.Errorf("%w: some of this slot's feeds were declared and deleted before they were read, or were lost to a restore", feed.ErrGap)
			if err := f.passGap(sourceOfSlot(slot), feed.ID{Era: was.Era}, gap); err != nil {
				return err
			}
		}
		f.tallies[slot] = now
		f.moves++
	}
	return nil
}

// accountsFor reports whether the newest of the eras lead back from a slot's sum to an earlier one, or to its start.
// The older ones may have been left out of the sum, because a restore or an earlier release began them.
func accountsFor(eras []uint64, earlier, sum uint64) bool {
	for slices.Sort(eras); sum != earlier && sum != 0; eras = eras[:len(eras)-1] {
		if len(eras) == 0 {
			return false
		}
		sum -= eras[len(eras)-1]
	}
	return true
}

func (f *Follower) follow(ctx context.Context, listed client.Feed, at feed.ID, isKnown, isNew bool) error {
	var last feed.ID
	stream := sourceOf(listed)
	r := feed.NewReader(f.Store, listed.Stream)
	r.At, r.Database = at, listed.Database
	err := last.UnmarshalText([]byte(listed.LastID))
	if err == nil && !isKnown {
		err = f.begin(ctx, r, stream, isNew)
	}
	for err == nil && r.At != last && (isKnown || r.At.N < last.N) {
		var changes []feed.Change
		changes, err = r.Next(ctx, 0)
		if errors.Is(err, feed.ErrGap) {
			return f.resume(ctx, r, stream, err)
		}
		if len(changes) == 0 {
			return err
		}
		if err = f.write(stream, r.At, linesOf(stream, changes)); r.At.N >= last.N {
			break
		}
	}
	return err
}

// begin reads the start of a feed that the cursor lacks. It may not begin in the middle of a new one.
// The cursor gets the feed before the output does. Otherwise a crash would leave lines after which no gap is looked for.
func (f *Follower) begin(ctx context.Context, r *feed.Reader, stream source, isNew bool) error {
	for tries := 1; ; tries++ {
		whole, err := r.Rewind(ctx)
		if err == nil && !whole && isNew {
			err = f.passGap(stream, feed.ID{Era: r.At.Era}, fmt.Errorf("%w: a new feed was trimmed or restored before it was read", feed.ErrGap))
		}
		if err != nil {
			return err
		}
		start := r.At
		changes, err := r.Next(ctx, 0)
		if errors.Is(err, feed.ErrGap) && !isNew && tries < rewindsMax { // Its oldest entries have gone meanwhile.
			continue
		}
		if err := f.write(stream, start, nil); err != nil {
			return err
		}
		if len(changes) == 0 {
			return err
		}
		if err := f.save(); err != nil {
			return err
		}
		return f.write(stream, r.At, linesOf(stream, changes))
	}
}

// resume goes on after a gap, if it may.
func (f *Follower) resume(ctx context.Context, r *feed.Reader, stream source, gap error) error {
	err := f.passGap(stream, r.At, gap)
	if err == nil {
		_, err = r.Rewind(ctx)
	}
	if err != nil {
		return err
	}
	return f.write(stream, r.At, nil)
}

func (f *Follower) passGap(stream source, at feed.ID, gap error) error {
	if !f.SkipGaps {
		return fatal{fmt.Errorf("feed %s: %w; compare your records with its keys, and then go on with --skip-gaps", stream, gap)}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.emit(gapLine(stream, at, gap))
}

// write puts out some lines, and then moves a feed's position.
func (f *Follower) write(stream source, to feed.ID, lines []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	err := f.emit(lines)
	if err == nil {
		f.positions[stream] = to
		f.moves++
	}
	return err
}

func (f *Follower) emit(lines []byte) error {
	if f.broken == nil {
		if _, err := f.Out.Write(lines); err != nil {
			f.broken = fatal{err}
		}
	}
	return f.broken
}

// save returns once the file has every move that was made before the call. Callers that wait together share one write.
func (f *Follower) save() error {
	f.mu.Lock()
	wanted := f.moves
	f.mu.Unlock()
	f.saving.Lock()
	defer f.saving.Unlock()
	if f.saved >= wanted || f.unsaved != nil {
		return f.unsaved
	}
	f.mu.Lock()
	now := cursor{f.begun, maps.Clone(f.positions), maps.Clone(f.tallies), f.unlisted}
	f.saved = f.moves
	f.mu.Unlock()
	err := f.Sync()
	if err == nil {
		err = writeCursor(f.Cursor, now)
	}
	if err != nil {
		f.unsaved = fatal{err}
	}
	return f.unsaved
}
