package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// When something is sold out, nearly every attempt reads a little and gives up. A leader whose scripts seldom write has them
// tried on its committed state first, side by side. Those that write nothing there are answered as reads. See spec/trials.md.

// A reign's credit rises by one for a script that writes nothing, and falls by wastedTrial for any other. So trials go on
// while about nine in ten succeed.
const creditNeeded, creditMax, wastedTrial = 32, 1024, 8

// A trial is what a request keeps of one.
type trial struct {
	in     *reign        // It is nil if the request has had none.
	asOf   time.Duration // This was the state's time.
	now    time.Duration
	wall   int64
	stands bool
}

func (r *reign) creditFor(req *Request, wroteNothing bool) {
	if !req.MayBeTried() {
		return
	}
	if wroteNothing {
		r.credit = min(r.credit+1, creditMax)
	} else {
		r.credit = max(r.credit-wastedTrial, 0)
	}
}

// PlanTrial reports whether a request that is about to be submitted is worth a Try.
func (g *Group) PlanTrial(req *Request) bool {
	r := g.reign
	if r == nil || r.credit < creditNeeded || !req.MayBeTried() || g.slicing() || !g.replica.Current() || !r.runner.AllowsTrials(g.state) {
		return false
	}
	req.trial = trial{asOf: g.state.Now(), now: g.logTime(), wall: g.clocksFor(req).Wall}
	return true
}

// Try returns how long it has taken in vain. Calls may run side by side, each with its own runner, but nothing else may be done to the group since PlanTrial.
func (g *Group) Try(req *Request, runner *command.Runner) (wasted time.Duration) {
	t := &req.trial
	t.in, t.stands = g.reign, runner.Try(g.state, &req.Batch, t.now, t.wall, &req.Reply)
	if !t.stands {
		return runner.Took()
	}
	req.Took = runner.Took()
	return 0
}

// Tried reports whether the request is unlikely to need running again.
func (req *Request) Tried() bool { return req.trial.stands }

// acceptsTrial reports whether the request has its reply, which then waits as a read's does. It trusts no lease, since a minority answers no write.
func (g *Group) acceptsTrial(req *Request) bool {
	t := req.trial
	if req.trial = (trial{}); t.in != g.reign {
		return false
	}
	stands := t.stands && t.asOf == g.state.Now() && !req.followsDecided() && !req.wasHeld
	if g.reign.creditFor(req, stands); stands {
		g.awaitRound(req)
	}
	return stands
}
