package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// A request that is blocked has done nothing, and has been promised nothing. When it is woken it is served like one
// that has just arrived, so every rule about answers holds for it, and even a null is confirmed. It lasts only as long as the reign.

// lookEvery is how often a blocked request is checked for having been abandoned, or served through another copy. It is also checked before it runs.
const lookEvery = 500 * time.Millisecond

// block keeps a request that has just run, and found nothing.
func (g *Group) block(req *Request) {
	wants, patience := g.reign.runner.Wish()
	borrows := req.attempt != nil && !req.Borrowing.Local()
	g.endAttempt(req)
	g.unanswered--
	g.reign.blocked.keep(req, wants, borrows, g.host.Now(), patience)
}

// noteChanges is for a draft that is complete.
func (g *Group) noteChanges(req *Request, draft *kv.Draft) {
	blocked := &g.reign.blocked
	switch {
	case blocked.len() == 0 || !draft.Changes():
	case req.ChangesUnnamedKeys():
		blocked.stirAll()
	default:
		g.stirChanged(draft)
	}
}

func (g *Group) stirChanged(draft *kv.Draft) {
	blocked := &g.reign.blocked
	for change := range draft.Changed() {
		if change.All {
			blocked.stirAll()
			return
		}
		if !blocked.awaits(change.Key) {
			continue
		}
		if all, what := command.Wakes(draft, change); all {
			blocked.stir(change.Key)
		} else if what != "" {
			blocked.stirLine(lineID{change.Slot, command.Want{Key: string(change.Key), What: what}})
		}
	}
}

// wake serves the requests whose keys have changed, oldest first. It follows each request at once, so that no later
// one takes what they have waited for. If they are so many that the turn overruns, the rest are left to the next.
func (g *Group) wake() {
	for g.reign != nil {
		next := g.reign.blocked.nextStirred(g.reign.runner.Claimed)
		if next == nil || !g.rerun(next) {
			return
		}
	}
}

// wakeDue serves the requests whose time is up, and ends those that nobody waits for.
func (g *Group) wakeDue() {
	for now := g.host.Now(); g.reign != nil; {
		switch next := g.reign.blocked.nextDue(now); {
		case next == nil:
			return
		case now < next.until && (next.absence != nil || !next.request.abandoned() && !g.hasRun(next.request)):
			g.reign.blocked.postpone(next, now)
		case g.awaitsItsTurn(next):
			g.reign.blocked.lookAgain(next, now+1)
		default:
			g.reign.blocked.stirLines(next.lines) // It may be due because a key has expired, which those behind it need not know.
			if !g.rerun(next) {
				return
			}
		}
	}
}

// hasRun reports whether another copy of a blocked request has been served, so that only its reply is left to fetch.
func (g *Group) hasRun(req *Request) bool {
	if !req.HasToken() || req.First {
		return false
	}
	draft := g.reign.overlay.Draft(g.logTime())
	defer draft.Discard()
	_, found := draft.Recall(req.Token)
	return found
}

// rerun serves a blocked request if it can, and reports whether another may follow in this turn.
func (g *Group) rerun(w *waiter) bool {
	if w.absence != nil {
		g.standIn(w)
		return true
	}
	req, blocked := w.request, &g.reign.blocked
	if !g.runsRequests() || !g.mayServe(req) || g.reign.overranAt == g.host.Now() || g.reign.overfills(0) {
		return false
	}
	g.revive(w)
	blocked.running, req.wasHeld = w, false
	g.run(req)
	if req.Writes() && (req.wasHeld || req.attempt != nil && req.attempt.inNoQueue()) {
		req.claim = g.claim(w)
	} else if g.reign != nil {
		g.keepPlace(w)
	}
	blocked.dropRunning()
	g.spend(max(req.Took, rerunTime))
	return true
}

// rerunTime is about the least that it takes to run a request again.
const rerunTime = 2 * time.Microsecond

// revive makes a blocked request like one that has just been submitted.
func (g *Group) revive(w *waiter) {
	req, now := w.request, g.host.Now()
	req.Blocking.Woken, req.Blocking.Elapsed, req.blockedSince = true, now-w.since, w.since
	req.deadline, req.Waited = now+Deadline, 0
	g.unanswered++
}

// bounceBlocked sends the requests of a reign that has ended to the next leader.
func (g *Group) bounceBlocked(ended *reign) {
	for _, w := range ended.blocked.oldestFirst() {
		if w != ended.blocked.running && w.absence == nil {
			g.revive(w)
			g.bounced.push(w.request)
		}
	}
}

func (req *Request) abandoned() bool { return req.Interest != nil && req.Interest.Err() != nil }
