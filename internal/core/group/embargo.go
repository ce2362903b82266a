package group

import "time"

// A reply that would show a write under embargo is held until that has ended, although its request has run and is confirmed.
// It outlasts the reign, since a follower sees the embargo leave the ledger too. See L22 of spec/lending.md.

// heldByEmbargo is for a request that is done. It reports whether the reply has to wait.
func (g *Group) heldByEmbargo(req *Request) bool {
	if !req.Embargoed(g.State()) {
		return false
	}
	g.embargoed.push(req)
	return true
}

// answerEmbargoed sends the replies that need wait no longer, and ends those that are due by the given time.
// Even a read is then Uncertain, since what follows it in its stream may have taken effect.
func (g *Group) answerEmbargoed(due time.Duration) {
	all := g.embargoed
	for g.embargoed = (queue{}); all.head != nil; {
		if req := all.pop(); req.deadline <= due && req.Embargoed(g.State()) {
			g.answer(req, Uncertain)
		} else {
			g.answer(req, Done)
		}
	}
}

// underEmbargo reports whether messages may be those of a write that is under one. An earlier reign's have no stamp to tell by.
func (g *Group) underEmbargo(d dispatch) bool {
	return g.reign.runner.HasEmbargoFrom(d.stamp, max(d.stamp, g.reign.beganAt))
}
