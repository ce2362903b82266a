package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// The leader decides each write at once, against its state and its overlay of uncommitted effects, and
// logs only what changed. So does a read that follows one. The rules are those of spec/effects.murphi.
//
// The reply rests on every entry before it, so it waits for them. It must also know that no later term had
// begun. An entry of this term shows both, if it is proposed afterwards and committed, by whichever leader.
// A request that finds no entry open, and opens none, makes do with a round; but not before the term's first commit (R7).

const (
	entryBytesMax   = 256 << 10
	overlayBytesMax = 32 << 20
)

// decide runs a request against the leader's view. Its effects join the entry that this turn will propose.
func (g *Group) decide(req *Request) {
	reign := g.reign
	// More could only pile up, in the memory of every replica that is well.
	if g.replica.Stalled() && !g.repeatsCommitted(req) || req.Writes() && reign.overlay.Memory() > overlayBytesMax || req.errand != nil && g.crowdsOut(req.errand.subject) {
		g.answer(req, g.backedUp())
		return
	}
	draft := reign.overlay.Draft(g.logTime())
	req.GivesWay = g.givesWay(req)
	reign.runner.Run(draft, &req.Batch, g.clocksFor(req), &req.Reply)
	req.Took = reign.runner.Took()
	if req.Reply.Err == command.Spoilt {
		draft.Discard()
		g.spoil(req)
		return
	}
	if reign.runner.NeedsSlices() && req.maySlice() && !req.Reply.Err.Postpones() {
		draft.Discard()
		g.beginSlices(req)
		return
	}
	g.settle(req, draft)
}

// settle is for a request that has run in the draft.
func (g *Group) settle(req *Request, draft *kv.Draft) {
	reign := g.reign
	if req.Reply.Err.Postpones() {
		draft.Discard()
		g.postpone(req)
		return
	}
	if req.Reply.Err == command.LenderFull || g.lacksRoomFor(req, draft) && !req.ReportsLoss() {
		draft.Discard()
		g.answer(req, Full)
		return
	}
	if draft.Adds() && g.host.TooLarge(draft.Tx(req.Slot).Written()) { // a repeat that is answered from its record adds nothing
		draft.Discard()
		g.answer(req, TooLarge)
		return
	}
	if req.Reply.Withheld && req.Writes() && draft.Changes() { // The reply may be the only copy of what it removes.
		draft.Discard()
		g.answer(req, Busy)
		return
	}
	if g.passesWaiters(req, draft) {
		divides := req.GivesWay && g.wakesBorrower(draft)
		if draft.Discard(); divides {
			draft = g.refuseJoined(req)
		} else {
			draft = g.runApart(req)
		}
	}
	if len(req.Reply.Messages) > 0 {
		g.keepMessages(req, draft)
	}
	var outcome *command.Outcome
	if req.attempt != nil {
		outcome = g.conclude(req, draft)
	} else if req.errand != nil {
		g.charge(req.errand, req.Reply.Letter)
		req.errand.ranAt = g.host.Now()
	}
	req.offset = reign.overlay.Open()
	reign.runner.Admit(draft)
	if !g.replica.Current() {
		reign.overlay.Stamp(draft.Now())
	}
	g.unclaim(req)
	g.noteChanges(req, draft)
	req.barIfInVain()
	reign.creditFor(req, !draft.Changes())
	req.term, req.stamp, req.logged, req.after = reign.term, draft.Now(), draft.Changes(), reign.overlay.Sealed()
	if !req.logged && req.Reply.Err == command.OK && len(req.Reply.Messages) == 0 && g.repeatsCommitted(req) {
		req.round = g.replica.NextRound()
		reign.unconfirmed.push(req)
		return
	}
	if req.Reply.NeedsNoCommit && req.attempt == nil && reign.overlay.Open() < entryBytesMax {
		g.answer(req, Done)
		return
	}
	switch {
	case reign.overlay.Open() > 0:
		req.round = noRound
	case g.replica.Leased() && !req.Writes(): // a minority answers no write, not even with a refusal
		req.round = 0
	default:
		req.round = g.replica.NextRound()
	}
	g.decided.push(req)
	req.noteDecided()
	if req.attempt != nil {
		g.runRiders(req.attempt, outcome)
	}
	reign.alone = req.WholeGroup()
	if reign.overlay.Open() >= entryBytesMax {
		g.propose()
	}
}

// postpone keeps a request that has just run, and done nothing, until it can run again.
func (g *Group) postpone(req *Request) {
	switch req.Reply.Err {
	case command.Blocked:
		g.block(req)
	case command.Locked:
		g.hold(req, g.reign.runner.Met())
	case command.Lacking:
		g.borrow(req)
	}
}

// backedUp tells a group that has stopped from one that is overloaded. Clients wait for the one, and spare the other.
func (g *Group) backedUp() Outcome {
	if g.replica.Stalled() && g.host.Now()-g.reign.appliedAt >= g.replica.Wait()/2 {
		return Unavailable
	}
	return Busy
}

// lacksRoomFor lets a full node go on deleting, and refusing, while their retry records are few.
// Trails do not count, since a new one comes only with a pop, and the node's lists bound those.
func (g *Group) lacksRoomFor(req *Request, draft *kv.Draft) bool {
	full, recordBytesMax := g.host.Full(g.replica.Group())
	grows := draft.Adds() || draft.Records() && !req.RecordsOnlyTrails() && g.reign.overlay.RecordBytes() > recordBytesMax
	return full && grows && g.replica.Group() != placement.Meta
}

// proposeTime lets time pass in the log when no write does so.
func (g *Group) proposeTime() {
	due, ok := g.state.Due()
	if ok && due <= g.logTime() && g.replica.Idle() {
		g.reign.overlay.Stamp(g.logTime())
	}
}

func (g *Group) propose() {
	if g.reign != nil && g.reign.overlay.Open() > 0 && !g.reign.keepsEntryOpen {
		g.replica.Propose(g.reign.overlay.Seal())
	}
}

// answerCommitted is for an entry of the given term that has just been applied.
func (g *Group) answerCommitted(term uint64) {
	g.answerFollowed()
	for req := g.decided.head; req != nil && req.term == term && req.after < g.state.Now(); req = g.decided.head {
		if g.reign != nil {
			g.reign.late = lateSpell{}
		}
		g.endDecided(g.decided.pop(), Done)
	}
}

// answerUnlogged is for the requests that no entry has followed.
func (g *Group) answerUnlogged() {
	for req := g.decided.head; req != nil && req.round != noRound; req = g.decided.head {
		if req.after > g.state.Now() || req.round > g.replica.Confirmed() {
			return
		}
		g.endDecided(g.decided.pop(), Done)
	}
}

// giveUp ends the requests that have run, and are due by the given time. Their entries may never be seen.
func (g *Group) giveUp(due time.Duration) {
	g.answerEmbargoed(due)
	queues := []*queue{g.unconfirmed(), &g.decided}
	if !queues[0].overdue(due) && !queues[1].overdue(due) {
		return
	}
	open := map[*storeHalf]place{} // the last place of a request that may yet take effect, or be answered
	for _, q := range queues {
		for req := q.head; req != nil; req = req.next {
			if req.logged || req.deadline > due {
				open[req.store] = req.place
			}
		}
	}
	for _, q := range queues {
		q.takeOverdue(due, func(req *Request) {
			if req.logged || req.place < open[req.store] {
				g.keepOrphan(req)
				g.endDecided(req, Uncertain)
			} else {
				g.endDecided(req, Unavailable)
			}
		})
	}
}

func (g *Group) endDecided(req *Request, outcome Outcome) {
	if outcome == Moved {
		g.bounced.push(req)
	} else {
		g.noteToken(req, outcome)
		g.answer(req, outcome)
	}
}
