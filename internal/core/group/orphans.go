package group

import (
	"slices"
	"time"
)

// A pop that is answered Uncertain may commit after all. Nobody asks what it took if it has no token, or if its forwarder dies.
// So the replica that decided it goes on looking for its entry, and says if that commits. See spec/giving_back.md.

// A Giver is a Caller that can give back what its pop has taken.
type Giver interface {
	// Orphaned is called just before the request ends as Uncertain, while it still has its reply, on the thread of its group.
	// The result is Answered once, with an empty request, if the pop turns out to have taken effect.
	Orphaned() Caller
}

// An orphan is such a pop. There is at most one for each item that the entries which are not yet committed have taken.
type orphan struct {
	term  uint64
	after time.Duration // See Request.
	heir  Caller
}

func (g *Group) keepOrphan(req *Request) {
	if giver, ok := req.Caller.(Giver); ok && req.logged && (req.GivesBack() || req.MayBeWithdrawn(&req.Reply.Values)) {
		g.orphans = append(g.orphans, orphan{req.term, req.after, giver.Orphaned()})
	}
}

// settleOrphans is for an entry of the given term that has just been applied. It judges them as answerCommitted does requests.
func (g *Group) settleOrphans(term uint64) {
	g.orphans = slices.DeleteFunc(g.orphans, func(o orphan) bool {
		committed := o.term == term && o.after < g.state.Now()
		if committed {
			g.host.Ended(&Request{Group: g.replica.Group(), Caller: o.heir, Outcome: Done})
		}
		return committed || o.term < term
	})
}
