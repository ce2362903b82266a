package replay

import (
	"context"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/archive"
)

// lookEvery is how often the place is read again by a command that waits for it.
const lookEvery = 500 * time.Millisecond

// watch opens the archive again and again until done says so, which it reports, or until a look has begun after the patience ran out.
func (a *Archive) watch(ctx context.Context, patience time.Duration, done func(*Archive) (bool, error)) (last *Archive, _ bool, err error) {
	for end := time.Now().Add(patience); pause.For(ctx, lookEvery); {
		isLast := time.Now().After(end)
		if last, err = Open(ctx, a.place, a.keys, a.progress); err != nil {
			return nil, false, err
		}
		if is, err := done(last); is || isLast || err != nil {
			return last, is, err
		}
	}
	return nil, false, ctx.Err()
}

// Reaching waits until the archive has every write that was acknowledged before a time of the cluster's, and reports whether it does.
// It gives up if the archive gains no cut within the patience. Either way it returns the archive as it then is.
func (a *Archive) Reaching(ctx context.Context, t time.Time, patience time.Duration) (_ *Archive, reached bool, err error) {
	for advanced := true; advanced && !reached; {
		was := a.through()
		if a, advanced, err = a.watch(ctx, patience, func(now *Archive) (bool, error) { return now.through().After(was), nil }); err != nil {
			return nil, false, err
		}
		reached = a.through().After(t)
	}
	return a, reached, nil
}

// through returns the Time of the last cut, or zero.
func (a *Archive) through() (t time.Time) {
	for _, newest := range a.withCuts() {
		t = newest.Latest.Time
	}
	return t
}

// Grows reports whether anything is added to the archive within a time. It goes by no date, since no cut is made while a group is stopped.
func (a *Archive) Grows(ctx context.Context, within time.Duration) (bool, error) {
	before, err := a.extent(ctx)
	if err != nil {
		return false, err
	}
	_, grows, err := a.watch(ctx, within, func(now *Archive) (bool, error) {
		after, err := now.extent(ctx)
		return after != before, err
	})
	return grows, err
}

// extent says how far the latest history has got. It counts the pieces too, which nodes go on storing for a while if group 0 has stopped.
func (a *Archive) extent(ctx context.Context) (string, error) {
	if len(a.histories) == 0 {
		return "", nil
	}
	h, n := a.histories[len(a.histories)-1], archive.Number(0)
	if h.newest != nil {
		n = h.newest.Number
	}
	pieces, err := a.place.List(ctx, h.name.Folder(n+1).Data())
	return fmt.Sprint(h.name, n, len(pieces)), err
}

// Writers returns the client addresses that the cluster's nodes had when they last wrote, if the archive has them, and the id of its standby, if it had one.
func (a *Archive) Writers() (addrs []string, otherSite string) {
	for _, h := range a.histories {
		if h.newest != nil {
			addrs, otherSite = h.newest.Clients, h.newest.OtherSite
		}
	}
	return addrs, otherSite
}
