package group

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// A pop whose try has ended is on its way back. Its waiter stays in line for a moment, with no request.
// If its turn comes meanwhile, it claims its keys, and the next try takes that claim over.

// keptPlacesMax bounds the absent waiters of a line. Those further back are seldom reached in that moment.
const keptPlacesMax = 256

// An absence is what is kept of the request.
type absence struct {
	commands string
	claim    *claim
}

// keepPlace is for the waiter that has just run.
func (g *Group) keepPlace(w *waiter) {
	req, room, now := w.request, &g.reign.blocked, g.host.Now()
	if room.running != w || now < w.until || !req.Writes() || req.Reply.Err != command.OK || req.Reply.First().Kind != reply.Pending {
		return
	}
	if !slices.ContainsFunc(w.lines, func(l *line) bool { return slices.Contains(l.foremost(), w) }) {
		return
	}
	if room.absent == nil {
		room.absent = map[string][]*waiter{}
	}
	w.request, w.absence = nil, &absence{commands: string(req.Encoded())}
	room.running, room.absent[w.absence.commands] = nil, append(room.absent[w.absence.commands], w)
	for _, l := range w.lines {
		l.calm()
	}
	w.until = now + command.GiveWayMax
	room.postpone(w, now)
}

// awaitsItsTurn reports whether a waiter whose try has run out is to stay in line for now. If it ran while
// another has claimed its key, it would be held behind later requests, and so lose its place.
func (g *Group) awaitsItsTurn(w *waiter) bool {
	if w.absence != nil || !w.request.Blocking.InTries {
		return false
	}
	overrun := g.host.Now() - w.since - w.request.Blocking.TryUntil
	return 0 <= overrun && overrun < command.GiveWayMax && g.isBehindClaim(w)
}

func (g *Group) isBehindClaim(w *waiter) bool {
	return slices.ContainsFunc(w.lines, func(l *line) bool { return g.reign.runner.Claimed(l.Key) })
}

// standIn takes the place of running an absent waiter. It claims its keys only once.
func (g *Group) standIn(w *waiter) {
	if w.absence.claim == nil && g.host.Now() < w.until {
		if w.absence.claim = g.claim(w); len(w.absence.claim.keys) > 0 {
			return
		}
	}
	c := g.reign.blocked.endAbsence(w)
	if g.reign.blocked.drop(w); c != nil {
		g.endClaim(c)
	}
}

// resumePlace is for a request that has just arrived. It knows the earlier try by its commands, and by when the wait began.
// It reports whether the request is back in line, since another has its turn. Otherwise it is to run now.
func (g *Group) resumePlace(req *Request) (inLine bool) {
	room := &g.reign.blocked
	if len(room.absent) == 0 || !req.Blocking.InTries || !req.MayWait() || req.Blocking.Woken || req.claim != nil || req.attempt != nil {
		return false
	}
	var nearest *waiter
	least := command.GiveWayMax
	for _, w := range room.absent[string(req.Encoded())] {
		if apart := (g.host.Now() - req.Blocking.Elapsed - w.since).Abs(); apart < least && w.lines[0].slot == req.Slot {
			nearest, least = w, apart
		}
	}
	if nearest == nil {
		return false
	}
	if req.claim = room.endAbsence(nearest); req.claim != nil || !g.isBehindClaim(nearest) {
		room.drop(nearest)
		return false
	}
	nearest.request, nearest.until = req, g.host.Now()+command.GiveWayMax
	room.postpone(nearest, g.host.Now())
	g.unanswered--
	return true
}

// endAbsence returns the waiter's claim, if it has one. The caller must drop the waiter, or give it a request.
func (r *waitingRoom) endAbsence(w *waiter) *claim {
	commands, c := w.absence.commands, w.absence.claim
	at := slices.Index(r.absent[commands], w)
	if r.absent[commands] = slices.Delete(r.absent[commands], at, at+1); len(r.absent[commands]) == 0 {
		delete(r.absent, commands)
	}
	w.absence = nil
	return c
}

// isAbsentAt reports whether a waiter near the head of one of the key's lines is between two tries.
// So is one whose try has run out, though it has yet to be told: if it is woken and finds nothing, it leaves.
func (r *waitingRoom) isAbsentAt(key []byte, now time.Duration) bool {
	return r.awaits(key) && slices.ContainsFunc(r.byKey[string(key)].all, func(l *line) bool {
		return slices.ContainsFunc(l.foremost(), func(w *waiter) bool { return w.absence != nil || w.request.Blocking.InTries && w.until <= now })
	})
}

func (l *line) foremost() []*waiter { return l.waiters[:min(len(l.waiters), keptPlacesMax)] }
