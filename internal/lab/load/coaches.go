package load

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
)

// The preload and the sweep go a coach at a time, a few coaches at once, as fast as the store answers.
const (
	coachesAtOnce = 64
	coachTimeout  = 20 * time.Second
)

// preload carries out the first rows of the table.
func (run *Run) preload(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(coachesAtOnce)
	for first := 0; first < run.preloads && ctx.Err() == nil; {
		_, coachEnd := run.seats.coach(run.table[first].seat)
		from, end := first, first
		for end < run.preloads && run.table[end].seat < coachEnd {
			end++
		}
		group.Go(func() error { return run.preloadCoach(from, end) })
		first = end
	}
	interrupted := context.Cause(ctx)
	if err := group.Wait(); err != nil {
		return fmt.Errorf("preloading the seats: %w", err)
	}
	return interrupted
}

func (run *Run) preloadCoach(first, end int) error {
	c := &customer{run: run}
	c.Kind = client.Set
	now := run.now()
	for i := first; i < end; i++ {
		r := &run.table[i]
		r.client, r.call = 1, now
		c.Keys, c.TTL = run.seats.appendKeys(c.Keys, r), run.ttl(r)
		for seat := r.seat; seat < r.end(); seat++ {
			c.Values = append(c.Values, c.value(booking(i+1)))
			run.beliefs[seat].Store(uint32(i + 1))
		}
	}
	if err := c.sendAndWait(); err != nil {
		return err
	}
	now = run.now()
	for i := first; i < end; i++ {
		run.table[i].returned, run.table[i].outcome = now, history.OK
	}
	return nil
}

// A sweptCoach is what a coach held after the run.
type sweptCoach struct {
	request
	saw [coachSeats]booking
}

// Sweep reads every seat into the history, so that a lost write shows even if the load never came
// back to its seat. It returns the number of seats that are taken.
func (run *Run) Sweep(ctx context.Context) (taken int, err error) {
	run.swept = make([]sweptCoach, run.seats.hot()/coachSeats+1)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(coachesAtOnce)
	for i := 0; i < len(run.swept) && ctx.Err() == nil; i++ {
		group.Go(func() error { return run.sweepCoach(uint32(i*coachSeats), &run.swept[i]) })
	}
	interrupted := context.Cause(ctx)
	if err := group.Wait(); err != nil {
		return 0, fmt.Errorf("reading the seats back: %w", err)
	}
	for i := range run.swept {
		for _, b := range run.swept[i].saw {
			if b != free {
				taken++
			}
		}
	}
	return taken, interrupted
}

func (run *Run) sweepCoach(seat uint32, s *sweptCoach) error {
	first, end := run.seats.coach(seat)
	s.request = request{action: readCoach, seat: first, seats: uint8(end - first), client: 1, call: run.now()}
	c := &customer{run: run}
	c.Kind, c.Keys = client.Get, run.seats.appendKeys(nil, &s.request)
	if err := c.sendAndWait(); err != nil {
		return err
	}
	s.returned, s.outcome = run.now(), history.OK
	for i, value := range c.Saw {
		s.saw[i] = c.recognise(value)
	}
	return nil
}

func (c *customer) sendAndWait() error {
	done := make(chan struct{})
	c.Caller, c.Deadline, c.Finished = 1, time.Now().Add(coachTimeout), func(*client.Call) { close(done) }
	c.run.store.Go(&c.Call)
	<-done
	return c.Err
}
