package group

import (
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/wire"
)

// This file takes a request whose keys lie in several groups through its stages, at its home. See spec/lending.md.
//
//	idle --it lacks keys--> asking --all have answered--> ready --it runs--> ran --a read--> rechecking
//	  ^                       |                                                                 |
//	  +------ resting <-------+--------------- a lender declines, or a key has changed ---------+

const (
	resendAfter = 50 * time.Millisecond // It doubles each time.
	peeksMax    = 2                     // A read whose keys have changed so often borrows them.
	attemptsMax = 1 << 13
	// guessesTimeMax is how long a script waits for a lender of keys that it may not need. It leaves time to do without them.
	guessesTimeMax = 700 * time.Millisecond
	// borrowedBytesMax bounds what lenders have sent to one leader's requests that have yet to run.
	borrowedBytesMax = 32 << 20
)

type stage uint8

const (
	idle       stage = iota // It has asked for nothing.
	resting                 // It starts again by the next tick.
	following               // It waits for another to ask for its keys. See convoy.go.
	asking                  // It waits for its keys.
	ready                   // It has them.
	ran                     // Its reply waits to be confirmed.
	rechecking              // It waits to hear that the keys which it has read were still the same.
)

// An attempt is how far a request has got with borrowing. Unless it is idle, its reign has it under its number.
type attempt struct {
	*Request
	stage           stage
	reign           *reign
	number          uint64
	peeks           int
	declined        bool // It rests because a lender has declined. See declined.go.
	convoy          *convoy
	alone           bool   // It joins none.
	hurriedIn       *reign // It is set if the read borrows with peeks to spare.
	began, askedAt  time.Duration
	bytes           int // This is its part of the reign's borrowedBytes.
	resendAt, pause time.Duration
}

// inNoQueue reports whether only its reign's attempts have the request.
func (a *attempt) inNoQueue() bool {
	return a.stage == resting || a.stage == following || a.stage == asking || a.stage == rechecking
}

// borrower is what a reign keeps as a home.
type borrower struct {
	haste
	leadership    uint64
	attempts      map[uint64]*attempt
	convoys       map[uint64]*convoy // See convoyKeys.
	numbered      uint64
	borrowedBytes int
	outcomes      []*delivery   // They are in order of stamp.
	unsent        int           // So many of the last have yet to be committed.
	claims        []*claim      // They are in the order in which they lapse.
	retryAt       time.Duration // A declined attempt starts again then, unless this is 0.
	judgeAt       time.Duration // A request that lingers must give up then, unless this is 0.
	inTouchAt     int           // The latest tick in which the leader was seen to reach a majority.
}

func (g *Group) nextAttempt() command.Attempt {
	g.reign.numbered++
	return command.Attempt{Home: g.replica.Group(), Leadership: g.reign.leadership, Number: g.reign.numbered}
}

// plan is for a request that spans slots, and is about to run. It reports whether it may.
func (g *Group) plan(req *Request) bool {
	if req.attempt == nil {
		age := command.AgeOf(&req.Batch, g.clocksFor(req).Wall, g.reign.leadership+g.reign.numbered) // A wrong clock is only unfair.
		req.attempt, req.Borrowing = &attempt{Request: req, began: g.host.Now()}, command.NewBorrowing(&req.Batch, age)
	}
	a := req.attempt
	if a.stage == ready && req.Borrowing.StillOwn(g.reign.overlay) {
		return true
	}
	g.abandon(a)
	planned := req.Borrowing.Plan(g.nextAttempt(), g.host.Slots(), g.reign.overlay)
	if !planned {
		g.advance(a, resting)
	} else if g.reign.wasStarved(req) {
		g.reign.hurry(a)
	}
	return planned
}

func (g *Group) advance(a *attempt, to stage) {
	if a.reign != nil {
		delete(a.reign.attempts, a.number)
		a.reign.borrowedBytes -= a.bytes
	}
	if a.stage, a.reign = to, nil; to != idle {
		a.reign, a.number, a.bytes = g.reign, a.Borrowing.Attempt().Number, a.Borrowing.Bytes()
		a.reign.attempts[a.number] = a
		a.reign.borrowedBytes += a.bytes
	}
}

// abandon gives back whatever the attempt may have borrowed. Once it has an outcome, there is nothing.
func (g *Group) abandon(a *attempt) {
	g.post(a.Borrowing.Abort()...)
	g.advance(a, idle)
}

// endAttempt is for a request that is answered or blocked. Those that have let it go first may now go on.
func (g *Group) endAttempt(req *Request) {
	g.unclaim(req)
	a := req.attempt
	if a == nil {
		return
	}
	if a.hurriedIn != nil {
		a.hurriedIn.noteHurried(a, g.host.Now())
	}
	g.abandon(a)
	g.passLead(a)
	req.attempt, req.Borrowing = nil, nil
	if req.store != nil && req.store.strayed == req {
		req.store.strayed, g.mayRelease = nil, true
	}
}

func (g *Group) rest(a *attempt) {
	g.abandon(a)
	g.advance(a, resting)
}

// restart ends a rest.
func (g *Group) restart(a *attempt) {
	g.advance(a, idle)
	a.resumedAt, a.declined = g.host.Now(), false
	g.waiting.push(a.Request)
}

// borrow is for a request that has run, and lacked keys.
func (g *Group) borrow(req *Request) {
	switch strays := g.reign.runner.Strays(); {
	case len(g.reign.attempts)+len(g.reign.outcomes) >= attemptsMax:
		g.answer(req, Busy)
	case req.attempt != nil && req.Borrowing.Rides(): // It needs a key that it has not named.
		g.startAlone(req.attempt)
	case len(strays.Keys) > 0 && !g.widen(req, strays):
		g.rest(req.attempt)
	case req.Borrowing.Complete():
		if g.spend(req.Took); g.reign.overranAt == g.host.Now() { // It may have used up the turn by itself, and would do so every time.
			g.rest(req.attempt)
			return
		}
		g.advance(req.attempt, ready)
		g.resume(req)
	case !g.inTouch(): // It could not commit, and its loans would last until another leader had.
		g.rest(req.attempt)
	default:
		g.setOut(req.attempt)
	}
}

// widen adds the keys that a script has used without naming them. It reports false if some are between groups.
func (g *Group) widen(req *Request, strays command.Strays) bool {
	if req.store != nil && !req.Spans() {
		req.store.strayed = req
	}
	req.Span()
	return (req.attempt != nil || g.plan(req)) && req.Borrowing.Widen(strays, g.host.Slots(), g.reign.overlay)
}

func (g *Group) inTouch() bool {
	linked := func(id membership.ID) uint64 { return wire.Bit(g.host.Health(id.Node()).Linked) }
	if g.reign.inTouchAt != g.host.Ticks() && g.replica.Config().Reached(linked) != 0 {
		g.reign.inTouchAt = g.host.Ticks()
	}
	return g.reign.inTouchAt == g.host.Ticks()
}

func (g *Group) beginAsking(a *attempt, s stage) {
	g.advance(a, s)
	a.askedAt, a.pause = g.host.Now(), resendAfter
	g.post(g.ask(a)...)
}

func (g *Group) ask(a *attempt) []*command.Letter {
	a.resendAt, a.pause = g.host.Now()+a.pause, min(2*a.pause, 4*resendAfter)
	if a.Writes() || a.peeks >= peeksMax || a.hurriedIn != nil {
		return a.Borrowing.Ask(command.Lend, g.logTime())
	}
	return a.Borrowing.Ask(command.Peek, g.logTime())
}

// hear takes in a lender's answer.
func (g *Group) hear(a *attempt, answer *command.Letter) {
	req, b := a.Request, a.Borrowing
	if req.resumedAt = g.host.Now(); answer.Kind == command.Crowded {
		if !g.retryWithoutGuesses(a) {
			g.answer(req, Contended)
		}
		return
	}
	switch agreed := b.Hear(answer, g.logTime()); {
	case !agreed && a.stage == rechecking:
		if a.peeks++; g.host.Now()-a.began > peeksWithin {
			g.reign.hurry(a)
		}
		g.abandon(a)
		g.resume(req)
	case !agreed:
		g.restDeclined(a)
	case b.Overloaded():
		g.unload(a)
	case b.Refused() && g.retryWithoutGuesses(a):
	case g.reign.borrowedBytes > borrowedBytesMax:
		g.rest(a)
	case !b.Complete():
		g.advance(a, a.stage)
	case a.stage == rechecking:
		g.abandon(a)
		g.answer(req, Done)
	default:
		if b.Refused() {
			g.post(b.Abort()...)
		}
		g.advance(a, ready)
		g.resume(req)
	}
}

// retryWithoutGuesses reports whether the attempt had asked for keys that its script may not need. If so, it starts again without them.
func (g *Group) retryWithoutGuesses(a *attempt) bool {
	dropped := a.stage == asking && a.Borrowing.DropGuesses()
	if dropped {
		g.abandon(a)
		g.resume(a.Request)
	}
	return dropped
}

// rechecks is for a request that spans slots, and whose reply its home has confirmed. It reports whether that is not yet enough.
func (g *Group) rechecks(req *Request) bool {
	switch a := req.attempt; {
	case !req.Borrowing.Peeked():
		return false
	case a.reign != g.reign:
		g.bounced.push(req)
	default:
		req.Borrowing.Recheck(g.nextAttempt())
		g.beginAsking(a, rechecking)
	}
	return true
}

func (r *reign) attemptsInOrder() (all []*attempt) {
	if len(r.attempts) == 0 {
		return nil
	}
	for _, number := range slices.Sorted(maps.Keys(r.attempts)) {
		all = append(all, r.attempts[number])
	}
	return all
}

func (g *Group) tickAttempts() {
	g.reign.forgetHurried(g.host.Now())
	for _, a := range g.reign.attemptsInOrder() {
		switch now := g.host.Now(); {
		case !a.inNoQueue():
		case a.deadline <= now:
			g.reign.noteStarved(a)
			g.answer(a.Request, Contended)
		case a.stage == resting:
			g.restart(a)
		case a.stage == following:
			if a.convoy.since+tripTimeMax <= now {
				g.disband(a.convoy)
			}
		case a.askedAt+guessesTimeMax <= now && a.Borrowing.AwaitsOnlyGuesses() && g.retryWithoutGuesses(a):
		case a.resendAt <= now:
			g.repost(g.ask(a)...)
		}
	}
}

// bounceBorrowers is for a reign that has ended. A request that has run keeps its loans for as long as it may yet be answered.
func (g *Group) bounceBorrowers(ended *reign) {
	for _, h := range ended.takeHeld() {
		g.bounced.push(h.Request)
	}
	for _, a := range ended.attemptsInOrder() {
		if a.inNoQueue() {
			g.bounced.push(a.Request)
		}
		if a.stage != ran {
			g.abandon(a)
		}
	}
}
