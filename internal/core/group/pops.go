package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// An entry cannot be taken back. If a pop is logged during an outage, it may commit after its client has timed out, and then
// nobody has its item. So a blocking pop takes an item only if the leader has just heard from a majority. Otherwise it is held,
// having done nothing, until a round is confirmed. That leaves only the pops of an outage's first moment. See journal/pops-in-an-outage.md.

// heardLately is for how long a commit or a round lets pops go ahead. A busy group commits more often, and so holds none.
const heardLately = 2 * time.Millisecond

func (g *Group) letPopsGo() { g.reign.popsUntil = g.host.Now() + heardLately }

// risksItem is for a request that has run in the draft. The pops that a joined batch wakes cannot be held, since its later
// requests would pass them, so the batch is held in their place. No request is held twice in a row, however long it takes to run.
func (g *Group) risksItem(req *Request, draft *kv.Draft) bool {
	if req.hadRound {
		req.hadRound = false
		g.letPopsGo()
	}
	return g.host.Now() > g.reign.popsUntil && (req.WaitsToPop() && draft.Removes() || g.passesWaiters(req, draft))
}

func (g *Group) holdForRound(req *Request) {
	if g.reign.popsRound == 0 {
		g.reign.popsRound = g.replica.NextRound()
	}
	g.keepHeld(heldRequest{Request: req, forRound: true})
}

// notePopsRound lets the held pops go on, if the round that they have asked for is confirmed.
func (g *Group) notePopsRound() {
	if r := g.reign; r.popsRound != 0 && r.popsRound <= g.replica.Confirmed() {
		r.popsRound, g.mayRelease = 0, true
		g.letPopsGo()
	}
}
