// Package pace keeps costly requests, such as slow scripts, from holding up a node.
//
// A request's cost shows only once it has run. So a turn runs requests until they have taken TurnTime, and the rest wait,
// each in the lane of its connection. The lanes that ask least go first. After a slow request, all that are expected
// to be slow wait for as long again, which leaves half of the node's time to others.
//
// Like the rest of the core, it has no clock: requests report what they Took.
package pace

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
)

const (
	// TurnTime is the work after which a turn begins no further request. A request that takes as much by itself is slow.
	TurnTime = 4 * time.Millisecond
	// overrunTime is ample for the ordinary requests that gather during an election.
	overrunTime = 50 * time.Millisecond
	// stallTime is a little more than one wait for a core can add to what a script Took.
	stallTime = 20 * time.Millisecond
	// longTurn is one in which the node misses a tick.
	longTurn = 2 * consensus.TickInterval
	// What a request Took may leave out its waits for a core. A turn that is longer still, by this factor, has had some other trouble.
	starvedMax = 10
	// memory is how long a connection's slow request is held against it, unless it sends a quick one first.
	memory = 10 * time.Second
)

// A Host is the node around a Pacer.
type Host interface {
	// Run hands a request to its group. If that runs it at once, it sets Took.
	Run(*group.Request)
	// RunSideBySide may run some of the requests on several threads, while the pacer HasTime. It counts those with Ran
	// or Overran, and returns the rest in order. No request passes an earlier one of its group.
	RunSideBySide([]*group.Request) (left []*group.Request)
	// Refuse ends a request that has waited too long.
	Refuse(*group.Request)
}

// A Pacer is one node's.
type Pacer struct {
	host      Host
	now       time.Duration // When the turn began.
	spent     time.Duration // In this turn.
	occupied  time.Duration // See Tick.
	restUntil time.Duration // No slow request begins before this.
	ranSlow   bool          // This turn has run a slow request.

	arrivals Estimate // Of the latest requests.

	gathered  gathering
	backlog   bool // Requests wait for Flush.
	queued    int  // So many lanes were left waiting by the last, for no other reason than that the turn was full.
	lanes     []*lane
	bySession map[uint64]*lane
}

// A lane keeps the requests of one connection in order.
type lane struct {
	session   uint64
	waiting   []waiter
	order     time.Duration // This is its demand as of the last Flush. The lowest goes first.
	gathered  int           // So many of those are in the pacer's gathering.
	spent     time.Duration // By its requests, since the lane was made.
	latest    time.Duration // By one of the last to run.
	slowUntil time.Duration
	// Its last request was quick, though the script is slow for others. It goes first until then, or until it has a slow one.
	trustedUntil time.Duration
}

type waiter struct {
	request *group.Request
	since   time.Duration
}

// New returns a Pacer with nothing waiting.
func New(host Host) *Pacer { return &Pacer{host: host, bySession: map[uint64]*lane{}} }

// Begin starts a turn, and returns for how long requests have just held the node up, if that was long.
// None then runs before Flush, so that the node can first be heard from. Any of them might be another slow one.
func (p *Pacer) Begin(now time.Duration) (heldUp time.Duration) {
	var length time.Duration
	if p.spent >= TurnTime {
		length = min(now-p.now, starvedMax*p.spent)
	}
	if p.ranSlow {
		p.restUntil = max(p.restUntil, now+length)
	}
	p.now, p.spent, p.ranSlow, p.occupied = now, 0, false, p.occupied+length
	if length < longTurn {
		return 0
	}
	p.backlog = true
	return length
}

// Tick returns about how long requests have taken in the last 32 ticks, counting only the turns that they filled.
func (p *Pacer) Tick() time.Duration {
	p.occupied = p.occupied * 31 / 32
	return p.occupied
}

// Idle reports whether no request waits, and there is time for any that comes.
func (p *Pacer) Idle() bool { return !p.backlog && p.HasTime() && p.now >= p.restUntil }

// HasTime reports whether the turn may begin another request.
func (p *Pacer) HasTime() bool { return p.spent < TurnTime }

// Submit runs a request at once, unless the turn is spent or others may deserve it more.
func (p *Pacer) Submit(req *group.Request) {
	if !p.Idle() || p.bySession[req.Session] != nil {
		l := p.laneOf(req)
		l.waiting, p.backlog = append(l.waiting, waiter{req, p.now}), true
		return
	}
	p.host.Run(req)
	p.Ran(req)
}

// Ran counts a request that has run.
func (p *Pacer) Ran(req *group.Request) {
	if p.count(req) {
		p.laneOf(req).charge(req, p.now)
	}
}

// Flush spends the rest of the turn on requests that wait.
func (p *Pacer) Flush() {
	for _, l := range p.lanes {
		l.order = l.demand(p.now)
	}
	slices.SortStableFunc(p.lanes, func(a, b *lane) int { return cmp.Compare(a.order, b.order) })
	for _, l := range p.lanes {
		p.serve(l)
	}
	p.runGathered()
	p.backlog, p.queued = false, 0
	p.lanes = slices.DeleteFunc(p.lanes, func(l *lane) bool {
		if p.backlog = p.backlog || len(l.waiting) > 0; len(l.waiting) > 0 && p.now >= l.slowUntil {
			p.queued++
		}
		idle := len(l.waiting) == 0 && p.now >= max(l.slowUntil, l.trustedUntil)
		if idle {
			delete(p.bySession, l.session)
		}
		return idle
	})
}

// Overran counts a request that its group has run later, as after an election. It reports whether the turn is now so long that no more may.
func (p *Pacer) Overran(took time.Duration) bool {
	p.spent += took
	return took > 0 && p.spent >= overrunTime
}

// Close refuses all that wait.
func (p *Pacer) Close() {
	for _, l := range p.lanes {
		for len(l.waiting) > 0 {
			p.host.Refuse(l.pop())
		}
	}
}

// Due returns the time from which a waiting request could run.
func (p *Pacer) Due() time.Duration {
	due := time.Duration(math.MaxInt64)
	for _, l := range p.lanes {
		if len(l.waiting) > 0 && due > p.now {
			due = min(due, p.dueOf(l))
		}
	}
	return due
}

func (p *Pacer) dueOf(l *lane) time.Duration {
	if p.now < l.slowUntil || l.expected() >= TurnTime {
		return p.restUntil
	}
	return p.now
}

func (p *Pacer) serve(l *lane) {
	for len(l.waiting) > 0 && p.now-l.waiting[0].since > group.WaitedMax {
		p.host.Refuse(l.pop())
	}
	for !p.gather(l) {
		if p.runGathered() {
			continue
		}
		if !p.HasTime() || p.dueOf(l) > p.now {
			return
		}
		l.waiting[0].request.Waited = p.now - l.waiting[0].since
		seemedSlow, req := l.expected() >= TurnTime, l.pop()
		p.host.Run(req)
		p.count(req)
		if l.charge(req, p.now); seemedSlow && req.Took < TurnTime {
			l.trustedUntil = p.now + memory
		}
	}
}

func (p *Pacer) count(req *group.Request) (slow bool) {
	p.spent += req.Took
	slow = wasSlow(req)
	if slow {
		p.restUntil, p.ranSlow = p.now+p.spent+req.Took, true
	}
	return slow
}

func (p *Pacer) laneOf(req *group.Request) *lane {
	l := p.bySession[req.Session]
	if l == nil {
		l = &lane{session: req.Session}
		p.bySession[l.session], p.lanes = l, append(p.lanes, l)
	}
	return l
}

func (l *lane) pop() *group.Request {
	first := l.waiting[0]
	l.waiting[0], l.waiting = waiter{}, l.waiting[1:]
	return first.request
}

func (l *lane) charge(req *group.Request, now time.Duration) {
	l.spent, l.latest, l.slowUntil = l.spent+req.Took, req.Took, now
	if wasSlow(req) {
		l.slowUntil, l.trustedUntil = l.slowUntil+memory, 0
	}
}

// demand is what the lane has had, and would if all of its requests were like the next. So one call of a script goes before a flood of them.
func (l *lane) demand(now time.Duration) time.Duration {
	if now < l.trustedUntil && len(l.waiting) == 1 {
		return -1
	}
	return l.spent + time.Duration(len(l.waiting))*l.expected()
}

func (l *lane) expected() time.Duration {
	if len(l.waiting) == 0 {
		return 0
	}
	return usualTime(l.waiting[0].request)
}

// wasSlow gives scripts that are usually quick the benefit of the doubt, since a clock times them, and they may only have lost their core.
func wasSlow(req *group.Request) bool {
	return req.Took >= TurnTime && (req.Took >= stallTime || len(req.Scripts()) == 0 || SeemsSlow(req))
}
