package booking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/feed"
)

// An Update is news of a train. The seats of one party always come in the same one.
type Update struct {
	// Whole means that Seats has every seat, and takes the place of all that came before.
	Whole bool
	Seats []SeatChange
}

// A SeatChange is what has become of the seat at Train.Rows[Row][Place].
type SeatChange struct {
	Row, Place int
	Seat, Was  Seat
	Expired    bool // The change is the end of a hold whose time was up.
}

// watchWait is how soon a watcher notices that its feed has been deleted.
const watchWait = 5 * time.Second

// Watch yields the whole train, as [Desk.SeatMap] shows it, and then each change as it happens, with expiries. It waits through
// failovers. If it has fallen too far behind, it yields the whole train again. It stops after an error, and can then be called anew.
//
// All watchers of a tag share one feed, such as "{train:12}:feed", which the first of them declares. That needs a user who may write.
// It is an error if that key is some other stream, or a feed that leaves out some of the train.
func (d Desk) Watch(ctx context.Context, train Train) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		w, err := newWatcher(d.store, train)
		for more := true; err == nil && more; {
			var update Update
			if update, err = w.next(ctx); err == nil && len(update.Seats) > 0 {
				more = yield(update, nil)
			}
		}
		if err != nil {
			yield(Update{}, cmp.Or(context.Cause(ctx), err))
		}
	}
}

// A watcher keeps a copy of a train's keys.
type watcher struct {
	reader *feed.Reader
	prefix string
	keys   []string
	index  map[string]int // Each key's place in keys.
	legs   int
	places [][2]int       // Each seat's row and place.
	values []client.Value // They are nil until the first copy.
}

func newWatcher(store Store, train Train) (*watcher, error) {
	w := &watcher{keys: train.keys(), index: map[string]int{}, legs: train.keysPerSeat()}
	if len(w.keys) == 0 {
		return nil, invalid("a train needs a seat")
	}
	head, rest, _ := strings.Cut(w.keys[0], "{")
	tag, _, _ := strings.Cut(rest, "}")
	w.prefix = head + "{" + tag + "}"
	for i, key := range w.keys {
		if tag == "" || !strings.HasPrefix(key, w.prefix) {
			return nil, invalid("the seats of a train that is watched must all begin alike, up to the end of a {tag}, and %q does not", key)
		}
		w.index[key] = i
	}
	for row, seats := range train.Rows {
		for place := range seats {
			w.places = append(w.places, [2]int{row, place})
		}
	}
	w.reader = feed.NewReader(store, w.prefix+":feed")
	return w, nil
}

func (w *watcher) next(ctx context.Context) (update Update, _ error) {
	if w.values == nil {
		return w.whole(ctx)
	}
	changes, err := w.reader.Next(ctx, watchWait)
	if errors.Is(err, feed.ErrGap) {
		return w.whole(ctx)
	}
	expired := map[client.Value]bool{}
	for _, change := range changes {
		if w.apply(&update, change); change.Op == feed.Expired && SeatOf(change.Old).State == Held {
			expired[change.Old] = true
		}
	}
	if len(expired) > 0 && slices.ContainsFunc(w.values, func(v client.Value) bool { return expired[v] }) {
		if err = w.catchUp(ctx, &update); errors.Is(err, feed.ErrGap) || errors.Is(err, feed.ErrAbsent) {
			return w.whole(ctx)
		}
	}
	return update, err
}

func (w *watcher) apply(update *Update, change feed.Change) {
	if i, ours := w.index[change.Key]; ours {
		w.set(update, i, change.Value, change.Op)
	}
}

// catchUp is for an update in which only part of a hold has expired. If thousands of keys end together, the feed may tell of the rest much later.
// So it reads the train, and the feed up to that instant. A seat that is then missing from the train alone has expired.
func (w *watcher) catchUp(ctx context.Context, update *Update) error {
	ahead := *w.reader
	values, err := ahead.Copy(ctx, w.keys...)
	if err != nil {
		return err
	}
	for w.reader.At.Era != ahead.At.Era || w.reader.At.N < ahead.At.N {
		changes, err := w.reader.Next(ctx, 0)
		if len(changes) == 0 {
			return cmp.Or(err, feed.ErrGap)
		}
		for _, change := range changes {
			if change.ID.N <= ahead.At.N {
				w.apply(update, change)
			}
		}
	}
	w.reader.At = ahead.At
	for i, value := range values {
		if !value.Found {
			w.set(update, i, value, feed.Expired)
		}
	}
	return nil
}

// set changes the copy of one key, and adds its seat to the update if that has changed.
func (w *watcher) set(update *Update, i int, value client.Value, op feed.Op) {
	was := w.seat(i / w.legs).Seat
	w.values[i] = value
	if now := w.seat(i / w.legs); now.Seat != was {
		now.Was, now.Expired = was, op == feed.Expired
		update.Seats = append(update.Seats, now)
	}
}

// checkFeed makes sure that the stream will tell of every key.
func (w *watcher) checkFeed(ctx context.Context) error {
	prefix, err := w.reader.Prefix(ctx)
	if err == nil && !slices.ContainsFunc(w.keys, func(key string) bool { return !strings.HasPrefix(key, prefix) }) {
		return nil
	}
	if err := w.reader.Declare(ctx, w.prefix); err != nil { // This succeeds only if the feed is then the right one.
		return fmt.Errorf("%s:feed must be a feed of the whole train: %w", w.prefix, err)
	}
	return nil
}

func (w *watcher) whole(ctx context.Context) (update Update, err error) {
	w.values, err = w.reader.Copy(ctx, w.keys...)
	if errors.Is(err, feed.ErrAbsent) {
		if err = w.reader.Declare(ctx, w.prefix); err == nil {
			w.values, err = w.reader.Copy(ctx, w.keys...)
		}
	}
	if err == nil {
		err = w.checkFeed(ctx)
	}
	if err != nil {
		return update, err
	}
	update = Update{Whole: true, Seats: slices.Grow(update.Seats, len(w.places))}
	for i := range w.places {
		update.Seats = append(update.Seats, w.seat(i))
	}
	return update, nil
}

func (w *watcher) seat(i int) SeatChange {
	return SeatChange{Row: w.places[i][0], Place: w.places[i][1], Seat: SeatOf(cmp.Or(w.values[i*w.legs:][:w.legs]...))}
}
