package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// A forwarder joins a pipeline's requests into one batch, and no client may notice that. But a blocked request is served before
// any later command. So if such a batch turns out to change a key that is waited for, it is undone, and its requests run again one by one.
// All their effects, those of the requests that they wake, and the batch's one retry record go into the same entry.

// The first run has shown that the batch is within its limits, and has paid for its reply. The second sees other data, and so could
// cost more. If it takes this much longer, or a request cannot run, then that request and the rest are refused.
const apartTimeMax = 100 * time.Millisecond

// overfills reports whether so many more bytes would take the entry of runApart past what one batch may write. The rest of the
// pipeline is then refused too, and the blocked requests that are left are woken into the next entry.
func (r *reign) overfills(bytes int) bool {
	return r.keepsEntryOpen && r.overlay.Open()+bytes > command.WrittenBytesMax+entryBytesMax
}

const errNotApart = "NOTDONE this part of the pipeline could not run after the blocked clients that it woke; nothing was done"

// passesWaiters reports whether a request that has run in the draft must run apart instead.
func (g *Group) passesWaiters(req *Request, draft *kv.Draft) bool {
	if !req.Joined || g.reign.blocked.len() == 0 || !req.HasToken() || req.Watches() || req.attempt != nil {
		return false
	}
	for change := range draft.Changed() {
		if change.All || g.reign.blocked.awaits(change.Key) {
			return true
		}
	}
	return false
}

// A woken move that borrows cannot end within that entry, and nor can a pop between its tries. So the batch is refused as a whole, and its forwarder sends the requests apart.
// Each may then wait for a loan, until the pipeline is too old to give way.
const errSendApart = "ERR these requests would pass a blocked client, so they must be sent apart; nothing was done"

func (g *Group) wakesBorrower(draft *kv.Draft) bool {
	for change := range draft.Changed() {
		if g.reign.blocked.hasBorrowerAt(change.Key) || g.reign.blocked.isAbsentAt(change.Key, g.host.Now()) {
			return true
		}
	}
	return false
}

// refuseJoined returns a draft that has only the batch's retry record.
func (g *Group) refuseJoined(req *Request) *kv.Draft {
	req.Reply.Reset()
	req.Reply.Fail(errSendApart)
	return g.recordJoined(req, g.clocksFor(req), false)
}

func (g *Group) recordJoined(req *Request, clocks command.Clocks, removed bool) *kv.Draft {
	draft := g.reign.overlay.Draft(g.logTime())
	g.reign.runner.RememberJoined(draft, &req.Batch, clocks, &req.Reply, removed)
	return draft
}

// runApart admits each request of a joined batch, and returns a draft that has only the batch's retry record.
func (g *Group) runApart(req *Request) *kv.Draft {
	reign, all, clocks := g.reign, &req.Reply, g.clocksFor(req)
	budget, paid, tookMax := all.Budget, all.Cost(), 2*req.Took+apartTimeMax
	all.Budget, reign.keepsEntryOpen = nil, true
	defer func() { all.Budget, reign.keepsEntryOpen = budget, false }()
	all.Reset()
	all.Array(req.Len())

	refusing, removed := false, false
	for part := range req.Requests() {
		own := command.Reply{RESP3: all.RESP3}
		draft := reign.overlay.Draft(g.logTime())
		if refusing = refusing || req.Took > tookMax || reign.overfills(0); !refusing {
			reign.runner.Run(draft, part, clocks, &own)
			req.Took += reign.runner.Took()
			refusing = own.Err != command.OK || own.First().Kind != reply.Array || all.StringBytes()+own.StringBytes() > reply.BytesMax-req.Len()*len(errNotApart) ||
				reign.overfills(draft.Tx(req.Slot).Written())
		}
		if owed := all.Cost() + own.Cost() - paid; owed > reply.FreeBytes && !refusing && budget != nil {
			refusing, paid = !budget.Spend(owed), paid+owed
		}
		if refusing {
			draft.Discard()
			for range part.Len() {
				all.Fail(errNotApart)
			}
			continue
		}
		items := own.Cursor()
		for items.Next(); items.More(); { // The first is their array.
			all.Add(items.Next())
		}
		all.Messages, removed = append(all.Messages, own.Messages...), removed || draft.Removes()
		reign.runner.Admit(draft)
		if g.noteChanges(req, draft); draft.Changes() {
			g.wake()
		}
	}
	return g.recordJoined(req, clocks, removed)
}
