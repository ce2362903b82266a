package group

import "github.com/harrowgate/tappet/internal/core/command"

// A read is taken from the leader's state at once, and its answer is held until
// a majority has confirmed, in a round begun afterwards, that no later term had
// started. The read then took effect at the moment it was taken: every write
// acknowledged by then had been applied here, and nothing else had been seen.
func (g *Group) read(req *Request) {
	// Log time has stood still for the slices, so the state may show holds long after their end. But some commands can see nothing else.
	if g.host.Now() < g.reign.slicesRestUntil && req.Flags()&(command.WholeGroup|command.HandsOff) == 0 {
		g.decide(req)
		return
	}
	req.GivesWay = g.givesWay(req)
	g.reign.runner.Read(g.state, &req.Batch, g.logTime(), g.clocksFor(req).Wall, &req.Reply)
	req.Took = g.reign.runner.Took()
	if req.Reply.Err == command.Spoilt {
		g.spoil(req)
		return
	}
	if req.Reply.Err.Postpones() {
		g.postpone(req)
		return
	}
	req.barIfInVain()
	if g.replica.Leased() {
		// The lease speaks for earlier reads too, but a minority answers no write. This one must pass neither.
		earlier := &g.reign.unconfirmed
		for earlier.head != nil && !earlier.head.Writes() {
			g.answer(earlier.pop(), Done)
		}
		if earlier.head == nil {
			g.answer(req, Done)
			return
		}
	}
	g.awaitRound(req)
}

func (g *Group) awaitRound(req *Request) {
	req.round = g.replica.NextRound()
	req.term, req.after, req.logged = g.reign.term, g.reign.overlay.Sealed(), false
	g.reign.unconfirmed.push(req)
}

func (g *Group) answerConfirmed() {
	if g.reign.unconfirmed.head == nil {
		return
	}
	reads, confirmed := &g.reign.unconfirmed, g.replica.Confirmed()
	for reads.head != nil && reads.head.round <= confirmed {
		g.answer(reads.pop(), Done)
	}
}

// answerFollowed is for the reads that a request of their own stream is about to pass. A committed
// entry that was proposed after them shows as much as their round would.
func (g *Group) answerFollowed() {
	if g.reign == nil {
		return
	}
	reads, kept := &g.reign.unconfirmed, queue{}
	for reads.head != nil && reads.head.after < g.state.Now() {
		if req := reads.pop(); req.followsDecided() {
			g.answer(req, Done)
		} else {
			kept.push(req)
		}
	}
	reads.prepend(kept)
}

// unconfirmed is empty between reigns.
func (g *Group) unconfirmed() *queue {
	if g.reign == nil {
		return new(queue)
	}
	return &g.reign.unconfirmed
}
