package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/marks"
)

// A mark falls due at one instant in all groups, which each knows only to lie in a window. Whatever arrives once that has opened comes after
// the mark, and no reply shows anything from after the mark until it has closed. So every write before the mark was sent before the instant,
// and every other was answered after it. The window is usually shorter than a commit, and then nothing waits. See C7 of spec/marks.md.
type window struct {
	marks.Window
	kept bool // Nothing that this replica has done or inherited breaks those two rules.

	arrivedAt time.Duration // Every client's write in the log had arrived by then, if the replica leads.

	replies   []*Request // These have ended, and are given back in order at repliesAt.
	repliesAt time.Duration
}

// Expect takes in the window of a mark that has been issued. It may come late, which does no harm unless a request has come in the meantime.
func (g *Group) Expect(w marks.Window) {
	if w.Mark > g.window.Mark {
		g.hearMarkIfDue(g.host.Now()) // The request that logs the last one may still be on its way.
		g.window.Window, g.window.kept = w, g.mark < w.Mark && g.window.arrivedAt < w.From
	}
}

// Kept returns the term in which the replica has led through the window, or 0. The group has kept the window if it then commits the mark in that term.
func (g *Group) Kept(w marks.Window) (term uint64) {
	if g.reign == nil || !g.window.kept || g.window.Window != w || g.host.Now() < w.Until {
		return 0
	}
	return g.reign.term
}

// noteArrival passes over the steps of handoffs and loans, since those bring the marks of their causes.
func (g *Group) noteArrival(req *Request, now time.Duration) {
	if req.Flags()&command.HandsOff == 0 {
		g.window.arrivedAt = now
	}
	g.hearMarkIfDue(now)
}

func (g *Group) hearMarkIfDue(now time.Duration) {
	if now >= g.window.From {
		g.hearMark(g.window.Mark)
	}
}

// inheritWindow is for a new reign, which cannot tell when the writes of its predecessors arrived, or were answered.
func (g *Group) inheritWindow() {
	now := g.host.Now()
	g.window.arrivedAt, g.window.kept = now, g.window.kept && now < g.window.From && g.mark < g.window.Mark
}

// showsTooMuch reports whether a reply would be early. One that has borrowed may show what a lender did after the mark.
func (g *Group) showsTooMuch(req *Request) bool {
	w := &g.window
	return g.mark >= w.Mark && req.Outcome == Done && g.host.Now() < w.Until && (req.attempt != nil || g.State().Mark() >= w.Mark)
}

// notePublished gives the window up if messages from after the mark have left before it has closed. They cannot be held, since every follower sends them too, though none before its leader.
func (g *Group) notePublished() {
	if w := &g.window; g.host.Now() < w.Until && g.state.Mark() >= w.Mark {
		w.kept = false
	}
}

// deliver keeps replies in order. It gives the window up for a request whose deadline would pass.
func (g *Group) deliver(req *Request, early bool) {
	w := &g.window
	if len(w.replies) == 0 && !early {
		g.host.Ended(req)
		return
	}
	if w.replies = append(w.replies, req); len(w.replies) == 1 {
		w.repliesAt = w.Until
	}
	if req.deadline < w.repliesAt || early && w.repliesAt < w.Until { // The second is for the replies of an earlier window, which are due.
		w.kept = false
		g.deliverHeld()
	}
}

func (w *window) due() time.Duration {
	if len(w.replies) == 0 {
		return never
	}
	return w.repliesAt
}

func (g *Group) deliverHeld() {
	for _, req := range g.window.replies {
		g.host.Ended(req)
	}
	g.window.replies = nil
}
