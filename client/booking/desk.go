// Package booking holds and sells seats, so that none is sold twice however late, and however
// often, a request arrives.
//
//	desk := booking.NewDesk(store)
//	hold, err := desk.Hold(ctx, "ann", 10*time.Minute, "{train:12}:seat:5", "{train:12}:seat:6")
//	// take the payment
//	sale, err := desk.Confirm(ctx, hold)
//
// A booking has a random id, and its seats' values only move forward:
//
//	absent ─Hold─▶ held:ID:buyer ─Confirm─▶ sold:ID:buyer ─Refund─▶ absent
//	                     └─Release, or expiry─▶ absent
//
// Every write is conditional on the value to its left, and only an acknowledged step yields the
// [Hold] or [Sale] that the next one needs. So a value that has gone never comes back, and a
// request that comes too late finds nothing to act on.
//
// A journey is a booking with seats on several trains, which have different tags. It is held, extended, sold and
// refunded as a whole, at one instant. Only the end of a hold reaches its trains one by one, and from the first it cannot be sold.
//
// All calls but Hold and HoldBest may be repeated, from any process. Each answers for the booking and not for
// the attempt: nil means that the booking is as asked, whichever attempt made it so. If there was
// no answer the error is [client.ErrUnknown], and the call should be made again.
package booking

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// The ways in which a call is refused.
var (
	ErrTaken = errors.New("a seat is taken")
	ErrSold  = errors.New("the hold has become a sale")
	ErrEnded = errors.New("the booking has ended: it expired, or was released or refunded")
)

// A Store carries out each command at most once, as a [client.Client] does.
type Store interface {
	Do(context.Context, client.Command) client.Result
}

// A Desk books seats. It keeps no state, and is as safe for goroutines as its store.
type Desk struct{ store Store }

// NewDesk returns a desk for the seats in a store. Only desks may write to those keys.
func NewDesk(store Store) Desk { return Desk{store} }

// Hold takes all of the seats for a time, or none and returns [ErrTaken]. They may be on several trains.
//
// After any error there is no hold to confirm. If the error is [client.ErrUnknown] the seats may
// be taken all the same, until that time has passed.
func (d Desk) Hold(ctx context.Context, buyer string, length time.Duration, seats ...string) (Hold, error) {
	hold := newHold(buyer, length, slices.Clone(seats))
	if err := hold.check(); err != nil {
		return Hold{}, err
	}
	r := d.store.Do(ctx, client.Command{
		Kind: client.Set, Keys: hold.seats, Values: hold.values(), If: client.IfAbsent, TTL: length,
	})
	switch {
	case r.Err != nil:
		return Hold{}, r.Err
	case r.Refused:
		return Hold{}, ErrTaken
	}
	return hold, nil
}

// Extend makes a hold last its whole length again, from now, or returns [ErrSold] or [ErrEnded].
// It takes no other length, since a shorter one that arrived late would cut the hold short.
func (d Desk) Extend(ctx context.Context, hold Hold) error {
	return d.change(ctx, hold, client.Command{Kind: client.Set, Values: hold.values(), TTL: hold.length})
}

// Confirm makes a hold a sale, which never expires, or returns [ErrEnded].
func (d Desk) Confirm(ctx context.Context, hold Hold) (Sale, error) {
	sale := hold.sale()
	err := d.change(ctx, hold, client.Command{Kind: client.Set, Values: sale.values()})
	if err != nil && err != ErrSold {
		return Sale{}, err
	}
	return sale, nil
}

// Release ends a hold, so that it can never be confirmed, or returns [ErrSold].
func (d Desk) Release(ctx context.Context, hold Hold) error {
	if err := hold.check(); err != nil {
		return err
	}
	// A journey's hold may have expired on one train and stand on another, where a release of the whole would leave it.
	for _, seats := range placement.BySlot(hold.seats) {
		hold.seats = seats
		if err := d.change(ctx, hold, client.Command{Kind: client.Del}); err != nil && err != ErrEnded {
			return err
		}
	}
	return nil
}

// Refund ends a sale. Nothing else frees a seat that is sold.
func (d Desk) Refund(ctx context.Context, sale Sale) error {
	if err := sale.check(); err != nil {
		return err
	}
	r := d.store.Do(ctx, client.Command{Kind: client.Del, Keys: sale.seats, If: client.IfEquals, Expect: sale.value})
	if r.Err != nil {
		return unanswered{r.Err}
	}
	return nil
}

// change makes a write on the condition that the hold stands. If it does not, change finds out
// what became of it. That answer is final: with the hold gone, no Confirm on its way can succeed.
func (d Desk) change(ctx context.Context, hold Hold, write client.Command) error {
	if err := hold.check(); err != nil {
		return err
	}
	write.Keys, write.If, write.Expect = hold.seats, client.IfEquals, hold.value
	r := d.store.Do(ctx, write)
	switch {
	case r.Err != nil:
		return unanswered{r.Err}
	case !r.Refused:
		return nil
	}
	r = d.store.Do(ctx, client.Command{Kind: client.Get, Keys: hold.seats[:1]}) // a party changes as one
	switch {
	case r.Err != nil:
		return unanswered{r.Err}
	case r.Saw[0].Data == hold.sale().value:
		return ErrSold
	}
	return ErrEnded
}

// unanswered is always ErrUnknown, and never ErrNotDone. That this attempt had no effect says
// nothing of the ones before it, and a caller who took it for "not sold" would give the money back.
type unanswered struct{ cause error }

func (u unanswered) Error() string {
	return fmt.Sprintf("no answer about the booking, so ask again (this attempt: %v)", u.cause)
}

func (u unanswered) Is(target error) bool {
	return target == client.ErrUnknown || target != client.ErrNotDone && errors.Is(u.cause, target)
}
