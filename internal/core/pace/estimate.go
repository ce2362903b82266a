package pace

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
)

// This file guesses what requests will cost before they have run. A wrong guess costs only time, since a turn ends by what they Took.

const (
	// requestTime is about what a small request costs its group, from running it to applying its effects.
	requestTime = 2 * time.Microsecond
	// costlyTime is the most that one request counts for in an Estimate, so that a few slow ones do not speak for the rest.
	costlyTime = 100 * time.Microsecond
	// intakeTime is the work that a turn takes in. The rest of TurnTime is for requests that wait, so a backlog of ordinary ones always shrinks.
	intakeTime = TurnTime / 2
)

// An Estimate describes a list of requests, from a sample of them.
type Estimate struct {
	Requests int
	Scripts  time.Duration // This is what their scripts are likely to take.
	Spread   bool          // They are for more than one group.
}

// Weigh returns an Estimate of the requests.
func Weigh(requests []*group.Request) Estimate {
	const sample = 32
	e, stride := Estimate{Requests: len(requests)}, 1+len(requests)/sample
	for i := 0; i < len(requests); i += stride {
		e.Scripts += min(usualTime(requests[i]), costlyTime) * time.Duration(min(stride, len(requests)-i))
		e.Spread = e.Spread || requests[i].Group != requests[0].Group
	}
	return e
}

// Work is how long the requests are likely to take on one thread.
func (e Estimate) Work() time.Duration { return e.Scripts + time.Duration(e.Requests)*requestTime }

// Arrived tells the pacer of requests that are about to be submitted.
func (p *Pacer) Arrived(e Estimate) {
	const remembered = 1 << 10
	if p.arrivals.Requests > remembered {
		p.arrivals.Requests, p.arrivals.Scripts = p.arrivals.Requests/2, p.arrivals.Scripts/2
	}
	p.arrivals.Requests += e.Requests
	p.arrivals.Scripts += e.Scripts
}

// Intake returns how many requests the next turn should take in, if they are like the latest. More should stay with their connections.
// In the lanes, reads would go before scripts for as long as the overload lasted.
func (p *Pacer) Intake() int {
	const least = requestTime / 4 // Most of a small request's time does not count towards TurnTime.
	intake := int(intakeTime / (least + p.arrivals.Scripts/time.Duration(max(p.arrivals.Requests, 1))))
	return max(intake-p.queued, intake/3) // The estimate is hopeful, and a backlog shows that it has been too much so.
}

// SeemsSlow reports whether a request's scripts have lately taken a whole turn. Such a request runs by itself.
func SeemsSlow(req *group.Request) bool { return usualTime(req) >= TurnTime }

// SeemsQuick reports whether they have taken so little that it does no harm to run them twice.
func SeemsQuick(req *group.Request) bool { return usualTime(req) < costlyTime }

// usualTime is how long a request's scripts have lately taken, for any connection. It is 0 once they have been tried.
func usualTime(req *group.Request) (sum time.Duration) {
	if req.Tried() {
		return 0
	}
	for _, s := range req.Scripts() {
		sum += s.UsualTime()
	}
	return sum
}
