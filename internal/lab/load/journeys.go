package load

import (
	"cmp"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// In a plan with journeys, a coach's even seats are on an outward train and its odd seats on a return train, which has another tag.
// So a journey is simply a party, of seats 2n and 2n+1. Those two are about equally popular, and the hottest seats are lent too.

// trainOf returns what a seat's tag has after the number of its coach.
func (p *Plan) trainOf(place byte) string {
	if p.Journeys == 0 {
		return ""
	}
	return [...]string{"a", "c"}[place%2] // These put the two half of all slots apart, and so in different groups.
}

func (p *Plan) isJourney(r *request) bool { return p.Journeys > 0 && r.seats > 1 }

// addReturn makes some holds of one seat journeys. A careful customer asks only for seats that look free, and both do less often
// than one. So those go by the bookings that have been made so far, of which the plan's share are to be journeys.
func (run *Run) addReturn(r *request, careful bool) {
	_, end := run.seats.coach(r.seat)
	if r.seats > 1 || r.seat|1 >= end {
		return
	}
	wanted := float64(uint64(r.due)/100%1000) < 1000*run.plan.Journeys // nanoseconds, drawn at random
	if careful {
		wanted = float64(run.journeys.Load()) < run.plan.Journeys*float64(run.bookings.Load()) && run.ownerOf(r.seat^1, r.call) == nil
	}
	if wanted {
		r.seat, r.seats = r.seat&^1, 2
	}
}

func (run *Run) countBooking(r *request) {
	if run.plan.Journeys > 0 {
		run.bookings.Add(1)
	}
	if run.plan.isJourney(r) {
		run.journeys.Add(1)
	}
}

// recordLooks writes the reads by which the desk found out why a write was refused.
func (run *Run) recordLooks(p *page, r *request, from time.Duration) {
	for train, looked := range r.looked {
		if looked {
			run.history.Write(run.describe(p, &request{
				action: readSeat, client: r.client, seat: r.seat + uint32(train), seats: 1, other: r.found[train], call: from, returned: r.returned, outcome: history.OK,
			}))
		}
	}
}

// record writes a request to the history. The release of a journey is a command for each train.
func (run *Run) record(p *page, r *request) {
	op, refusedAt := run.describe(p, r), r.call
	defer func() { run.recordLooks(p, r, refusedAt) }()
	if r.action != release || !run.plan.isJourney(r) {
		if r.looked[0] {
			refusedAt += r.wrote
			op.Return = max(op.Call, int64(refusedAt)-1) // Equal times would overlap.
		}
		run.history.Write(op)
		return
	}
	trains, part := placement.BySlot(op.Keys), *op
	for i, outcome := range [...]history.Outcome{r.outcome, cmp.Or(r.onward, history.Failed)} {
		part.Keys, part.Outcome = trains[i], outcome
		run.history.Write(&part)
	}
}
