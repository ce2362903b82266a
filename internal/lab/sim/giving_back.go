package sim

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
)

// This file stands in for give_back.go of packages front and forward. See spec/giving_back.md.

// noteEnd is for a blocking pop whose call has ended, with a reply or with nil.
func (r *plainRequest) noteEnd(call *forwardedCall, given *command.Reply) {
	if given != nil {
		r.pushes = r.GiveBack(&given.Values)
	} else if call.IsUnknown() {
		r.reclaim(call.batch)
	}
}

// withholdItems is for a request whose reply is next.
func (c *plainConn) withholdItems(r *plainRequest) {
	if len(r.pushes) > 0 && c.leaving && c.now-c.rule.WaitsSince(r.arrived) >= retry.FirstChance {
		r.fail(retry.NotDone, "its item is given back")
		r.giveBack(r.pushes)
	}
}

// reclaim takes the pop with its last token.
func (r *plainRequest) reclaim(pop command.Batch) {
	c := r.conn
	confirm := func() { c.confirm(c.at, pop.Token) }
	r.insist(command.New(command.Void, pop.Token[:]), false, func(void *command.Reply) {
		if void != nil && void.First().Int == 1 {
			confirm()
			return
		}
		r.insist(pop, true, func(fetched *command.Reply) {
			if r.outOfReach = fetched == nil; fetched != nil {
				r.giveBack(r.GiveBack(&fetched.Values))
				confirm()
			}
		})
	})
}

func (r *plainRequest) giveBack(pushes []command.Batch) {
	for _, push := range pushes {
		r.conn.marks["item given back"]++
		r.insist(push, true, func(pushed *command.Reply) { r.outOfReach = pushed == nil })
	}
}

// insist sends a batch until it has a reply, or there is no use in trying again.
func (r *plainRequest) insist(b command.Batch, writes bool, then func(*command.Reply)) {
	f := r.conn.forwarder
	c := &forwardedCall{from: f, at: r.conn.at, batch: b, relayed: true}
	c.batch.Slot = c.at.slot()
	c.Terms = retry.Terms{
		Writes: writes, Forwarded: true, Blocks: b.MayBlock(), HasToken: b.HasToken(), Awaited: retry.IsAwaited(b.Token),
		Waiting: retry.Waiting{Sender: retry.Tireless{}, OutTrouble: true},
	}
	c.finished = func(given *command.Reply) {
		mayPass := reply.RefusalOf(c.cause) != reply.Final || c.cause == "OOM"
		if given == nil && !c.IsUnknown() && mayPass {
			f.after(200*ms, func() { c.start(f.wall().Add(longPatience)) })
			return
		}
		then(given)
		f.errands--
	}
	f.errands++
	c.start(f.wall().Add(longPatience))
}

// mayGiveBack reports whether some forwarder has yet to settle a pop that no client will get.
func (s *simulation) mayGiveBack() bool {
	return slices.ContainsFunc(s.forwarders, func(f *forwarder) bool {
		return f.errands > 0 || !f.isFrozen && slices.ContainsFunc(f.conns, func(c *plainConn) bool { return c.leaving && len(c.taken) > 0 })
	})
}

// mayLoseItem reports whether the item of a pop is excused, if its app did not get it. That is so if the reply
// was written (B1821), or will be, or if the group has forgotten a token that was needed to give it back (B711).
func (s *simulation) mayLoseItem(o *order, r *plainRequest) bool {
	isWritten := r.fate == retry.Served || !r.ended
	return r != o.answer && isWritten && !s.excusesNoReply || r.outOfReach && (!s.mildFaults || o.restarts != s.restarts())
}
