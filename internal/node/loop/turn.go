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
	// Queued returns how long those have lately waited since they arrived at the node.
	Queued() time.Duration
	// Limit has further requests stay with their connections while so many wait for Take.
	Limit(requests int)
	// Answer has requests that have ended delivered to their callers, in order. It does not keep the slice.
	Answer(ended []*group.Request)
}

func (l *Loop) takeTurns() {
	e, clients, watch := l.engine, l.config.Clients, &l.stopwatch
	for l.ctx.Err() == nil || len(l.taken) > 0 {
		l.wait()
		arrived := l.transport.Arrived()
		if len(l.taken) == 0 {
			l.taken = clients.Take()
		}
		portion := l.nextPortion()
		work := pace.Weigh(portion)
		l.inbox.moveTo(&l.posted)

		l.beginTurn()
		ownTurn := len(arrived) > 0 && e.DeservesOwnTurn(work)
		if !ownTurn { // Otherwise the helpers would spin all through that.
			l.expect(e.WorthSharing(work))
		}
		watch.begin(hearing)
		watch.lap()
		l.hear(arrived)
		l.runPosted()
		if ownTurn {
			l.flush()
			l.expect(e.WorthSharing(work))
			l.submitLog()
			l.beginTurn()
		}
		l.runPortion(portion)
		l.flush()
		if len(l.taken) == 0 {
			clients.Limit(e.Intake())
		}
		watch.begin(describing)
		l.describeIfDue()
		l.submitLog()
	}
}

// nextPortion is all that has been taken if the engine has a backlog of its own, since that puts requests in a fairer order.
func (l *Loop) nextPortion() []*group.Request {
	if l.engine.HasBacklog() {
		return l.taken
	}
	return l.taken[:l.portions.next(len(l.taken), l.config.Clients.Queued())]
}

func (l *Loop) runPortion(portion []*group.Request) {
	began := time.Now()
	l.stopwatch.beginAt(running, began)
	l.engine.Submit(portion...)
	l.taken = l.taken[len(portion):]
	if len(portion) > 0 && !l.engine.HasBacklog() {
		l.portions.ran(len(portion), time.Since(began))
	}
}

func (l *Loop) wait() {
	timeout := l.engine.NextTurn() - l.config.Clock().Monotonic
	if len(l.posted.requests)+len(l.taken) > 0 {
		timeout = 0
	}
	l.stopwatch.begin(resting)
	l.config.Poller.Wait(timeout)
	l.stopwatch.beginAt(receiving, l.config.Poller.TurnBegan())
}

// beginTurn reads the clock, and so comes after all input. Were the process paused between
// the two the other way round, a hold would end early, or a dead lease answer.
func (l *Loop) beginTurn() {
	e, now := l.engine, l.config.Clock()
	e.Begin(now)
	worked := l.meter.lap(now.Monotonic)
	l.stopwatch.worked += worked
	e.Worked(worked)
	e.Queued(l.config.Clients.Queued())
	if l.config.Greeted != nil {
		e.Greeted(l.config.Greeted())
	}
}

func (l *Loop) flush() {
	l.stopwatch.begin(logging)
	l.reapLog() // as late as its acknowledgements can still leave in this turn
	l.stopwatch.begin(flushing)
	l.engine.Flush()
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
