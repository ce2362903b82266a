package loop

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/pace"
	"github.com/harrowgate/tappet/internal/net/peer"
)

const (
	// TurnPace is how often each of a node's loops takes a turn once it is busy; see package poll.
	TurnPace = 400 * time.Microsecond

	// postedTimeMax bounds the part that goes to requests from the inbox, which may each read many keys.
	postedTimeMax = 250 * time.Microsecond
)

// Clients are the node's connections, which another thread serves.
type Clients interface {
	// Take returns the requests that have come. The slice is valid until the next call.
	Take() []*group.Request
	// Limit has further requests stay with their connections while so many wait for Take.
	Limit(requests int)
	// Answer has requests that have ended delivered to their callers, in order. It does not keep the slice.
	Answer(ended []*group.Request)
}

func (l *Loop) takeTurns() {
	e, clients := l.engine, l.config.Clients
	for l.ctx.Err() == nil {
		timeout := e.NextTurn() - l.config.Clock().Monotonic
		if len(l.posted.requests) > 0 {
			timeout = 0
		}
		l.config.Poller.Wait(timeout)
		arrived, requests := l.transport.Arrived(), clients.Take()
		l.expect(e.WorthSharing(pace.Weigh(requests)))
		l.inbox.moveTo(&l.posted)

		// The clock is read after all input. Were the process paused between the
		// two the other way round, a hold would end early, or a dead lease answer.
		now := l.config.Clock()
		e.Begin(now)
		e.Worked(l.meter.lap(now.Monotonic))
		if l.config.Greeted != nil {
			e.Greeted(l.config.Greeted())
		}
		l.hear(arrived)
		l.runPosted()
		e.Submit(requests...)
		l.reapLog() // as late as its acknowledgements can still leave in this turn
		e.Flush()
		clients.Limit(e.Intake())
		l.describeIfDue()
		l.submitLog()
	}
}

func (l *Loop) hear(arrived []peer.Arrival) {
	for _, a := range arrived {
		if a.Lost {
			l.engine.Lost(a.From)
		} else if err := l.engine.Receive(a.From, a.Frame); err != nil {
			l.config.Log.Warn("dropped a peer's frame", "from", a.From, "reason", err)
		}
	}
}

// runPosted leaves the requests for which this turn has no time.
func (l *Loop) runPosted() {
	posted := &l.posted
	for _, event := range posted.events {
		event(l.engine)
	}
	clear(posted.events)
	posted.events = posted.events[:0]
	for start := time.Now(); len(posted.requests) > 0 && time.Since(start) < postedTimeMax; {
		l.engine.Submit(posted.requests[0])
		posted.requests[0], posted.requests = nil, posted.requests[1:]
	}
}
