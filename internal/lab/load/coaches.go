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

// preload books every seat.
func (run *Run) preload(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(coachesAtOnce)
	for first := 0; first < len(run.preloaded.requests) && ctx.Err() == nil; {
		_, coachEnd := run.seats.coach(run.preloaded.requests[first].seat)
		from, end := first, first
		for end < len(run.preloaded.requests) && run.preloaded.requests[end].seat < coachEnd {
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
	command, now := client.Command{Kind: client.Set}, run.now()
	for i := first; i < end; i++ {
		r, text := &run.preloaded.requests[i], string(run.plan.appendPreloaded(nil, row(i)))
		r.client, r.call, r.other = 1, now, valueOf(text)
		command.Keys, command.TTL = run.seats.appendKeys(command.Keys, r), run.ttl(r)
		for seat := r.seat; seat < r.end(); seat++ {
			if !run.seats.inSample(seat) {
				text = run.crowd.sold[seat%crowdValues]
			}
			command.Values = append(command.Values, text)
		}
	}
	if err := run.sendAndWait(command).Err; err != nil {
		return err
	}
	now = run.now()
	for i := first; i < end; i++ {
		run.preloaded.requests[i].returned, run.preloaded.requests[i].outcome = now, history.OK
	}
	return nil
}

// Sweep reads every seat of the sample into the history, so that a lost write shows even if the load never came
// back to its seat. It returns the number of seats that are taken.
func (run *Run) Sweep(ctx context.Context) (taken int, err error) {
	p := &page{requests: make([]request, run.seats.hot()/coachSeats+1), seen: make([]value, run.seats.hot()+coachSeats)}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(coachesAtOnce)
	for i := 0; i < len(p.requests) && ctx.Err() == nil; i++ {
		first, end := run.seats.coach(uint32(i * coachSeats))
		if !run.seats.inSample(first) {
			continue
		}
		p.requests[i] = request{action: readCoach, seat: first, seats: uint8(end - first), other: value(i * coachSeats), client: 1}
		group.Go(func() error { return run.sweepCoach(p, &p.requests[i]) })
	}
	interrupted := context.Cause(ctx)
	if err = group.Wait(); run.history != nil {
		run.recordAll(p, func(coach *request) {
			for place := range int(coach.seats) {
				run.history.Write(run.describe(p, new(p.narrowed(coach, place))))
			}
			run.audit(p, coach)
		})
	}
	if err != nil {
		return 0, fmt.Errorf("reading the seats back: %w", err)
	}
	for _, saw := range p.seen {
		if saw != free {
			taken++
		}
	}
	return taken, interrupted
}

func (run *Run) sweepCoach(p *page, r *request) error {
	r.call = run.now()
	result := run.sendAndWait(client.Command{Kind: client.Get, Keys: run.seats.appendKeys(nil, r)})
	if result.Err != nil {
		return result.Err
	}
	r.returned, r.outcome = run.now(), history.OK
	for i, saw := range result.Saw {
		*p.saw(r, i) = recognise(saw)
	}
	return nil
}

func (run *Run) sendAndWait(command client.Command) client.Result {
	done := make(chan struct{})
	call := &client.Call{Command: command, Caller: 1, Deadline: time.Now().Add(coachTimeout), Finished: func(*client.Call) { close(done) }}
	run.store.Go(call)
	<-done
	return call.Result
}
