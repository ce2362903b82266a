package group

// A letter or a step of a handoff that panics may leave the leader's locks at odds with its log. Its sender would take it to each
// leader in turn, so it must not end the process. All that a reign knows can be had again from the log, so only the reign ends.
// The replica goes on leading, and begins another once it has applied what this one has proposed.

// spoil is for a request that has ended as command.Spoilt. No other runs until the reign has been replaced.
func (g *Group) spoil(req *Request) {
	g.reign.spoilt = true
	g.answer(req, Unavailable)
}

// replaceSpoiltReign must not be called while a request is being served.
func (g *Group) replaceSpoiltReign() {
	if r := g.reign; r != nil && r.spoilt && g.replica.Serving() {
		r.overlay.Stamp(g.logTime()) // The next reign begins when an entry is applied.
		g.endReignAfter(r.overlay.Seal())
	}
}
