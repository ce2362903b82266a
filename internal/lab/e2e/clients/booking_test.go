package clients

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// Each scene is played for one seat and for a party. In most, a request is held up on its way, and
// delivered once its caller has given up and gone on.
func TestBooking(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Groups: 6})
	store := e2e.DialStore(t, c, client.Options{})
	for name, play := range map[string]func(*scene){
		"a late extension does not make a sale expire": func(s *scene) {
			hold := s.hold("ann", time.Minute)
			arrive := s.holdUp(func(ctx context.Context, d booking.Desk) error { return d.Extend(ctx, hold) })
			s.confirm(hold, nil)
			arrive()
			s.wantSold("ann")
		},
		"a late release does not free a sale": func(s *scene) {
			hold := s.hold("ann", time.Minute)
			arrive := s.holdUp(func(ctx context.Context, d booking.Desk) error { return d.Release(ctx, hold) })
			s.confirm(hold, nil)
			arrive()
			s.wantSold("ann")
		},
		"nor do those that are made after it": func(s *scene) {
			hold := s.hold("ann", time.Minute)
			s.confirm(hold, nil)
			s.want(s.Extend(s.ctx, hold), booking.ErrSold)
			s.want(s.Release(s.ctx, hold), booking.ErrSold)
			s.wantSold("ann")
		},
		"late steps do not touch the same buyer's next booking": func(s *scene) {
			first := s.hold("ann", time.Minute)
			release := s.holdUp(func(ctx context.Context, d booking.Desk) error { return d.Release(ctx, first) })
			confirm := s.holdUp(func(ctx context.Context, d booking.Desk) error { return errorOf(d.Confirm(ctx, first)) })
			s.want(s.Release(s.ctx, first), nil)
			s.hold("ann", time.Minute)
			release()
			confirm()
			s.wantSeats(booking.Held, "ann")
			s.confirm(first, booking.ErrEnded)
		},
		"a late refund does not touch the same buyer's next sale": func(s *scene) {
			first := s.confirm(s.hold("ann", time.Minute), nil)
			arrive := s.holdUp(func(ctx context.Context, d booking.Desk) error { return d.Refund(ctx, first) })
			s.want(s.Refund(s.ctx, first), nil)
			s.confirm(s.hold("ann", time.Minute), nil)
			arrive()
			s.want(s.Refund(s.ctx, first), nil)
			s.wantSold("ann")
		},
		"a late hold cannot be confirmed, and ends by itself": func(s *scene) {
			var unknown booking.Hold
			arrive := s.holdUp(func(ctx context.Context, d booking.Desk) (err error) {
				unknown, err = d.Hold(ctx, "ann", 2*time.Second, s.seats...)
				return err
			})
			second := s.hold("ann", time.Minute)
			s.want(s.Release(s.ctx, second), nil)
			arrive()
			s.wantSeats(booking.Held, "ann")
			s.confirm(unknown, client.ErrNotDone)
			s.confirm(second, booking.ErrEnded)
			s.awaitFree()
		},
		"a late copy of a hold does not undo its release": func(s *scene) {
			var hold booking.Hold
			arrive := s.holdUpFirstAttempt(func(d booking.Desk) (err error) {
				hold, err = d.Hold(s.ctx, "ann", time.Minute, s.seats...)
				return err
			})
			s.want(s.Release(s.ctx, hold), nil)
			arrive()
			s.wantSeats(booking.Free, "")
		},
		"a confirmation of unknown outcome can be repeated": func(s *scene) {
			hold := s.hold("ann", time.Minute)
			arrive := s.holdUp(func(ctx context.Context, d booking.Desk) error { return errorOf(d.Confirm(ctx, hold)) })
			arrive()
			over, cancel := context.WithCancel(s.ctx)
			cancel()
			if _, err := s.Confirm(over, hold); errors.Is(err, client.ErrNotDone) || !errors.Is(err, client.ErrUnknown) || !errors.Is(err, context.Canceled) {
				s.t.Errorf("of a seat that is sold, an attempt that was never sent said: %v", err)
			}
			s.confirm(hold, nil)
			s.wantSold("ann")
		},
		"a hold that has expired cannot take the seat back": func(s *scene) {
			hold := s.hold("ann", time.Millisecond)
			s.awaitFree()
			s.want(s.Extend(s.ctx, hold), booking.ErrEnded)
			s.confirm(s.hold("bob", time.Minute), nil)
			s.confirm(hold, booking.ErrEnded)
			s.want(s.Release(s.ctx, hold), nil)
			s.wantSold("bob")
		},
		"a buyer's name cannot pass for a sale": func(s *scene) {
			s.confirm(s.hold("ann", time.Minute), nil)
			name, _, _ := s.store.Get(s.ctx, s.seats[0])
			s.seats = []string{s.seats[0] + ":other"}
			s.hold(name, time.Minute)
			s.wantSeats(booking.Held, name)
		},
		"a party is held whole or not at all, for a time": func(s *scene) {
			s.hold("ann", time.Minute)
			spare := s.seats[0] + ":spare"
			s.want(errorOf(s.Hold(s.ctx, "bob", time.Minute, spare, s.seats[0])), booking.ErrTaken)
			s.want(errorOf(s.Hold(s.ctx, "bob", time.Minute, spare, spare)), client.ErrNotDone)
			s.want(errorOf(s.Hold(s.ctx, "bob", 0, spare)), client.ErrNotDone)
			s.want(errorOf(s.Hold(s.ctx, "bob", -time.Second, spare)), client.ErrNotDone)
			e2e.WantSeats(s.t, s.store, booking.Free, "", spare)
		},
		"another process can finish a booking": func(s *scene) {
			const buyer = "a \"name\":\xff"
			hold := throughJSON(s.t, s.hold(buyer, time.Minute))
			s.want(s.Extend(s.ctx, hold), nil)
			sale := throughJSON(s.t, s.confirm(hold, nil))
			s.wantSold(buyer)
			s.want(s.Refund(s.ctx, sale), nil)
			s.wantSeats(booking.Free, "")
		},
	} {
		for size, seats := range map[string][]string{"alone": {"{" + name + "}:1"}, "in a party": {"{" + name + "}:2", "{" + name + "}:3"}} {
			t.Run(name+"/"+size, func(t *testing.T) {
				t.Parallel()
				play(&scene{booking.NewDesk(store), t, t.Context(), c, store, seats})
			})
		}
	}
}

type scene struct {
	booking.Desk
	t       *testing.T
	ctx     context.Context
	cluster *lab.Cluster
	store   *client.Client
	seats   []string
}

func errorOf[T any](_ T, err error) error { return err }

func (s *scene) want(got, want error) {
	s.t.Helper()
	if !errors.Is(got, want) {
		s.t.Fatalf("got %v, want %v", got, want)
	}
}

func (s *scene) hold(buyer string, length time.Duration) booking.Hold {
	s.t.Helper()
	seats := slices.Clone(s.seats)
	hold, err := s.Hold(s.ctx, buyer, length, seats...)
	s.want(err, nil)
	clear(seats) // a caller may use its slice again
	return hold
}

func (s *scene) confirm(hold booking.Hold, want error) booking.Sale {
	s.t.Helper()
	sale, err := s.Confirm(s.ctx, hold)
	s.want(err, want)
	return sale
}

func (s *scene) wantSold(buyer string) {
	s.t.Helper()
	for _, seat := range s.seats {
		if r := s.store.Do(s.ctx, client.Command{Kind: client.TimeToLive, Keys: []string{seat}}); r.N != -1 {
			s.t.Fatalf("%s was sold, and its PTTL is %d (%v)", seat, r.N, r.Err)
		}
	}
	s.want(errorOf(s.Hold(s.ctx, "rival", time.Minute, s.seats...)), booking.ErrTaken)
	s.wantSeats(booking.Sold, buyer)
}

func (s *scene) wantSeats(state booking.State, buyer string) {
	s.t.Helper()
	e2e.WantSeats(s.t, s.store, state, buyer, s.seats...)
}

func (s *scene) awaitFree() {
	s.t.Helper()
	e2e.Eventually(s.t, func() error {
		if _, found, err := s.store.Get(s.ctx, s.seats[0]); found || err != nil {
			return errors.Join(errors.New("the hold has not ended"), err)
		}
		return nil
	})
}

func throughJSON[T any](t *testing.T, sent T) (received T) {
	t.Helper()
	text, err := json.Marshal(sent)
	e2e.NoError(t, err)
	e2e.NoError(t, json.Unmarshal(text, &received))
	return received
}

// holdUp makes a call whose request gets stuck on its way, and which gives up.
// It returns what delivers the request.
func (s *scene) holdUp(call func(context.Context, booking.Desk) error) (arrive func()) {
	s.t.Helper()
	ctx, giveUp := context.WithCancel(s.ctx)
	defer giveUp()
	desk, arrive := s.jam(time.Minute, giveUp)
	s.want(call(ctx, desk), client.ErrUnknown)
	return arrive
}

// holdUpFirstAttempt is the same for a call that succeeds by sending its request again.
func (s *scene) holdUpFirstAttempt(call func(booking.Desk) error) (arrive func()) {
	s.t.Helper()
	desk, arrive := s.jam(500*time.Millisecond, func() {})
	s.want(call(desk), nil)
	return arrive
}

// jam returns a desk with a client of its own, whose first write gets stuck.
func (s *scene) jam(attemptTimeout time.Duration, stuck func()) (_ booking.Desk, arrive func()) {
	var request atomic.Pointer[[]string]
	keep := func(sent []byte) bool {
		words, _, _ := resp.ParseCommand(sent, nil)
		var args []string
		for _, word := range words {
			args = append(args, string(word))
		}
		if args[0] == "FIRST" {
			args = args[2:] // so that it can arrive by another connection
		}
		if args[0] != "ONCE" || !request.CompareAndSwap(nil, &args) {
			return false
		}
		stuck()
		return true
	}
	store := e2e.DialStore(s.t, s.cluster, client.Options{AttemptTimeout: attemptTimeout, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return keeping{conn, keep}, err
	}})
	return booking.NewDesk(store), func() { e2e.AskLeader(s.t, s.cluster, *request.Load()...) }
}

// keeping is a connection that sends only what keep does not take.
type keeping struct {
	net.Conn
	keep func([]byte) bool
}

func (c keeping) Write(p []byte) (int, error) {
	if c.keep(p) {
		return len(p), nil
	}
	return c.Conn.Write(p)
}
