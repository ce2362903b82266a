package backend

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// A record is the requests that one check judges, by their trains.
type record struct {
	byTrain  [][]*request
	journeys []*halves
	answers  int64
}

func (c *record) add(r *request) { c.byTrain[r.train] = append(c.byTrain[r.train], r) }

// lastRecord has the last run's requests, and the earlier scripts that may still run.
func (b *Backend) lastRecord() record {
	c := record{byTrain: make([][]*request, len(b.trains)), journeys: b.lateJourneys}
	for _, r := range b.late {
		c.add(r)
	}
	for _, t := range b.threads {
		for r := range t.requests {
			if r.isAnswered() {
				c.answers++
			}
			switch {
			case r.action == journey:
				h := r.halves()
				c.journeys = append(c.journeys, h)
				c.add(&h[0])
				c.add(&h[1])
			case r.outcome == unknown:
				c.add(new(*r)) // It may have to outlast the run's pages.
			default:
				c.add(r)
			}
		}
	}
	return c
}

// keepLate is for a record that has been judged. A script that has timed out may run at any later time, so it is never taken as not done.
func (b *Backend) keepLate(c record) {
	b.late = nil
	for _, requests := range c.byTrain {
		for _, r := range requests {
			if r.outcome == unknown {
				r.due, r.sent = math.MinInt64/2, math.MinInt64/2 // Each run has its own clock.
				b.late = append(b.late, r)
			}
		}
	}
}

// Check judges every answer of the last run, and then all that the store holds. It must come before the next run.
// It returns how many answers there were, and the first thing that was wrong. An error means that there is no verdict.
func (b *Backend) Check(ctx context.Context) (answers int64, wrong, err error) {
	c := b.lastRecord()
	wrongs := make([]error, len(b.trains))
	err = b.askAboutEachTrain(ctx, func(ctx context.Context, a *asker, train int) (err error) {
		wrongs[train], err = b.checkTrain(ctx, a, train, c.byTrain[train])
		return err
	})
	if wrong = cmp.Or(wrongs...); wrong == nil && err == nil {
		wrong, err = b.checkJourneys(ctx, c.journeys)
	}
	switch {
	case wrong != nil:
		return c.answers, wrong, nil
	case err != nil:
		return 0, nil, fmt.Errorf("reading the trains back: %w", err)
	}
	if b.keepLate(c); b.plan.Readers > 0 {
		wrong = b.checkFeeds(ctx, c.byTrain)
	}
	return c.answers, wrong, nil
}

func (b *Backend) checkTrain(ctx context.Context, a *asker, train int, requests []*request) (wrong, err error) {
	m := &b.models[train]
	unknowns := slices.DeleteFunc(slices.Clone(requests), func(r *request) bool { return r.outcome != unknown })
	held, err := a.readBack(ctx, &b.trains[train], m.bookings(requests), len(unknowns))
	if err != nil && len(unknowns) > 0 {
		return nil, err
	}
	for _, r := range unknowns {
		r.settle(held[bookingCell(r.number)])
	}
	if wrong = m.check(requests); wrong == nil && err == nil {
		if wrong = m.checkHolding(held); wrong != nil {
			wrong = fmt.Errorf("train %d was read back at the end: %w", train, wrong)
		}
	}
	return wrong, err
}

// settle learns from its booking's record whether a script of unknown outcome has run, and at which version.
func (r *request) settle(record string) {
	if rest, ran := strings.CutPrefix(record, states[r.action]); ran {
		version, _, _ := strings.Cut(rest, ":")
		r.outcome = changedUnanswered
		r.answer, _ = strconv.ParseUint(version, 10, 64) // The check refuses a version of 0.
	}
}

// checkJourneys reads a half again if only the other was seen to run, since the two trains were read at different times.
func (b *Backend) checkJourneys(ctx context.Context, all []*halves) (wrong, err error) {
	a := b.newAsker()
	defer a.close()
	b.lateJourneys = nil
	for _, h := range all {
		now := *h
		for i := range now {
			if r := &now[i]; r.outcome == unknown && h[1-i].outcome != unknown {
				keys := &b.trains[r.train]
				record, err := a.askLeader(ctx, keys, "GET", string(keys.booking(nil, r.number)))
				if err != nil {
					return nil, err
				}
				r.settle(record.Text)
			}
		}
		if wrong := now.check(); wrong != nil {
			return wrong, nil
		}
		if now[0].outcome == unknown {
			b.lateJourneys = append(b.lateJourneys, h)
		}
	}
	return nil, nil
}
